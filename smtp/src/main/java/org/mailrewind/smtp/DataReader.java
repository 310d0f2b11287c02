package org.mailrewind.smtp;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Removes the dot-stuffing of DATA (RFC 5321 4.5.2) and passes on every other byte, in lines of any length.
 *
 * <p>Only CRLF.CRLF ends the content. A server that also accepts a bare LF or CR there lets a sender smuggle a second
 * transaction through a relay that does not. Clients that send bare LF still double a dot after it, so a doubled dot
 * there is unstuffed too, unless a single one shows that this client does not.
 */
final class DataReader implements ContentReader {
    private enum Context {
        AFTER_CRLF,
        AFTER_BARE_LF,
        AFTER_CR,
        INSIDE_LINE
    }

    /** Before {@code endOffset} of the content, each of the {@code count} dots that follow a bare LF stands for two. */
    record RemovedDots(long endOffset, long count) {}

    private final Consumer<ByteBuffer> sink;
    private final Consumer<RemovedDots> dotRestorer;
    private long sizeBytes;
    private long ambiguousDotCount;
    private long firstSingleDotOffset;
    private boolean stuffsAfterBareLf = true;
    private Context context = Context.AFTER_CRLF;

    /** {@code dotRestorer} is called at the end of the content, if dots were removed that belong to it. */
    DataReader(Consumer<ByteBuffer> sink, Consumer<RemovedDots> dotRestorer) {
        this.dotRestorer = dotRestorer;
        this.sink = sink;
    }

    /** Leaves at most two bytes unread: a dot at a line start, and a CR after it, until the next byte decides. */
    @Override
    public boolean readContent(ByteBuf input) {
        int end = input.writerIndex();
        int index = input.readerIndex();
        while (index < end) {
            boolean atLineStart = context == Context.AFTER_CRLF || context == Context.AFTER_BARE_LF;
            if (atLineStart && input.getByte(index) == '.') {
                emitUpTo(input, index);
                if (index + 1 == end || (index + 2 == end && input.getByte(index + 1) == '\r')) {
                    return false;
                }
                byte second = input.getByte(index + 1);
                if (context == Context.AFTER_CRLF && second == '\r' && input.getByte(index + 2) == '\n') {
                    input.skipBytes(3);
                    if (!stuffsAfterBareLf && ambiguousDotCount > 0) {
                        dotRestorer.accept(new RemovedDots(firstSingleDotOffset, ambiguousDotCount));
                    }
                    return true;
                }
                if (context == Context.AFTER_BARE_LF && stuffsAfterBareLf) {
                    if (second == '.') {
                        ambiguousDotCount++;
                    } else {
                        stuffsAfterBareLf = false;
                        firstSingleDotOffset = sizeBytes;
                    }
                }
                // A client that is stuffing never sends ".LF", so that dot is content.
                if (context == Context.AFTER_CRLF ? second != '\n' : stuffsAfterBareLf) {
                    input.skipBytes(1);
                }
                index++;
                context = Context.INSIDE_LINE;
            }
            index = skipLine(input, index, end);
        }
        emitUpTo(input, end);
        return false;
    }

    private int skipLine(ByteBuf input, int start, int end) {
        int lineFeed = input.indexOf(start, end, (byte) '\n');
        if (lineFeed < 0) {
            context = input.getByte(end - 1) == '\r' ? Context.AFTER_CR : Context.INSIDE_LINE;
            return end;
        }
        boolean afterCr = lineFeed == start ? context == Context.AFTER_CR : input.getByte(lineFeed - 1) == '\r';
        context = afterCr ? Context.AFTER_CRLF : Context.AFTER_BARE_LF;
        return lineFeed + 1;
    }

    private void emitUpTo(ByteBuf input, int end) {
        if (end > input.readerIndex()) {
            sizeBytes += end - input.readerIndex();
            sink.accept(input.nioBuffer(input.readerIndex(), end - input.readerIndex()));
            input.readerIndex(end);
        }
    }
}
