package org.mailrewind.smtp;

import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.SpoolThreads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link EmailSpool} for an event loop: whatever needs its file runs on {@link SpoolThreads}. While a returned future
 * is incomplete, the caller may only close it.
 */
final class ContentSpool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ContentSpool.class);
    private static final int MOVE_BUFFER_BYTES = 64 << 10;

    private final EmailSpool spool;
    private final ReservedFieldFilter fieldFilter = new ReservedFieldFilter();
    private ByteArrayOutputStream unwritten = new ByteArrayOutputStream(0);
    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
    private boolean needsFile;
    private boolean hasFailed;

    ContentSpool(EmailSpool spool) {
        this.spool = spool;
    }

    /** Consumes {@code content}. What does not fit into the spool's heap buffer waits for {@link #flush}. */
    void append(ByteBuffer content) {
        fieldFilter.filterContent(content, this::appendFiltered);
    }

    private void appendFiltered(ByteBuffer content) {
        if (!hasFailed && (needsFile || !spool.tryAppendToHeap(content))) {
            needsFile = true;
            byte[] copy = new byte[content.remaining()];
            content.get(copy);
            unwritten.writeBytes(copy);
        }
    }

    CompletableFuture<?> flush() {
        if (unwritten.size() > 0) {
            ByteBuffer bytes = ByteBuffer.wrap(unwritten.toByteArray());
            unwritten = new ByteArrayOutputStream(0);
            submitTask(() -> spool.append(bytes));
        }
        return lastTask;
    }

    /** Doubles the {@code count} dots that follow a bare LF before {@code endOffset}. The next {@link #flush} awaits that. */
    void restoreDots(int endOffset, int count) {
        boolean isExtended = !needsFile && spool.tryAppendToHeap(ByteBuffer.allocate(count));
        needsFile = !isExtended;
        var _ = flush();
        var _ = submitTask(() -> {
            if (hasFailed) {
                return;
            }
            for (int remaining = isExtended ? 0 : count; remaining > 0; remaining -= MOVE_BUFFER_BYTES) {
                spool.append(ByteBuffer.allocate(Math.min(remaining, MOVE_BUFFER_BYTES)));
            }
            insertDots(endOffset, count);
        });
    }

    /** Moves the content into the {@code count} spare bytes at its end, from its last byte to the first dot. */
    private void insertDots(int endOffset, int count) {
        ByteBuffer content = spool.getBytes();
        byte[] buffer = new byte[MOVE_BUFFER_BYTES];
        int writeOffset = content.limit();
        int readOffset = writeOffset - count;
        while (writeOffset > readOffset) {
            int start = buffer.length;
            for (; start > 1 && writeOffset > readOffset; writeOffset--) {
                buffer[--start] = content.get(--readOffset);
                if (readOffset < endOffset && buffer[start] == '.' && followsBareLf(content, readOffset)) {
                    buffer[--start] = '.';
                    writeOffset--;
                }
            }
            spool.overwriteBytes(writeOffset, Arrays.copyOfRange(buffer, start, buffer.length));
        }
    }

    private static boolean followsBareLf(ByteBuffer content, int offset) {
        return offset > 0 && content.get(offset - 1) == '\n' && (offset == 1 || content.get(offset - 2) != '\r');
    }

    /** Gives the flushed bytes to {@code reader}, unless the file has failed. They are valid until {@link #close}. */
    CompletableFuture<?> readContent(Consumer<ByteBuffer> reader) {
        return hasFailed ? lastTask : submitTask(() -> reader.accept(spool.getBytes()));
    }

    /**
     * Returns {@code content} without the given range, by moving the bytes that precede it. Only the reader of
     * {@link #readContent} may call it, and only once.
     */
    ByteBuffer removeRange(ByteBuffer content, int startOffset, int endOffset) {
        byte[] prefix = new byte[startOffset];
        content.get(0, prefix);
        int removedBytes = endOffset - startOffset;
        spool.overwriteBytes(removedBytes, prefix);
        return content.slice(removedBytes, content.limit() - removedBytes);
    }

    /** Returns whether a file error has discarded the content. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Idempotent. */
    @Override
    public void close() {
        unwritten = new ByteArrayOutputStream(0);
        submitTask(spool::close);
    }

    private CompletableFuture<?> submitTask(Runnable task) {
        if (needsFile) {
            lastTask = lastTask.whenCompleteAsync((_, _) -> runFileTask(task), SpoolThreads.EXECUTOR);
        } else {
            task.run();
        }
        return lastTask;
    }

    private void runFileTask(Runnable task) {
        try {
            task.run();
        } catch (UncheckedIOException e) {
            LOG.warn("Deferring an email: {}: {}", e.getMessage(), String.valueOf(e.getCause()));
            hasFailed = true;
            spool.close();
        }
    }
}
