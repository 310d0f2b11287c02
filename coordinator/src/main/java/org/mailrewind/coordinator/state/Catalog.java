package org.mailrewind.coordinator.state;

import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.OperationResult;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;

/** Changes the filters, snapshots and operations. Each is recorded first, and completed when every shard has it. */
final class Catalog {
    static final int MAX_FILTER_COUNT = 10_000;
    static final int MAX_FILTER_TOTAL_BYTES = 32 << 20;
    static final int MAX_SNAPSHOT_COUNT = 100_000;
    static final int MAX_OPERATION_COUNT = 100_000;
    /** Bounds the snapshots, and the operations, that wait for a shard. */
    static final int MAX_PENDING_COUNT = 1_000;

    /** Far more commands than a replica can plausibly have missed. */
    private static final int SKIPPED_NUMBER_COUNT = 10_000;

    private final CoordinatorState.Builder state;
    private final Origin origin;
    private final long clockSkewMs;

    Catalog(CoordinatorState.Builder state, Origin origin, long clockSkewMs) {
        this.state = state;
        this.origin = origin;
        this.clockSkewMs = clockSkewMs;
    }

    /** Makes {@code source} the active filter and returns its version. The oldest versions are forgotten. */
    long addFilter(String source, long undo) {
        long version = States.getNextNumber(state, States.getActiveFilter(state).getVersion());
        FilterScript.Builder script =
                FilterScript.newBuilder().setVersion(version).setSource(source);
        if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
            script.setUndo(undo).setAcceptedMs(origin.getTimeMs()).setRecoveryEpoch(States.getRecoveryEpoch(state));
        }
        state.addFilters(Filter.newBuilder().setScript(script).setOrigin(origin).setUndo(undo));
        dropOldestFilters();
        return version;
    }

    /** Lists a version that a shard has, and that a recovery has dropped from this log. The highest version is the active one. */
    void adoptFilter(FilterScript script) {
        int index = state.getFiltersCount();
        while (index > 0 && state.getFilters(index - 1).getScript().getVersion() > script.getVersion()) {
            index--;
        }
        long timeMs = script.getAcceptedMs() != 0 ? script.getAcceptedMs() : origin.getTimeMs();
        state.addFilters(
                index,
                Filter.newBuilder()
                        .setScript(script)
                        .setOrigin(origin.toBuilder().setActor("recovery").setTimeMs(timeMs))
                        .setCompletedMs(
                                index < state.getFiltersCount()
                                        ? state.getFilters(index).getCompletedMs()
                                        : 0)
                        .setUndo(script.getUndo()));
        dropOldestFilters();
    }

    private void dropOldestFilters() {
        long totalBytes = state.getFiltersList().stream()
                .mapToLong(Filter::getSerializedSize)
                .sum();
        while (totalBytes > MAX_FILTER_TOTAL_BYTES || state.getFiltersCount() > MAX_FILTER_COUNT) {
            totalBytes -= state.getFilters(0).getSerializedSize();
            state.removeFilters(0);
        }
    }

    void completeFilters(long version) {
        for (int index = 0; index < state.getFiltersCount(); index++) {
            Filter filter = state.getFilters(index);
            if (filter.getCompletedMs() == 0 && filter.getScript().getVersion() <= version) {
                state.setFilters(index, filter.toBuilder().setCompletedMs(origin.getTimeMs()));
            }
        }
    }

    void addSnapshot(String name) {
        Names.checkName("snapshot", name);
        States.findSnapshot(state, name).ifPresent(existing -> {
            throw Refusals.createConflict("snapshot " + name + " was already created at "
                    + Names.formatTime(existing.getOrigin().getTimeMs()) + "; choose another name");
        });
        checkPendingCount("snapshots", state.getSnapshotsList().stream().mapToLong(Snapshot::getCompletedMs));
        state.addSnapshots(
                Snapshot.newBuilder().setName(name).setOrigin(origin).setRecoveryEpoch(States.getRecoveryEpoch(state)));
        if (state.getSnapshotsCount() > MAX_SNAPSHOT_COUNT) {
            state.removeSnapshots(0);
        }
    }

    /** Lists a snapshot that a shard has, and that a recovery has dropped from this log. It gets the latest time of any shard. */
    void adoptSnapshot(String name, long timeMs, @Nullable Long creationEpoch) {
        Snapshot.Builder creation = Snapshot.newBuilder();
        Optional.ofNullable(creationEpoch).ifPresent(creation::setCreationRecoveryEpoch);
        States.findSnapshot(state, name)
                .filter(known -> known.getIsAdopted() && known.getOrigin().getTimeMs() < timeMs)
                .ifPresent(known -> state.setSnapshots(
                        state.getSnapshotsList().indexOf(known),
                        known.toBuilder()
                                .mergeFrom(creation.build())
                                .setOrigin(known.getOrigin().toBuilder().setTimeMs(timeMs))));
        if (States.findSnapshot(state, name).isEmpty() && state.getSnapshotsCount() < MAX_SNAPSHOT_COUNT) {
            state.addSnapshots(creation.setName(name)
                    .setIsAdopted(true)
                    .setRecoveryEpoch(States.getRecoveryEpoch(state))
                    .setOrigin(origin.toBuilder().setActor("recovery").setTimeMs(timeMs)));
        }
    }

    void completeSnapshot(String name) {
        for (int index = 0; index < state.getSnapshotsCount(); index++) {
            Snapshot snapshot = state.getSnapshots(index);
            if (snapshot.getCompletedMs() == 0 && snapshot.getName().equals(name)) {
                state.setSnapshots(index, snapshot.toBuilder().setCompletedMs(origin.getTimeMs()));
            }
        }
    }

    long addOperation(Operation.Builder operation) {
        checkPendingCount("operations", state.getOperationsList().stream().mapToLong(Operation::getCompletedMs));
        long id = States.getNextNumber(state, States.getLastOperationId(state));
        switch (operation.getKindCase()) {
            case PURGE -> operation.getPurgeBuilder().setOperationId(id);
            case RESTORE -> operation.getRestoreBuilder().setOperationId(id);
            case START_IMPORT -> operation.getStartImportBuilder().setOperationId(id);
            case DELETE_MAILBOX, KIND_NOT_SET ->
                operation.getDeleteMailboxBuilder().setOperationId(id);
        }
        state.addOperations(operation.setId(id).setOrigin(origin).setRewindTimeMs(origin.getTimeMs() - clockSkewMs));
        if (state.getOperationsCount() > MAX_OPERATION_COUNT) {
            // A migration has an import per mailbox, which must not displace the operations that removed mail.
            int index = Commands.findOldestOfLargestGroup(state.getOperationsList(), Operations::addsMail);
            if (state.getOperations(index).getCompletedMs() != 0) {
                state.removeOperations(index);
            }
        }
        return id;
    }

    void completeOperation(OperationResult result) {
        for (int index = 0; index < state.getOperationsCount(); index++) {
            Operation operation = state.getOperations(index);
            if (operation.getCompletedMs() == 0 && operation.getId() == result.getId()) {
                state.setOperations(
                        index,
                        operation.toBuilder()
                                .setCompletedMs(origin.getTimeMs())
                                .setMessagesRemoved(result.getMessagesRemoved())
                                .setError(result.getError()));
            }
        }
    }

    /** Skips the numbers that commands lost in a forced recovery may have given to shards, once per recovery. */
    void skipLostNumbers(long recoveryEpoch) {
        long recoveryCount = States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)
                ? Epochs.countRecoveries(recoveryEpoch << Integer.SIZE) - States.getRecoveryEpoch(state)
                : recoveryEpoch - state.getRecoveryEpoch();
        if (recoveryCount <= 0) {
            return;
        }
        long highest = LongStream.of(
                        state.getNumberFloor(),
                        States.getActiveFilter(state).getVersion(),
                        States.getLastOperationId(state),
                        States.findLatestUndo(state).map(Undo::getId).orElse(0L))
                .max()
                .orElseThrow();
        long numberFloor = highest + recoveryCount * SKIPPED_NUMBER_COUNT;
        if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
            // Only the time orders this recovery after one that its replica has missed.
            numberFloor = Math.max(numberFloor, origin.getTimeMs());
        }
        state.setNumberFloor(numberFloor).setRecoveryEpoch(recoveryEpoch);
    }

    private static void checkPendingCount(String kind, LongStream completionTimes) {
        if (completionTimes.filter(timeMs -> timeMs == 0).count() >= MAX_PENDING_COUNT) {
            throw Refusals.createConflict(MAX_PENDING_COUNT + " " + kind
                    + " are unfinished; run `cluster status` to find the shards that they wait for");
        }
    }
}
