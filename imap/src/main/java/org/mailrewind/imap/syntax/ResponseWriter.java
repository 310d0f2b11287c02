package org.mailrewind.imap.syntax;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.Bytes;

/** Writes responses to a sink in pieces of bounded size. An idle writer holds no buffer. Not thread-safe. */
public final class ResponseWriter {
    private static final int FLUSH_THRESHOLD_BYTES = 32 * 1024;
    private static final int MAX_QUOTED_BYTES = 1024;
    private static final int SLACK_BYTES = 256;
    private static final byte[] NO_BUFFER = new byte[0];

    private final Consumer<ByteBuf> sink;
    private byte[] buffer = NO_BUFFER;
    private int sizeBytes;
    private boolean insideResponse;
    private boolean utf8Names;

    /** The {@code sink} takes ownership of each buffer, and blocks while the client is slow to read. */
    public ResponseWriter(Consumer<ByteBuf> sink) {
        this.sink = sink;
    }

    public void enableUtf8Names() {
        utf8Names = true;
    }

    /** Whether a response is incomplete, so that a failure can only be signalled by closing the connection. */
    public boolean isInsideResponse() {
        return insideResponse;
    }

    /** Returns what {@code content} writes, for text that many responses repeat. */
    public static byte[] encode(Consumer<ResponseWriter> content) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ResponseWriter writer = new ResponseWriter(piece -> bytes.writeBytes(ByteBufUtil.getBytes(piece)));
        content.accept(writer);
        writer.flush();
        return bytes.toByteArray();
    }

    /** Appends protocol text as it is. */
    @SuppressWarnings("deprecation") // For ASCII, this overload is a correct copy without an encoder.
    public ResponseWriter write(String ascii) {
        reserve(ascii.length());
        ascii.getBytes(0, ascii.length(), buffer, sizeBytes);
        sizeBytes += ascii.length();
        return this;
    }

    /** Appends the result of {@link #encode}. */
    public ResponseWriter write(byte[] encoded) {
        reserve(encoded.length);
        System.arraycopy(encoded, 0, buffer, sizeBytes, encoded.length);
        sizeBytes += encoded.length;
        return this;
    }

    public ResponseWriter write(long number) {
        return write(Long.toString(number));
    }

    public void endLine() {
        write("\r\n");
        insideResponse = false;
        flushIfFull();
    }

    public void writeLine(String ascii) {
        write(ascii).endLine();
    }

    /** Writes a status response. {@code text} may quote client input, so it is reduced to printable ASCII. */
    public void writeStatus(String tag, String status, String text) {
        write(tag).write(" ").write(status).write(" ");
        text.chars().limit(MAX_QUOTED_BYTES).forEach(c -> writeByte(c >= ' ' && c < 0x7F ? c : '?'));
        endLine();
    }

    /** Writes a tagged OK, whose response code may hold UID sets of any length. */
    public void writeOk(String tag, String ascii) {
        write(tag).write(" OK ").writeLine(ascii);
    }

    /** Writes NIL for null, and otherwise a quoted string or a literal. */
    public ResponseWriter writeString(@Nullable String text) {
        return writeString(text == null ? null : text.getBytes(UTF_8));
    }

    public ResponseWriter writeString(byte @Nullable [] bytes) {
        return bytes == null ? write("NIL") : writeQuotedOrLiteral(bytes, false);
    }

    /** Like {@link #writeString(String)}, for header text that holds one char per byte. */
    public ResponseWriter writeRawString(@Nullable String text) {
        return writeString(text == null ? null : text.getBytes(ISO_8859_1));
    }

    /** Writes an atom if {@code text} is one, and otherwise a string. */
    public ResponseWriter writeAtomOrString(String text) {
        return isAtom(text) ? write(text) : writeString(text);
    }

    public ResponseWriter writeFolderName(String name) {
        String encoded = utf8Names ? name : ModifiedUtf7.encode(name);
        return isAtom(encoded) ? write(encoded) : writeQuotedOrLiteral(encoded.getBytes(UTF_8), true);
    }

    public void writeLiteral(ByteBuffer bytes) {
        beginLiteral(bytes.remaining());
        writeLiteralBytes(bytes);
    }

    /** Writes a literal8 (RFC 3516) if {@code bytes} hold a NUL, and otherwise a literal. */
    public void writeBinaryLiteral(ByteBuffer bytes) {
        write(Unpooled.wrappedBuffer(bytes).bytesBefore((byte) 0) >= 0 ? "~" : "");
        beginLiteral(bytes.remaining());
        writeBytes(bytes, false);
    }

    /** Announces a literal, whose content the caller passes to {@link #writeLiteralBytes}. */
    public void beginLiteral(long literalBytes) {
        write("{").write(literalBytes).write("}\r\n");
    }

    /** A literal cannot hold NUL, so each is sent as 0x80, which preserves sizes and offsets. */
    public void writeLiteralBytes(ByteBuffer bytes) {
        writeBytes(bytes, true);
    }

    public void flush() {
        if (sizeBytes > 0) {
            ByteBuf pending = Unpooled.wrappedBuffer(buffer, 0, sizeBytes);
            buffer = NO_BUFFER;
            sizeBytes = 0;
            sink.accept(pending);
        }
    }

    private static boolean isAtom(String text) {
        return !text.isEmpty()
                && !text.equalsIgnoreCase("NIL")
                && text.chars().allMatch(c -> c < 0x80 && c != '[' && CommandReader.isAtomChar(c));
    }

    private ResponseWriter writeQuotedOrLiteral(byte[] bytes, boolean allowUtf8) {
        boolean quotable = bytes.length <= MAX_QUOTED_BYTES;
        for (int i = 0; quotable && i < bytes.length; i++) {
            quotable = bytes[i] < 0 ? allowUtf8 : bytes[i] != 0 && bytes[i] != '\r' && bytes[i] != '\n';
        }
        if (!quotable) {
            writeLiteral(ByteBuffer.wrap(bytes));
            return this;
        }
        writeByte('"');
        for (byte b : bytes) {
            if (b == '"' || b == '\\') {
                writeByte('\\');
            }
            writeByte(b);
        }
        writeByte('"');
        flushIfFull();
        return this;
    }

    private void writeBytes(ByteBuffer bytes, boolean replaceNul) {
        for (int offset = bytes.position(); offset < bytes.limit(); offset += FLUSH_THRESHOLD_BYTES) {
            int length = Math.min(FLUSH_THRESHOLD_BYTES, bytes.limit() - offset);
            reserve(length);
            bytes.get(offset, buffer, sizeBytes, length);
            int index = sizeBytes;
            sizeBytes += length;
            while (replaceNul && (index = Bytes.find(buffer, index, sizeBytes, '\0')) < sizeBytes) {
                buffer[index] = (byte) 0x80;
            }
            flushIfFull();
        }
    }

    private void writeByte(int value) {
        reserve(1);
        buffer[sizeBytes++] = (byte) value;
    }

    /** Bounds the buffer within a response of unbounded length. */
    public void flushIfFull() {
        if (sizeBytes >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    private void reserve(int length) {
        insideResponse = true;
        if (length > buffer.length - sizeBytes) {
            // The slack holds the lines that follow a literal.
            buffer = Arrays.copyOf(buffer, Math.max(sizeBytes + length + SLACK_BYTES, 2 * buffer.length));
        }
    }
}
