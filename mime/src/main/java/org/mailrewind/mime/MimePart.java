package org.mailrewind.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * A node of an email's MIME tree (RFC 2045, RFC 2046). Offsets are indexes of the parsed buffer, which must not change
 * while the tree is in use. Immutable and thread-safe. Every input has a tree; no method throws on broken MIME.
 */
public final class MimePart {
    /** A container nested deeper is reported as an application/octet-stream leaf. */
    public static final int MAX_DEPTH = 100;

    /** After this many parts, the rest of the email belongs to the last one. */
    public static final int MAX_PART_COUNT = 10_000;

    /** How a part contains others. */
    public enum Kind {
        /** Has no children. */
        LEAF,
        /** Has at least one child; a multipart without delimiters gets an empty text/plain child. */
        MULTIPART,
        /** An unencoded message/rfc822 or message/global, whose only child is the enclosed email. */
        MESSAGE
    }

    private final ByteBuffer email;
    private final PartHeader header;
    private final int end;
    private final List<MimePart> children;
    private final int preambleEnd;
    private final int epilogueStart;

    /** Negative until it has been counted. */
    private volatile int bodyLineCount = -1;

    MimePart(
            ByteBuffer email, PartHeader header, int end, List<MimePart> children, int preambleEnd, int epilogueStart) {
        this.email = email;
        this.header = header;
        this.end = end;
        this.children = children;
        this.preambleEnd = preambleEnd;
        this.epilogueStart = epilogueStart;
    }

    /** Scans the remaining bytes of {@code email} once. Bodies are not copied, and the position does not change. */
    public static MimePart parse(ByteBuffer email) {
        return parse(email, DecodingVersion.LATEST, _ -> {}, () -> {});
    }

    /**
     * Like {@link #parse(ByteBuffer)}.
     *
     * @param headerListener gets the size of each header block before it is parsed
     * @param progressListener runs between the parts and the lines that are compared with boundaries, of which a large
     *     email can have seconds' worth
     */
    public static MimePart parse(
            ByteBuffer email, DecodingVersion version, IntConsumer headerListener, Runnable progressListener) {
        return new MimeScanner(email.duplicate(), version, headerListener, _ -> {}, progressListener).scanEmail();
    }

    /** Like {@link #parse(ByteBuffer)}. {@code memory} gets an upper bound of each allocation, and each release as a negative size. */
    public static MimePart parseMetered(ByteBuffer email, DecodingVersion version, LongConsumer memory) {
        IntConsumer headerListener = headerBytes -> {
            memory.accept(estimateTransientBytes(headerBytes));
            memory.accept(-estimateTransientBytes(headerBytes));
        };
        return new MimeScanner(email.duplicate(), version, headerListener, memory, () -> {}).scanEmail();
    }

    public Kind getKind() {
        return header.kind();
    }

    public HeaderBlock getHeaders() {
        return header.fields();
    }

    public int getHeaderStart() {
        return header.start();
    }

    /** The index after the blank line that ends the header block. */
    public int getBodyStart() {
        return header.end();
    }

    /** The index after the body. The line break before a boundary delimiter is not part of the body. */
    public int getEnd() {
        return end;
    }

    /** Lower case. A missing or invalid Content-Type has the default of RFC 2045 5.2 and RFC 2046 5.1.5. */
    public String getType() {
        return header.type();
    }

    /** Lower case. */
    public String getSubtype() {
        return header.subtype();
    }

    /** Parses the Content-Type parameters, as written; no default charset is added. */
    public List<ParameterizedValue.Parameter> getParameters() {
        HeaderField field = header.contentType();
        return field == null ? List.of() : field.parseParameterizedValue().parameters();
    }

    /** Lower case; {@code 7bit} if absent. */
    public String getTransferEncoding() {
        return header.transferEncoding();
    }

    public List<MimePart> getChildren() {
        return children;
    }

    /** Returns this part and its descendants in the order of their offsets. */
    public List<MimePart> flatten() {
        List<MimePart> parts = new ArrayList<>();
        collectParts(parts);
        return parts;
    }

    private void collectParts(List<MimePart> parts) {
        parts.add(this);
        for (MimePart child : children) {
            child.collectParts(parts);
        }
    }

    /** Counts the line feeds in the encoded body. Nested parts each read a byte of the email only once. */
    public int countBodyLines() {
        if (bodyLineCount < 0) {
            int lineCount = 0;
            int start = getBodyStart();
            for (MimePart child : children) {
                lineCount += Bytes.count(email, start, child.getBodyStart(), '\n') + child.countBodyLines();
                start = child.end;
            }
            bodyLineCount = lineCount + Bytes.count(email, start, end, '\n');
        }
        return bodyLineCount;
    }

    /** Returns a view of the header block, with its blank line. */
    public ByteBuffer getHeaderBytes() {
        return slice(getHeaderStart(), getBodyStart());
    }

    /** Returns a view of the encoded body. */
    public ByteBuffer getBody() {
        return slice(getBodyStart(), end);
    }

    /** Returns a view of a multipart's bytes before its first delimiter; empty for other kinds. */
    public ByteBuffer getPreamble() {
        return slice(getBodyStart(), preambleEnd);
    }

    /** Returns a view of a multipart's bytes after its closing delimiter; empty for other kinds. */
    public ByteBuffer getEpilogue() {
        return slice(epilogueStart, end);
    }

    /** Whether {@link #decodeContent} understands the transfer encoding. */
    public boolean hasKnownEncoding() {
        return switch (getTransferEncoding()) {
            case "7bit", "8bit", "binary", "base64", "quoted-printable" -> true;
            default -> false;
        };
    }

    /** Returns the body without its transfer encoding. A container, or an unknown encoding, gives {@link #getBody}. */
    public ByteBuffer decodeContent() {
        return createContentStream().decodeUntil(end - getBodyStart());
    }

    /** Streams the result of {@link #decodeContent} in constant memory. */
    public InputStream openContent() {
        return createContentStream();
    }

    /** Streams the characters of {@link #decodeText} in constant memory. */
    public Reader openText() {
        return new InputStreamReader(header.isUtf7() ? Utf7.openUtf8(openContent()) : openContent(), header.charset());
    }

    /** Streams the characters of a preamble or an epilogue. */
    public static Reader openUtf8(ByteBuffer text) {
        return new InputStreamReader(new ContentStream(text, "binary"), UTF_8);
    }

    private ContentStream createContentStream() {
        return new ContentStream(getBody(), getKind() == Kind.LEAF ? getTransferEncoding() : "binary");
    }

    /**
     * Returns the decoded content as UTF-8. Content in an absent or unknown charset is not converted.
     *
     * @param memory gets the size of each array that the decoding allocates
     */
    public ByteRange decodeText(LongConsumer memory) {
        if (header.isUtf7()) {
            return decodeUtf7(memory);
        }
        if (!email.hasArray() || isTransferEncoded()) {
            memory.accept(end - getBodyStart());
        }
        return Charsets.convertToUtf8(ByteRange.of(decodeContent()), header.charset(), memory);
    }

    private ByteRange decodeUtf7(LongConsumer memory) {
        try {
            int sizeBytes = Math.toIntExact(Utf7.openUtf8(openContent()).transferTo(OutputStream.nullOutputStream()));
            memory.accept(sizeBytes);
            byte[] text = new byte[sizeBytes];
            return new ByteRange(text, 0, Utf7.openUtf8(openContent()).readNBytes(text, 0, sizeBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns {@link #decodeText} without its markup; see {@link HtmlText}. */
    public ByteRange decodeHtmlText(LongConsumer memory) {
        ByteRange html = decodeText(memory);
        boolean isView = email.hasArray()
                && !isTransferEncoded()
                && !header.isUtf7()
                && header.charset().equals(UTF_8);
        if (isView) {
            memory.accept(html.getLength());
            html = ByteRange.of(html.toByteArray());
        }
        return HtmlText.extractInPlace(html, header.version());
    }

    private boolean isTransferEncoded() {
        return getKind() == Kind.LEAF
                && (getTransferEncoding().equals("base64")
                        || getTransferEncoding().equals("quoted-printable"));
    }

    /** Returns an upper bound of the heap that is needed only while such a header block is parsed. */
    public static long estimateTransientBytes(int headerBytes) {
        return 16L * Math.min(headerBytes, HeaderField.MAX_STRUCTURED_VALUE_BYTES);
    }

    private ByteBuffer slice(int from, int to) {
        return email.slice(from, to - from);
    }
}
