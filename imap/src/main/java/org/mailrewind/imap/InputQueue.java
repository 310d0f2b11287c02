package org.mailrewind.imap;

import io.netty.channel.Channel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.imap.syntax.CommandSource;
import org.mailrewind.imap.syntax.ImapException;

/** Hands the bytes that an event loop receives to the session's thread, which blocks for them. */
final class InputQueue {
    /** Reading from the socket pauses above this size. */
    private static final int MAX_QUEUED_BYTES = 64 * 1024;

    /** A client can send one byte per TLS record, and a chunk's objects are a hundred times as large. */
    private static final int MIN_CHUNK_BYTES = 1024;

    private final Channel channel;
    private final Deque<ByteBuffer> chunks = new ArrayDeque<>(2);
    private int queuedBytes;
    private @Nullable String endReason;

    InputQueue(Channel channel) {
        this.channel = channel;
    }

    synchronized void add(byte[] bytes) {
        if (endReason != null || bytes.length == 0) {
            return;
        }
        ByteBuffer last = chunks.peekLast();
        if (last != null && last.remaining() < MIN_CHUNK_BYTES) {
            chunks.add(ByteBuffer.allocate(last.remaining() + bytes.length)
                    .put(chunks.removeLast())
                    .put(bytes)
                    .flip());
        } else {
            chunks.add(ByteBuffer.wrap(bytes));
        }
        queuedBytes += bytes.length;
        updateAutoRead();
        notifyAll();
    }

    /** Makes reads throw a BYE with {@code reason} once the queued bytes have been consumed. */
    synchronized void end(String reason) {
        if (endReason == null) {
            endReason = reason;
        }
        notifyAll();
    }

    synchronized void clear() {
        chunks.clear();
        queuedBytes = 0;
        updateAutoRead();
    }

    /** Whether the client has sent bytes that no command consumed, so that more are likely on their way. */
    synchronized boolean hasUnconsumedBytes() {
        return !chunks.isEmpty();
    }

    /** Whether a read would make progress or fail, rather than block. */
    synchronized boolean isReadable() {
        return !chunks.isEmpty() || endReason != null;
    }

    /** See {@link CommandSource#readLine}. {@code sizeListener} receives the size of the line as it grows. */
    byte[] readLine(int maxBytes, IntConsumer sizeListener) {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        ByteBuffer piece;
        do {
            piece = take(maxBytes - line.size(), true);
            sizeListener.accept(line.size() + piece.limit());
            line.write(piece.array(), piece.arrayOffset(), piece.limit());
        } while (piece.get(piece.limit() - 1) != '\n' && line.size() < maxBytes);
        return line.toByteArray();
    }

    void readBytes(long sizeBytes, Consumer<ByteBuffer> consumer) {
        long remainingBytes = sizeBytes;
        while (remainingBytes > 0) {
            ByteBuffer piece = take(remainingBytes, false);
            remainingBytes -= piece.remaining();
            consumer.accept(piece);
        }
    }

    /** Returns between one and {@code maxBytes} bytes, ending at the first LF if {@code stopAtLineEnd}. */
    private synchronized ByteBuffer take(long maxBytes, boolean stopAtLineEnd) {
        while (chunks.isEmpty()) {
            if (endReason != null) {
                throw ImapException.bye(endReason);
            }
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw ImapException.bye("[UNAVAILABLE] Server is shutting down");
            }
        }
        ByteBuffer chunk = chunks.element();
        int length = (int) Math.min(maxBytes, chunk.remaining());
        for (int i = 0; stopAtLineEnd && i < length; i++) {
            if (chunk.get(chunk.position() + i) == '\n') {
                length = i + 1;
            }
        }
        ByteBuffer piece = chunk.slice(chunk.position(), length);
        if (!chunk.position(chunk.position() + length).hasRemaining()) {
            chunks.remove();
        }
        queuedBytes -= length;
        updateAutoRead();
        return piece;
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(queuedBytes <= MAX_QUEUED_BYTES);
    }
}
