package org.mailrewind.backup.catalog;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;

/** Reads the log batches from which one instant is restored. */
public final class LogVerification {
    private static final int GROUP_CONCURRENCY = 4;
    private static final int BATCH_CONCURRENCY = 4;

    /** In ascending order of severity. */
    public enum Result {
        INTACT,
        TIMED_OUT,
        DAMAGED
    }

    /** {@code completeMs} is empty if the batch is missing or damaged. */
    private record BatchRead(LogRange range, OptionalLong completeMs) {}

    private final long timeMs;
    private final BiConsumer<GroupBackup, String> damageListener;
    private final BooleanSupplier isTimedOut;

    private LogVerification(long timeMs, BiConsumer<GroupBackup, String> damageListener, BooleanSupplier isTimedOut) {
        this.timeMs = timeMs;
        this.damageListener = damageListener;
        this.isTimedOut = isTimedOut;
    }

    /** Passes the id of each group's first log batch that exists but is damaged to {@code damageListener}. */
    public static Result verifyLog(
            ClusterBackup backup,
            long timeMs,
            BiConsumer<GroupBackup, String> damageListener,
            BooleanSupplier isTimedOut) {
        LogVerification verification = new LogVerification(timeMs, damageListener, isTimedOut);
        return backup.listGroups().stream()
                .gather(Gatherers.mapConcurrent(
                        GROUP_CONCURRENCY,
                        group -> isTimedOut.getAsBoolean()
                                ? Result.TIMED_OUT
                                : verification.verifyGroup(backup.getGroup(group))))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private Result verifyGroup(GroupBackup group) {
        for (Run run : group.readCatalog().listValidRuns().reversed()) {
            Optional<CheckpointSummary> start = run.getCheckpointsList().reversed().stream()
                    .filter(checkpoint -> !checkpoint.getIsIncomplete() && checkpoint.getTimeMs() <= timeMs)
                    .findFirst();
            if (start.isPresent() && timeMs <= run.getCompleteMs()) {
                return verifyRun(group, run, start.get().getIndex());
            }
        }
        return Result.DAMAGED;
    }

    private Result verifyRun(GroupBackup group, Run run, long startIndex) {
        Set<LogRange> marked = group.listDamageMarkers().getRanges(run.getId());
        List<LogRange> unmarked = group.listLogRanges(run.getId(), startIndex)
                .filter(range -> !marked.contains(range))
                .toList();
        List<LogRange> needed = LogCoverage.selectRanges(unmarked, startIndex, run.getLastIndex());
        if (needed.stream().anyMatch(marked::contains)) {
            return Result.DAMAGED;
        }
        long completeMs = 0;
        Iterator<BatchRead> reads = needed.stream()
                .gather(Gatherers.mapConcurrent(BATCH_CONCURRENCY, range -> readBatch(group, run, range)))
                .iterator();
        while (reads.hasNext()) {
            BatchRead read = reads.next();
            if (read.completeMs().isPresent()) {
                completeMs = Math.max(completeMs, read.completeMs().getAsLong());
            } else if (group.isLogBatchDamaged(run.getId(), read.range())) {
                damageListener.accept(group, GroupBackup.formatLogBatchId(run.getId(), read.range()));
                return Result.DAMAGED;
            } else {
                // A store may list the latest batches with a delay, and those after timeMs are not needed.
                return completeMs >= timeMs ? Result.INTACT : Result.DAMAGED;
            }
            if (isTimedOut.getAsBoolean()) {
                return Result.TIMED_OUT;
            }
        }
        return Result.INTACT;
    }

    private static BatchRead readBatch(GroupBackup group, Run run, LogRange range) {
        try {
            return new BatchRead(
                    range,
                    OptionalLong.of(group.readLogBatch(run.getId(), range).getCompleteMs()));
        } catch (BackupException.DamagedException _) {
            return new BatchRead(range, OptionalLong.empty());
        }
    }
}
