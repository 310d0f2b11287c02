package org.mailrewind.managesieve;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Formats the elements of a response (RFC 5804 section 4). */
final class Responses {
    private static final int MAX_QUOTED_BYTES = 1024;

    private Responses() {}

    /** Returns the line that ends a response. {@code code} may be empty. */
    static String formatStatus(String status, String code, String text) {
        return status + (code.isEmpty() ? " " : " (" + code + ") ") + formatString(text) + "\r\n";
    }

    static String formatOk(String text) {
        return formatStatus("OK", "", text);
    }

    static String formatString(String text) {
        String escaped = text.replace("\\", "\\\\").replace("\"", "\\\"");
        return escaped.getBytes(UTF_8).length > MAX_QUOTED_BYTES || text.chars().anyMatch(Character::isISOControl)
                ? formatLiteral(text)
                : '"' + escaped + '"';
    }

    static String formatLiteral(String text) {
        return "{" + text.getBytes(UTF_8).length + "}\r\n" + text;
    }
}
