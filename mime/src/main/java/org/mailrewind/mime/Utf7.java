package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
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

    private static boolean isBase64(byte value) {
        return value > 0 && (Character.isLetterOrDigit(value) || value == '+' || value == '/');
    }
}
