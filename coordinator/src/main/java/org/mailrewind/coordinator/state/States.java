package org.mailrewind.coordinator.state;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.fence.Epochs;

/** Look-ups in a {@link CoordinatorState}. */
public final class States {
    private States() {}

    public static FilterScript getActiveFilter(CoordinatorStateOrBuilder state) {
        int count = state.getFiltersCount();
        return count == 0
                ? FilterScript.getDefaultInstance()
                : state.getFilters(count - 1).getScript();
    }

    public static Optional<Undo> findLatestUndo(CoordinatorStateOrBuilder state) {
        int count = state.getUndosCount();
        return count == 0 ? Optional.empty() : Optional.of(state.getUndos(count - 1));
    }

    /** Returns the oldest open undo, or else the latest. Below feature level 4, only an adopted commit precedes the latest. */
    public static Optional<Undo> findCurrentUndo(CoordinatorStateOrBuilder state) {
        boolean isConcurrent = allowsConcurrentUndos(state);
        return findFirst(
                        state.getUndosList(),
                        undo -> isConcurrent
                                ? UndoTransitions.isOpen(undo.getState())
                                : undo.getState() == UndoState.UNDO_STATE_COMMITTING)
                .or(() -> findLatestUndo(state));
    }

    static boolean allowsConcurrentUndos(CoordinatorStateOrBuilder state) {
        return hasFeatureLevel(state, FeatureLevel.RELEASE_0_4);
    }

    /** Returns the undos that are neither committed nor aborted, oldest first. */
    public static List<Undo> listOpenUndos(CoordinatorStateOrBuilder state) {
        return state.getUndosList().stream()
                .filter(undo -> UndoTransitions.isOpen(undo.getState()))
                .toList();
    }

    /** Returns the open undos that a filter change affects. Below feature level 4, that can only be the latest. */
    static List<Undo> listChangeableUndos(CoordinatorStateOrBuilder state) {
        return allowsConcurrentUndos(state)
                ? listOpenUndos(state)
                : findLatestUndo(state).filter(undo -> UndoTransitions.isOpen(undo.getState())).stream()
                        .toList();
    }

    /** Returns the oldest undo that is neither committed nor aborted. */
    public static Optional<Undo> findOpenUndo(CoordinatorStateOrBuilder state) {
        return findCurrentUndo(state).filter(undo -> UndoTransitions.isOpen(undo.getState()));
    }

    /** Returns the latest undo that is open or committed. */
    public static Optional<Undo> findLatestUnabortedUndo(CoordinatorStateOrBuilder state) {
        return findFirst(state.getUndosList().reversed(), undo -> undo.getState() != UndoState.UNDO_STATE_ABORTED);
    }

    /** Returns the undos whose directives the shards must finish now. Below feature level 4, they take turns. */
    public static List<Undo> listPendingUndos(CoordinatorStateOrBuilder state) {
        if (allowsConcurrentUndos(state)) {
            return state.getUndosList().stream()
                    .filter(undo -> undo.getStepPending() && !awaitsRevertedCommit(state, undo))
                    .toList();
        }
        long currentId = findCurrentUndo(state).map(Undo::getId).orElse(0L);
        return state.getUndosList().stream()
                .filter(undo -> undo.getStepPending() && undo.getId() <= currentId && !isAbortDeferred(state, undo))
                .min(Comparator.comparingLong(Undo::getSequence))
                .stream()
                .toList();
    }

    /** Returns whether {@code undo} reverts a commit that was adopted from one shard and is unfinished on others. */
    private static boolean awaitsRevertedCommit(CoordinatorStateOrBuilder state, Undo undo) {
        return undo.getRepair().getRevertedUndosList().stream()
                .flatMap(id -> findUndo(state, id).stream())
                .anyMatch(reverted -> reverted.getState() == UndoState.UNDO_STATE_COMMITTING
                        && !UndoConflicts.isDegradedCommit(state, reverted));
    }

    /** Returns whether the abort of {@code undo} waits for an adopted commit, whose end gives it a new sequence. */
    static boolean isAbortDeferred(CoordinatorStateOrBuilder state, Undo undo) {
        return undo.getState() == UndoState.UNDO_STATE_ABORTED
                && state.getUndosList().stream().anyMatch(other -> other.getState() == UndoState.UNDO_STATE_COMMITTING);
    }

    public static Optional<Filter> findFilter(CoordinatorStateOrBuilder state, long version) {
        return findFirst(state.getFiltersList(), filter -> filter.getScript().getVersion() == version);
    }

    public static Optional<Snapshot> findSnapshot(CoordinatorStateOrBuilder state, String name) {
        return findFirst(
                state.getSnapshotsList(), snapshot -> snapshot.getName().equals(name));
    }

    public static Optional<Operation> findOperation(CoordinatorStateOrBuilder state, long id) {
        return findFirst(state.getOperationsList(), operation -> operation.getId() == id);
    }

    public static Optional<Undo> findUndo(CoordinatorStateOrBuilder state, long id) {
        return findFirst(state.getUndosList(), undo -> undo.getId() == id);
    }

    /** Returns whether commands must still have exactly the effect that they have in release 0.1.0. */
    static boolean isAtFirstFeatureLevel(CoordinatorStateOrBuilder state) {
        return Topologies.getFeatureLevel(state.getTopology()) == FeatureLevel.RELEASE_0_1;
    }

    public static boolean hasFeatureLevel(CoordinatorStateOrBuilder state, FeatureLevel level) {
        return Topologies.getFeatureLevel(state.getTopology()).isAtLeast(level);
    }

    /** Returns the number of the coordinator's forced recoveries, or zero below feature level 3. */
    static long getRecoveryEpoch(CoordinatorStateOrBuilder state) {
        // A leader of release 0.2.0 logs the whole epoch of its term, including the random bits.
        return hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)
                ? Epochs.countRecoveries(state.getRecoveryEpoch() << Integer.SIZE)
                : 0;
    }

    /**
     * Returns the {@code recovery_epoch} for a command of {@code term}. Once a leader of release 0.2.0 has stored a whole
     * epoch, only a later whole epoch exceeds it below feature level 3.
     */
    public static long chooseRecoveryEpoch(CoordinatorStateOrBuilder state, long term) {
        long recoveryCount = RaftGroup.getRecoveryEpoch(term);
        return state.getRecoveryEpoch() > recoveryCount ? Epochs.getEpoch(term) : recoveryCount;
    }

    static long getLastOperationId(CoordinatorStateOrBuilder state) {
        int count = state.getOperationsCount();
        return count == 0 ? 0 : state.getOperations(count - 1).getId();
    }

    /** Returns the number of the filter version, operation or undo that follows the one numbered {@code last}. */
    static long getNextNumber(CoordinatorStateOrBuilder state, long last) {
        return Math.max(last, state.getNumberFloor()) + 1;
    }

    static <T> Optional<T> findFirst(List<T> items, Predicate<T> predicate) {
        return items.stream().filter(predicate).findFirst();
    }

    /** Returns the number of the coordinator's forced recoveries before the creation of {@code snapshot}, if the shards can store it. */
    public static OptionalLong findCreationEpoch(CoordinatorState state, Snapshot snapshot) {
        if (!hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)) {
            return OptionalLong.empty();
        }
        if (snapshot.hasCreationRecoveryEpoch()) {
            return OptionalLong.of(snapshot.getCreationRecoveryEpoch());
        }
        return snapshot.getIsAdopted() ? OptionalLong.empty() : OptionalLong.of(snapshot.getRecoveryEpoch());
    }
}
