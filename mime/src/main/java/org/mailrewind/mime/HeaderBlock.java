package org.mailrewind.mime;

import java.nio.ByteBuffer;
import java.util.Objects;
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

    /** Returns whether a blank line ends the header block. Otherwise the email has no body, not even an empty one. */
    public static boolean hasBody(ByteBuffer email) {
        int lineFeed = findEnd(email) - 1;
        if (lineFeed < email.position() || email.get(lineFeed) != '\n') {
            return false;
        }
        int lineStart = lineFeed > email.position() && email.get(lineFeed - 1) == '\r' ? lineFeed - 1 : lineFeed;
        return lineStart == email.position() || email.get(lineStart - 1) == '\n';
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
        HeaderCursor cursor = openCursor();
        return Stream.generate(() -> findNext(cursor, name)).takeWhile(Objects::nonNull);
    }

    public @Nullable HeaderField findFirst(String name) {
        return findNext(openCursor(), name);
    }

    private static @Nullable HeaderField findNext(HeaderCursor cursor, String name) {
        while (cursor.advance()) {
            if (cursor.hasName(name)) {
                return cursor.getField();
            }
        }
        return null;
    }

    /**
     * Parses the fields named {@code name} lazily, until they exceed {@link HeaderField#MAX_STRUCTURED_VALUE_BYTES}
     * together.
     */
    public Stream<Address.Mailbox> parseMailboxes(String name) {
        return streamStructuredFields(name).flatMap(HeaderField::parseMailboxes);
    }

    /**
     * Like {@link #parseMailboxes} without its limit, with groups and one char per byte, which preserves any charset.
     * {@code progressListener} runs between the elements of a list, which may be empty.
     */
    public Stream<Address> parseRawAddresses(String name, Runnable progressListener) {
        return streamFields(name).flatMap(field -> field.parseRawAddresses(progressListener));
    }

    private Stream<HeaderField> streamStructuredFields(String name) {
        long[] parsedBytes = {0};
        return streamFields(name).takeWhile(field -> {
            boolean isWithinLimit = parsedBytes[0] < HeaderField.MAX_STRUCTURED_VALUE_BYTES;
            parsedBytes[0] += field.unfoldValue().getLength();
            return isWithinLimit;
        });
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
