package org.mailrewind.shard.undo.state;

import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_ABORT;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_COMMIT;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_REPLAY;
import static org.mailrewind.client.proto.UndoStep.UNDO_STEP_REWIND;

import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.machine.Points;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.FinishStep;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.Horizon;
import org.mailrewind.store.OutboxQueue;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredOperation;

/** The transitions of a shard's {@link UndoState}. Deterministic; runs on the apply thread of every replica. */
public final class DirectiveApplier {

    private DirectiveApplier() {}

    public static void applyDirective(UndoDirective directive, ShardTransaction transaction) {
        ShardReader reader = transaction.getReader();
        UndoState current = UndoRows.readState(reader, UndoRows.findSlot(reader, directive));
        if (directive.getSequence() <= current.getSequence()
                || UndoRows.findAwaitedUndo(reader, directive, current) != 0) {
            return;
        }
        try {
            applyNewDirective(directive, current, transaction, false);
        } catch (RefusedException refusal) {
            if (refusal.getCode() != FailureCode.FAILURE_CODE_POINT_UNAVAILABLE
                    || !isOutOfScope(directive.getScope(), transaction.getReader())) {
                throw refusal;
            }
            applyNewDirective(directive, current, transaction, true);
        }
        dropFailedVerifications(directive.getMinVerificationSequence(), transaction);
    }

    /** The states are deleted, because one that is marked as done would report that the verification has passed. */
    private static void dropFailedVerifications(long minSequence, ShardTransaction transaction) {
        for (UndoState state : UndoRows.listActiveStates(transaction.getReader())) {
            if (state.getStep() == UndoStep.UNDO_STEP_VERIFY && state.getSequence() < minSequence) {
                UndoPins.unpinStep(transaction, state.getSlot());
                UndoRows.deleteState(transaction, state);
            }
        }
    }

    /**
     * Refuses to commit another repair than the directive's, which a recovery of either side can leave replayed. A shard that
     * was unavailable can also have an earlier replay of an equal repair, which replaces fewer filter versions.
     */
    public static void checkRepairReplayed(UndoDirective directive, UndoState current) {
        Repair.Builder expected = directive.getRepair().toBuilder().clearSupersedingFilterVersion();
        if (current.getRepair().getStartsLate()) {
            expected.clearRevertedUndos();
        }
        if (directive.getStep() == UNDO_STEP_COMMIT
                && current.getStep() == UNDO_STEP_REPLAY
                && (RescanRows.isPending(current)
                        || directive.getReplaySequence() > current.getStepId()
                        || !expected.build().equals(current.getRepair().getRepair()))) {
            throw refuse(directive.getUndo(), "has not been replayed with its present repair");
        }
    }

    /** Each shard has its own retention budget, so one that an undo does not concern must not shorten its window. */
    private static boolean isOutOfScope(UndoScope scope, ShardReader reader) {
        return reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)
                && !scope.equals(UndoScope.getDefaultInstance())
                && ScopeMailboxes.listIds(reader, scope, () -> false).stream()
                        .allMatch(id -> reader.findMailbox(id) == null);
    }

    /** @param startsNow whether the step ignores all history so far */
    private static void applyNewDirective(
            UndoDirective directive, UndoState current, ShardTransaction transaction, boolean startsNow) {
        boolean sameUndo = directive.getUndo() == current.getRepair().getUndo();
        boolean sameStep = sameUndo && directive.getStep() == current.getStep();
        if (CommitStages.isUnfinishedCommit(current) && !sameStep) {
            throw refuse(current.getRepair().getUndo(), "is still committing; finish it with `undo commit`");
        }
        transaction.activateFilter(directive.getActiveFilter());

        ResolvedRepair repair = switch (directive.getStep()) {
            case UNDO_STEP_REWIND, UNDO_STEP_REPLAY -> resolveRepair(directive, current, transaction, startsNow);
            case UNDO_STEP_COMMIT ->
                sameStep && !CommitStages.isUnfinishedCommit(current)
                        ? current.getRepair()
                        : CommitStages.prepareRepair(
                                sameStep
                                        ? StageRanges.continueCommit(current, directive, transaction.getReader())
                                        : getReplayedRepair(directive, current, transaction.getReader()),
                                directive,
                                transaction.getReader().getPosition());
            case UNDO_STEP_ABORT -> {
                checkNotCommitted(directive.getUndo(), transaction.getReader());
                yield ResolvedRepair.newBuilder().setUndo(directive.getUndo()).build();
            }
            case UNDO_STEP_VERIFY ->
                startsNow
                        ? ResolvedRepair.newBuilder()
                                .setUndo(directive.getUndo())
                                .setScope(directive.getScope())
                                .setRewindPosition(transaction.getReader().getPosition())
                                .build()
                        : getCommittedRepair(directive.getUndo(), directive.getScope(), transaction.getReader());
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown undo step " + directive.getStepValue());
        };
        UndoState.Builder next = current.toBuilder()
                .setSequence(directive.getSequence())
                .setPaused(directive.getPaused())
                .clearSkippedAddresses()
                .addAllSkippedAddresses(directive.getSkippedAddressesList());
        boolean repeatsVerification = current.getDone() && directive.getStep() == UndoStep.UNDO_STEP_VERIFY;
        CommitExtent extent = CommitStages.getNextExtent(directive, current, sameStep);
        if (!sameStep) {
            next.clearFinishedExtent().clearFinishedMailboxCount().clearStageFilterVersion();
        }
        if (!sameStep
                || !repair.equals(current.getRepair())
                || !extent.equals(current.getExtent())
                || repeatsVerification
                || repeatsReplay(directive, current)) {
            if (!sameStep || directive.getStep() != UNDO_STEP_COMMIT) {
                UndoRows.writeResults(transaction, next.getSlot(), StepResults.getDefaultInstance());
            }
            CommitStages.beginExtent(directive, extent, next, transaction);
            beginStep(directive, repair, next, transaction);
        }
        UndoRows.writeState(transaction, next.build());
        if (directive.getStep() == UNDO_STEP_COMMIT) {
            NestedCommits.updateReservations(transaction);
        }
    }

    private static boolean repeatsReplay(UndoDirective directive, UndoState current) {
        return directive.getStep() == UNDO_STEP_REPLAY && directive.getReplaySequence() > current.getStepId();
    }

    /** Call it after a lossy recovery has added a gap, before any cutover continues. */
    public static void applyGap(ShardTransaction transaction) {
        ShardReader reader = transaction.getReader();
        for (UndoState state : UndoRows.listCommittingStates(reader)) {
            UndoRows.writeState(
                    transaction,
                    state.toBuilder()
                            .setRepair(StageRanges.endAtLastGap(state, reader))
                            .build());
        }
        if (reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            for (UndoState state : UndoRows.listActiveStates(reader)) {
                UndoState.Builder marked = state.toBuilder();
                marked.getRepairBuilder()
                        .setLostPosition(reader.listGaps().getLast().startPosition());
                UndoRows.writeState(transaction, marked.build());
            }
        }
    }

    public static void applyFinish(FinishStep finish, ShardTransaction transaction) {
        ShardReader reader = transaction.getReader();
        UndoState state = UndoRows.readState(reader, finish.getSlot());
        if (state.getStepId() != finish.getStepId() || state.getDone()) {
            return;
        }
        if (state.getStep() == UNDO_STEP_COMMIT) {
            discardSkippedStages(state, transaction);
            if (state.hasCommitPosition()) {
                CutoverApplier.addResults(
                        transaction,
                        state.getSlot(),
                        Math.toIntExact(finish.getResults().getMailboxCount()),
                        List.of());
            }
            if (state.getExtent().getKeepsOpen()) {
                CommitStages.finishStage(state, transaction);
                NestedCommits.updateReservations(transaction);
                return;
            }
            long endPosition = reader.getPosition();
            UndoPins.pinCommit(transaction, state, endPosition);
            ResolvedRepair.Builder committed =
                    NestedCommits.getRepairWithStart(reader, state).toBuilder().setCutoverEndPosition(endPosition);
            if (state.hasExtent()) {
                committed.setExtent(state.getExtent());
            }
            if (state.getCommitStartedMs() != 0) {
                List<String> lateAddresses = LoggedProgress.read(reader, state).getLateSkipAddressesList();
                committed
                        .setCommitStartedMs(state.getCommitStartedMs())
                        .setCommitRecoveryEpoch(state.getCommitRecoveryEpoch())
                        .setCommitResults(UndoRows.readResults(reader, state.getSlot()))
                        .addAllSkippedAddresses(state.getSkippedAddressesList().stream()
                                .filter(address -> !lateAddresses.contains(address))
                                .toList());
                if (state.getRepair().getRepair().hasRescan()) {
                    committed.setRescanCounts(state.getFinishedRescan().getCounts());
                }
            }
            UndoRows.writeCommitted(transaction, committed.build());
            UndoPins.deleteExpiredRepairs(transaction);
        } else {
            UndoRows.writeResults(transaction, state.getSlot(), finish.getResults());
        }
        if (state.getStep() != UNDO_STEP_REPLAY) {
            UndoPins.unpinStep(transaction, state.getSlot());
        }
        UndoRows.writeState(transaction, state.toBuilder().setDone(true).build());
        if (state.getStep() == UNDO_STEP_COMMIT) {
            NestedCommits.updateReservations(transaction);
        }
    }

    private static void beginStep(
            UndoDirective directive, ResolvedRepair repair, UndoState.Builder next, ShardTransaction transaction) {
        UndoStep step = directive.getStep();
        next.setStep(step)
                .setRepair(repair)
                .setStepId(directive.getSequence())
                .clearCommitPosition()
                .setCommitStartedMs(directive.getCommitStartedMs())
                .setCommitRecoveryEpoch(directive.getCommitRecoveryEpoch())
                .setDone(step == UNDO_STEP_REWIND || step == UNDO_STEP_ABORT);
        if (directive.hasNoticeSettings()) {
            transaction.putNoticeSettings(repair.getUndo(), directive.getNoticeSettings());
        }
        if (step == UNDO_STEP_ABORT) {
            UndoPins.unpinStep(transaction, next.getSlot());
            return;
        }
        ShardReader reader = transaction.getReader();
        if (step == UNDO_STEP_COMMIT && reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)) {
            next.setCommitPosition(reader.getPosition());
        }
        if (step == UNDO_STEP_COMMIT && reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            repair.getRepair().getCancelledOperationsList().forEach(transaction::stopOperation);
        }
        if (step == UNDO_STEP_COMMIT && directive.getIsConcurrent()) {
            // A recovered coordinator may have yet to adopt an undo that is open here.
            next.setFirstOpenUndo(UndoRows.listActiveStates(reader).stream()
                    .mapToLong(state -> state.getRepair().getUndo())
                    .reduce(directive.getFirstOpenUndo(), Math::min));
        }
        long startPosition = UndoPins.findStartPosition(reader, next.build());
        Horizon horizon = Points.findHorizon(reader, repair.getScope());
        if (startPosition < horizon.position()) {
            throw createExpiredRefusal(repair.getUndo(), horizon);
        }
        UndoPins.pinStep(transaction, next.build(), startPosition);
    }

    /** Resolves each point once, so that a repeated directive cannot move it. */
    private static ResolvedRepair resolveRepair(
            UndoDirective directive, UndoState current, ShardTransaction transaction, boolean startsNow) {
        ShardReader reader = transaction.getReader();
        checkNotCommitted(directive.getUndo(), reader);
        Horizon horizon = Points.findHorizon(reader, directive.getScope());
        boolean isOpen = current.getRepair().getUndo() == directive.getUndo() && current.getStep() != UNDO_STEP_ABORT;
        ResolvedRepair.Builder resolved = current.getRepair().toBuilder();
        if (!isOpen) {
            resolved.clear().setUndo(directive.getUndo());
            if (reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
                resolved.setRewindPoint(directive.getRewindPoint());
            }
        }
        if (startsNow) {
            resolved.setStartsLate(true).setRewindPosition(reader.getPosition());
        } else if (!isOpen) {
            resolved.setRewindPosition(Points.resolveStart(reader, directive.getRewindPoint(), horizon));
        }
        Repair.Builder requested = directive.getRepair().toBuilder().clearSupersedingFilterVersion();
        if (resolved.getStartsLate()) {
            if (mayRestoreUnlistedMailbox(directive)) {
                throw createExpiredRefusal(directive.getUndo(), horizon);
            }
            requested.clearRevertedUndos();
        } else {
            checkAdoptedOperations(directive, resolved.getRewindPosition(), reader);
        }
        Repair repair = requested.build();
        if (!reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)) {
            repair.getCancelledOperationsList().forEach(transaction::stopOperation);
        }
        if (isOpen
                && reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                && resolved.getRulesVersion()
                        < RulesVersion.forFeatureLevel(FeatureLevel.RELEASE_0_5).getStoredNumber()) {
            // A gap below that level has marked no undo, and may have followed the opening of this one.
            resolved.setLostPosition(OutboxQueue.getLostPosition(reader));
        }
        boolean isNewRepair = !isOpen || !repair.equals(resolved.getRepair());
        if (isNewRepair || current.getStep() != UNDO_STEP_REPLAY || repeatsReplay(directive, current)) {
            resolved.setRulesVersion(
                    RulesVersion.forFeatureLevel(reader.getFeatureLevel()).getStoredNumber());
        }
        if (isNewRepair) {
            boolean keepsRescan = reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)
                    && resolved.getRepair().hasRescan()
                    && resolved.getRepair().getRescan().equals(repair.getRescan());
            resolved.setRepair(repair)
                    .setSincePosition(
                            repair.hasSince()
                                    ? resolveOrClamp(
                                            () -> Points.resolveStart(reader, repair.getSince(), horizon),
                                            resolved.getStartsLate(),
                                            horizon)
                                    : 0)
                    .clearUntilPosition()
                    .clearClientUntilPosition();
            if (repair.hasUntil()) {
                resolved.setUntilPosition(resolveOrClamp(
                        () -> Points.resolve(reader, repair.getUntil(), horizon), resolved.getStartsLate(), horizon));
            }
            if (repair.getCancelledClientsCount() > 0 && repair.getUntil().hasFilterVersion()) {
                reader.findFilterGapPosition(repair.getUntil().getFilterVersion())
                        .ifPresent(resolved::setClientUntilPosition);
                // The stored gap can be that of a later version.
                Points.findLostFilterPosition(reader, repair.getUntil()).ifPresent(resolved::setClientUntilPosition);
            }
            repair.getRevertedUndosList().forEach(undo -> getCommittedRepair(undo, directive.getScope(), reader));
            if (!keepsRescan) {
                resolved.setRescanEndPosition(repair.hasRescan() ? reader.getPosition() : 0);
            }
        }
        long supersedingVersion = directive.getRepair().getSupersedingFilterVersion();
        return resolved.setScope(directive.getScope())
                .setLastFilterVersion(
                        supersedingVersion != 0 ? supersedingVersion - 1 : findLastReplacedVersion(directive, reader))
                .build();
    }

    /** A directive can arrive before a recovered coordinator has adopted this shard's active filter. */
    private static long findLastReplacedVersion(UndoDirective directive, ShardReader reader) {
        long knownVersion = directive.getActiveFilter().getVersion();
        return reader.listFiltersAfter(knownVersion, 1).stream()
                .filter(filter -> filter.recoveryEpoch() < directive.getRepairRecoveryEpoch())
                .mapToLong(ShardReader.StoredFilter::version)
                .findFirst()
                .orElse(knownVersion);
    }

    /** A filter or a snapshot can have reached this shard after an operation that the coordinator accepted later. */
    private static void checkAdoptedOperations(UndoDirective directive, long rewindPosition, ShardReader reader) {
        for (long id : directive.getAdoptedOperationsList()) {
            StoredOperation operation = reader.getOperation(id);
            if (operation.removedCount() > 0 && operation.startPosition() < rewindPosition) {
                // A commit continues without a shard whose point is unavailable, and would wait forever after any other
                // refusal.
                throw new RefusedException(
                        reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                                ? FailureCode.FAILURE_CODE_POINT_UNAVAILABLE
                                : FailureCode.FAILURE_CODE_NOT_PERMITTED,
                        "undo " + Diffs.formatUndoId(directive.getUndo()) + " cannot cancel operation op" + id
                                + ", which precedes the rewind point on this shard;"
                                + " start the undo with the --to time that `operation list` shows");
            }
        }
    }

    /** A shard that has reclaimed a deleted mailbox no longer knows that the mailbox was in a domain of the scope. */
    private static boolean mayRestoreUnlistedMailbox(UndoDirective directive) {
        Repair repair = directive.getRepair();
        return directive.getScope().getDomainsCount() > 0
                && (repair.getCancelledOperationsCount() > 0 || repair.getRevertedUndosCount() > 0);
    }

    private static long resolveOrClamp(LongSupplier resolver, boolean startsLate, Horizon horizon) {
        try {
            return resolver.getAsLong();
        } catch (RefusedException refusal) {
            if (!startsLate) {
                throw refusal;
            }
            return horizon.position();
        }
    }

    /** A coordinator that lost the commit in a forced recovery can ask for an earlier step, or an abort. */
    private static void checkNotCommitted(long undo, ShardReader reader) {
        if (UndoRows.findCommitted(reader, undo) != null) {
            throw refuse(undo, "is already committed; start a new one with `undo rewind`");
        }
    }

    /** A commit applies the repair that was previewed, whatever else its directive says. */
    private static ResolvedRepair getReplayedRepair(UndoDirective directive, UndoState current, ShardReader reader) {
        if (current.getRepair().getUndo() != directive.getUndo() || current.getStep() != UNDO_STEP_REPLAY) {
            throw refuse(directive.getUndo(), "has not been replayed; run `undo replay` first");
        }
        return StageRanges.beginCommit(current.getRepair(), directive, reader);
    }

    private static ResolvedRepair getCommittedRepair(long undo, UndoScope scope, ShardReader reader) {
        Horizon horizon = Points.findHorizon(reader, scope);
        ResolvedRepair repair = UndoRows.findCommitted(reader, undo);
        if (repair == null || repair.getRewindPosition() < horizon.position()) {
            throw createExpiredRefusal(undo, horizon);
        }
        return repair;
    }

    /** An open stage would keep retention from reclaiming the mailbox's emails. */
    private static void discardSkippedStages(UndoState state, ShardTransaction transaction) {
        for (String address : state.getSkippedAddressesList()) {
            MailboxId id = MailboxId.of(new Address(address));
            if (transaction.getReader().findMailbox(id) != null && !NestedCommits.isReserved(state, id)) {
                transaction.discardStage(id);
            }
        }
    }

    private static RefusedException createExpiredRefusal(long undo, Horizon horizon) {
        return new RefusedException(
                FailureCode.FAILURE_CODE_POINT_UNAVAILABLE,
                "the history of undo " + Diffs.formatUndoId(undo)
                        + " has been reclaimed; the oldest possible rewind point is "
                        + Instant.ofEpochMilli(horizon.timeMs()));
    }

    private static RefusedException refuse(long undo, String reason) {
        return new RefusedException(
                FailureCode.FAILURE_CODE_NOT_PERMITTED, "undo " + Diffs.formatUndoId(undo) + " " + reason);
    }
}
