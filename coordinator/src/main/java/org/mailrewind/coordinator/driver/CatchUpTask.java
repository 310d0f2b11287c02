package org.mailrewind.coordinator.driver;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.LostDirectives;
import org.mailrewind.coordinator.state.LostOperations;
import org.mailrewind.coordinator.state.LostUndos;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.model.FeatureLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one shard and the coordinator agree again after either may have lost entries. The shard gets the active filter,
 * the snapshots and the undo steps that it lacks, and the coordinator adopts what only the shard has.
 */
final class CatchUpTask implements ShardTask {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUpTask.class);

    /** Far more than a replica can plausibly have missed. */
    private static final int MAX_SNAPSHOT_COUNT = 1_000;

    private static final int MAX_FILTER_COUNT = 1_000;

    private static final int MAX_OMISSION_ADDRESS_COUNT = 20;

    private static final int WAIT_MS = 1_000;

    private final int shard;
    private final long recoveryEpoch;
    private final Environment environment;

    /** Null until the shard has reported its last directive. */
    private @Nullable Deque<LostDirectives.Step> steps;

    /** The sequences of the undos that were open when {@link #steps} was listed, by id. */
    private Map<Long, Long> openSequencesByUndo = Map.of();

    /** Only their own tasks can end these commits, and only after the catch-up, so no step may wait for them. */
    private final Set<Long> refusedCommitIds = new HashSet<>();

    private final Map<Long, String> omissionsByUndo = new HashMap<>();

    private CatchUpStatus lastStatus = CatchUpStatus.getDefaultInstance();

    CatchUpTask(int shard, long recoveryEpoch, Environment environment) {
        this.shard = shard;
        this.recoveryEpoch = recoveryEpoch;
        this.environment = environment;
    }

    @Override
    public int[] listShards() {
        return new int[] {shard};
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        if (steps != null && !steps.isEmpty()) {
            UndoDirective.Builder directive = UndoDirectives.restrictToShard(
                    steps.getFirst().directive(), shard, environment.state().get());
            List<Long> precedingIds = directive.getPrecedingUndosList().stream()
                    .filter(id -> !refusedCommitIds.contains(id))
                    .toList();
            return ControlRequest.newBuilder()
                    .setIsCatchUp(true)
                    .setDirectUndo(directive
                            .clearPrecedingUndos()
                            .addAllPrecedingUndos(precedingIds)
                            .setWaitMs(WAIT_MS));
        }
        CoordinatorState state = environment.state().get();
        CatchUp.Builder request = CatchUp.newBuilder()
                .setActiveFilter(States.getActiveFilter(state))
                .setIsComplete(steps != null)
                .setRecoveryEpoch(recoveryEpoch);
        state.getFiltersList().reversed().stream()
                .limit(MAX_FILTER_COUNT)
                .forEach(filter ->
                        request.addKnownFilterVersions(filter.getScript().getVersion()));
        // The SnapshotTask of a pending snapshot does not return to a shard that has recorded and lost it.
        boolean includesPending = States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5);
        state.getSnapshotsList().reversed().stream()
                .filter(snapshot -> snapshot.getCompletedMs() != 0 || (includesPending && !snapshot.getIsAdopted()))
                .limit(MAX_SNAPSHOT_COUNT)
                .forEach(snapshot -> addSnapshot(request, state, snapshot));
        return ControlRequest.newBuilder().setCatchUp(request);
    }

    private static void addSnapshot(CatchUp.Builder request, CoordinatorState state, Snapshot snapshot) {
        States.findCreationEpoch(state, snapshot)
                .ifPresent(epoch -> request.putSnapshotRecoveryEpochs(snapshot.getName(), epoch));
        request.putSnapshotTimesMs(snapshot.getName(), snapshot.getOrigin().getTimeMs());
        if (snapshot.getCompletedMs() == 0) {
            request.addPendingSnapshots(snapshot.getName());
        }
        if (!snapshot.getIsAdopted() && snapshot.getRecoveryEpoch() != 0) {
            request.addReplacingSnapshots(snapshot.getName());
        }
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        return steps == null || steps.isEmpty()
                ? onStatus(response.getCatchUp())
                : onProgress(steps, response.getUndoProgress());
    }

    private Next onStatus(CatchUpStatus status) {
        lastStatus = status.toBuilder().setShard(shard).build();
        if (!status.getAwaitsUndos()) {
            return Next.NOTHING;
        }
        CoordinatorState state = environment.state().get();
        steps = new ArrayDeque<>(LostDirectives.listSteps(state, lastStatus));
        openSequencesByUndo =
                States.listOpenUndos(state).stream().collect(Collectors.toMap(Undo::getId, Undo::getSequence));
        return Next.CONTINUE;
    }

    private Next onProgress(Deque<LostDirectives.Step> remaining, UndoProgress progress) {
        LostDirectives.Step step = remaining.getFirst();
        boolean isAwaited =
                step.isAwaited() && progress.getSequence() <= step.directive().getSequence();
        // The undo's own task may not send a directive again that the shard has not accepted.
        boolean isDeferred = progress.getAwaitedUndo() != 0 && progress.getSequence() == 0;
        if (isDeferred || (isAwaited && !progress.getDone() && !progress.getBlocked())) {
            moveStepsToFront(remaining, progress.getAwaitedUndo());
            if (hasNewDirective(
                    progress.getAwaitedUndo() != 0
                            ? progress.getAwaitedUndo()
                            : step.directive().getUndo())) {
                steps = null;
            }
            return Next.POLL;
        }
        remaining.removeFirst();
        if (isAwaited && progress.getBlocked() && LostDirectives.isCommit(step)) {
            skipFailedMailboxes(remaining, step.directive(), progress);
        }
        return Next.CONTINUE;
    }

    /** The shard's report does not tell which commit is running, and only the steps of the awaited undo can end its pause. */
    private static void moveStepsToFront(Deque<LostDirectives.Step> remaining, long undoId) {
        Predicate<LostDirectives.Step> isOfUndo = step -> step.directive().getUndo() == undoId;
        List<LostDirectives.Step> moved = remaining.stream().filter(isOfUndo).toList();
        remaining.removeIf(isOfUndo);
        moved.reversed().forEach(remaining::addFirst);
    }

    /** Until the catch-up ends, the shard gets an operator's resume or skip of {@code undoId} only through a new list of steps. */
    private boolean hasNewDirective(long undoId) {
        Long listedSequence = openSequencesByUndo.get(undoId);
        return listedSequence != null
                && States.findUndo(environment.state().get(), undoId)
                        .filter(undo -> undo.getSequence() != listedSequence)
                        .isPresent();
    }

    /** An unfinished commit would make the shard refuse every later undo, and no command can address this one. */
    private void skipFailedMailboxes(
            Deque<LostDirectives.Step> remaining, UndoDirective directive, UndoProgress progress) {
        List<String> addresses =
                progress.getErrorsList().stream().map(MailboxError::getAddress).toList();
        LOG.error("Shard {} cannot repeat the lost commit of undo {} for {}", shard, directive.getUndo(), addresses);
        omissionsByUndo.putIfAbsent(
                directive.getUndo(),
                "shard " + shard + " has lost this commit in a recovery, and cannot repeat it for the mailboxes "
                        + addresses.stream().limit(MAX_OMISSION_ADDRESS_COUNT).toList()
                        + " and any others that the coordinator's log names; repair them with a new undo");
        if (!directive.getSkippedAddressesList().containsAll(addresses)) {
            UndoDirective skipping = directive.toBuilder()
                    .setSequence(progress.getSequence() + 1)
                    .addAllSkippedAddresses(addresses)
                    .build();
            remaining.addFirst(new LostDirectives.Step(skipping, true));
        }
    }

    /** A shard refuses the earlier steps of an undo that it has begun to commit, and an undo whose history has expired. */
    @Override
    public Next onRefusal(int shard, RefusedException refusal) {
        LOG.warn("Shard {} refused a request that it may have lost: {}", shard, refusal.getMessage());
        LostDirectives.Step step = steps == null ? null : steps.pollFirst();
        if (step != null && LostDirectives.isCommit(step)) {
            long undoId = step.directive().getUndo();
            refusedCommitIds.add(undoId);
            if (isCommitLost(undoId)) {
                omissionsByUndo.put(
                        undoId,
                        "shard " + shard + " has lost this commit in a recovery, and cannot repeat it;"
                                + " repair its mailboxes with a new undo");
            }
        }
        return step != null ? Next.CONTINUE : Next.POLL;
    }

    /** A shard also refuses a commit that it has finished, once its record has expired. */
    private boolean isCommitLost(long undoId) {
        boolean isFinished = lastStatus.getUndosList().stream()
                .anyMatch(report -> report.getUndo() == undoId
                        && report.getStep() == UndoStep.UNDO_STEP_COMMIT
                        && report.getSequence() == 0);
        return !isFinished
                && States.findUndo(environment.state().get(), undoId)
                        .filter(undo -> undo.getCommitStartedMs() >= lastStatus.getHorizonMs())
                        .isPresent();
    }

    @Override
    public Command.@Nullable Builder createResult() {
        CatchUpStatus.Builder lost =
                lastStatus.toBuilder().clearUndos().clearLaterFilters().clearHorizonMs();
        // The logged epoch rises only with the first command after a recovery.
        CoordinatorState state = environment.state().get().toBuilder()
                .setRecoveryEpoch(recoveryEpoch)
                .build();
        lastStatus.getLaterFiltersList().stream()
                .filter(filter -> States.findFilter(state, filter.getVersion()).isEmpty())
                .forEach(lost::addLaterFilters);
        lastStatus.getUndosList().stream()
                .filter(directive -> LostUndos.isLost(state, directive))
                .forEach(lost::addUndos);
        state.getSnapshotsList().stream()
                .filter(snapshot -> !snapshot.getIsAdopted()
                        || lastStatus.getSnapshotTimesMsOrDefault(snapshot.getName(), 0)
                                <= snapshot.getOrigin().getTimeMs())
                .forEach(snapshot -> lost.removeSnapshotTimesMs(snapshot.getName())
                        .removeSnapshotRecoveryEpochs(snapshot.getName()));
        lost.clearOperations().addAllOperations(LostOperations.listLost(state, lastStatus));
        if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)) {
            lost.putAllOmissions(omissionsByUndo);
        }
        return lost.getSnapshotTimesMsCount() > 0
                        || lost.getOmissionsCount() > 0
                        || lost.getOperationsCount() > 0
                        || lost.getLaterFiltersCount() > 0
                        || lost.getUndosCount() > 0
                ? Command.newBuilder().setAdoptFromShard(lost)
                : null;
    }
}
