package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One header field, as a view of the raw bytes. 8-bit bytes are read as UTF-8 (RFC 6532). No method throws. */
public final class HeaderField {
    /** Structured parsers ignore the rest of a longer value, which bounds the objects that one field can produce. */
    public static final int MAX_STRUCTURED_VALUE_BYTES = 1 << 20;

    /** Unfolding turns at most three bytes into one, so no later byte is part of a structured value. */
    private static final int MAX_FOLDED_VALUE_BYTES = 3 * (MAX_STRUCTURED_VALUE_BYTES + 1);

    private static final int MIN_TEXT_PIECE_BYTES = 64 * 1024;

    private final byte[] bytes;
    private final int start;
    private final int nameEnd;
    private final int valueStart;
    private final int end;

    HeaderField(byte[] bytes, int start, int nameEnd, int valueStart, int end) {
        this.bytes = bytes;
        this.start = start;
        this.nameEnd = nameEnd;
        this.valueStart = valueStart;
        this.end = end;
    }

    public String getName() {
        return new String(bytes, start, nameEnd - start, UTF_8);
    }

    /** Compares the name with an ASCII name, ignoring letter case. */
    public boolean hasName(String name) {
        return equalsIgnoreCase(bytes, start, nameEnd, name);
    }

    /** Returns the whole field as received, with its line ending. */
    public byte[] getRawBytes() {
        return Arrays.copyOfRange(bytes, start, end);
    }

    /**
     * Returns the value without surrounding whitespace. Each line break and the space or tab after it become one space.
     * A single-line value is not copied.
     */
    public ByteRange unfoldValue() {
        int from = Bytes.skipWhitespace(bytes, valueStart, end);
        return unfoldRange(from, Bytes.skipTrailingWhitespace(bytes, from, end));
    }

    private ByteRange unfoldRange(int from, int to) {
        return Bytes.find(bytes, from, to, '\n') == to
                ? new ByteRange(bytes, from, to)
                : unfold(bytes, from, to, new byte[to - from], 0);
    }

    /** Unfolds a value that has no surrounding whitespace into {@code target} at {@code offset}, and returns it. */
    static ByteRange unfold(byte[] source, int from, int to, byte[] target, int offset) {
        int targetEnd = offset;
        for (int lineStart = from; lineStart < to; ) {
            int lineFeed = Bytes.find(source, lineStart, to, '\n');
            int lineEnd = lineFeed < to && source[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
            System.arraycopy(source, lineStart, target, targetEnd, lineEnd - lineStart);
            if (targetEnd > offset) {
                target[targetEnd] = ' ';
            }
            targetEnd += lineEnd - lineStart;
            lineStart = lineFeed + 1;
        }
        return new ByteRange(target, offset, targetEnd);
    }

    /** Returns a copy of the unfolded value. Encoded words stay encoded. */
    public byte[] getValueBytes() {
        return unfoldValue().toByteArray();
    }

    /** Returns the unfolded value. Encoded words stay encoded. */
    public String getValue() {
        return unfoldValue().toString();
    }

    /** Returns the unfolded value as UTF-8 with RFC 2047 encoded words decoded. */
    public ByteRange decodeValue() {
        return decodeValue(DecodingVersion.LATEST);
    }

    public ByteRange decodeValue(DecodingVersion version) {
        return EncodedWords.decode(unfoldValue(), version);
    }

    /** Returns the unfolded value with RFC 2047 encoded words decoded. */
    public String decodeText() {
        return decodeValue().toString();
    }

    /**
     * Returns {@link #decodeText} in lazy pieces, because decoding needs up to 20 times the size of a value. A long value
     * is cut before whitespace where it has any, which then stays even between two encoded words.
     */
    public Stream<String> streamTextPieces() {
        ByteRange value = unfoldValue();
        return Stream.iterate(
                        findPiece(value, value.getStart()),
                        piece -> piece.getLength() > 0,
                        piece -> findPiece(value, piece.getEnd()))
                .map(piece -> EncodedWords.decode(piece, DecodingVersion.LATEST).toString());
    }

    private static ByteRange findPiece(ByteRange value, int start) {
        int minEnd = Math.min(start + MIN_TEXT_PIECE_BYTES, value.getEnd());
        int maxEnd = Math.min(minEnd + MIN_TEXT_PIECE_BYTES, value.getEnd());
        return new ByteRange(value.getArray(), start, Bytes.find(value.getArray(), minEnd, maxEnd, ' '));
    }

    /** Like {@link #decodeText}, but UTF-7 counts as an unknown charset, as it does in release 0.1.0. */
    public String decodeTextWithoutUtf7() {
        return decodeValue(DecodingVersion.RELEASE_0_1).toString();
    }

    /** The stream is lazy. */
    public Stream<Address> parseAddresses() {
        return AddressParser.parse(getStructuredValue(), UTF_8);
    }

    /** Returns the mailboxes among {@link #parseAddresses}. */
    public Stream<Address.Mailbox> parseMailboxes() {
        return AddressParser.selectMailboxes(parseAddresses());
    }

    Stream<Address> parseRawAddresses(Runnable progressListener) {
        return AddressParser.parse(unfoldValue(), ISO_8859_1, progressListener);
    }

    /** Returns the date with the offset that the field gives, or null if the value is not a date. */
    public @Nullable OffsetDateTime parseDate() {
        return DateParser.parse(getStructuredValue().toString());
    }

    /** Like {@link #parseDate}, for what follows the last semicolon if there is one, as in {@code Received}. */
    public @Nullable OffsetDateTime parseTrailingDate() {
        String value = getStructuredValue().toString();
        return DateParser.parse(value.substring(value.lastIndexOf(';') + 1));
    }

    /** Parses a value such as Content-Type or Content-Disposition. */
    public ParameterizedValue parseParameterizedValue() {
        return ParameterizedValue.parse(getStructuredValue());
    }

    private ByteRange getStructuredValue() {
        int from = Bytes.skipWhitespace(bytes, valueStart, end);
        int length = Bytes.skipTrailingWhitespace(bytes, from, end) - from;
        return truncateStructuredValue(unfoldRange(from, from + Math.min(length, MAX_FOLDED_VALUE_BYTES)));
    }

    static ByteRange truncateStructuredValue(ByteRange value) {
        return value.getLength() <= MAX_STRUCTURED_VALUE_BYTES
                ? value
                : new ByteRange(value.getArray(), value.getStart(), value.getStart() + MAX_STRUCTURED_VALUE_BYTES);
    }

    static boolean equalsIgnoreCase(byte[] bytes, int from, int to, String name) {
        if (to - from != name.length()) {
            return false;
        }
        for (int index = 0; index < name.length(); index++) {
            char expected = name.charAt(index);
            if (expected > 0x7F || Bytes.toLowerCase(bytes[from + index]) != Bytes.toLowerCase((byte) expected)) {
                return false;
            }
        }
        return true;
    }
}
