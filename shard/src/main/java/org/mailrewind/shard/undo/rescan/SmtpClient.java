package org.mailrewind.shard.undo.rescan;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The client from which the MTA received an email, according to the MTA's Received field (RFC 5321 4.4).
 *
 * @param address an IP address
 * @param hostName the name that the MTA found for {@code address}; empty if none
 * @param user empty unless the field names an authenticated user
 */
record SmtpClient(String address, String helo, String hostName, String user, boolean usedTls) {
    static final String UNKNOWN_REASON = "no Received field shows the address and login of its client";

    private static final int MAX_FIELD_LENGTH = 4096;
    private static final String ADDRESS = "\\[(?i:IPv6:)?(?<address>[0-9A-Fa-f:.]+)](?::\\d+)?";

    /**
     * Exim's form with a host name; that of Postfix, Sendmail and OpenSMTPD; Exim's without a host name. The client
     * chooses its HELO name, which can look like an address, so an address in parentheses takes precedence.
     */
    private static final List<Pattern> FORMS = List.of(
            Pattern.compile("from (?<host>\\S+) \\(" + ADDRESS + "(?: helo=(?<helo>[^ )]+))?(?=[^<]* \\(Exim )"),
            Pattern.compile("(?i:from) (?<helo>\\S+) \\((?:[^ @]*+@)?(?:(?<host>[^ ()\\[]++) )?" + ADDRESS),
            Pattern.compile("from (?<host>)" + ADDRESS
                    + " (?:by |\\((?=port=|helo=)(?:port=\\d+ ?)?(?:helo=(?<helo>[^ )]+))?)"));

    private static final Pattern USER = Pattern.compile("\\(Authenticated sender: ([^ )]+)\\)");

    /** The protocol names of RFC 3848, and Sendmail's comment. */
    private static final Pattern AUTHENTICATED =
            Pattern.compile(" with (?i:(?:E|UTF8)SMTPS?A)\\b| \\((?:authenticated bits=|Authenticated sender: )");

    private static final Pattern TLS_PROTOCOL = Pattern.compile(" with (?i:(?:E|UTF8)SMTPSA?)\\b");

    /**
     * Returns null if the field names no client, as for mail that a local program submitted, or omits the login of an
     * authenticated one.
     */
    static @Nullable SmtpClient parse(String received) {
        String text = received.substring(0, Math.min(received.length(), MAX_FIELD_LENGTH))
                .replaceAll("[\\p{Cntrl} ]+", " ");
        for (Pattern form : FORMS) {
            Matcher from = form.matcher(text);
            if (from.lookingAt() && isIpAddress(from.group("address"))) {
                String host = Objects.requireNonNullElse(from.group("host"), "");
                Matcher user = USER.matcher(text);
                boolean isAuthenticated = AUTHENTICATED.matcher(text).find();
                if (isAuthenticated && !user.find()) {
                    return null;
                }
                return new SmtpClient(
                        from.group("address"),
                        Objects.requireNonNullElse(from.group("helo"), host),
                        host.equals("unknown") || host.equals("<unknown>") ? "" : host,
                        isAuthenticated ? user.group(1) : "",
                        TLS_PROTOCOL.matcher(text).find());
            }
        }
        return null;
    }

    private static boolean isIpAddress(String text) {
        return NetUtil.isValidIpV4Address(text) || NetUtil.isValidIpV6Address(text);
    }
}
