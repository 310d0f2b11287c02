package org.mailrewind.shard.restore;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.model.Address;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.plan.ActiveRepairs;
import org.mailrewind.replay.plan.ActiveRepairs.BoundedRepair;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.StageRanges;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** The repairs that have cut one mailbox over within its retained history. All windows of a query share it. */
final class AppliedRepairs {
    private final ShardView view;
    private final Address address;

    /** In the order of the Cutovers. */
    private final Map<Long, Long> cutoverPositionsByUndo = new LinkedHashMap<>();

    private final List<BoundedRepair> repairs = new ArrayList<>(0);
    private final ActiveRepairs activeRepairs;
    private final RecordOutline outline = new RecordOutline();
    private long lastCutoverPosition;

    AppliedRepairs(ShardView view, Address address, StoredMailbox mailbox) {
        this.view = view;
        this.address = address;
        // The horizon crosses an undo only whole, so the Cutover and the repair outlast each verb that they cancel.
        mailbox.getHistory().visitLayoutEntries(mailbox.getHorizon().position(), this::addRepair, _ -> {});
        activeRepairs = new ActiveRepairs(repairs);
    }

    private void addRepair(HistoryRecord entry) {
        if (entry.getVerb().hasCutover()) {
            long undo = entry.getVerb().getCutover().getUndo();
            repairs.add(new BoundedRepair(
                    ShardPlan.toRepair(StageRanges.restrictToMailbox(UndoRows.getAppliedRepair(view, undo), address)),
                    entry.getPosition()));
            cutoverPositionsByUndo.put(undo, entry.getPosition());
            lastCutoverPosition = entry.getPosition();
        }
    }

    /** Returns the positions of the Cutovers that are not reverted. */
    List<Long> listCutoversInForce() {
        return cutoverPositionsByUndo.entrySet().stream()
                .filter(entry -> !activeRepairs.isReverted(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns the positions of all Cutovers after {@code position}, reverted ones too, in ascending order. */
    List<Long> listCutoversAfter(long position) {
        return cutoverPositionsByUndo.values().stream()
                .filter(cutoverPosition -> position < cutoverPosition)
                .toList();
    }

    /** Returns whether a Cutover follows {@code position}. */
    boolean hasLaterCutover(long position) {
        return position < lastCutoverPosition;
    }

    /** Returns the position of the first Cutover in force that cancels {@code record}, or zero. */
    long findCancellingCutover(HistoryRecord record) {
        if (!hasLaterCutover(record.getPosition()) || !Verbs.isCancellable(record.getVerb())) {
            return 0;
        }
        byte[] bytes = record.toByteArray();
        return activeRepairs.findCancellingCutover(outline.read(bytes, 0, bytes.length));
    }
}
