package org.mailrewind.smtp;

import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
