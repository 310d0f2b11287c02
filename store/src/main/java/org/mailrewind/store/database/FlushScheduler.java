package org.mailrewind.store.database;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes the database with the largest memtables while those of the node exceed a limit. RocksDB's write buffer
 * manager, which remains as the backstop, flushes whichever database writes next, however little it holds
 * (journal/design/resource-bounds.md).
 */
final class FlushScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FlushScheduler.class);
    private static final long INTERVAL_MILLIS = 100;

    private final long limitBytes;
    private final Set<Generation> generations = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("store-flush").daemon().factory());

    private volatile long unflushedBytes;

    FlushScheduler(long limitBytes) {
        this.limitBytes = limitBytes;
        timer.scheduleWithFixedDelay(this::flushIfOverLimit, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    void add(Generation generation) {
        generations.add(generation);
    }

    void remove(Generation generation) {
        generations.remove(generation);
    }

    List<Generation> listGenerations() {
        return List.copyOf(generations);
    }

    /** Returns the size of all databases' memtables at the last check. */
    long getUnflushedBytes() {
        return unflushedBytes;
    }

    void flushIfOverLimit() {
        try {
            Generation largest = null;
            long largestBytes = 0;
            long totalBytes = 0;
            for (Generation generation : generations) {
                long bytes = generation.getActiveMemtableBytes();
                totalBytes += bytes;
                if (bytes > largestBytes) {
                    largest = generation;
                    largestBytes = bytes;
                }
            }
            unflushedBytes = generations.stream()
                    .mapToLong(Generation::getUnflushedBytes)
                    .sum();
            if (largest != null && totalBytes > limitBytes) {
                largest.startFlush();
            }
        } catch (StorageException e) {
            // The database has just been closed, or its next write reports the same failure.
            LOG.debug("Skipped a flush", e);
        }
    }

    @Override
    public void close() {
        timer.close();
    }
}
