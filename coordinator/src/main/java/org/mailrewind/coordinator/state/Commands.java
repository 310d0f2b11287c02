package org.mailrewind.coordinator.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.StoredResult;
import org.mailrewind.coordinator.proto.StoredResultOrBuilder;
import org.mailrewind.model.FeatureLevel;

/** Applies one {@link Command}. Deterministic: the time comes from the command. */
public final class Commands {
    static final int MAX_AUDIT_ENTRY_COUNT = 10_000;
    static final int MAX_STORED_RESULT_COUNT = 2_000;

    /** From feature level 3, a result stays this long even beyond that count, like a shard's reply to an admin request. */
    static final Duration RESULT_RETENTION = Duration.ofHours(24);

    /** Of one kind of command. Further ones are refused, because dropping a result would let its command apply twice. */
    static final int MAX_RETAINED_RESULT_COUNT = 100_000;

    /** Synchronized nodes' times differ by less. A larger difference is an error, which no result allows for. */
    public static final long MAX_CLOCK_SKEW_MS = 1000;

    /**
     * The state after a command, and the answer to its sender.
     *
     * @param undoEffects the audit entries that the command added besides its own
     * @param isRepeat the answer is the stored result of an earlier attempt
     */
    public record Outcome(
            CoordinatorState state, CoordinatorResponse response, List<AuditEntry> undoEffects, boolean isRepeat) {
        Outcome(CoordinatorState state, CoordinatorResponse response) {
            this(state, response, List.of(), false);
        }
    }

    private Commands() {}

    /** Returns the outcome of {@code command}. A refusal is a response with a {@code failure}, and changes nothing but the stored results. */
    public static Outcome apply(CoordinatorState before, Command command) {
        String key = command.getIdempotencyKey();
        Optional<StoredResult> stored = key.isEmpty()
                ? Optional.empty()
                : States.findFirst(
                        before.getStoredResultsList(),
                        result -> result.getIdempotencyKey().equals(key));
        if (stored.isPresent()) {
            return new Outcome(before, createResponse(stored.get()), List.of(), true);
        }

        long timeMs = command.getOrigin().getTimeMs();
        if (before.getTimeMs() - timeMs <= MAX_CLOCK_SKEW_MS) {
            timeMs = Math.max(before.getTimeMs(), timeMs);
        }
        Origin origin = command.getOrigin().toBuilder().setTimeMs(timeMs).build();
        CoordinatorState.Builder state = before.toBuilder().setTimeMs(timeMs);
        boolean firstLevel = States.isAtFirstFeatureLevel(before);
        StoredResult.Builder result = StoredResult.newBuilder().setIdempotencyKey(key);
        // A repeat of an action that goes to the shards adds only an audit entry.
        if (!key.isEmpty() && !command.hasRecordAction() && States.hasFeatureLevel(before, FeatureLevel.RELEASE_0_3)) {
            if (isResultLimitReached(before, command, timeMs)) {
                return new Outcome(before, createResponse(result.setFailure(createLimitFailure())));
            }
            result.setTimeMs(timeMs);
        }
        try {
            result.setId(dispatch(state, command, origin));
            AuditEntries.describe(command, result.getId())
                    .ifPresent(entry -> state.addAuditEntries(
                            (firstLevel ? entry.clearIdempotencyKey().clearSubtype() : entry).setOrigin(origin)));
            List<AuditEntry> undoEffects =
                    firstLevel ? List.of() : AuditEntries.describeUndoEffects(before, state, command, origin);
            state.addAllAuditEntries(undoEffects);
            while (state.getAuditEntriesCount() > MAX_AUDIT_ENTRY_COUNT) {
                state.removeAuditEntries(
                        firstLevel
                                ? 0
                                : findOldestOfLargestGroup(
                                        state.getAuditEntriesList(),
                                        entry -> List.of(entry.getAction(), entry.getSubtype())));
            }
            Outcome outcome = storeResult(state, command, result, firstLevel);
            return new Outcome(outcome.state(), outcome.response(), undoEffects, false);
        } catch (RefusedException refusal) {
            // A delayed attempt of this request could otherwise succeed after its sender has been told of the refusal.
            result.setFailure(refusal.getFailure());
            return firstLevel
                    ? new Outcome(before, createResponse(result))
                    : storeResult(before.toBuilder(), command, result, false);
        }
    }

    private static Outcome storeResult(
            CoordinatorState.Builder state, Command command, StoredResult.Builder result, boolean firstLevel) {
        if (!result.getIdempotencyKey().isEmpty()) {
            state.addStoredResults(
                    result.setCommandKind(firstLevel ? 0 : command.getKindCase().getNumber()));
        }
        if (state.getStoredResultsCount() > MAX_STORED_RESULT_COUNT
                && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
            dropExpiredResults(state);
        } else if (state.getStoredResultsCount() > MAX_STORED_RESULT_COUNT) {
            state.removeStoredResults(
                    findOldestOfLargestGroup(state.getStoredResultsList(), StoredResult::getCommandKind));
        }
        return new Outcome(state.build(), createResponse(result));
    }

    private static boolean isRetained(StoredResult result, long timeMs) {
        return result.getTimeMs() != 0 && timeMs - result.getTimeMs() < RESULT_RETENTION.toMillis();
    }

    private static boolean isResultLimitReached(CoordinatorState state, Command command, long timeMs) {
        int kind = command.getKindCase().getNumber();
        return state.getStoredResultsCount() >= MAX_RETAINED_RESULT_COUNT
                && state.getStoredResultsList().stream()
                                .filter(result -> result.getCommandKind() == kind && isRetained(result, timeMs))
                                .count()
                        >= MAX_RETAINED_RESULT_COUNT;
    }

    private static Failure createLimitFailure() {
        return Failure.newBuilder()
                .setCode(FailureCode.FAILURE_CODE_OVERLOADED)
                .setMessage("the coordinator has applied " + MAX_RETAINED_RESULT_COUNT + " commands of this kind in "
                        + RESULT_RETENTION.toHours() + " hours; try again later")
                .build();
    }

    /** Drops up to two results per command, so that the list shrinks again after a burst. */
    private static void dropExpiredResults(CoordinatorState.Builder state) {
        List<StoredResult> expired = state.getStoredResultsList().stream()
                .filter(result -> !isRetained(result, state.getTimeMs()))
                .collect(Collectors.toCollection(ArrayList::new));
        for (int count = 0; count < 2 && expired.size() > MAX_STORED_RESULT_COUNT; count++) {
            StoredResult oldest = expired.remove(findOldestOfLargestGroup(expired, StoredResult::getCommandKind));
            state.removeStoredResults(state.getStoredResultsList().indexOf(oldest));
        }
    }

    /** Throws the refusal that opening {@code undo} at {@code timeMs} would get for its points. */
    public static void checkRange(CoordinatorState state, OpenUndo undo, long timeMs, long clockSkewMs) {
        CoordinatorState present =
                state.toBuilder().setTimeMs(Math.max(timeMs, state.getTimeMs())).build();
        new RepairValidator(present, undo.getRewindPoint(), clockSkewMs, false).validate(undo.getRepair());
    }

    /** Describes the audit entries of {@code command} for the node's log, which also gets a refused command. */
    static List<String> describeOutcome(Command command, Outcome outcome) {
        if (outcome.isRepeat()) {
            return List.of();
        }
        CoordinatorResponse response = outcome.response();
        Optional<AuditEntry> ownEntry = AuditEntries.describe(command, response.getId())
                .map(entry -> entry.setOrigin(command.getOrigin()).build());
        return Stream.concat(ownEntry.stream(), outcome.undoEffects().stream())
                .map(entry -> entry.getOrigin().getActor() + " from "
                        + entry.getOrigin().getClientAddress() + ": " + entry.getAction() + " "
                        + (response.hasFailure()
                                ? "was refused: " + response.getFailure().getMessage()
                                : entry.getDetail()))
                .toList();
    }

    /** Chooses what to evict from a full list, so that a flood of one kind of item displaces only its own kind. */
    static <T> int findOldestOfLargestGroup(List<T> items, Function<T, Object> classifier) {
        List<Object> groups = items.stream().map(classifier).toList();
        Map<Object, Long> counts = groups.stream().collect(groupingBy(group -> group, LinkedHashMap::new, counting()));
        return groups.indexOf(
                Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey());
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
            case RESTORE -> id = catalog.addOperation(Operation.newBuilder().setRestore(command.getRestore()));
            case START_IMPORT ->
                id = catalog.addOperation(Operation.newBuilder().setStartImport(command.getStartImport()));
            case OPEN_UNDO -> id = undos.open(command.getOpenUndo());
            case CHANGE_UNDO -> id = undos.change(command.getChangeUndo());
            case SET_NOTICE -> {
                if (command.getSetNotice().getUndo() == 0) {
                    NoticeCommands.set(state, command.getSetNotice());
                } else {
                    undos.setNotice(command.getSetNotice());
                }
            }
            case ADD_NODE -> nodes.add(command.getAddNode());
            case DRAIN_NODE -> nodes.drain(command.getDrainNode());
            case REMOVE_NODE -> nodes.remove(command.getRemoveNode());
            case REPLACE_BACKUP_STORE -> nodes.replaceBackupStore(command.getReplaceBackupStore());
            case OUTRANK_TOPOLOGY -> nodes.outrankTopology(command.getOutrankTopology());
            case RECORD_ACTION -> {}
            case REFUSE -> throw new RefusedException(command.getRefuse());
            case WITHDRAW_ACTION -> AuditEntries.withdraw(state, command.getWithdrawAction());

            case BOOTSTRAP -> nodes.bootstrap(command.getBootstrap());
            case ADOPT_FROM_SHARD -> {
                CatchUpStatus shard = command.getAdoptFromShard();
                new TreeMap<>(shard.getSnapshotTimesMsMap())
                        .forEach((name, timeMs) -> catalog.adoptSnapshot(
                                name,
                                timeMs,
                                shard.getSnapshotRecoveryEpochsMap().get(name)));
                LostOperations.adoptOperations(state, shard);
                LostUndos lostUndos = new LostUndos(state, origin);
                lostUndos.adoptDirectives(shard.getUndosList());
                lostUndos.recordOmissions(shard.getOmissionsMap());
                for (FilterScript filter : shard.getLaterFiltersList()) {
                    boolean becomesActive =
                            filter.getVersion() > States.getActiveFilter(state).getVersion();
                    if (States.findFilter(state, filter.getVersion()).isEmpty()) {
                        catalog.adoptFilter(filter);
                        undos.applyAdoptedFilter(filter, becomesActive);
                    }
                    if (becomesActive) {
                        id = filter.getVersion();
                    }
                }
                lostUndos.linkActivatedFilters();
            }
            case FILTER_ACTIVATED -> catalog.completeFilters(command.getFilterActivated());
            case SNAPSHOT_RECORDED -> catalog.completeSnapshot(command.getSnapshotRecorded());
            case OPERATION_FINISHED -> catalog.completeOperation(command.getOperationFinished());
            case STEP_ENDED -> undos.endStep(command.getStepEnded());
            case DESCRIBE_NODE -> nodes.describe(command.getDescribeNode());
            case REGISTER_BACKUP_STORE -> nodes.registerBackupStore(command.getRegisterBackupStore());
            case UPDATE_PLACEMENT -> nodes.updatePlacement(command.getUpdatePlacement());
            case RAISE_FEATURE_LEVEL -> {
                FeatureLevel previousLevel = Topologies.getFeatureLevel(state.getTopology());
                nodes.raiseFeatureLevel(command.getRaiseFeatureLevel());
                FeatureLevel level = Topologies.getFeatureLevel(state.getTopology());
                // Each level has its own undo rules. Releases before 0.4.0 kept the replay, and their logs still apply.
                if (level != previousLevel && level.isAtLeast(FeatureLevel.RELEASE_0_4)) {
                    UndoCommands.invalidateReplay(state);
                }
            }
            case KIND_NOT_SET ->
                throw Refusals.createInvalidArgument(
                        "the coordinator does not know this command; upgrade every storage node");
        }
        if (command.hasChangeUndo()
                || command.hasStepEnded()
                || command.hasAdoptFromShard()
                || command.hasRaiseFeatureLevel()) {
            UndoConflicts.recordOverlappingCommits(state);
        }
        return id;
    }

    private static CoordinatorResponse createResponse(StoredResultOrBuilder result) {
        CoordinatorResponse.Builder response = CoordinatorResponse.newBuilder();
        return (result.hasFailure() ? response.setFailure(result.getFailure()) : response.setId(result.getId()))
                .build();
    }
}
