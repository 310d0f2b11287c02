package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The bytes {@code [start, end)} of an array that is shared and must not be modified. Compared by identity. */
public final class ByteRange {
    public static final ByteRange EMPTY = of(new byte[0]);

    private final byte[] array;
    private final int start;
    private final int end;

    public ByteRange(byte[] array, int start, int end) {
        this.array = array;
        this.start = start;
        this.end = end;
    }

    public static ByteRange of(byte[] array) {
        return new ByteRange(array, 0, array.length);
    }

    /** Encodes {@code text} as UTF-8. */
    public static ByteRange of(String text) {
        return of(text.getBytes(UTF_8));
    }

    /** Takes the remaining bytes, copying them only if {@code buffer} has no accessible array. */
    public static ByteRange of(ByteBuffer buffer) {
        if (buffer.hasArray()) {
            int offset = buffer.arrayOffset();
            return new ByteRange(buffer.array(), offset + buffer.position(), offset + buffer.limit());
        }
        byte[] copy = new byte[buffer.remaining()];
        buffer.get(buffer.position(), copy);
        return of(copy);
    }

    public byte[] getArray() {
        return array;
    }

    public int getStart() {
        return start;
    }

    public int getEnd() {
        return end;
    }

    public int getLength() {
        return end - start;
    }

    /** Returns the range without leading and trailing whitespace. */
    public ByteRange trim() {
        int from = Bytes.skipWhitespace(array, start, end);
        int to = Bytes.skipTrailingWhitespace(array, from, end);
        return to - from == getLength() ? this : new ByteRange(array, from, to);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, start, end);
    }

    public ByteBuffer toBuffer() {
        return ByteBuffer.wrap(array, start, getLength()).slice();
    }

    /** Decodes the bytes as UTF-8; malformed sequences become U+FFFD. */
    @Override
    public String toString() {
        return new String(array, start, getLength(), UTF_8);
    }
}
