package org.mailrewind.smtp;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Passes on the counted bytes of one BDAT command (RFC 3030). */
final class ChunkReader implements ContentReader {
    private final Consumer<ByteBuffer> sink;
    private long remainingBytes;

    ChunkReader(long sizeBytes, Consumer<ByteBuffer> sink) {
        this.remainingBytes = sizeBytes;
        this.sink = sink;
    }

    @Override
    public boolean readContent(ByteBuf input) {
        int length = (int) Math.min(remainingBytes, input.readableBytes());
        sink.accept(input.readSlice(length).nioBuffer());
        remainingBytes -= length;
        return remainingBytes == 0;
    }
}
