package org.mailrewind.shard.outbox;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes one email, in parts, for SMTP's DATA (RFC 5321 2.3.8, 4.5.2). A bare LF ends a line, as it does for filters and IMAP.
 * A bare CR does not, and some relays would take it for a line's end, so it becomes a space.
 */
final class DataEncoder {
    private byte previousByte = '\n';
    private boolean hasReplacedByte;

    byte[] encodePart(byte[] data) {
        ByteBuffer encoded = ByteBuffer.allocate(2 * data.length + 1);
        for (byte next : data) {
            if (previousByte == '\r' && next != '\n') {
                encoded.put((byte) ' ');
                hasReplacedByte = true;
            }
            if (next == '\n') {
                encoded.put((byte) '\r');
            } else if (next == '.' && previousByte == '\n') {
                encoded.put(next);
            }
            if (next != '\r') {
                encoded.put(next);
            }
            previousByte = next;
        }
        return Arrays.copyOf(encoded.array(), encoded.position());
    }

    /** Returns the bytes that must precede the final dot. */
    byte[] encodeEnd() {
        return previousByte == '\n' ? new byte[0] : encodePart(new byte[] {'\n'});
    }

    /** Returns whether the email had a bare CR. */
    boolean hasReplacedByte() {
        return hasReplacedByte;
    }
}
