package org.mailrewind.shard.undo.rescan;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;

/** One node's access to the spam scanner, and the threads that its shards' rescans share. Thread-safe. */
public final class SpamScanner implements AutoCloseable {
    /** An answer, and how long its request occupied one of the scanner's slots. */
    record TimedAnswer(RspamdReply reply, long durationNanos) {}

    private final ScannerOptions options;
    private final @Nullable RspamdClient client;
    private final RecordKeys keys;
    private final Semaphore slots;
    private final ExecutorService selectionThreads;
    private final ExecutorService scanThreads;

    public SpamScanner(ScannerOptions options) {
        this.options = options;
        keys = new RecordKeys(options.keys());
        client = options.url() == null ? null : new RspamdClient(options.url(), options.timeout(), keys);
        slots = new Semaphore(options.concurrency(), true);
        selectionThreads = createPool(
                Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
                BackgroundThreads.createFactory("rescan-selection-"));
        scanThreads = createPool(
                getPipelineDepth(),
                Thread.ofPlatform().name("rescan-", 0).daemon().factory());
    }

    private static ExecutorService createPool(int threadCount, ThreadFactory threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    RecordKeys getKeys() {
        return keys;
    }

    int getConcurrency() {
        return options.concurrency();
    }

    /** Returns how many emails must be in progress for every slot to stay busy while others are read or logged. */
    int getPipelineDepth() {
        return 2 * options.concurrency() + 2;
    }

    ExecutorService getSelectionThreads() {
        return selectionThreads;
    }

    ExecutorService getScanThreads() {
        return scanThreads;
    }

    /** Waits for a slot and scans. Throws {@link CancellationException} if {@code isNeeded} is false by then. */
    TimedAnswer scan(ScanRequest request, BooleanSupplier isNeeded)
            throws IOException, InterruptedException, UnknownInputException {
        if (client == null) {
            throw new IOException("the setting scanner.url is missing");
        }
        slots.acquire();
        try {
            if (!isNeeded.getAsBoolean()) {
                throw new CancellationException("the rescan is stopped or paused");
            }
            long startNanos = System.nanoTime();
            return new TimedAnswer(client.scan(request), System.nanoTime() - startNanos);
        } finally {
            slots.release();
        }
    }

    /** Waits for the running tasks. Stop the replicas first. */
    @Override
    public void close() {
        if (client != null) {
            client.close();
        }
        selectionThreads.close();
        scanThreads.close();
    }
}
