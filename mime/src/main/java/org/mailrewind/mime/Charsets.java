package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Converts text in a MIME charset to UTF-8. */
final class Charsets {
    /** {@link Charset#forName} searches the class path, under a lock, for every unknown name; a table does not. */
    private static final Map<String, Charset> BY_NAME = indexCharsets();

    /** The labels of mail programs that the JDK lacks, or takes for an IBM code page or a subset. */
    private static final Map<String, String> JDK_NAMES_BY_LABEL = Map.ofEntries(
            Map.entry("cp874", "x-windows-874"),
            Map.entry("cp932", "windows-31j"),
            Map.entry("cp949", "x-windows-949"),
            Map.entry("cp950", "x-windows-950"),
            Map.entry("csmacintosh", "x-macroman"),
            Map.entry("iso-8859-8-i", "iso-8859-8"),
            Map.entry("ks_c_5601-1987", "x-windows-949"),
            Map.entry("mac", "x-macroman"),
            Map.entry("macintosh", "x-macroman"),
            Map.entry("x-gbk", "gbk"),
            Map.entry("x-mac-roman", "x-macroman"));

    /** A conversion through a String is faster, but needs up to seven times the size of the text. */
    private static final int MAX_STRING_CONVERSION_BYTES = 32 * 1024;

    private Charsets() {}

    /** An absent or unknown charset counts as UTF-8, and so does its subset US-ASCII. */
    static Charset resolveName(@Nullable String charsetName, DecodingVersion version) {
        String name = charsetName == null ? "" : charsetName.toLowerCase(Locale.ROOT);
        Charset charset = BY_NAME.get(
                version.isAtLeast(DecodingVersion.RELEASE_0_3) ? JDK_NAMES_BY_LABEL.getOrDefault(name, name) : name);
        return charset == null || charset.equals(US_ASCII) ? UTF_8 : charset;
    }

    /** Text in an absent or unknown charset is returned unchanged, so its ASCII and UTF-8 content stays searchable. */
    static ByteRange convertToUtf8(ByteRange text, @Nullable String charsetName, DecodingVersion version) {
        return convertToUtf8(text, resolveName(charsetName, version), _ -> {});
    }

    /** {@code memory} gets the size of the result if that is a new array; for a large one, before it is allocated. */
    static ByteRange convertToUtf8(ByteRange text, Charset charset, LongConsumer memory) {
        if (charset.equals(UTF_8)) {
            return text;
        }
        if (text.getLength() <= MAX_STRING_CONVERSION_BYTES) {
            ByteRange converted = ByteRange.of(new String(text.getArray(), text.getStart(), text.getLength(), charset));
            memory.accept(converted.getLength());
            return converted;
        }
        int[] sizeBytes = {0};
        convertInPieces(text, charset, piece -> sizeBytes[0] += piece.remaining());
        memory.accept(sizeBytes[0]);
        ByteBuffer converted = ByteBuffer.allocate(sizeBytes[0]);
        convertInPieces(text, charset, converted::put);
        return ByteRange.of(converted.array());
    }

    /** A decoder writes both halves of a surrogate pair or neither, so each piece can be encoded alone. */
    private static void convertInPieces(ByteRange text, Charset charset, Consumer<ByteBuffer> consumer) {
        CharsetDecoder decoder = charset.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE);
        ByteBuffer input = text.toBuffer();
        CharBuffer chars = CharBuffer.allocate(ContentStream.MAX_PIECE_BYTES);
        while (input.hasRemaining()) {
            decoder.decode(input, chars.clear(), true);
            consumer.accept(UTF_8.encode(chars.flip()));
        }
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
