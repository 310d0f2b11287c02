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
        int literalStart = 0;
        int length = 0;
        int index = encoded.getStart();
        while (index < end) {
            // Most bytes stand for themselves. The output is never ahead of the input, so a whole word fits.
            for (long stops = 0; stops == 0 && index < end - Long.BYTES; ) {
                long word = Bytes.readWord(input, index);
                Bytes.writeWord(output, length, word);
                stops = Bytes.markMatches(word, '=') | Bytes.markMatches(word, '\n');
                int literalBytes = stops == 0 ? Long.BYTES : Long.numberOfTrailingZeros(stops) >>> 3;
                index += literalBytes;
                length += literalBytes;
            }
            if (input[index] == '\n') {
                length = appendLineFeed(output, literalStart, length);
                index++;
            } else if (input[index] != '=') {
                output[length++] = input[index++];
                continue;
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
            literalStart = length;
        }
        return new ByteRange(output, 0, length);
    }

    /** Drops the literal spaces and tabs before the line break (RFC 2045 6.7, rule 3), and returns the new length. */
    private static int appendLineFeed(byte[] output, int literalStart, int outputLength) {
        boolean hasReturn = outputLength > literalStart && output[outputLength - 1] == '\r';
        int length = hasReturn ? outputLength - 1 : outputLength;
        while (length > literalStart && (output[length - 1] == ' ' || output[length - 1] == '\t')) {
            length--;
        }
        if (hasReturn) {
            output[length++] = '\r';
        }
        output[length] = '\n';
        return length + 1;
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
