package org.mailrewind.shard.undo.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.client.proto.VerdictChange;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.proto.Verdict;
import org.mailrewind.shard.filter.FilterEvaluator;

/** Counts one mailbox's deliveries by old and new verdict. A mailbox has few pairs, so a list is the smallest form. */
final class VerdictTally {
    private static final class Row {
        final String oldFolder;
        final String newFolder;
        long count;
        long partlyChangedCount;

        Row(String oldFolder, String newFolder) {
            this.oldFolder = oldFolder;
            this.newFolder = newFolder;
        }
    }

    private final List<Row> rows = new ArrayList<>();

    void add(Verdict oldVerdict, Verdict newVerdict, Predicate<String> folderExists) {
        String oldFolder = predictFirstFolder(oldVerdict, folderExists);
        if (oldVerdict.equals(newVerdict)) {
            findRow(oldFolder, oldFolder).count++;
            return;
        }
        Row row = findRow(oldFolder, predictFirstFolder(newVerdict, folderExists));
        row.count++;
        if (row.oldFolder.equals(row.newFolder) && FilterEvaluator.differsBeyondFirstFolder(oldVerdict, newVerdict)) {
            row.partlyChangedCount++;
        }
    }

    /** The totals are logged, and a release before rules version 3 does not know the partly changed count. */
    void addTo(UndoTotals.Builder totals, boolean isVersion3) {
        for (Row row : rows) {
            totals.addVerdictChanges(VerdictChange.newBuilder()
                    .setOldFolder(row.oldFolder)
                    .setNewFolder(row.newFolder)
                    .setCount(row.count)
                    .setPartlyChangedCount(isVersion3 ? row.partlyChangedCount : 0));
        }
    }

    private static String predictFirstFolder(Verdict verdict, Predicate<String> folderExists) {
        String folder = FilterEvaluator.getFirstFolder(verdict);
        return FolderNames.isPermanent(folder) ? folder : FilterEvaluator.predictFirstFolder(verdict, folderExists);
    }

    private Row findRow(String oldFolder, String newFolder) {
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            if (row.oldFolder.equals(oldFolder) && row.newFolder.equals(newFolder)) {
                return row;
            }
        }
        rows.add(new Row(sharePermanentName(oldFolder), sharePermanentName(newFolder)));
        return rows.getLast();
    }

    private static String sharePermanentName(String folder) {
        int index = FolderNames.PERMANENT.indexOf(folder);
        return index < 0 ? folder : FolderNames.PERMANENT.get(index);
    }
}
