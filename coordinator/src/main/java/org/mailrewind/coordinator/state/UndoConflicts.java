package org.mailrewind.coordinator.state;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;

/** Refuses the requests that other open undos make impossible or ambiguous. */
public final class UndoConflicts {
    static final int MAX_OPEN_COUNT = 200;

    private UndoConflicts() {}

    /** Refuses a request without an id if {@code openIds} has several elements. */
    public static void checkUnambiguous(List<Long> openIds) {
        if (openIds.size() > 1) {
            throw Refusals.createConflict(openIds.size() + " undos are open ("
                    + openIds.stream().map(Names::formatUndo).collect(Collectors.joining(", "))
                    + "); select one with `--id`");
        }
    }

    static void checkCanOpen(CoordinatorStateOrBuilder state) {
        if (!States.allowsConcurrentUndos(state)) {
            States.findOpenUndo(state).ifPresent(open -> {
                throw Refusals.createConflict(
                        "undo " + Names.formatUndo(open.getId()) + " is " + Names.formatState(open.getState())
                                + ", and one undo runs at a time; " + UndoTransitions.describeNextStep(open));
            });
        } else if (States.listOpenUndos(state).size() >= MAX_OPEN_COUNT) {
            throw Refusals.createConflict(
                    MAX_OPEN_COUNT + " undos are open, which is the limit; commit or abort one from `undo list`");
        } else if (States.listPendingUndos(state).size() >= MAX_OPEN_COUNT) {
            throw Refusals.createConflict(MAX_OPEN_COUNT
                    + " undos have unfinished steps; run `cluster status` to find the shards that they wait for");
        }
    }

    /** Refuses {@code undo} if another open undo may give verdicts to the same deliveries, so that one preview would be wrong. */
    static void checkVerdictsDisjoint(CoordinatorStateOrBuilder state, UndoOrBuilder undo) {
        if (!States.allowsConcurrentUndos(state)) {
            return;
        }
        for (Undo other : state.getUndosList()) {
            boolean isOpen = UndoTransitions.isOpen(other.getState());
            // The highest undo decides a delivery, so a revision could not override a later undo's commit.
            boolean takesPrecedence =
                    other.getId() > undo.getId() && other.getState() == UndoState.UNDO_STATE_COMMITTED;
            if (other.getId() != undo.getId() && (isOpen || takesPrecedence) && shareDeliveries(state, undo, other)) {
                String name = Names.formatUndo(other.getId());
                throw Refusals.createConflict("undo " + name + " is " + Names.formatState(other.getState())
                        + ", and gives verdicts to the same deliveries. Choose a scope or a range that excludes them, or"
                        + (isOpen
                                ? ", with `--id " + name + "`, " + UndoTransitions.describeNextStep(other)
                                : " start a new undo, whose verdicts then replace those of " + name));
            }
        }
    }

    /** Returns whether both undos may give a verdict to one delivery. */
    static boolean shareDeliveries(CoordinatorStateOrBuilder state, UndoOrBuilder first, Undo second) {
        return changesVerdicts(state, first.getRepair())
                && changesVerdicts(state, second.getRepair())
                && UndoScopes.overlaps(first.getScope(), second.getScope())
                && !haveDisjointRanges(state, first, second);
    }

    private static boolean haveDisjointRanges(CoordinatorStateOrBuilder state, UndoOrBuilder first, Undo second) {
        RepairValidator points = new RepairValidator(
                state, first.getRewindPoint(), Math.max(first.getClockSkewMs(), second.getClockSkewMs()));
        return !revertsVerdicts(state, first.getRepair())
                && !revertsVerdicts(state, second.getRepair())
                && (points.endsBefore(first.getRepair(), getRangeStart(second))
                        || points.endsBefore(second.getRepair(), getRangeStart(first)));
    }

    private static Point getRangeStart(UndoOrBuilder undo) {
        return undo.getRepair().hasSince() ? undo.getRepair().getSince() : undo.getRewindPoint();
    }

    private static boolean changesVerdicts(CoordinatorStateOrBuilder state, Repair repair) {
        return givesVerdicts(repair) || revertsVerdicts(state, repair);
    }

    private static boolean givesVerdicts(Repair repair) {
        return repair.hasFilterSource() || repair.hasRescan() || repair.hasUserFilterSource();
    }

    private static boolean revertsVerdicts(CoordinatorStateOrBuilder state, Repair repair) {
        // A revert names only lower ids, so taking the highest first visits each undo once.
        TreeSet<Long> pendingIds = new TreeSet<>(repair.getRevertedUndosList());
        while (!pendingIds.isEmpty()) {
            Repair reverted = States.findUndo(state, pendingIds.removeLast())
                    .orElse(Undo.getDefaultInstance())
                    .getRepair();
            if (givesVerdicts(reverted)) {
                return true;
            }
            pendingIds.addAll(reverted.getRevertedUndosList());
        }
        return false;
    }
}
