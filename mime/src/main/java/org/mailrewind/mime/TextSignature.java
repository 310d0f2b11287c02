package org.mailrewind.mime;

import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter of the case-folded 5-grams and 10-grams of an email's text, with one hash function. Its bits form
 * {@link #ROW_COUNT} rows, and a gram has the same row in signatures of every size. Immutable.
 */
public final class TextSignature {
    public static final int ROW_COUNT = 2048;

    private static final int BITS_PER_TEXT_BYTE = 2;
    private static final int SHORT_GRAM_BYTES = 5;
    private static final int LONG_GRAM_BYTES = 10;
    private static final int WINDOW_BITS_PER_BYTE = 6;

    private final int columnCount;
    private final long[] words;

    /** No gram spans two of the {@code texts}. */
    public TextSignature(ByteRange[] texts) {
        long bitCount = 0;
        for (ByteRange text : texts) {
            bitCount += (long) text.getLength() * BITS_PER_TEXT_BYTE;
        }
        columnCount = (int) (bitCount / ROW_COUNT) + 1;
        words = new long[ROW_COUNT / Long.SIZE * columnCount];
        for (ByteRange text : texts) {
            addGrams(text.getArray(), text.getStart(), text.getEnd());
        }
    }

    private void addGrams(byte[] text, int start, int end) {
        long window = 0;
        for (int index = start; index < end; index++) {
            window = advanceWindow(window, text[index]);
            long shortBit = getBitIndex(hashGram(window, SHORT_GRAM_BYTES));
            long longBit = getBitIndex(hashGram(window, LONG_GRAM_BYTES));
            words[(int) (shortBit >>> 6)] |= 1L << shortBit;
            words[(int) (longBit >>> 6)] |= 1L << longBit;
        }
    }

    /** Returns the hashes that the signature of every text with {@code literal} contains. */
    static List<Integer> hashGrams(ByteRange literal) {
        List<Integer> hashes = new ArrayList<>();
        long window = 0;
        for (int length = 1; length <= literal.getLength(); length++) {
            window = advanceWindow(window, literal.getArray()[literal.getStart() + length - 1]);
            if (length >= SHORT_GRAM_BYTES) {
                hashes.add(hashGram(window, SHORT_GRAM_BYTES));
            }
            if (length >= LONG_GRAM_BYTES) {
                hashes.add(hashGram(window, LONG_GRAM_BYTES));
            }
        }
        return hashes;
    }

    /** Setting bit 5 equates more octets than any comparator does, which can add only false positives. */
    private static long advanceWindow(long window, byte octet) {
        return (window << WINDOW_BITS_PER_BYTE) ^ ((octet & 0xFF) | 0x20);
    }

    private static int hashGram(long window, int gramBytes) {
        return (int) (((window & ((1L << (gramBytes * WINDOW_BITS_PER_BYTE)) - 1)) * 0x9E3779B97F4A7C15L) >>> 32);
    }

    private long getBitIndex(int gramHash) {
        return (Integer.toUnsignedLong(gramHash) * ((long) ROW_COUNT * columnCount)) >>> 32;
    }

    public static int getRowIndex(int gramHash) {
        return (int) ((Integer.toUnsignedLong(gramHash) * ROW_COUNT) >>> 32);
    }

    public static int getColumnIndex(int gramHash, int columnCount) {
        return (int) ((Integer.toUnsignedLong(gramHash * ROW_COUNT) * columnCount) >>> 32);
    }

    public int getColumnCount() {
        return columnCount;
    }

    /** Returns up to 64 bits of a row, from {@code columnIndex} to the row's end. */
    public long getBits(int rowIndex, int columnIndex) {
        long bitIndex = (long) rowIndex * columnCount + columnIndex;
        int wordIndex = (int) (bitIndex >>> 6);
        int bitCount = Math.min(Long.SIZE, columnCount - columnIndex);
        long bits = words[wordIndex] >>> bitIndex;
        if ((bitIndex & 63) + bitCount > Long.SIZE) {
            bits |= words[wordIndex + 1] << -bitIndex;
        }
        return bits & (-1L >>> -bitCount);
    }

    public boolean mayContainGram(int gramHash) {
        return (getBits(getRowIndex(gramHash), getColumnIndex(gramHash, columnCount)) & 1) != 0;
    }
}
