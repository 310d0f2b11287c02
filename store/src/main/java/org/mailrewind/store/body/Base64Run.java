package org.mailrewind.store.body;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.mailrewind.mime.Bytes;

/**
 * Consecutive lines of equal length that hold only base64 digits: a multiple of four, without padding. Decoding and
 * encoding them therefore gives the same bytes, whatever the MIME structure around them says.
 *
 * @param offset the first line's index in the body or chunk; one more such line precedes it
 * @param digitCount the digits per line
 * @param lineBytes {@code digitCount} plus the size of LF or CRLF
 */
public record Base64Run(int offset, int lineCount, int digitCount, int lineBytes) {
    /** A shorter run would not pay for a second row. */
    static final int MIN_SIZE_BYTES = 4096;

    /** Encoding this many digits at a time keeps the temporary arrays in the first-level cache. */
    private static final int BLOCK_DIGIT_COUNT = 2048;

    /** Zero for a base64 digit and one for any other octet. */
    private static final byte[] NON_DIGITS = createNonDigitTable();

    /** Returns the runs from {@code start} to the end of {@code bytes}, with offsets relative to {@code start}. */
    static List<Base64Run> findRuns(byte[] bytes, int start) {
        List<Base64Run> runs = new ArrayList<>();
        for (int lineStart = start; bytes.length - lineStart > MIN_SIZE_BYTES; ) {
            int runStart = Bytes.find(bytes, lineStart, bytes.length, '\n') + 1;
            int lineBytes = runStart - lineStart;
            int digitCount = lineBytes & -4;
            int end = lineStart;
            while (isBase64Line(bytes, end, digitCount, lineBytes)) {
                end += lineBytes;
            }
            if (end - runStart >= MIN_SIZE_BYTES) {
                runs.add(new Base64Run(runStart - start, (end - runStart) / lineBytes, digitCount, lineBytes));
            }
            lineStart = Math.max(end, runStart);
        }
        return runs;
    }

    private static boolean isBase64Line(byte[] bytes, int start, int digitCount, int lineBytes) {
        if (digitCount == 0 || lineBytes > bytes.length - start || bytes[start + lineBytes - 1] != '\n') {
            return false;
        }
        if (lineBytes != digitCount + 1 && (lineBytes != digitCount + 2 || bytes[start + digitCount] != '\r')) {
            return false;
        }
        int nonDigits = 0;
        for (int index = start; index < start + digitCount; index++) {
            nonDigits |= NON_DIGITS[bytes[index] & 0xFF];
        }
        return nonDigits == 0;
    }

    private static byte[] createNonDigitTable() {
        byte[] table = new byte[256];
        Arrays.fill(table, (byte) 1);
        "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
                .chars()
                .forEach(digit -> table[digit] = 0);
        return table;
    }

    /** Consumes this run's bytes from {@code decoded}, and writes its lines to {@code target} at {@code start}. */
    void encodeLines(ByteBuffer decoded, byte[] target, int start) {
        int decodedLineBytes = digitCount / 4 * 3;
        int linesPerBlock = Math.ceilDiv(BLOCK_DIGIT_COUNT, digitCount);
        byte[] block = new byte[linesPerBlock * decodedLineBytes];
        byte[] digits = new byte[linesPerBlock * digitCount];
        for (int firstLine = 0; firstLine < lineCount; firstLine += linesPerBlock) {
            int blockLineCount = Math.min(linesPerBlock, lineCount - firstLine);
            decoded.get(block, 0, blockLineCount * decodedLineBytes);
            Base64.getEncoder().encode(block, digits);
            for (int line = 0; line < blockLineCount; line++) {
                int index = start + (firstLine + line) * lineBytes;
                System.arraycopy(digits, line * digitCount, target, index, digitCount);
                // In a line without CR, both indexes are the same.
                target[index + digitCount] = '\r';
                target[index + lineBytes - 1] = '\n';
            }
        }
    }

    public int getSizeBytes() {
        return lineCount * lineBytes;
    }

    static int sumSizeBytes(List<Base64Run> runs) {
        int sizeBytes = 0;
        for (Base64Run run : runs) {
            sizeBytes += run.getSizeBytes();
        }
        return sizeBytes;
    }

    static int countDigits(List<Base64Run> runs) {
        int count = 0;
        for (Base64Run run : runs) {
            count += run.lineCount * run.digitCount;
        }
        return count;
    }
}
