package org.mailrewind.mime;

import java.util.Arrays;
import java.util.HexFormat;

/** Lenient decoders for the content transfer encodings of RFC 2045. */
final class TransferDecoder {
    private static final int[] BASE64_VALUES = buildBase64Values();

    /** The base64 bits that the pieces so far have left over. */
    private int carriedBits;

    private int carriedBitCount;

    /** Skips characters outside the alphabet. Padding ends a group, so concatenated encodings decode too. */
    static ByteRange decodeBase64(ByteRange encoded) {
        return new TransferDecoder().decodeBase64Piece(encoded);
    }

    /** Continues after the earlier pieces, which may have ended anywhere. */
    ByteRange decodeBase64Piece(ByteRange encoded) {
        byte[] input = encoded.getArray();
        int end = encoded.getEnd();
        byte[] output = new byte[encoded.getLength() / 4 * 3 + 3];
        int length = 0;
        int pendingBits = carriedBits;
        int pendingBitCount = carriedBitCount;
        int index = encoded.getStart();
        while (index < end) {
            while (pendingBitCount == 0 && index < end - 3) {
                int group = BASE64_VALUES[input[index] & 0xFF] << 18
                        | BASE64_VALUES[input[index + 1] & 0xFF] << 12
                        | BASE64_VALUES[input[index + 2] & 0xFF] << 6
                        | BASE64_VALUES[input[index + 3] & 0xFF];
                if (group < 0) {
                    break;
                }
                output[length] = (byte) (group >> 16);
                output[length + 1] = (byte) (group >> 8);
                output[length + 2] = (byte) group;
                length += 3;
                index += 4;
            }
            if (index == end) {
                break;
            }
            byte next = input[index++];
            int value = BASE64_VALUES[next & 0xFF];
            if (value >= 0) {
                pendingBits = pendingBits << 6 | value;
                pendingBitCount += 6;
                if (pendingBitCount >= 8) {
                    pendingBitCount -= 8;
                    output[length++] = (byte) (pendingBits >> pendingBitCount);
                }
            } else if (next == '=') {
                pendingBitCount = 0;
            }
        }
        carriedBits = pendingBits;
        carriedBitCount = pendingBitCount;
        return new ByteRange(output, 0, length);
    }

    /** An equals sign that starts neither an escape nor a soft line break stands for itself. */
    static ByteRange decodeQuotedPrintable(ByteRange encoded) {
        byte[] input = encoded.getArray();
        int end = encoded.getEnd();
        byte[] output = new byte[encoded.getLength()];
        int length = 0;
        int index = encoded.getStart();
        while (index < end) {
            if (input[index] != '=') {
                int runEnd = Bytes.find(input, index, end, '=');
                length = copyWithoutTrailingSpaces(input, index, runEnd, output, length);
                index = runEnd;
            } else if (index + 2 < end
                    && HexFormat.isHexDigit(input[index + 1])
                    && HexFormat.isHexDigit(input[index + 2])) {
                output[length++] = (byte)
                        (HexFormat.fromHexDigit(input[index + 1]) << 4 | HexFormat.fromHexDigit(input[index + 2]));
                index += 3;
            } else {
                int lineFeed = index + 1;
                while (lineFeed < end && input[lineFeed] != '\n' && Bytes.isWhitespace(input[lineFeed])) {
                    lineFeed++;
                }
                if (lineFeed == end || input[lineFeed] == '\n') {
                    index = lineFeed + 1;
                } else {
                    output[length++] = input[index++];
                }
            }
        }
        return new ByteRange(output, 0, length);
    }

    /** Drops the spaces and tabs before each line break (RFC 2045 6.7, rule 3), and returns the new output length. */
    private static int copyWithoutTrailingSpaces(byte[] input, int start, int end, byte[] output, int outputLength) {
        int length = outputLength;
        int lineStart = start;
        while (lineStart < end) {
            int lineFeed = Bytes.find(input, lineStart, end, '\n');
            int lineEnd = Math.min(end, lineFeed + 1);
            int breakStart =
                    lineFeed < end && lineFeed > lineStart && input[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
            int textEnd = breakStart;
            while (lineFeed < end && textEnd > lineStart && (input[textEnd - 1] == ' ' || input[textEnd - 1] == '\t')) {
                textEnd--;
            }
            System.arraycopy(input, lineStart, output, length, textEnd - lineStart);
            length += textEnd - lineStart;
            System.arraycopy(input, breakStart, output, length, lineEnd - breakStart);
            length += lineEnd - breakStart;
            lineStart = lineEnd;
        }
        return length;
    }

    private static int[] buildBase64Values() {
        String alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
        int[] values = new int[256];
        Arrays.fill(values, -1);
        for (int value = 0; value < alphabet.length(); value++) {
            values[alphabet.charAt(value)] = value;
        }
        return values;
    }
}
