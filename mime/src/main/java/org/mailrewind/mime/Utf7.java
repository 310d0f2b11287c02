package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Set;

/** Decodes UTF-7 (RFC 2152), for which the JDK has no charset. */
final class Utf7 {
    private static final Set<String> NAMES = Set.of("utf-7", "utf7", "csutf7", "unicode-1-1-utf-7", "csunicode11utf7");

    private Utf7() {}

    static boolean hasName(String charsetName) {
        return NAMES.contains(charsetName.toLowerCase(Locale.ROOT));
    }

    static ByteRange convertToUtf8(ByteRange text) {
        byte[] input = text.getArray();
        ByteArrayOutputStream output = new ByteArrayOutputStream(text.getLength());
        int index = text.getStart();
        while (index < text.getEnd()) {
            byte next = input[index++];
            if (next != '+') {
                output.write(next);
                continue;
            }
            int start = index;
            while (index < text.getEnd() && isBase64(input[index])) {
                index++;
            }
            ByteRange utf16 = TransferDecoder.decodeBase64(new ByteRange(input, start, index));
            String decoded = new String(utf16.getArray(), utf16.getStart(), utf16.getLength(), UTF_16BE);
            output.writeBytes((index == start ? "+" : decoded).getBytes(UTF_8));
            if (index < text.getEnd() && input[index] == '-') {
                index++;
            }
        }
        return ByteRange.of(output.toByteArray());
    }

    /** Streams {@link #convertToUtf8} in constant memory. */
    static InputStream openUtf8(InputStream text) {
        return new Utf8Stream(text);
    }

    private static final class Utf8Stream extends InputStream {
        /** Eight digits are three whole UTF-16 units. */
        private static final int DIGITS_PER_GROUP = 8;

        private final InputStream text;
        private final byte[] input = new byte[ContentStream.MAX_PIECE_BYTES];
        private int carriedBytes;
        private ByteBuffer piece = ByteBuffer.allocate(0);

        Utf8Stream(InputStream text) {
            this.text = text;
        }

        @Override
        public int read() throws IOException {
            return fillPiece() ? piece.get() & 0xFF : -1;
        }

        @Override
        public int read(byte[] target, int offset, int maxLength) throws IOException {
            if (!fillPiece()) {
                return maxLength == 0 ? 0 : -1;
            }
            int length = Math.min(maxLength, piece.remaining());
            piece.get(target, offset, length);
            return length;
        }

        private boolean fillPiece() throws IOException {
            while (!piece.hasRemaining()) {
                int length = carriedBytes + text.readNBytes(input, carriedBytes, input.length - carriedBytes);
                if (length == 0) {
                    return false;
                }
                convertPiece(length);
            }
            return true;
        }

        /** A base64 sequence that may go on is carried over: whole, or if it fills the buffer, its last digits. */
        private void convertPiece(int length) {
            int shiftIndex = length < input.length ? length : findOpenShift(length);
            int end = shiftIndex > 0 ? shiftIndex : 1 + (length - 2) / DIGITS_PER_GROUP * DIGITS_PER_GROUP;
            piece = convertToUtf8(new ByteRange(input, 0, end)).toBuffer();
            int keptShiftBytes = shiftIndex > 0 ? 0 : 1;
            System.arraycopy(input, end, input, keptShiftBytes, length - end);
            carriedBytes = keptShiftBytes + length - end;
        }

        /** Returns the index of the plus sign whose sequence reaches {@code length}, or else {@code length}. */
        private int findOpenShift(int length) {
            int shiftIndex = length;
            for (int index = length - 1; index >= 0 && isBase64(input[index]); index--) {
                shiftIndex = input[index] == '+' ? index : shiftIndex;
            }
            return shiftIndex;
        }
    }

    private static boolean isBase64(byte value) {
        return value > 0 && (Character.isLetterOrDigit(value) || value == '+' || value == '/');
    }
}
