package org.mailrewind.imap.syntax;

import static java.nio.charset.StandardCharsets.UTF_16BE;

import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The encoding of folder names in IMAP4rev1 (RFC 3501 section 5.1.3). */
public final class ModifiedUtf7 {
    private ModifiedUtf7() {}

    public static String encode(String name) {
        StringBuilder encoded = new StringBuilder();
        int index = 0;
        while (index < name.length()) {
            int start = index;
            while (index < name.length() && !isPrintableAscii(name.charAt(index))) {
                index++;
            }
            if (index > start) {
                byte[] utf16 = name.substring(start, index).getBytes(UTF_16BE);
                String base64 = Base64.getEncoder().withoutPadding().encodeToString(utf16);
                encoded.append('&').append(base64.replace('/', ',')).append('-');
            } else {
                char c = name.charAt(index++);
                encoded.append(c).append(c == '&' ? "-" : "");
            }
        }
        return encoded.toString();
    }

    /**
     * Returns null unless {@code encoded} is the canonical encoding of a name, so that no two ASCII spellings address
     * the same folder. A name with non-ASCII characters comes from a client that sends raw UTF-8, and is kept.
     */
    public static @Nullable String decode(String encoded) {
        if (encoded.indexOf('&') < 0 || encoded.chars().anyMatch(c -> c >= 0x80)) {
            return encoded;
        }
        StringBuilder name = new StringBuilder();
        int index = 0;
        for (int shift = encoded.indexOf('&'); shift >= 0; shift = encoded.indexOf('&', index)) {
            int end = encoded.indexOf('-', shift);
            if (end < 0) {
                return null;
            }
            String base64 = encoded.substring(shift + 1, end).replace(',', '/');
            name.append(encoded, index, shift);
            try {
                name.append(
                        base64.isEmpty() ? "&" : new String(Base64.getDecoder().decode(base64), UTF_16BE));
            } catch (IllegalArgumentException e) {
                return null;
            }
            index = end + 1;
        }
        String decoded = name.append(encoded, index, encoded.length()).toString();
        return encode(decoded).equals(encoded) ? decoded : null;
    }

    private static boolean isPrintableAscii(char c) {
        return c >= ' ' && c < 0x7F;
    }
}
