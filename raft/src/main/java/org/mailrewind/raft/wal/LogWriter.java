package org.mailrewind.raft.wal;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that changes the entries of all groups. Each cycle performs the queued changes in order and syncs once,
 * so no submitter waits for the disk. The submitters bound the queue, by the bytes of their unapplied entries.
 */
public final class LogWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

    /** Both methods run on the writer's thread. */
    public interface Change {
        void write() throws IOException;

        /** With a null {@code failure}, this change and all earlier records are durable. Must not block. */
        void complete(@Nullable Exception failure);
    }

    private final WriteAheadLog log;
    private final BlockingQueue<Change> queue = new LinkedBlockingQueue<>();
    private final AtomicBoolean cycleScheduled = new AtomicBoolean();
    private final ThreadPoolExecutor thread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("raft-log-writer").daemon().factory());

    private LongSummaryStatistics cycleNanos = new LongSummaryStatistics();

    public LogWriter(WriteAheadLog log) {
        this.log = log;
    }

    public void submit(Change change) {
        queue.add(change);
        if (cycleScheduled.compareAndSet(false, true)) {
            thread.execute(this::runCycle);
        }
    }

    /** Returns the mean duration of the cycles that have ended since the previous call, if there are any. */
    public synchronized Optional<Duration> takeMeanCycleTime() {
        LongSummaryStatistics ended = cycleNanos;
        cycleNanos = new LongSummaryStatistics();
        return ended.getCount() == 0 ? Optional.empty() : Optional.of(Duration.ofNanos((long) ended.getAverage()));
    }

    private synchronized void recordCycle(long durationNanos) {
        cycleNanos.accept(durationNanos);
    }

    private void runCycle() {
        long startNanos = System.nanoTime();
        cycleScheduled.set(false);
        List<Change> changes = new ArrayList<>();
        queue.drainTo(changes);
        List<Change> written = new ArrayList<>(changes.size());
        for (Change change : changes) {
            try {
                change.write();
                written.add(change);
            } catch (IOException | RuntimeException e) {
                complete(change, e);
            }
        }
        IOException syncFailure = null;
        try {
            log.sync();
        } catch (IOException e) {
            syncFailure = e;
        }
        recordCycle(System.nanoTime() - startNanos);
        for (Change change : written) {
            complete(change, syncFailure);
        }
    }

    private static void complete(Change change, @Nullable Exception failure) {
        try {
            change.complete(failure);
        } catch (RuntimeException e) {
            LOG.error("Unexpected failure of a log change's callback", e);
        }
    }

    /** Completes the queued changes and stops the thread. */
    @Override
    public void close() {
        thread.close();
    }
}
