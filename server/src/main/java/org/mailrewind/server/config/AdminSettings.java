package org.mailrewind.server.config;

import java.nio.file.Path;
import java.util.List;
import org.mailrewind.admin.http.AdminToken;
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
            boolean metricsOnly) {
        public AdminToken.Role getRole() {
            if (metricsOnly) {
                return AdminToken.Role.METRICS;
            }
            return readOnly ? AdminToken.Role.READ : AdminToken.Role.ADMIN;
        }
    }
}
