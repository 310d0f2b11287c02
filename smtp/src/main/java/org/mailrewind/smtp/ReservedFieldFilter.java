package org.mailrewind.smtp;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Renames each header field {@code X-Mailrewind-NAME} of one received email to {@code X-Mailrewind_NAME}, so that only the
 * server's own notices have such a field. It holds no bytes back, and keeps the email's size. Not thread-safe.
 */
final class ReservedFieldFilter {
    private static final String RESERVED_PREFIX = "x-mailrewind-";

    /** The number of bytes with which the current line has matched the prefix, or -1 after a mismatch. */
    private int matchedCount;

    private long lineSizeBytes;
    private byte previousByte;
    private boolean isInBody;

    /** Gives the email's next bytes to {@code output}, in one or more parts. */
    void filterContent(ByteBuffer content, Consumer<ByteBuffer> output) {
        for (int index = content.position(); index < content.limit() && !isInBody; index++) {
            if (completesPrefix(content.get(index))) {
                output.accept(content.slice(content.position(), index - content.position()));
                output.accept(ByteBuffer.wrap(new byte[] {'_'}));
                content.position(index + 1);
            }
        }
        output.accept(content);
    }

    private boolean completesPrefix(byte value) {
        if (value == '\n') {
            isInBody = lineSizeBytes == 0 || (lineSizeBytes == 1 && previousByte == '\r');
            lineSizeBytes = 0;
            matchedCount = 0;
            return false;
        }
        lineSizeBytes++;
        previousByte = value;
        boolean matches = matchedCount >= 0
                && matchedCount < RESERVED_PREFIX.length()
                && Character.toLowerCase(Byte.toUnsignedInt(value)) == RESERVED_PREFIX.charAt(matchedCount);
        matchedCount = matches ? matchedCount + 1 : -1;
        return matchedCount == RESERVED_PREFIX.length();
    }
}
