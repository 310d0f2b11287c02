package org.mailrewind.imap.syntax;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes responses to a sink in pieces of bounded size. An idle writer holds no buffer. Not thread-safe. */
public final class ResponseWriter {
    private static final int FLUSH_THRESHOLD_BYTES = 32 * 1024;
    private static final int MAX_QUOTED_BYTES = 1024;

    private final Consumer<ByteBuf> sink;
    private @Nullable ByteBuf buffer;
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

    /** Appends protocol text as it is. */
    public ResponseWriter write(String ascii) {
        getBuffer().writeCharSequence(ascii, US_ASCII);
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
        text.chars().limit(MAX_QUOTED_BYTES).forEach(c -> getBuffer().writeByte(c >= ' ' && c < 0x7F ? c : '?'));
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
    public void beginLiteral(long sizeBytes) {
        write("{").write(sizeBytes).write("}\r\n");
    }

    /** A literal cannot hold NUL, so each is sent as 0x80, which preserves sizes and offsets. */
    public void writeLiteralBytes(ByteBuffer bytes) {
        writeBytes(bytes, true);
    }

    public void flush() {
        ByteBuf pending = buffer;
        if (pending != null) {
            buffer = null;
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
        ByteBuf output = getBuffer().writeByte('"');
        for (byte b : bytes) {
            if (b == '"' || b == '\\') {
                output.writeByte('\\');
            }
            output.writeByte(b);
        }
        output.writeByte('"');
        flushIfFull();
        return this;
    }

    private void writeBytes(ByteBuffer bytes, boolean replaceNul) {
        for (int offset = bytes.position(); offset < bytes.limit(); offset += FLUSH_THRESHOLD_BYTES) {
            ByteBuf output = getBuffer();
            int start = output.writerIndex();
            output.writeBytes(bytes.slice(offset, Math.min(FLUSH_THRESHOLD_BYTES, bytes.limit() - offset)));
            int nulIndex = replaceNul ? output.indexOf(start, output.writerIndex(), (byte) 0) : -1;
            while (nulIndex >= 0) {
                output.setByte(nulIndex, 0x80);
                nulIndex = output.indexOf(nulIndex, output.writerIndex(), (byte) 0);
            }
            flushIfFull();
        }
    }

    /** Bounds the buffer within a response of unbounded length. */
    public void flushIfFull() {
        if (buffer != null && buffer.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    private ByteBuf getBuffer() {
        insideResponse = true;
        if (buffer == null) {
            buffer = Unpooled.buffer();
        }
        return buffer;
    }
}
