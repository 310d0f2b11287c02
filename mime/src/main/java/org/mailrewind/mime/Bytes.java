package org.mailrewind.mime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Byte searches that examine eight bytes per step, and ASCII classification. Ranges are {@code [from, to)}. */
public final class Bytes {
    private static final VarHandle ARRAY_WORD =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle BUFFER_WORD =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONE_PER_BYTE = 0x0101010101010101L;
    private static final long LOW_SEVEN_BITS = 0x7F7F7F7F7F7F7F7FL;

    private Bytes() {}

    /** Returns the eight bytes at {@code index}, with the first in the lowest bits. */
    public static long readWord(byte[] bytes, int index) {
        return (long) ARRAY_WORD.get(bytes, index);
    }

    static void writeWord(byte[] bytes, int index, long word) {
        ARRAY_WORD.set(bytes, index, word);
    }

    /** Returns the first index of the ASCII character {@code target}, or {@code to} if it is absent. */
    public static int find(byte[] bytes, int from, int to, char target) {
        long pattern = ONE_PER_BYTE * target;
        int index = from;
        // A word may extend beyond the range, which saves a bytewise loop except at the end of the array.
        for (int limit = Math.min(to, bytes.length - (2 * Long.BYTES - 1)); index < limit; index += 2 * Long.BYTES) {
            long first = markFirstZero(readWord(bytes, index) ^ pattern);
            long second = markFirstZero(readWord(bytes, index + Long.BYTES) ^ pattern);
            if ((first | second) != 0) {
                int firstBits = Long.numberOfTrailingZeros(first);
                int secondBits = Long.numberOfTrailingZeros(second) & -(firstBits / Long.SIZE);
                return Math.min(to, index + ((firstBits + secondBits) >>> 3));
            }
        }
        while (index < to && bytes[index] != target) {
            index++;
        }
        return Math.min(index, Math.max(from, to));
    }

    /** Sets the high bit of the lowest zero byte of {@code word}, and no lower bit. Higher bits are unspecified. */
    private static long markFirstZero(long word) {
        return (word - ONE_PER_BYTE) & ~word & ~LOW_SEVEN_BITS;
    }

    /** Returns the first index that holds no whitespace, or {@code to}. */
    static int skipWhitespace(byte[] bytes, int from, int to) {
        int index = from;
        while (index < to && isWhitespace(bytes[index])) {
            index++;
        }
        return index;
    }

    /** Returns the end of the range without its trailing whitespace. */
    static int skipTrailingWhitespace(byte[] bytes, int from, int to) {
        int index = to;
        while (index > from && isWhitespace(bytes[index - 1])) {
            index--;
        }
        return index;
    }

    /** Returns the first index of the ASCII character {@code target}, or {@code to} if it is absent. */
    public static int find(ByteBuffer bytes, int from, int to, char target) {
        if (bytes.hasArray()) {
            int offset = bytes.arrayOffset();
            return find(bytes.array(), offset + from, offset + to, target) - offset;
        }
        int index = from;
        for (; index <= to - Long.BYTES; index += Long.BYTES) {
            long matches = markMatches((long) BUFFER_WORD.get(bytes, index), target);
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >>> 3);
            }
        }
        while (index < to && bytes.get(index) != target) {
            index++;
        }
        return index;
    }

    static int count(ByteBuffer bytes, int from, int to, char target) {
        int count = 0;
        int index = from;
        for (; index <= to - Long.BYTES; index += Long.BYTES) {
            count += Long.bitCount(markMatches((long) BUFFER_WORD.get(bytes, index), target));
        }
        for (; index < to; index++) {
            count += bytes.get(index) == target ? 1 : 0;
        }
        return count;
    }

    /** Sets the high bit of each byte of {@code word} that equals {@code target} and clears all other bits. */
    static long markMatches(long word, char target) {
        long difference = word ^ (ONE_PER_BYTE * target);
        return ~(((difference & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | difference | LOW_SEVEN_BITS);
    }

    /** Sets the high bit of each byte of {@code word} that is a space or below, and clears all other bits. */
    static long markBlanks(long word) {
        return ~(((word & LOW_SEVEN_BITS) + ONE_PER_BYTE * (0x7F - ' ')) | word | LOW_SEVEN_BITS);
    }

    /** Folds only A to Z. */
    public static byte toLowerCase(byte value) {
        return value >= 'A' && value <= 'Z' ? (byte) (value | 0x20) : value;
    }

    /** True for space, tab, CR and LF. */
    public static boolean isWhitespace(int value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
