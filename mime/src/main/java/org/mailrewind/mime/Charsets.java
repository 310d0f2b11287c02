package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts text in a MIME charset to UTF-8. */
final class Charsets {
    /** {@link Charset#forName} searches the class path, under a lock, for every unknown name; a table does not. */
    private static final Map<String, Charset> BY_NAME = indexCharsets();

    private Charsets() {}

    /** Text in an absent or unknown charset is returned unchanged, so its ASCII and UTF-8 content stays searchable. */
    static ByteRange convertToUtf8(ByteRange text, @Nullable String charsetName) {
        Charset charset = charsetName == null ? null : BY_NAME.get(charsetName.toLowerCase(Locale.ROOT));
        if (charset == null || charset.equals(UTF_8) || charset.equals(US_ASCII)) {
            return text;
        }
        return ByteRange.of(new String(text.getArray(), text.getStart(), text.getLength(), charset));
    }

    private static Map<String, Charset> indexCharsets() {
        Map<String, Charset> charsets = new HashMap<>();
        for (Charset charset : Charset.availableCharsets().values()) {
            charsets.put(charset.name().toLowerCase(Locale.ROOT), charset);
            charset.aliases().forEach(alias -> charsets.put(alias.toLowerCase(Locale.ROOT), charset));
        }
        return Map.copyOf(charsets);
    }
}
