package org.mailrewind.backup.upload;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the latest restorable instant from the store, so that the lag depends neither on who leads a group nor on that node's
 * configuration. One thread measures, and any may read.
 */
final class LagMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LagMonitor.class);
    private static final long BASE_INTERVAL_MS = 10_000;
    private static final long INTERVAL_PER_GROUP_MS = 100;

    /** A backup that is no further behind is assumed to keep up until the next measurement. */
    private static final long MAX_CURRENT_LAG_MS = 10_000;

    private static final long MAX_MEASUREMENT_MS = 10_000;

    /** Until the monotonic time {@code currentUntilMs}, the lag is the one measured at {@code timeMs}. */
    private record Measurement(long endMs, long timeMs, long currentUntilMs, Optional<String> cause) {}

    private record GroupEnd(String groupId, long endMs) {}

    private final UploadOptions options;
    private final Path file;
    private volatile @Nullable Measurement latest;
    private long nextMeasurementMs = Long.MIN_VALUE;

    /** {@code file} keeps the latest restorable instant across a restart. */
    LagMonitor(UploadOptions options, Path file) {
        this.options = options;
        this.file = file;
        try {
            ChecksummedFiles.readContent(file)
                    .ifPresent(content ->
                            latest = new Measurement(content.getLong(), 0, Long.MIN_VALUE, Optional.empty()));
        } catch (NoSuchFileException _) {
            // The lag counts from the first measurement.
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
        }
    }

    long getLagMs() {
        Measurement measurement = latest;
        if (measurement == null) {
            return 0;
        }
        boolean isCurrent = options.monotonicMs().getAsLong() < measurement.currentUntilMs();
        return Math.max(0, (isCurrent ? measurement.timeMs() : options.clock().millis()) - measurement.endMs());
    }

    Optional<String> findCause() {
        return Optional.ofNullable(latest).flatMap(Measurement::cause);
    }

    void measureLagIfDue(ClusterBackup backup, List<Integer> groups) {
        long startMs = options.monotonicMs().getAsLong();
        if (startMs < nextMeasurementMs) {
            return;
        }
        nextMeasurementMs = startMs + BASE_INTERVAL_MS;
        long timeMs = options.clock().millis();
        Measurement previous = latest;
        long knownEndMs = previous == null ? timeMs : previous.endMs();
        if (previous == null) {
            publishMeasurement(new Measurement(timeMs, timeMs, Long.MIN_VALUE, Optional.empty()));
        }
        try {
            GroupEnd oldest = groups.stream()
                    .gather(Gatherers.mapConcurrent(
                            ClusterBackup.READ_CONCURRENCY, group -> readEnd(backup, group, knownEndMs)))
                    .min(Comparator.comparingLong(GroupEnd::endMs))
                    .orElseThrow();
            boolean isCurrent = timeMs - oldest.endMs() <= MAX_CURRENT_LAG_MS;
            nextMeasurementMs += isCurrent ? INTERVAL_PER_GROUP_MS * groups.size() : 0;
            publishMeasurement(
                    isCurrent
                            ? new Measurement(
                                    oldest.endMs(), timeMs, nextMeasurementMs + MAX_MEASUREMENT_MS, Optional.empty())
                            : new Measurement(
                                    oldest.endMs(),
                                    timeMs,
                                    Long.MIN_VALUE,
                                    Optional.of("the leader of " + oldest.groupId()
                                            + " is still uploading, has failed, or lacks this node's backup section")));
        } catch (RuntimeException e) {
            latest = new Measurement(
                    knownEndMs, timeMs, Long.MIN_VALUE, Optional.of(BackupException.describeFailure(e)));
        }
    }

    private static GroupEnd readEnd(ClusterBackup backup, int group, long defaultMs) {
        List<TimeRange> ranges = backup.listGroupRanges(group, () -> Long.MAX_VALUE);
        return new GroupEnd(
                backup.getGroup(group).groupId(),
                ranges.isEmpty() ? defaultMs : ranges.getLast().endMs());
    }

    private void publishMeasurement(Measurement measurement) {
        latest = measurement;
        try {
            ChecksummedFiles.writeContent(
                    file,
                    ByteBuffer.allocate(Long.BYTES).putLong(measurement.endMs()).array());
        } catch (IOException e) {
            LOG.debug("Cannot write {}: {}", file, e.toString());
        }
    }
}
