package org.mailrewind.backup.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;

/** Chooses the log batches to read, among those that successive leaders have written. */
public final class LogCoverage {
    private LogCoverage() {}

    /**
     * Returns the stored ranges of {@code run} after {@code index}, also those that only stand in for a damaged one. A hole yields a
     * range that has no object.
     */
    public static List<LogRange> listRanges(GroupBackup group, Run run, long index) {
        List<LogRange> stored = group.listLogRanges(run.getId(), index)
                .filter(range -> range.firstIndex() <= run.getLastIndex())
                .toList();
        return sortRanges(Stream.concat(stored.stream(), selectRanges(stored, index, run.getLastIndex()).stream())
                .distinct());
    }

    /** Returns the index after which the checkpoints of {@code run} need its log, or zero if it has none. */
    public static long getStartIndex(Run run) {
        return run.getCheckpointsList().stream()
                .mapToLong(CheckpointSummary::getIndex)
                .min()
                .orElse(0);
    }

    /** Returns the {@code stored} ranges that cover the indexes after {@code index} up to {@code lastIndex}, and the holes, in order. */
    public static List<LogRange> selectRanges(Collection<LogRange> stored, long index, long lastIndex) {
        List<LogRange> selected = new ArrayList<>();
        long coveredIndex = index;
        for (LogRange range : sortRanges(stored.stream().filter(range -> range.firstIndex() <= lastIndex))) {
            if (range.firstIndex() > coveredIndex + 1) {
                selected.add(new LogRange(coveredIndex + 1, range.firstIndex() - 1));
            }
            if (range.lastIndex() > coveredIndex && coveredIndex < lastIndex) {
                selected.add(range);
                coveredIndex = range.lastIndex();
            }
        }
        if (coveredIndex < lastIndex) {
            selected.add(new LogRange(coveredIndex + 1, lastIndex));
        }
        return selected;
    }

    /** Returns {@code run} with the intact batches that follow it without a hole. Its latest version may be lost, or not yet written. */
    static Run appendLaterBatches(GroupBackup group, Run run) {
        long lastIndex = run.getLastIndex();
        for (LogRange range : sortRanges(group.listLogRanges(run.getId(), lastIndex))) {
            if (range.firstIndex() <= lastIndex + 1 && range.lastIndex() > lastIndex) {
                try {
                    lastIndex = group.readLogBatch(run.getId(), range).getLastIndex();
                } catch (BackupException.DamagedException _) {
                    // Another leader's batch may cover the same entries.
                }
            }
        }
        return run.toBuilder().setLastIndex(lastIndex).build();
    }

    private static List<LogRange> sortRanges(Stream<LogRange> ranges) {
        return ranges.sorted(Comparator.comparingLong(LogRange::firstIndex).thenComparingLong(LogRange::lastIndex))
                .toList();
    }
}
