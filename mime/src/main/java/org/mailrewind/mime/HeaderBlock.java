package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The header fields of an email or MIME part (RFC 5322 2.2). Immutable; each lookup scans the raw bytes. */
public final class HeaderBlock {
    private final ByteRange bytes;

    private HeaderBlock(ByteRange bytes) {
        this.bytes = bytes;
    }

    /** Views the header block at the start of {@code email}, which may also hold the body. */
    public static HeaderBlock of(byte[] email) {
        return new HeaderBlock(ByteRange.of(email));
    }

    /**
     * Views the header block at the position of {@code email}, which may also hold the body. If the buffer has no
     * accessible array, the header block alone is copied. The position does not change.
     */
    public static HeaderBlock of(ByteBuffer email) {
        return new HeaderBlock(
                ByteRange.of(email.hasArray() ? email : email.duplicate().limit(findEnd(email))));
    }

    /** Returns the buffer index after the blank line that ends the header block, or the limit if there is none. */
    public static int findEnd(ByteBuffer email) {
        int limit = email.limit();
        int lineStart = email.position();
        while (lineStart < limit) {
            int lineFeed = Bytes.find(email, lineStart, limit, '\n');
            if (lineFeed < limit && isBlankLine(email, lineStart, lineFeed)) {
                return lineFeed + 1;
            }
            lineStart = lineFeed + 1;
        }
        return limit;
    }

    static boolean isBlankLine(ByteBuffer email, int lineStart, int lineFeed) {
        return lineFeed == lineStart || (lineFeed == lineStart + 1 && email.get(lineStart) == '\r');
    }

    public HeaderCursor openCursor() {
        return new HeaderCursor(bytes);
    }

    /** The stream is lazy, because a header block can hold millions of fields. */
    public Stream<HeaderField> streamFields() {
        HeaderCursor cursor = openCursor();
        return Stream.generate(() -> cursor.advance() ? cursor.getField() : null)
                .takeWhile(Objects::nonNull);
    }

    public Stream<HeaderField> streamFields(String name) {
        return streamFields().filter(field -> field.hasName(name));
    }

    public @Nullable HeaderField findFirst(String name) {
        for (HeaderCursor cursor = openCursor(); cursor.advance(); ) {
            if (cursor.hasName(name)) {
                return cursor.getField();
            }
        }
        return null;
    }

    /** Parses the fields named {@code name}, until they exceed {@link HeaderField#MAX_STRUCTURED_VALUE_BYTES} together. */
    public List<Address> parseAddresses(String name) {
        return parseAddresses(name, HeaderField::parseAddresses);
    }

    /** Like {@link #parseAddresses(String)}, but with one char per byte, which preserves 8-bit text in any charset. */
    public List<Address> parseRawAddresses(String name) {
        return parseAddresses(name, HeaderField::parseRawAddresses);
    }

    private List<Address> parseAddresses(String name, Function<HeaderField, List<Address>> parser) {
        List<Address> addresses = new ArrayList<>();
        long parsedBytes = 0;
        for (HeaderCursor cursor = openCursor();
                parsedBytes < HeaderField.MAX_STRUCTURED_VALUE_BYTES && cursor.advance(); ) {
            if (cursor.hasName(name)) {
                HeaderField field = cursor.getField();
                addresses.addAll(parser.apply(field));
                parsedBytes += field.unfoldValue().getLength();
            }
        }
        return addresses;
    }

    /** Returns the decoded text of the first field named {@code name}. */
    public @Nullable String findText(String name) {
        HeaderField field = findFirst(name);
        return field == null ? null : field.decodeText();
    }

    /** Returns the Message-ID with its angle brackets and without comments, or null if it is absent or empty. */
    public @Nullable String findMessageId() {
        HeaderField field = findFirst("Message-ID");
        String value = field == null ? "" : field.getValue();
        int open = value.indexOf('<');
        int close = value.indexOf('>', open + 1);
        String id = open >= 0 && close >= 0 ? value.substring(open, close + 1) : value;
        return id.isEmpty() || id.equals("<>") ? null : id;
    }
}
