package org.mailrewind.backup.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.proto.Run;

/** Chooses the log batches to read, among those that successive leaders have written. */
public final class LogCoverage {
    private LogCoverage() {}

    /** Returns ranges that cover {@code run} after {@code index}, in order. A hole yields a range that has no object. */
    public static List<LogRange> listRanges(GroupBackup group, Run run, long index) {
        List<LogRange> selected = new ArrayList<>();
        long coveredIndex = index;
        for (LogRange range : group.listLogRanges(run, index)
                .filter(range -> range.firstIndex() <= run.getLastIndex())
                .sorted(Comparator.comparingLong(LogRange::firstIndex))
                .toList()) {
            if (range.firstIndex() > coveredIndex + 1) {
                selected.add(new LogRange(coveredIndex + 1, range.firstIndex() - 1));
            }
            if (range.lastIndex() > coveredIndex) {
                selected.add(range);
                coveredIndex = range.lastIndex();
            }
        }
        if (coveredIndex < run.getLastIndex()) {
            selected.add(new LogRange(coveredIndex + 1, run.getLastIndex()));
        }
        return selected;
    }
}
