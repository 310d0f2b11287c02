package org.mailrewind.shard.replica;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.store.DuplicateRecord;

/**
 * The settings that all shard replicas of a node share.
 *
 * @param dataDirectory holds one subdirectory per replica; it must be on the same file system as the Raft log
 * @param memoryBytes the native memory for the block cache and the write buffers of all replicas together
 * @param retentionWindow how far back an undo can rewind
 * @param retentionBudgetBytes per shard: the uncompressed size of history and removed mail above which the window
 *     shrinks
 * @param duplicateWindow for how long after a delivery the same bytes are a repeat
 * @param scrubBytesPerSecond the rate at which the node reads its data in the background to verify checksums
 * @param clock stamps log entries
 * @param clusterFeatureLevel returns the level of this node's latest topology
 */
public record ShardOptions(
        Path dataDirectory,
        long memoryBytes,
        Duration retentionWindow,
        long retentionBudgetBytes,
        Duration duplicateWindow,
        long scrubBytesPerSecond,
        InstantSource clock,
        Supplier<FeatureLevel> clusterFeatureLevel) {
    private static final long MIN_MEMORY_BYTES = 16L << 20;

    public ShardOptions {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException("memoryBytes is " + memoryBytes + "; it must be at least 16 MiB");
        }
        if (!retentionWindow.isPositive() || retentionBudgetBytes <= 0 || scrubBytesPerSecond <= 0) {
            throw new IllegalArgumentException(
                    "retentionWindow (" + retentionWindow + "), retentionBudgetBytes (" + retentionBudgetBytes
                            + ") and scrubBytesPerSecond (" + scrubBytesPerSecond + ") must be positive");
        }
    }

    /** Returns 512 MiB of memory, a window of 7 days, a budget of 1 TiB per shard and a scrub at 8 MiB/s. */
    public static ShardOptions defaults(Path dataDirectory) {
        return new ShardOptions(
                dataDirectory,
                512L << 20,
                Duration.ofDays(7),
                1L << 40,
                Duration.ofMillis(DuplicateRecord.DEFAULT_WINDOW_MS),
                8L << 20,
                InstantSource.system(),
                () -> FeatureLevel.LATEST);
    }

    public ShardOptions withMemoryBytes(long bytes) {
        return new ShardOptions(
                dataDirectory,
                bytes,
                retentionWindow,
                retentionBudgetBytes,
                duplicateWindow,
                scrubBytesPerSecond,
                clock,
                clusterFeatureLevel);
    }

    public ShardOptions withRetention(Duration window, long budgetBytes) {
        return new ShardOptions(
                dataDirectory,
                memoryBytes,
                window,
                budgetBytes,
                duplicateWindow,
                scrubBytesPerSecond,
                clock,
                clusterFeatureLevel);
    }

    public ShardOptions withDuplicateWindow(Duration window) {
        return new ShardOptions(
                dataDirectory,
                memoryBytes,
                retentionWindow,
                retentionBudgetBytes,
                window,
                scrubBytesPerSecond,
                clock,
                clusterFeatureLevel);
    }

    public ShardOptions withClock(InstantSource newClock) {
        return new ShardOptions(
                dataDirectory,
                memoryBytes,
                retentionWindow,
                retentionBudgetBytes,
                duplicateWindow,
                scrubBytesPerSecond,
                newClock,
                clusterFeatureLevel);
    }

    public ShardOptions withClusterFeatureLevel(Supplier<FeatureLevel> level) {
        return new ShardOptions(
                dataDirectory,
                memoryBytes,
                retentionWindow,
                retentionBudgetBytes,
                duplicateWindow,
                scrubBytesPerSecond,
                clock,
                level);
    }

    public ShardOptions withScrubBytesPerSecond(long rate) {
        return new ShardOptions(
                dataDirectory,
                memoryBytes,
                retentionWindow,
                retentionBudgetBytes,
                duplicateWindow,
                rate,
                clock,
                clusterFeatureLevel);
    }

    /** Returns how often deleted rows are erased from the files: the retention window, between a minute and a week. */
    public Duration getErasureInterval() {
        return Duration.ofMinutes(
                Math.clamp(retentionWindow.toMinutes(), 1, Duration.ofDays(7).toMinutes()));
    }
}
