package org.mailrewind.shard.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.mailrewind.client.RenewalWitness;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.DiscardedHistory;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.ShardOperation;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.shard.machine.Renewals;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.RecordGap;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.Proposer;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.replica.WorkerPool;
import org.mailrewind.shard.undo.state.StageRanges;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.HistoryGap;
import org.mailrewind.store.HistoryGap.CatchUpStage;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.OperatorChanges;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredOperation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs a {@link HistoryGap} when a leader's term shows a forced recovery or a resume since the last one, and serves the
 * coordinator's catch-up that follows. Thread-safe.
 */
public final class GapService {
    private static final Logger LOG = LoggerFactory.getLogger(GapService.class);

    /** Mail must flow without a coordinator, so deliveries wait only this long for its active filter. */
    private static final Duration FILTER_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_REPORTED_SNAPSHOT_COUNT = 1_000;

    /** This many scripts of the largest size fill less than half of the coordinator's largest command. */
    private static final int MAX_REPORTED_FILTER_COUNT = 20;

    private static final int MAX_REPORTED_OPERATION_COUNT = 10_000;

    /** A quarter of the coordinator's largest command. */
    private static final int MAX_REPORTED_OPERATION_BYTES = 2 << 20;

    private final ShardAccess replica;
    private final Proposer gapProposer;
    private final WorkerPool pool;
    private final AtomicBoolean isSubmitting = new AtomicBoolean();

    /** Zero unless Raft has made this replica the leader. */
    private volatile long term;

    private volatile long startIndex;
    private volatile long sharedPosition;
    private volatile long filterDeadlineNanos;
    private volatile List<HistoryGap> gaps = List.of();
    private volatile RenewalBound renewalBound = RenewalBound.getDefaultInstance();
    private volatile CatchUpStage stage = CatchUpStage.COMPLETE;
    private volatile boolean isRecoveryComplete;
    private volatile long precedingFilterVersion;

    /** The disks have refused a gap that only skips identifiers, which no read can use up. */
    private volatile boolean isReadOnly;

    /** The replica's own proposer refuses all commands until {@code gapProposer} has logged a due gap. */
    public GapService(ShardAccess replica, Proposer gapProposer, WorkerPool pool) {
        this.gapProposer = gapProposer;
        this.replica = replica;
        this.pool = pool;
    }

    /** Describes the forced recovery that is about to start from this replica. One that {@code isComplete} loses nothing. */
    public void prepareRecovery(boolean isComplete, long filterVersion) {
        precedingFilterVersion = filterVersion;
        isRecoveryComplete = isComplete;
    }

    /**
     * Takes the applied {@code position} as the next gap's {@link HistoryGap#sharedPosition}, unless a recovery or a resume
     * may have committed it. Call it in every role.
     *
     * @param currentTerm read after {@code position}; zero if the replica is out of service
     */
    public void recordAppliedPosition(long position, List<HistoryGap> appliedGaps, long currentTerm) {
        long gapTerm = appliedGaps.isEmpty() ? 0 : appliedGaps.getLast().term();
        if (currentTerm > 0 && !Epochs.isGapBetween(gapTerm, currentTerm)) {
            sharedPosition = position;
        }
    }

    /** A salvage can lose mail of any age. */
    public void onStateReplacement() {
        sharedPosition = 0;
    }

    public void onLeaderStart(ShardReader state, long leaderTerm) {
        onCommit(state);
        startIndex = state.getAppliedIndex();
        filterDeadlineNanos = System.nanoTime() + FILTER_TIMEOUT.toNanos();
        term = leaderTerm;
    }

    public void onLeaderStop() {
        term = 0;
        isReadOnly = false;
        isRecoveryComplete = false;
    }

    /** Returns whether {@code state} has a gap that the previous commit lacked. */
    public boolean onCommit(ShardReader state) {
        boolean hasNewGap = state.listGaps().size() != gaps.size();
        stage = state.getCatchUpStage();
        gaps = state.listGaps();
        renewalBound = Renewals.computeBound(gaps);
        return hasNewGap;
    }

    /** Returns the term that this replica leads, or zero. */
    public long getTerm() {
        return term;
    }

    /**
     * Returns whether this leader must log a gap before it serves. That needs feature level 3, which a shard awaits after a
     * forced recovery, but not after a resume.
     */
    public boolean isGapDue() {
        long leaderTerm = term;
        return leaderTerm > getLastGapTerm()
                && Epochs.isGapBetween(getLastGapTerm(), leaderTerm)
                && (canLogGap() || Epochs.isRecoveryBetween(getLastGapTerm(), leaderTerm));
    }

    private boolean canLogGap() {
        return replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3);
    }

    /** Returns whether this leader serves reads although its gap is due. */
    public boolean isReadOnly() {
        return isReadOnly && isGapDue();
    }

    private long getLastGapTerm() {
        List<HistoryGap> current = gaps;
        return current.isEmpty() ? 0 : current.getLast().term();
    }

    /** It does not wait for the result. After a failure, the next call repeats the attempt. */
    public void submitGapIfDue() {
        boolean renewsUidValidity = Epochs.isRecoveryBetween(getLastGapTerm(), term) && !isRecoveryComplete;
        if (isGapDue() && canLogGap() && isSubmitting.compareAndSet(false, true)) {
            var _ = submitGap(createGap(renewsUidValidity, sharedPosition)).whenComplete((_, failure) -> {
                isReadOnly = !renewsUidValidity
                        && failure != null
                        && Failures.classify(failure).getCode() == FailureCode.FAILURE_CODE_DISK_FULL;
                isSubmitting.set(false);
            });
        }
    }

    /** Passes {@code request} to {@code handler} if the shard has reached its witnessed renewal, and reports a higher one. */
    public CompletableFuture<MailboxResponse> exchangeRenewals(
            MailboxRequest request, Function<MailboxRequest, CompletableFuture<MailboxResponse>> handler) {
        if (!request.hasWitnessedRenewal() && renewalBound.getSkippedCount() == 0) {
            return handler.apply(request);
        }
        RenewalBound witnessed = request.getWitnessedRenewal();
        checkRenewalReached(witnessed);
        return handler.apply(request.toBuilder().clearWitnessedRenewal().build())
                .thenApply(response -> renewalBound.equals(witnessed)
                        ? response
                        : response.toBuilder().setRenewal(renewalBound).build());
    }

    /** Starts a renewal, and refuses the request as retryable, if a client may have seen a higher UIDVALIDITY in a lost history. */
    private void checkRenewalReached(RenewalBound witnessed) {
        if (RenewalWitness.isAtLeast(renewalBound, witnessed)) {
            return;
        }
        if (!isGapDue() && isSubmitting.compareAndSet(false, true)) {
            RecordGap.Builder gap = createGap(true, 0)
                    .setWitnessedRenewal(witnessed)
                    .setSkippedUidValidityCount(Renewals.countSkippedValues(gaps, replica.getTimeMs(), witnessed));
            var _ = submitGap(gap).whenComplete((_, _) -> isSubmitting.set(false));
        }
        throw new OverloadedException(
                "shard " + replica.getShard() + " has lost a forced recovery, and has yet to renew UIDVALIDITY");
    }

    private RecordGap.Builder createGap(boolean renewsUidValidity, long gapSharedPosition) {
        return RecordGap.newBuilder()
                .setTerm(term)
                .setLastIndex(startIndex)
                .setSharedPosition(gapSharedPosition)
                .setRenewsUidValidity(renewsUidValidity)
                .setSkippedUidValidityCount(
                        renewsUidValidity ? HistoryGap.countSkippedUidValidities(gaps, replica.getTimeMs()) : 0)
                .setPrecedingFilterVersion(precedingFilterVersion)
                .setSeed(ThreadLocalRandom.current().nextLong());
    }

    private CompletableFuture<Void> submitGap(RecordGap.Builder gap) {
        return gapProposer
                .submit(Command.newBuilder().setRecordGap(gap).build(), Proposer.Priority.READ, null)
                .thenAccept(isAdded -> {
                    if (isAdded.equals(true)) {
                        LOG.warn(
                                "Shard {} may have lost entries; its sessions end, and its folders {}",
                                replica.getShard(),
                                gap.getRenewsUidValidity() ? "get new UIDVALIDITY values" : "skip UIDs");
                    }
                });
    }

    /** Refuses a delivery as retryable while the shard may have lost the activation of the present filter. */
    public void checkFilterCurrent() {
        if (stage == CatchUpStage.AWAITS_FILTER && System.nanoTime() - filterDeadlineNanos < 0) {
            throw new OverloadedException("shard " + replica.getShard() + " awaits the active filter after a recovery");
        }
    }

    /** Refuses {@code directive} as retryable, because the shard would then ignore the earlier ones that it has lost. */
    public void checkUndosCurrent(UndoDirective directive) {
        if (stage != CatchUpStage.COMPLETE && !continuesRunningCommit(directive)) {
            throw new OverloadedException("shard " + replica.getShard() + " awaits its lost undos after a recovery");
        }
    }

    /** The catch-up can be waiting for such a commit, which may need a skip. It would shorten a new stage. */
    private boolean continuesRunningCommit(UndoDirective directive) {
        UndoState state = replica.read(view -> UndoRows.readState(view, directive.getUndo()));
        return directive.getStep() == UndoStep.UNDO_STEP_COMMIT
                && state.getStep() == UndoStep.UNDO_STEP_COMMIT
                && !state.getDone()
                && state.getExtent().equals(directive.getExtent());
    }

    public CompletableFuture<ControlResponse> catchUp(CatchUp request) {
        if (isGapDue()) {
            throw new OverloadedException("shard " + replica.getShard() + " has yet to log its recovery");
        }
        boolean hasEffect = switch (stage) {
            case AWAITS_FILTER -> true;
            case AWAITS_UNDOS -> request.getIsComplete();
            case COMPLETE -> gaps.stream().anyMatch(gap -> gap.isCaughtUpAfter(request.getRecoveryEpoch()));
        };
        CompletableFuture<?> applied = hasEffect
                ? replica.getProposer()
                        .submit(Command.newBuilder()
                                .setControl(ControlRequest.newBuilder().setCatchUp(request)))
                : replica.readBarrier();
        return applied.thenApplyAsync(_ -> replica.read(view -> readStatus(view, request)), pool);
    }

    private ControlResponse readStatus(ShardReader state, CatchUp request) {
        CatchUpStatus.Builder status = CatchUpStatus.newBuilder()
                .setAwaitsUndos(state.getCatchUpStage() != CatchUpStage.COMPLETE)
                .setUndoSequence(UndoRows.readState(state, UndoRows.LEGACY_SLOT).getSequence());
        // A coordinator's leader of release 0.4.0 would copy the field into a log entry.
        if (replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            status.setHorizonMs(MailboxHorizons.findOldest(state).timeMs());
        }
        List<UndoState> undoStates = UndoRows.listStates(state);
        Set<Long> undosInCommitStep = undoStates.stream()
                .filter(last -> last.getStep() == UndoStep.UNDO_STEP_COMMIT)
                .map(last -> last.getRepair().getUndo())
                .collect(Collectors.toSet());
        for (ResolvedRepair repair : UndoRows.listCommitted(state)) {
            if (!undosInCommitStep.contains(repair.getUndo())) {
                status.addUndos(toDirective(repair)
                        .setStep(UndoStep.UNDO_STEP_COMMIT)
                        .setExtent(repair.getExtent())
                        .addAllSkippedAddresses(repair.getSkippedAddressesList()));
            }
        }
        for (UndoState last : undoStates) {
            status.addUndos(toDirective(last.getRepair())
                    .setStep(last.getStep())
                    .setSequence(last.getSequence())
                    .setExtent(last.getExtent())
                    .setStageFilter(FilterScript.newBuilder().setVersion(last.getStageFilterVersion()))
                    .setCommitStartedMs(last.getCommitStartedMs())
                    .setCommitRecoveryEpoch(last.getCommitRecoveryEpoch())
                    .addAllSkippedAddresses(last.getSkippedAddressesList()));
        }
        addOmittedSnapshots(state, request, status);
        status.addAllOperations(listOperations(state));
        for (ShardReader.StoredFilter filter : state.listFiltersAfter(0, MAX_REPORTED_FILTER_COUNT)) {
            if (filter.version() == request.getActiveFilter().getVersion()
                    || request.getKnownFilterVersionsList().contains(filter.version())) {
                continue;
            }
            status.addLaterFilters(FilterScript.newBuilder()
                    .setVersion(filter.version())
                    .setSource(filter.source())
                    .setUndo(filter.undo())
                    .setAcceptedMs(filter.acceptedMs())
                    .setRecoveryEpoch(filter.recoveryEpoch()));
        }
        return ControlResponse.newBuilder().setCatchUp(status).build();
    }

    /** A coordinator that has lost an operation would refuse to cancel it. */
    private static List<ShardOperation> listOperations(ShardReader state) {
        List<ShardOperation> latestFirst = new ArrayList<>();
        long sizeBytes = 0;
        for (var entry : OperatorChanges.listRetainedOperations(state, MAX_REPORTED_OPERATION_COUNT)
                .reversed()
                .entrySet()) {
            if (entry.getValue().removedCount() > 0 && sizeBytes < MAX_REPORTED_OPERATION_BYTES) {
                latestFirst.add(describeOperation(state, entry.getKey(), entry.getValue()));
                sizeBytes += latestFirst.getLast().getSerializedSize();
            }
        }
        return latestFirst.reversed();
    }

    private static ShardOperation describeOperation(ShardReader state, long id, StoredOperation stored) {
        ShardOperation request = UndoRows.parse(ShardOperation.parser(), stored.request());
        long firstVerbMs = state.findTimeAfter(stored.startPosition() + 1) - 1;
        PurgeRequest purge = request.getPurge();
        return request.toBuilder()
                .setId(id)
                .setRewindTimeMs(purge.hasAcceptedMs() ? Math.min(purge.getAcceptedMs(), firstVerbMs) : firstVerbMs)
                .setMessagesRemoved(
                        request.hasStartImport() ? 0 : stored.removedCount() - (request.hasDeleteMailbox() ? 1 : 0))
                .setIsFinished(stored.finished() || request.hasStartImport())
                .build();
    }

    /** Skipped UIDs cannot tell a client that a message which it saw expunged or moved is back. */
    public CompletableFuture<ControlResponse> renewIfLost(DiscardedHistory history) {
        List<HistoryGap> laterGaps = gaps.stream()
                .filter(gap -> gap.term() > history.getLastLogTerm())
                .toList();
        boolean isCovered = (history.getLastLogTerm() == 0 && history.getLastLogIndex() == 0)
                || (!laterGaps.isEmpty()
                        && (history.getLastLogIndex() <= laterGaps.getFirst().lastIndex()
                                || laterGaps.stream().anyMatch(HistoryGap::renewsUidValidity)));
        ControlResponse.Builder response = ControlResponse.newBuilder();
        response.addAllGaps(describeGaps(gaps, term));
        return isCovered
                ? completedFuture(response.build())
                : submitGap(createGap(true, 0)).thenApply(_ -> response.build());
    }

    /** Returns {@code gaps}, and one further element if a forced recovery before {@code term} has none. */
    public static List<Gap> describeGaps(List<HistoryGap> gaps, long term) {
        List<Gap> result =
                new ArrayList<>(gaps.stream().map(GapService::toProto).toList());
        long recordedCount = gaps.stream()
                .filter(gap -> Epochs.isRecoveryBetween(0, gap.term()))
                .mapToLong(gap -> Epochs.getEpoch(gap.term()))
                .distinct()
                .count();
        long unrecordedCount = Epochs.countRecoveries(term) - recordedCount;
        if (unrecordedCount > 0) {
            result.add(
                    Gap.newBuilder().setUnrecordedRecoveryCount(unrecordedCount).build());
        }
        return result;
    }

    static Gap toProto(HistoryGap gap) {
        return Gap.newBuilder()
                .setTerm(gap.term())
                .setSharedPosition(gap.sharedPosition())
                .setStartPosition(gap.startPosition())
                .build();
    }

    private static UndoDirective.Builder toDirective(ResolvedRepair repair) {
        Repair.Builder bounded = repair.getRepair().toBuilder();
        if (bounded.hasFilterSource()) {
            bounded.setSupersedingFilterVersion(repair.getLastFilterVersion() + 1);
        }
        return UndoDirective.newBuilder()
                .setUndo(repair.getUndo())
                .setRewindPoint(repair.getRewindPoint())
                .setCommitStartedMs(repair.getCommitStartedMs())
                .setCommitRecoveryEpoch(repair.getCommitRecoveryEpoch())
                .addAllStageStarts(StageRanges.listStarts(repair))
                .setScope(repair.getScope())
                .setRepair(bounded);
    }

    /** A {@code position} at the end of a gap belongs to no verb. */
    private static long findTimeAfterLastVerb(ShardReader state, long position) {
        long verbPosition = position;
        for (HistoryGap gap : state.listGaps().reversed()) {
            verbPosition = verbPosition == gap.endPosition() ? gap.startPosition() : verbPosition;
        }
        return state.findTimeAfter(verbPosition);
    }

    /** A reported time follows every verb that precedes the snapshot here. */
    private static void addOmittedSnapshots(ShardReader state, CatchUp request, CatchUpStatus.Builder status) {
        long horizonPosition = MailboxHorizons.findOldest(state).position();
        state.listSnapshotPositions().entrySet().stream()
                .filter(snapshot -> snapshot.getValue() >= horizonPosition)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .map(snapshot -> Map.entry(
                        snapshot.getKey(),
                        Math.max(
                                state.getSnapshotAcceptedMs(snapshot.getKey()),
                                findTimeAfterLastVerb(state, snapshot.getValue()))))
                .filter(time -> time.getValue() > request.getSnapshotTimesMsOrDefault(time.getKey(), -1))
                .limit(MAX_REPORTED_SNAPSHOT_COUNT + request.getSnapshotTimesMsCount())
                .forEach(time -> {
                    status.putSnapshotTimesMs(time.getKey(), time.getValue());
                    state.findSnapshotRecoveryEpoch(time.getKey())
                            .ifPresent(epoch -> status.putSnapshotRecoveryEpochs(time.getKey(), epoch));
                });
    }
}
