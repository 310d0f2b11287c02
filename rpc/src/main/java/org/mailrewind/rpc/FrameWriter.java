package org.mailrewind.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes frames to a channel in order, on its event loop. Consecutive heap frames are copied into one direct buffer,
 * because a pooled buffer and a pass through the pipeline cost more than copying a small frame.
 */
final class FrameWriter {
    private static final int MAX_COALESCED_BYTES = 64 * 1024;

    private final Channel channel;
    private final List<ByteBuf> heapFrames = new ArrayList<>();
    private int heapFrameBytes;

    FrameWriter(Channel channel) {
        this.channel = channel;
    }

    /** Takes ownership of {@code frame}. */
    void write(ByteBuf frame) {
        if (frame.isDirect() || heapFrameBytes + frame.readableBytes() > MAX_COALESCED_BYTES) {
            writeHeapFrames();
        }
        if (frame.isDirect()) {
            writeToChannel(frame);
        } else {
            heapFrames.add(frame);
            heapFrameBytes += frame.readableBytes();
        }
    }

    void flush() {
        writeHeapFrames();
        channel.flush();
    }

    private void writeHeapFrames() {
        if (heapFrames.isEmpty()) {
            return;
        }
        ByteBuf coalesced = channel.alloc().ioBuffer(heapFrameBytes);
        for (ByteBuf frame : heapFrames) {
            coalesced.writeBytes(frame);
            frame.release();
        }
        heapFrames.clear();
        heapFrameBytes = 0;
        writeToChannel(coalesced);
    }

    private void writeToChannel(ByteBuf bytes) {
        if (channel.isActive()) {
            channel.write(bytes, channel.voidPromise());
        } else {
            bytes.release();
        }
    }
}
