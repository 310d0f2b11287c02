package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes RFC 2047 encoded words ({@code =?charset?B?text?=}). A malformed word stays as it is. */
final class EncodedWords {
    private static final Set<String> BYTE_ORDER_MARKS = Set.of("feff", "fffe", "0000feff", "fffe0000");

    private record Word(int start, int end, String charset, ByteRange content) {}

    private EncodedWords() {}

    /** Returns UTF-8; a value without encoded words is returned without copying. */
    static ByteRange decode(ByteRange value, DecodingVersion version) {
        Word word = findWord(value.getArray(), value.getStart(), value.getEnd());
        return word == null ? value : decodeFrom(word, value, version);
    }

    private static ByteRange decodeFrom(Word firstWord, ByteRange value, DecodingVersion version) {
        byte[] input = value.getArray();
        Word word = firstWord;
        ByteArrayOutputStream output = new ByteArrayOutputStream(value.getLength());
        // Senders split multi-byte characters between words, so adjacent words in one charset are converted together.
        ByteArrayOutputStream run = new ByteArrayOutputStream();
        output.write(input, value.getStart(), word.start() - value.getStart());
        while (word != null) {
            append(run, word.content());
            Word next = findWord(input, word.end(), value.getEnd());
            int gapEnd = next == null ? value.getEnd() : next.start();
            boolean adjacent = next != null && isBlank(input, word.end(), gapEnd);
            // The end of a UTF-7 word also ends its base64 sequence.
            boolean isUtf7 = Utf7.hasName(word.charset());
            if (next == null
                    || !adjacent
                    || isUtf7
                    || !next.charset().equalsIgnoreCase(word.charset())
                    || startsWithByteOrderMark(next, run.size(), version)) {
                ByteRange text = ByteRange.of(run.toByteArray());
                append(
                        output,
                        isUtf7 && version.isAtLeast(DecodingVersion.RELEASE_0_2)
                                ? Utf7.convertToUtf8(text)
                                : Charsets.convertToUtf8(text, word.charset(), version));
                run.reset();
            }
            if (!adjacent) {
                output.write(input, word.end(), gapEnd - word.end());
            }
            word = next;
        }
        return ByteRange.of(output.toByteArray());
    }

    /** A decoder takes a byte order mark only at the start. {@code precedingBytes} may end within a code unit. */
    private static boolean startsWithByteOrderMark(Word word, int precedingBytes, DecodingVersion version) {
        String name = Charsets.resolveName(word.charset(), version).name();
        int unitBytes = name.contains("UTF-16") ? 2 : name.contains("UTF-32") ? 4 : 0;
        ByteRange content = word.content();
        return version.isAtLeast(DecodingVersion.RELEASE_0_3)
                && unitBytes != 0
                && precedingBytes % unitBytes == 0
                && content.getLength() >= unitBytes
                && BYTE_ORDER_MARKS.contains(HexFormat.of()
                        .formatHex(content.getArray(), content.getStart(), content.getStart() + unitBytes));
    }

    private static @Nullable Word findWord(byte[] input, int from, int to) {
        for (int mark = Bytes.find(input, from + 1, to, '?'); mark < to; mark = Bytes.find(input, mark + 1, to, '?')) {
            Word word = input[mark - 1] == '=' ? parseWord(input, mark - 1, to) : null;
            if (word != null) {
                return word;
            }
        }
        return null;
    }

    private static @Nullable Word parseWord(byte[] input, int start, int to) {
        int charsetEnd = Bytes.find(input, start + 2, to, '?');
        int textStart = charsetEnd + 3;
        if (textStart >= to || input[textStart - 1] != '?') {
            return null;
        }
        int textEnd = Bytes.find(input, textStart, to, '?');
        byte encoding = Bytes.toLowerCase(input[charsetEnd + 1]);
        if (textEnd + 1 >= to || input[textEnd + 1] != '=' || (encoding != 'b' && encoding != 'q')) {
            return null;
        }
        // RFC 2231 5 allows a language after the charset: "utf-8*en".
        int languageMark = Bytes.find(input, start + 2, charsetEnd, '*');
        String charset = new String(input, start + 2, languageMark - start - 2, ISO_8859_1);
        ByteRange text = new ByteRange(input, textStart, textEnd);
        return new Word(
                start, textEnd + 2, charset, encoding == 'b' ? TransferDecoder.decodeBase64(text) : decodeQ(text));
    }

    private static ByteRange decodeQ(ByteRange text) {
        byte[] bytes = text.toByteArray();
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = bytes[index] == '_' ? (byte) ' ' : bytes[index];
        }
        return TransferDecoder.decodeQuotedPrintable(ByteRange.of(bytes));
    }

    private static boolean isBlank(byte[] input, int from, int to) {
        return Bytes.skipWhitespace(input, from, to) == to;
    }

    private static void append(ByteArrayOutputStream output, ByteRange bytes) {
        output.write(bytes.getArray(), bytes.getStart(), bytes.getLength());
    }
}
