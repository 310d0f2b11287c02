package org.mailrewind.coordinator.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.SetNotice;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.StepSummary;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.WordingLayers;

/** Opens and changes undos. {@link UndoTransitions} decides the states; this class carries out their effects. */
final class UndoCommands {
    static final int MAX_UNDO_COUNT = 1_000;
    static final int MAX_SKIPPED_ADDRESS_COUNT = 1_000;

    /** An undo that opens this soon after an operator's abort takes the aborted one's place. */
    private static final Duration REPLACEMENT_PERIOD = Duration.ofHours(1);

    private final CoordinatorState.Builder state;
    private final Catalog catalog;
    private final Origin origin;
    private final long clockSkewMs;

    UndoCommands(CoordinatorState.Builder state, Catalog catalog, Origin origin, long clockSkewMs) {
        this.state = state;
        this.catalog = catalog;
        this.origin = origin;
        this.clockSkewMs = clockSkewMs;
    }

    long open(OpenUndo request) {
        Undo previous = States.findLatestUndo(state).orElse(Undo.getDefaultInstance());
        UndoConflicts.checkCanOpen(state);
        boolean isConcurrent = States.allowsConcurrentUndos(state);

        if (!isConcurrent) {
            // The new undo's directives replace an unfinished abort or verification on every shard.
            for (Undo pending :
                    state.getUndosList().stream().filter(Undo::getStepPending).toList()) {
                store(pending.toBuilder().setStepPending(false).clearVerification());
            }
        }
        Undo.Builder undo = Undo.newBuilder()
                .setId(States.getNextNumber(state, previous.getId()))
                .setOrigin(origin)
                .setGoal(request.getGoal())
                .setIsConcurrent(isConcurrent)
                .setAllowsUnavailable(request.getAllowsUnavailable())
                .setRewindPoint(request.getRewindPoint())
                .setScope(request.getScope())
                .setClockSkewMs(clockSkewMs);
        RepairValidator.createForUndo(state, undo).validate(request.getRepair());
        setRepair(undo, request.getRepair(), previous.getRepairRevision());
        if (request.hasNotice()) {
            undo.setNotice(request.getNotice());
        }
        startStep(undo);
        state.addUndos(undo);
        removeOldestUndo(state);
        return undo.getId();
    }

    /** Removes the oldest finished undo from a list that exceeds {@link #MAX_UNDO_COUNT}. */
    static void removeOldestUndo(CoordinatorState.Builder state) {
        if (state.getUndosCount() > MAX_UNDO_COUNT) {
            int index = 0;
            while (States.allowsConcurrentUndos(state)
                    && index < MAX_UNDO_COUNT
                    && (state.getUndos(index).getStepPending()
                            || UndoTransitions.isOpen(state.getUndos(index).getState()))) {
                index++;
            }
            state.removeUndos(index);
        }
    }

    long change(ChangeUndo request) {
        Undo target = getTarget(request);
        if (request.getAction() == UndoAction.UNDO_ACTION_COMMIT) {
            StagedCommits.checkRestCanFollow(target, request);
            checkReviewed(target, request);
            checkActiveFilter(target, request);
            if (hasOutdatedReplay(target)) {
                throw Refusals.createConflict("undo " + Names.formatUndo(target.getId())
                        + " was replayed under the undo rules of an earlier release, which can lose mail. Nothing was"
                        + " committed; run `undo replay`, review `undo report`, then run `undo commit`");
            }
        }
        Undo.Builder undo = target.toBuilder()
                .setAllowsUnavailable(target.getAllowsUnavailable() || request.getAllowsUnavailable())
                .clearOmittedShards();
        addSkippedAddresses(undo, request.getSkippedAddressesList());
        if (request.hasNotice()) {
            undo.setNotice(WordingLayers.merge(undo.getNotice(), request.getNotice()));
        }
        applyAction(undo, request);
        advanceToGoal(undo);
        store(undo);
        return undo.getId();
    }

    /** Changes an undo's wording, which needs no new replay. */
    void setNotice(SetNotice change) {
        Undo undo = States.findUndo(state, change.getUndo())
                .filter(found -> UndoTransitions.isRevisable(found.getState()))
                .orElseThrow(() -> Refusals.createConflict("undo " + Names.formatUndo(change.getUndo())
                        + " does not await its commit, so its notice cannot change; see `undo status`"));
        store(undo.toBuilder().setNotice(NoticeCommands.applyChange(undo.getNotice(), change)));
    }

    /** Below feature level 4, only a verification can address an earlier undo, and only while none is open. */
    private Undo getTarget(ChangeUndo request) {
        Undo latest = States.findCurrentUndo(state)
                .orElseThrow(
                        () -> Refusals.createConflict("there is no undo; start one with `undo rewind` or `undo run`"));
        if (States.allowsConcurrentUndos(state)) {
            if (request.getUndo() != 0) {
                return States.findUndo(state, request.getUndo())
                        .orElseThrow(() -> Refusals.createConflict(
                                "there is no undo " + Names.formatUndo(request.getUndo()) + "; see `undo list`"));
            }
            UndoConflicts.checkUnambiguous(
                    States.listOpenUndos(state).stream().map(Undo::getId).toList());
        }
        if (request.getAction() == UndoAction.UNDO_ACTION_VERIFY
                && !UndoTransitions.isOpen(latest.getState())
                && Topologies.getFeatureLevel(state.getTopology()).isAtLeast(FeatureLevel.RELEASE_0_2)) {
            Optional<Undo> requested = request.getUndo() == 0
                    ? States.findLatestUnabortedUndo(state)
                    : States.findUndo(state, request.getUndo());
            if (requested.isPresent()) {
                return requested.get();
            }
        }
        if (request.getUndo() != 0 && request.getUndo() != latest.getId()) {
            throw Refusals.createConflict("only the latest undo, " + Names.formatUndo(latest.getId())
                    + ", can be changed, not " + Names.formatUndo(request.getUndo()));
        }
        return latest;
    }

    /** Refuses to commit a repair that another operator may have set since the sender's review. */
    private void checkReviewed(Undo undo, ChangeUndo request) {
        long reviewedRevision = request.getRepairRevision();
        Origin author = undo.getRepairOrigin();
        boolean sentByAuthor = author.getActor().equals(origin.getActor())
                && author.getClientAddress().equals(origin.getClientAddress())
                && (!mayReplaceReviewedRepair(undo, request)
                        || (!origin.getClientSession().isEmpty()
                                && origin.getClientSession().equals(author.getClientSession())));
        boolean reviewed = reviewedRevision == 0
                ? sentByAuthor || !needsReview(undo, request)
                : reviewedRevision == undo.getRepairRevision();
        if (!reviewed && !UndoTransitions.isOpen(undo.getState()) && States.allowsConcurrentUndos(state)) {
            throw Refusals.createConflict("undo " + Names.formatUndo(undo.getId()) + " is "
                    + Names.formatState(undo.getState()) + ", and has repair revision " + undo.getRepairRevision()
                    + ". Nothing was committed; select another undo from `undo list` with `--id`");
        }
        if (!reviewed) {
            throw Refusals.createConflict("undo " + Names.formatUndo(undo.getId()) + " has repair revision "
                    + undo.getRepairRevision() + ", which " + author.getActor() + " set from "
                    + author.getClientAddress() + " at " + Names.formatTime(author.getTimeMs())
                    + ". Nothing was committed; review `undo report`, then run `undo commit --revision "
                    + undo.getRepairRevision() + "`");
        }
    }

    /** Returns false for a commit {@code request} that can only continue what has begun. */
    private static boolean needsReview(Undo undo, ChangeUndo request) {
        return UndoTransitions.awaitsCommit(undo.getState())
                || (undo.getExtent().getKeepsOpen()
                        && !undo.getExtent().getStagesList().contains(request.getStage()));
    }

    /** Returns whether a sender that shares the author's token and address may mean an earlier repair. */
    private boolean mayReplaceReviewedRepair(Undo undo, ChangeUndo request) {
        return States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)
                && (undo.getRepairReplaced()
                        || (request.getUndo() == 0
                                && state.getUndosList().stream().anyMatch(earlier -> mayBeMistakenFor(undo, earlier))));
    }

    /** Returns whether the sender may not know that {@code earlier} has ended and {@code undo} is the open one. */
    private boolean mayBeMistakenFor(Undo undo, Undo earlier) {
        boolean followsAbort = earlier.getState() == UndoState.UNDO_STATE_ABORTED
                && earlier.getError().isEmpty()
                && undo.getOrigin().getTimeMs() - earlier.getFinishedMs() < REPLACEMENT_PERIOD.toMillis();
        // A revision replaces the record of the previous author, who may be the sender.
        boolean repairedBySender = !origin.getClientSession().isEmpty()
                && (origin.getClientSession().equals(earlier.getRepairOrigin().getClientSession())
                        || earlier.getRepairRevised());
        return earlier.getId() != undo.getId() && (followsAbort || repairedBySender);
    }

    /** A filter change ends the range of the repair's filter without a new revision. */
    private void checkActiveFilter(Undo undo, ChangeUndo request) {
        long activeVersion = States.getActiveFilter(state).getVersion();
        if (needsReview(undo, request)
                && request.hasActiveFilterVersion()
                && request.getActiveFilterVersion() != activeVersion) {
            throw Refusals.createConflict("Nothing was committed: another filter has become active, version "
                    + activeVersion + ". Check the repair, and commit again.");
        }
    }

    /** Returns whether the undo awaits its commit with a replay that began before the rise to feature level 3 or 4. */
    private boolean hasOutdatedReplay(UndoOrBuilder undo) {
        return undo.getState() == UndoState.UNDO_STATE_REPLAYED
                && undo.getReplaySequence() == 0
                && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3);
    }

    /** Makes the open undo need another replay, unless its commit has begun. */
    static void invalidateReplay(CoordinatorState.Builder state) {
        States.listChangeableUndos(state).stream()
                .filter(undo -> UndoTransitions.isRevisable(undo.getState()))
                .forEach(undo -> store(state, undo.toBuilder().clearReplaySequence()));
    }

    /** A filter that an operator sets after the repair ends the range of the repair's filter, and stays active. */
    void supersedeRepairFilter(long version) {
        States.listChangeableUndos(state).forEach(undo -> supersedeRepairFilter(undo.toBuilder(), version));
    }

    private void supersedeRepairFilter(Undo.Builder undo, long version) {
        if (undo.getRepair().hasFilterSource() && undo.getRepair().getSupersedingFilterVersion() == 0) {
            undo.getRepairBuilder().setSupersedingFilterVersion(version);
            renewDirective(undo);
            store(undo);
        }
    }

    /** Ends the range of the open undo's filter at an adopted {@code filter} that follows the repair, or includes an earlier one. */
    void applyAdoptedFilter(FilterScript filter, boolean becomesActive) {
        States.listChangeableUndos(state).forEach(undo -> applyAdoptedFilter(undo.toBuilder(), filter, becomesActive));
    }

    private void applyAdoptedFilter(Undo.Builder undo, FilterScript filter, boolean becomesActive) {
        // The versions of a stage do not end the range of their own repair.
        if (!undo.getRepair().hasFilterSource()
                || (filter.getUndo() == undo.getId() && States.allowsConcurrentUndos(state))) {
            return;
        }
        boolean followsRepair = isSetAfterRepair(filter, undo);
        if (!UndoTransitions.isRevisable(undo.getState())) {
            if (followsRepair && becomesActive) {
                supersedeRepairFilter(undo, filter.getVersion());
            }
            return;
        }
        long supersedingVersion = undo.getRepair().getSupersedingFilterVersion();
        boolean endsRange = followsRepair && (supersedingVersion == 0 || filter.getVersion() < supersedingVersion);
        if (endsRange) {
            undo.getRepairBuilder().setSupersedingFilterVersion(filter.getVersion());
        }
        if (endsRange || (becomesActive && supersedingVersion == 0)) {
            renewDirective(undo);
            store(undo);
        }
    }

    /**
     * A repair that has survived a recovery precedes the filters that were lost in it. A repair since the last recovery follows
     * them, but only the time orders it against the filters of a recovery that this log has missed.
     */
    private boolean isSetAfterRepair(FilterScript adopted, UndoOrBuilder undo) {
        long repairEpoch = undo.getRepairRecoveryEpoch();
        return adopted.getRecoveryEpoch() >= repairEpoch
                && (repairEpoch < States.getRecoveryEpoch(state)
                        || adopted.getAcceptedMs() == 0
                        || adopted.getAcceptedMs() >= undo.getRepairOrigin().getTimeMs());
    }

    void endStep(StepResult result) {
        Optional<Undo> current =
                States.findFirst(States.listPendingUndos(state), undo -> undo.getSequence() == result.getSequence());
        if (current.isEmpty()) {
            return;
        }
        Undo.Builder undo = current.get().toBuilder()
                .setStepPending(false)
                .clearOmittedShards()
                .addAllOmittedShards(result.getSummary().getUnavailableShardsList());
        switch (UndoDirectives.getStep(undo)) {
            case UNDO_STEP_REWIND, UNDO_STEP_REPLAY, UNDO_STEP_COMMIT -> undo.setSummary(result.getSummary());
            case UNDO_STEP_VERIFY -> undo.setVerification(result.getSummary());
            case UNDO_STEP_ABORT, UNRECOGNIZED -> {}
        }
        if (!result.getRefusal().isEmpty()) {
            // An abort would release the history, which a new undo may no longer reach.
            failStep(undo, result.getRefusal(), !undo.getRepairRevised());
        } else if (canSkipFailedMailboxes(undo, result.getSummary())) {
            List<MailboxError> errors = result.getSummary().getErrorsList();
            addSkippedAddresses(undo.addAllOversizedMailboxes(errors), listAddresses(errors));
            if (undo.getState() == UndoState.UNDO_STATE_COMMITTING) {
                renewDirective(undo);
            } else {
                applyAction(undo, UndoAction.UNDO_ACTION_REPLAY);
            }
        } else if (result.getSummary().getBlockedShardsCount() > 0) {
            failStep(undo, describeFailures(undo, result.getSummary()), undo.getGoal() != UndoGoal.UNDO_GOAL_MANUAL);
        } else if (result.getUnmatchedClientsCount() > 0) {
            // As after a revision, only another replay can lead to a commit.
            undo.setState(UndoTransitions.getStateAfterAction(undo.build(), UndoAction.UNDO_ACTION_REPAIR));
            startStep(undo.clearSummary());
            failStep(
                    undo,
                    "--cancel-client " + String.join(", ", result.getUnmatchedClientsList())
                            + " matches no IMAP write in the undo's range and scope. Nothing has changed;"
                            + " find the address with `mailbox history`, and correct the repair",
                    undo.getGoal() != UndoGoal.UNDO_GOAL_MANUAL);
        } else {
            if (undo.getState() == UndoState.UNDO_STATE_COMMITTING) {
                undo.setPaused(false).setError(result.getOmission());
                if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)) {
                    undo.setOmission(result.getOmission());
                }
                if (!undo.getExtent().getKeepsOpen()) {
                    undo.setFinishedMs(origin.getTimeMs()).clearPreview();
                }
            }
            undo.setState(UndoTransitions.getStateAfterStep(undo));
            advanceToGoal(undo);
        }
        store(undo);
        if (undo.getState() == UndoState.UNDO_STATE_COMMITTED) {
            renewWaitingDirectives(current.get());
        }
    }

    /** A pause or a retry can have raised the sequence of an adopted commit above those of the undos that wait for it. */
    private void renewWaitingDirectives(Undo ended) {
        if (ended.getState() != UndoState.UNDO_STATE_COMMITTING) {
            return;
        }
        for (Undo waiting : List.copyOf(state.getUndosList())) {
            if (waiting.getStepPending()
                    && !waiting.getIsConcurrent()
                    && (waiting.getId() > ended.getId() || waiting.getState() == UndoState.UNDO_STATE_ABORTED)) {
                store(waiting.toBuilder().setSequence(new LostUndos(state, origin).getNextSequence(0)));
            }
        }
    }

    /**
     * A replay that would otherwise abort continues without the mailboxes that are too large. So does a commit from feature level 5,
     * because the shard then holds their history.
     */
    private boolean canSkipFailedMailboxes(Undo.Builder undo, StepSummary summary) {
        boolean isAutomaticReplay = undo.getState() == UndoState.UNDO_STATE_REPLAYING
                && undo.getGoal() != UndoGoal.UNDO_GOAL_MANUAL
                && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3);
        boolean isCommit = undo.getState() == UndoState.UNDO_STATE_COMMITTING
                && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5);
        return (isAutomaticReplay || isCommit)
                && summary.getErrorsCount() > 0
                && undo.getSkippedAddressesCount() + summary.getErrorsCount() <= MAX_SKIPPED_ADDRESS_COUNT
                && summary.getErrorsList().stream()
                        .allMatch(error -> error.getOversized()
                                && !undo.getSkippedAddressesList().contains(error.getAddress()));
    }

    private static List<String> listAddresses(List<MailboxError> errors) {
        return errors.stream().map(MailboxError::getAddress).toList();
    }

    /** Another repair may change fewer of these mailboxes' messages. */
    private static void includeOversizedMailboxes(Undo.Builder undo) {
        List<String> skipped = new ArrayList<>(undo.getSkippedAddressesList());
        skipped.removeAll(listAddresses(undo.getOversizedMailboxesList()));
        undo.clearOversizedMailboxes().clearSkippedAddresses().addAllSkippedAddresses(skipped);
    }

    private void applyAction(Undo.Builder undo, UndoAction action) {
        applyAction(undo, ChangeUndo.newBuilder().setAction(action).build());
    }

    private void applyAction(Undo.Builder undo, ChangeUndo request) {
        UndoAction action = request.getAction();
        Repair repair = request.getRepair();
        Undo previous = undo.build();
        UndoState before = undo.getState();
        UndoState after = UndoTransitions.getStateAfterAction(previous, action);
        undo.setState(after);
        switch (action) {
            case UNDO_ACTION_REPAIR -> {
                RepairValidator.createForUndo(state, undo).validate(repair);
                if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)
                        && !undo.getRepair().equals(Repair.getDefaultInstance())
                        && !undo.getRepair().equals(repair)) {
                    undo.setRepairReplaced(true);
                }
                setRepair(undo, repair, undo.getRepairRevision());
                includeOversizedMailboxes(undo);
                undo.setRepairRevised(States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3));
                // Nobody has seen the revised repair's report, so the undo no longer continues by itself.
                startStep(undo.setGoal(UndoGoal.UNDO_GOAL_MANUAL).clearSummary().clearOverlappingCommits());
            }
            case UNDO_ACTION_REPLAY -> {
                startStep(undo.setPaused(false).clearSummary().clearOverlappingCommits());
                if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
                    undo.setReplaySequence(undo.getSequence());
                }
            }
            case UNDO_ACTION_COMMIT -> {
                CommitExtent extent = StagedCommits.getNextExtent(previous, request);
                if (UndoTransitions.awaitsCommit(before) || !extent.equals(undo.getExtent())) {
                    startCommit(undo, extent);
                } else if (before == UndoState.UNDO_STATE_COMMITTING) {
                    renewDirective(undo.setPaused(false));
                }
            }
            case UNDO_ACTION_ABORT -> {
                if (undo.getExtent().getKeepsOpen()) {
                    startCommit(
                            undo,
                            undo.getExtent().toBuilder().setKeepsOpen(false).build());
                } else if (before != after) {
                    startStep(undo.setPaused(false).setFinishedMs(origin.getTimeMs()));
                }
            }
            case UNDO_ACTION_PAUSE, UNDO_ACTION_RESUME -> {
                undo.setPaused(action == UndoAction.UNDO_ACTION_PAUSE);
                if (undo.getPaused() && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
                    undo.setPauseRecoveryEpoch(States.getRecoveryEpoch(state));
                }
                if (undo.getStepPending()) {
                    renewDirective(undo);
                }
            }
            case UNDO_ACTION_VERIFY -> startStep(undo.setVerification(StepSummary.getDefaultInstance()));
            case UNRECOGNIZED -> throw new IllegalStateException("UndoTransitions accepted an unknown action");
        }
    }

    private void setRepair(Undo.Builder undo, Repair repair, long previousRevision) {
        long lastRevision = States.allowsConcurrentUndos(state)
                ? state.getUndosList().stream()
                        .mapToLong(Undo::getRepairRevision)
                        .max()
                        .orElse(0)
                : previousRevision;
        long revision = States.getNextNumber(state, lastRevision);
        long rescanId = States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_4)
                        && !States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)
                        && RescanReuse.keepsAnswers(undo, repair)
                ? undo.getRepair().getRescan().getId()
                : revision;
        undo.setRepair(repair)
                .setRepairRevision(revision)
                .setRepairOrigin(origin)
                .setRepairRecoveryEpoch(States.getRecoveryEpoch(state));
        if (repair.hasUserFilterSource()) {
            RepairValidator.checkSingleMailbox(undo.getScope());
        }
        if (repair.hasRescan()) {
            undo.getRepairBuilder().getRescanBuilder().setId(rescanId);
        }
        for (long revertedId : repair.getRevertedUndosList()) {
            if (revertedId > undo.getId()) {
                throw Refusals.createConflict(
                        "undo " + Names.formatUndo(undo.getId()) + " cannot revert the later undo "
                                + Names.formatUndo(revertedId) + "; start a new undo for that");
            }
        }
        UndoConflicts.checkVerdictsDisjoint(state, undo);
    }

    private void startCommit(Undo.Builder undo, CommitExtent extent) {
        if (undo.getIsConcurrent()) {
            undo.setFirstOpenUndo(States.listOpenUndos(state).getFirst().getId());
        }
        StagedCommits.addStarts(
                state, undo, CommitExtents.createStarts(extent, origin.getTimeMs(), States.getRecoveryEpoch(state)));
        StagedCommits.setExtent(undo, extent);
        StagedCommits.addFilters(state, catalog, undo);
        if (undo.getCommitStartedMs() == 0) {
            undo.setCommitStartedMs(origin.getTimeMs()).setCommitRecoveryEpoch(States.getRecoveryEpoch(state));
            if (extent.getKeepsOpen()) {
                undo.setPreview(undo.getSummary());
            }
            if (States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)) {
                undo.addAllUnpreviewedShards(undo.getSummary().getUnavailableShardsList());
            }
        }
        startStep(undo.setPaused(false));
    }

    private void advanceToGoal(Undo.Builder undo) {
        if (undo.getPaused() || undo.getStepPending() || undo.getGoal() == UndoGoal.UNDO_GOAL_MANUAL) {
            return;
        }
        if (undo.getState() == UndoState.UNDO_STATE_REWOUND
                || (undo.getGoal() == UndoGoal.UNDO_GOAL_COMMIT && hasOutdatedReplay(undo))) {
            applyAction(undo, UndoAction.UNDO_ACTION_REPLAY);
        } else if (undo.getState() == UndoState.UNDO_STATE_REPLAYED && undo.getGoal() == UndoGoal.UNDO_GOAL_COMMIT) {
            applyAction(undo, UndoAction.UNDO_ACTION_COMMIT);
        }
    }

    /** Aborts the undo if {@code abort} is set and it still can be aborted; otherwise it waits for the operator. */
    private void failStep(Undo.Builder undo, String error, boolean abort) {
        if (abort && UndoTransitions.isRevisable(undo.getState())) {
            applyAction(undo, UndoAction.UNDO_ACTION_ABORT);
        }
        undo.setError(error);
    }

    private static String describeFailures(Undo.Builder undo, StepSummary summary) {
        String example = summary.getErrorsList().stream()
                .findFirst()
                .map(error -> " (" + error.getAddress() + ": " + error.getMessage() + ")")
                .orElse("");
        String nextStep = switch (UndoDirectives.getStep(undo)) {
            case UNDO_STEP_COMMIT ->
                undo.getExtent().getKeepsOpen()
                        ? "`undo commit` with this stage's options retries them, and `--skip ADDRESS` finishes without a mailbox"
                        : "`undo commit` retries them, and `--skip ADDRESS` finishes without a mailbox";
            case UNDO_STEP_VERIFY -> "`undo verify` retries them";
            case UNDO_STEP_REWIND, UNDO_STEP_REPLAY, UNDO_STEP_ABORT, UNRECOGNIZED ->
                "nothing has changed; in an open undo, `undo replay --skip ADDRESS` continues without a mailbox";
        };
        return "mailboxes failed in " + summary.getBlockedShardsCount() + " shards" + example + "; " + nextStep;
    }

    private static void addSkippedAddresses(Undo.Builder undo, List<String> addresses) {
        if (!UndoTransitions.isOpen(undo.getState())) {
            return;
        }
        Set<String> skipped = new LinkedHashSet<>(undo.getSkippedAddressesList());
        skipped.addAll(addresses);
        if (skipped.size() > MAX_SKIPPED_ADDRESS_COUNT) {
            throw Refusals.createInvalidArgument(
                    "an undo can skip " + MAX_SKIPPED_ADDRESS_COUNT + " mailboxes, not " + skipped.size());
        }
        undo.clearSkippedAddresses().addAllSkippedAddresses(skipped);
    }

    private void startStep(Undo.Builder undo) {
        renewDirective(undo.setStepStartedMs(origin.getTimeMs()));
    }

    private void renewDirective(Undo.Builder undo) {
        long lastSequence =
                state.getUndosList().stream().mapToLong(Undo::getSequence).reduce(undo.getSequence(), Math::max);
        // The skipped number is for the replay that a shard may have to repeat before a commit.
        // Using the time keeps sequences increasing even if a forced recovery has dropped the end of this log.
        undo.setSequence(Math.max(lastSequence + (undo.getIsConcurrent() ? 2 : 1), origin.getTimeMs()))
                .setStepPending(true)
                .clearError();
    }

    private void store(Undo.Builder undo) {
        store(state, undo);
    }

    private static void store(CoordinatorState.Builder state, Undo.Builder undo) {
        int index = state.getUndosCount() - 1;
        while (state.getUndos(index).getId() != undo.getId()) {
            index--;
        }
        state.setUndos(index, undo);
    }
}
