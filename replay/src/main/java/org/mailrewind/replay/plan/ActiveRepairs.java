package org.mailrewind.replay.plan;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.mailrewind.replay.RecordOutline;
import org.mailrewind.replay.Repair;

/** The repairs in force in one plan of one mailbox: those that reached it and are not reverted. */
public final class ActiveRepairs {
    /** A repair, and the position of the mailbox's Cutover for it, which is {@link Long#MAX_VALUE} for the open one. */
    public record BoundedRepair(Repair repair, long cutoverPosition) {}

    /** By descending undo number. */
    private final List<BoundedRepair> inForce = new ArrayList<>(1);

    private LongSet revertedUndos = LongSets.EMPTY_SET;

    public ActiveRepairs(List<BoundedRepair> repairs) {
        List<BoundedRepair> highestFirst = new ArrayList<>(repairs);
        highestFirst.sort(Comparator.comparingLong(bounded -> -bounded.repair().undo()));
        for (BoundedRepair bounded : highestFirst) {
            if (!isReverted(bounded.repair().undo())) {
                inForce.add(bounded);
                for (long undo : bounded.repair().revertedUndos()) {
                    revertedUndos = makeMutable(revertedUndos);
                    revertedUndos.add(undo);
                }
            }
        }
    }

    boolean cancelsClients() {
        return inForce.stream()
                .anyMatch(bounded -> !bounded.repair().cancelledClients().isEmpty());
    }

    public boolean isReverted(long undo) {
        return revertedUndos.contains(undo);
    }

    /** Returns the highest undo that cancels the verb, or zero. */
    public long findCancellingUndo(RecordOutline outline) {
        for (int index = 0; index < inForce.size(); index++) {
            BoundedRepair bounded = inForce.get(index);
            if (outline.getPosition() < bounded.cutoverPosition()
                    && bounded.repair().cancelsVerb(outline)) {
                return bounded.repair().undo();
            }
        }
        return 0;
    }

    /** Returns the position of the first Cutover whose repair cancels the verb, or zero. */
    public long findCancellingCutover(RecordOutline outline) {
        long first = 0;
        for (BoundedRepair bounded : inForce) {
            if (outline.getPosition() < bounded.cutoverPosition()
                    && (first == 0 || bounded.cutoverPosition() < first)
                    && bounded.repair().cancelsVerb(outline)) {
                first = bounded.cutoverPosition();
            }
        }
        return first;
    }

    /** Returns the highest undo below {@code endUndo} whose filter covers the delivery at {@code position}, or zero. */
    long findFilteringUndo(long position, long endUndo) {
        for (int index = 0; index < inForce.size(); index++) {
            BoundedRepair bounded = inForce.get(index);
            if (bounded.repair().undo() < endUndo
                    && position < bounded.cutoverPosition()
                    && bounded.repair().filtersDelivery(position)) {
                return bounded.repair().undo();
            }
        }
        return 0;
    }

    /** Returns the highest undo below {@code endUndo} whose rescan covers the delivery at {@code position}, or zero. */
    long findRescanningUndo(long position, long endUndo) {
        for (int index = 0; index < inForce.size(); index++) {
            Repair repair = inForce.get(index).repair();
            if (repair.rescanRange() != null
                    && repair.undo() < endUndo
                    && repair.rescanRange().contains(position)) {
                return repair.undo();
            }
        }
        return 0;
    }

    /** Returns the highest undo whose user filter covers the delivery at {@code position}, or zero. */
    long findUserFilteringUndo(long position) {
        for (int index = 0; index < inForce.size(); index++) {
            BoundedRepair bounded = inForce.get(index);
            if (position < bounded.cutoverPosition() && bounded.repair().replacesUserFilter(position)) {
                return bounded.repair().undo();
            }
        }
        return 0;
    }
}
