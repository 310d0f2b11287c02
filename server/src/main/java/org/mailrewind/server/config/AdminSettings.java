package org.mailrewind.server.config;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.admin.http.AdminToken;
import org.mailrewind.model.Address;
import org.mailrewind.rpc.NodeAddress;

/** The {@code admin} section. */
public record AdminSettings(
        @Setting(
                value = "The address to bind. It serves HTTPS when the `tls` section is present, which a non-loopback"
                        + " address requires.",
                defaultValue = "127.0.0.1:7101")
        NodeAddress listen,

        @Setting(
                "The bearer tokens, which everything but the probes, the OpenAPI file and the console's files needs. Required on a storage node and on a non-loopback address.")
        List<Token> tokens) {

    /** One credential. */
    public record Token(
            @Setting("The actor that the audit log records.")
            String name,

            @Setting("A file with a secret of at least 16 characters.")
            Path tokenFile,

            @Setting(
                    value =
                            "Whether the token can only read. It still sees every user's addresses, subjects and folder names.",
                    defaultValue = "false")
            boolean readOnly,

            @Setting(
                    value =
                            "Whether the token can read only `/metrics`, whatever `read_only` says. Give Prometheus such a token.",
                    defaultValue = "false")
            boolean metricsOnly,

            @Setting(
                    "In place of the two switches. A [`helpdesk` token](../guide/deleted-mail.md#let-a-helpdesk-restore) can only trace, inspect a mailbox, and restore what users removed. Default: `admin`.")
            AdminToken.@Nullable Role role,

            @Setting("Limits a `helpdesk` token to the mailboxes of these domains, without subdomains. Default: all.")
            @Nullable
            List<String> domains) {
        public Token {
            if (role != null && (readOnly || metricsOnly)) {
                throw new InvalidSettingException("role", "remove either role, or read_only and metrics_only");
            }
            if (domains != null) {
                if (role != AdminToken.Role.HELPDESK || domains.isEmpty()) {
                    throw new InvalidSettingException(
                            "domains", "this key needs `role: helpdesk` and at least one domain");
                }
                domains = domains.stream().map(Token::parseDomain).toList();
            }
        }

        private static String parseDomain(String text) {
            try {
                return Address.parseDomain(text);
            } catch (IllegalArgumentException e) {
                throw new InvalidSettingException("domains", String.valueOf(e.getMessage()));
            }
        }

        public AdminToken createToken(String secret) {
            return new AdminToken(name, secret, getRole(), domains == null ? List.of() : domains);
        }

        private AdminToken.Role getRole() {
            if (role != null) {
                return role;
            }
            if (metricsOnly) {
                return AdminToken.Role.METRICS;
            }
            return readOnly ? AdminToken.Role.READ : AdminToken.Role.ADMIN;
        }
    }
}
