package org.mailrewind.bench.incident;

import java.nio.ByteBuffer;

/**
 * One generated email. No line of {@code content} starts with a dot, and its last line ends with CRLF.
 *
 * @param index the number of earlier emails to this recipient
 * @param content a heap buffer that starts at offset 0 of its array
 */
public record Email(String sender, String recipient, int index, ByteBuffer content) {
    /** The header field that holds {@link #index}, by which the generator recognizes its mail. */
    public static final String INDEX_FIELD = "X-Bench-Index";
}
