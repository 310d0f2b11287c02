package org.mailrewind.coordinator.state;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;

/** Refuses the requests that other open undos make impossible or ambiguous. */
public final class UndoConflicts {
    static final int MAX_OPEN_COUNT = 200;
    private static final int MAX_OVERLAPPING_COMMIT_COUNT = 100;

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
            boolean canPrecede = other.getId() < undo.getId() && isDegradedCommit(state, other);
            if (other.getId() != undo.getId()
                    && !canPrecede
                    && (isOpen || takesPrecedence)
                    && shareDeliveries(state, undo, other)) {
                String name = Names.formatUndo(other.getId());
                throw Refusals.createConflict("undo " + name + " is " + Names.formatState(other.getState())
                        + ", and gives verdicts to the same deliveries. Choose a scope or a range that excludes them, or"
                        + (isOpen
                                ? ", with `--id " + name + "`, " + UndoTransitions.describeNextStep(other)
                                : " start a new undo, whose verdicts then replace those of " + name));
            }
        }
    }

    /** Returns whether the last commit step of {@code undo} has begun, and may wait for stopped shards. A later undo can revert or override it. */
    static boolean isDegradedCommit(CoordinatorStateOrBuilder state, Undo undo) {
        return undo.getState() == UndoState.UNDO_STATE_COMMITTING
                && undo.getAllowsUnavailable()
                && !undo.getExtent().getKeepsOpen()
                && undo.getIsConcurrent()
                && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5);
    }

    /** Returns the {@code preceding_undos} of the directives of {@code undo}. */
    static List<Long> listPrecedingIds(CoordinatorStateOrBuilder state, Undo undo) {
        return state.getUndosList().stream()
                .filter(other -> other.getId() < undo.getId() && isDegradedCommit(state, other))
                .filter(other -> undo.getRepair().getRevertedUndosList().contains(other.getId())
                        || shareDeliveries(state, undo, other))
                .map(Undo::getId)
                .toList();
    }

    /** Adds each committing undo to the {@code overlapping_commits} of the open undos whose previews it can outdate. */
    static void recordOverlappingCommits(CoordinatorState.Builder state) {
        if (!States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)) {
            return;
        }
        List<Undo> commits = state.getUndosList().stream()
                .filter(undo -> undo.getState() == UndoState.UNDO_STATE_COMMITTING)
                .toList();
        for (Undo commit : commits) {
            for (int index = 0; index < state.getUndosCount(); index++) {
                Undo undo = state.getUndos(index);
                if (undo.getId() != commit.getId()
                        && UndoTransitions.isOpen(undo.getState())
                        && undo.getState() != UndoState.UNDO_STATE_REWOUND
                        && undo.getOverlappingCommitsCount() < MAX_OVERLAPPING_COMMIT_COUNT
                        && !undo.getOverlappingCommitsList().contains(commit.getId())
                        && UndoScopes.overlaps(undo.getScope(), commit.getScope())) {
                    state.setUndos(index, undo.toBuilder().addOverlappingCommits(commit.getId()));
                }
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
                state,
                first.getRewindPoint(),
                Math.max(first.getClockSkewMs(), second.getClockSkewMs()),
                States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5));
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
