package org.mailrewind.shard.undo.worker;

import java.util.LinkedHashMap;
import java.util.Map;
import org.mailrewind.client.proto.ChangeTotal;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeReason;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.replay.Diffs;

/** Counts one mailbox's change records by kind, folders and reason. A revised record is removed and added again. */
public final class ChangeTally {
    private record Key(ChangeKind kind, String fromFolder, String toFolder, ChangeReason reason) {}

    private static final class Counts {
        long changes;
        long compensations;
    }

    private final Map<Key, Counts> rows = new LinkedHashMap<>();

    public void add(ChangeRecord change) {
        count(change, 1);
    }

    public void remove(ChangeRecord change) {
        count(change, -1);
    }

    public void addTo(UndoTotals.Builder totals) {
        rows.forEach((key, counts) -> {
            if (counts.changes > 0) {
                totals.setChanges(totals.getChanges() + counts.changes)
                        .setCompensations(totals.getCompensations() + counts.compensations)
                        .addChangeTotals(ChangeTotal.newBuilder()
                                .setChange(Diffs.getName(key.kind()))
                                .setFromFolder(key.fromFolder())
                                .setToFolder(key.toFolder())
                                .setReason(Diffs.getName(key.reason()))
                                .setCount(counts.changes)
                                .setCompensations(counts.compensations));
            }
        });
    }

    private void count(ChangeRecord change, int increment) {
        Key key = new Key(change.getKind(), Diffs.getFromFolder(change), Diffs.getToFolder(change), change.getReason());
        Counts counts = rows.computeIfAbsent(key, _ -> new Counts());
        counts.changes += increment;
        counts.compensations += change.getCompensation() ? increment : 0;
    }
}
