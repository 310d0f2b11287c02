package org.mailrewind.coordinator.state;

import java.util.Optional;
import org.mailrewind.client.RefusedException;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.StoredResult;

/** Applies one {@link Command}. Deterministic: the time comes from the command. */
public final class Commands {
    static final int MAX_AUDIT_ENTRY_COUNT = 10_000;
    static final int MAX_STORED_RESULT_COUNT = 2_000;

    /** Synchronized nodes' times differ by less. A larger difference is an error, which no result allows for. */
    public static final long MAX_CLOCK_SKEW_MS = 1000;

    /** The state after a command, and the answer to its sender. */
    public record Outcome(CoordinatorState state, CoordinatorResponse response) {}

    private Commands() {}

    /** Returns the outcome of {@code command}. A refusal is a response with a {@code failure} and the same state. */
    public static Outcome apply(CoordinatorState before, Command command) {
        String key = command.getIdempotencyKey();
        Optional<StoredResult> stored = key.isEmpty()
                ? Optional.empty()
                : States.findFirst(
                        before.getStoredResultsList(),
                        result -> result.getIdempotencyKey().equals(key));
        if (stored.isPresent()) {
            return new Outcome(before, createResponse(stored.get().getId()));
        }

        long timeMs = command.getOrigin().getTimeMs();
        if (before.getTimeMs() - timeMs <= MAX_CLOCK_SKEW_MS) {
            timeMs = Math.max(before.getTimeMs(), timeMs);
        }
        Origin origin = command.getOrigin().toBuilder().setTimeMs(timeMs).build();
        CoordinatorState.Builder state = before.toBuilder().setTimeMs(timeMs);
        long id;
        try {
            id = dispatch(state, command, origin);
        } catch (RefusedException refusal) {
            return new Outcome(
                    before,
                    CoordinatorResponse.newBuilder()
                            .setFailure(refusal.getFailure())
                            .build());
        }

        AuditEntries.describe(command, id).ifPresent(entry -> state.addAuditEntries(entry.setOrigin(origin)));
        if (state.getAuditEntriesCount() > MAX_AUDIT_ENTRY_COUNT) {
            state.removeAuditEntries(0);
        }
        if (!key.isEmpty()) {
            state.addStoredResults(
                    StoredResult.newBuilder().setIdempotencyKey(key).setId(id));
        }
        if (state.getStoredResultsCount() > MAX_STORED_RESULT_COUNT) {
            state.removeStoredResults(0);
        }
        return new Outcome(state.build(), createResponse(id));
    }

    private static long dispatch(CoordinatorState.Builder state, Command command, Origin origin) {
        Catalog catalog = new Catalog(state, origin, command.getClockSkewMs());
        UndoCommands undos = new UndoCommands(state, catalog, origin, command.getClockSkewMs());
        NodeCommands nodes = new NodeCommands(state);
        catalog.skipLostNumbers(command.getRecoveryEpoch());
        long id = 0;
        switch (command.getKindCase()) {
            case SET_FILTER -> {
                id = catalog.addFilter(command.getSetFilter(), 0);
                undos.supersedeRepairFilter(id);
            }
            case CREATE_SNAPSHOT -> catalog.addSnapshot(command.getCreateSnapshot());
            case PURGE -> id = catalog.addOperation(Operation.newBuilder().setPurge(command.getPurge()));
            case DELETE_MAILBOX ->
                id = catalog.addOperation(Operation.newBuilder().setDeleteMailbox(command.getDeleteMailbox()));
            case OPEN_UNDO -> id = undos.open(command.getOpenUndo());
            case CHANGE_UNDO -> id = undos.change(command.getChangeUndo());
            case ADD_NODE -> nodes.add(command.getAddNode());
            case DRAIN_NODE -> nodes.drain(command.getDrainNode());
            case REMOVE_NODE -> nodes.remove(command.getRemoveNode());
            case RECORD_ACTION -> {}

            case BOOTSTRAP -> nodes.bootstrap(command.getBootstrap());
            case FILTER_ACTIVATED -> catalog.completeFilters(command.getFilterActivated());
            case SNAPSHOT_RECORDED -> catalog.completeSnapshot(command.getSnapshotRecorded());
            case OPERATION_FINISHED -> catalog.completeOperation(command.getOperationFinished());
            case STEP_ENDED -> undos.endStep(command.getStepEnded());
            case DESCRIBE_NODE -> nodes.describe(command.getDescribeNode());
            case UPDATE_PLACEMENT -> nodes.updatePlacement(command.getUpdatePlacement());
            case RAISE_FEATURE_LEVEL -> nodes.raiseFeatureLevel(command.getRaiseFeatureLevel());
            case KIND_NOT_SET ->
                throw Refusals.createInvalidArgument(
                        "the coordinator does not know this command; upgrade every storage node");
        }
        return id;
    }

    private static CoordinatorResponse createResponse(long id) {
        return CoordinatorResponse.newBuilder().setId(id).build();
    }
}
