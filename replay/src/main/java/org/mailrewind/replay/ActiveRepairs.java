package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.HistoryRecord;

/** The repairs that apply to one mailbox: the open one, and the earlier ones that reached it and are not reverted. */
final class ActiveRepairs {
    private record BoundedRepair(Repair repair, long cutoverPosition) {
        boolean cancelsVerb(HistoryRecord record) {
            return record.getPosition() < cutoverPosition && repair.cancelsVerb(record);
        }
    }

    private final List<BoundedRepair> latestFirst = new ArrayList<>();

    /** The repairs of rules versions 1 and 2 that a version 3 revert has taken out of force, or put back in. */
    private final List<BoundedRepair> toggledRepairs = new ArrayList<>(0);

    private final Set<Long> revertedUndos = new HashSet<>();
    private long lastCutoverPosition;
    private long lastVersion1Position;
    private long lastVersion2Position;

    /** The last undo whose rules version is below 3. Versions never decrease from one undo to the next. */
    private long lastVersion2Undo;

    private long endPosition = Long.MAX_VALUE;

    ActiveRepairs(ReplayPlan plan, List<HistoryRecord> layoutIndex) {
        latestFirst.add(new BoundedRepair(plan.getOpenRepair(), Long.MAX_VALUE));
        revertedUndos.addAll(plan.getOpenRepair().revertedUndos());
        limitRulesVersion(plan.getRulesVersion(), plan.getOpenRepair().undo(), Long.MAX_VALUE);
        Set<Long> revertedBeforeVersion3 = new HashSet<>(hasVersion3(plan.getOpenRepair()) ? Set.of() : revertedUndos);
        for (HistoryRecord entry : layoutIndex.reversed()) {
            if (!entry.getVerb().hasCutover()) {
                continue;
            }
            Cutover cutover = entry.getVerb().getCutover();
            if (cutover.getUndo() >= plan.getOpenRepair().undo()) {
                endPosition = entry.getPosition();
                continue;
            }
            limitRulesVersion(
                    RulesVersion.fromStoredNumber(cutover.getDiff().getRulesVersion()),
                    cutover.getUndo(),
                    entry.getPosition());
            lastCutoverPosition = Math.max(lastCutoverPosition, entry.getPosition());
            Repair repair = plan.getCommittedRepair(cutover.getUndo());
            if (!hasVersion3(repair)) {
                boolean wasReverted = revertedBeforeVersion3.contains(repair.undo());
                if (wasReverted != revertedUndos.contains(repair.undo())) {
                    toggledRepairs.add(new BoundedRepair(repair, entry.getPosition()));
                }
                if (!wasReverted) {
                    revertedBeforeVersion3.addAll(repair.revertedUndos());
                }
            }
            if (!revertedUndos.contains(repair.undo())) {
                latestFirst.add(new BoundedRepair(repair, entry.getPosition()));
                revertedUndos.addAll(repair.revertedUndos());
            }
        }
    }

    /** Rule 12: no verb up to {@code position} replays under a version above {@code version}. */
    private void limitRulesVersion(RulesVersion version, long undo, long position) {
        if (!version.isAtLeast(RulesVersion.V3)) {
            lastVersion2Undo = Math.max(lastVersion2Undo, undo);
        }
        if (version == RulesVersion.V1) {
            lastVersion1Position = Math.max(lastVersion1Position, position);
        } else if (version == RulesVersion.V2) {
            lastVersion2Position = Math.max(lastVersion2Position, position);
        }
    }

    /** Returns the position of the mailbox's Cutover for the plan's own undo, or {@link Long#MAX_VALUE} before it. */
    long getEndPosition() {
        return endPosition;
    }

    /** Rule 12: returns the version for the verb at {@code position}, unless it was forwarded. */
    RulesVersion getRulesVersion(long position) {
        if (position <= lastVersion1Position) {
            return RulesVersion.V1;
        }
        return position <= lastVersion2Position ? RulesVersion.V2 : RulesVersion.V3;
    }

    boolean isReverted(long undo) {
        return revertedUndos.contains(undo);
    }

    /** Returns whether an earlier undo of rules version 3 cut the mailbox over after {@code position}. */
    boolean precedesVersion3Cutover(long position) {
        return position < lastCutoverPosition
                && getRulesVersion(lastCutoverPosition).isAtLeast(RulesVersion.V3);
    }

    /** Returns whether {@code undo} reached the mailbox with rules version 3 or a later one. */
    boolean hasVersion3(long undo) {
        return undo > lastVersion2Undo;
    }

    boolean hasVersion3(@Nullable Repair repair) {
        return repair != null && hasVersion3(repair.undo());
    }

    /** Rule 12: returns whether a version 3 revert affects an earlier version's repair that covers the delivery. */
    boolean hasToggledFiltering(long position) {
        return toggledRepairs.stream()
                .anyMatch(bounded -> position < bounded.cutoverPosition()
                        && (bounded.repair().filtersDelivery(position)
                                || (bounded.repair().rescanRange() != null
                                        && bounded.repair().rescanRange().contains(position))));
    }

    /** Rule 12: returns whether only version 3 repairs cancel the verb, or one reverts an earlier version's that does. */
    boolean isCancellationChangedByVersion3(HistoryRecord record) {
        List<Repair> cancelling = latestFirst.stream()
                .filter(bounded -> bounded.cancelsVerb(record))
                .map(BoundedRepair::repair)
                .toList();
        return (!cancelling.isEmpty() && hasVersion3(cancelling.getLast()))
                || toggledRepairs.stream().anyMatch(bounded -> bounded.cancelsVerb(record));
    }

    /** Returns false if {@link #findCancelling} would return null, and {@link #isCancellationChangedByVersion3} false. */
    boolean mayCancel(RecordOutline outline) {
        return mayCancel(latestFirst, outline) || mayCancel(toggledRepairs, outline);
    }

    private static boolean mayCancel(List<BoundedRepair> repairs, RecordOutline outline) {
        for (int index = 0; index < repairs.size(); index++) {
            if (repairs.get(index).repair().cancelsOrigin(outline)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the latest repair that cancels the verb, or null. */
    @Nullable
    Repair findCancelling(HistoryRecord record) {
        for (BoundedRepair bounded : latestFirst) {
            if (bounded.cancelsVerb(record)) {
                return bounded.repair();
            }
        }
        return null;
    }

    /** Rule 1: returns the latest repair whose filter covers the delivery, or null. */
    @Nullable
    Repair findFiltering(long position) {
        return findFiltering(position, Long.MAX_VALUE);
    }

    /** Like {@link #findFiltering(long)}, among the repairs whose rules version is below 3. */
    @Nullable
    Repair findVersion2Filtering(long position) {
        return findFiltering(position, lastVersion2Undo);
    }

    @Nullable
    Repair findFiltering(long position, long lastUndo) {
        for (int index = 0; index < latestFirst.size(); index++) {
            BoundedRepair bounded = latestFirst.get(index);
            if (bounded.repair().undo() <= lastUndo
                    && position < bounded.cutoverPosition()
                    && bounded.repair().filtersDelivery(position)) {
                return bounded.repair();
            }
        }
        return null;
    }

    /** Rule 1: returns the latest repair before undo {@code endUndo} whose rescan covers the delivery, or null. */
    @Nullable
    Repair findRescanning(long position, long endUndo) {
        for (int index = 0; index < latestFirst.size(); index++) {
            Repair repair = latestFirst.get(index).repair();
            if (repair.rescanRange() != null
                    && repair.undo() < endUndo
                    && repair.rescanRange().contains(position)) {
                return repair;
            }
        }
        return null;
    }
}
