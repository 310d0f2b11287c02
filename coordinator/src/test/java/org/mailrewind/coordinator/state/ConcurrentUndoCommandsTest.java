package org.mailrewind.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_ABORT;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_COMMIT;
import static org.mailrewind.coordinator.proto.UndoGoal.UNDO_GOAL_COMMIT;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.OperationResult;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.StepSummary;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;

class ConcurrentUndoCommandsTest extends CommandsFixture {
    private static final Repair CANCELLATION =
            Repair.newBuilder().addCancelledClients("192.0.2.1").build();

    @BeforeEach
    void startCluster() {
        bootstrapCluster();
    }

    @Test
    void commandNeedsAnIdWhileSeveralUndosAreOpen() {
        openUndo(FILTER_REPAIR, "");
        openUndo(CANCELLATION, "a@example.com");
        assertThat(getRefusal(createChange(UNDO_ACTION_COMMIT))).contains("u1, u2", "--id");

        submit(createChange(UNDO_ACTION_COMMIT, 2));
        assertThat(createDirective().getFirstOpenUndo()).isOne();
        endAllSteps();

        assertThat(submit(createChange(UNDO_ACTION_ABORT))).isOne();
        assertThat(listStateNames()).containsExactly("aborted", "committed");
    }

    @Test
    void directiveReleasesAVerificationOnlyAfterItHasEnded() {
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        submit(createChange(UndoAction.UNDO_ACTION_VERIFY));
        long sequence = getUndo().getSequence();
        openUndo(CANCELLATION, "");
        assertThat(createDirective().getMinVerificationSequence()).isEqualTo(sequence);

        StepResult.Builder failure = StepResult.newBuilder().setSequence(sequence);
        failure.getSummaryBuilder().addBlockedShards(0);
        submit(Command.newBuilder().setStepEnded(failure));
        assertThat(createDirective().getMinVerificationSequence()).isGreaterThan(sequence);
    }

    @Test
    void commitOutdatesOverlappingPreviewsUntilTheirNextReplay() {
        openUndo(FILTER_REPAIR, "a@example.com");
        openUndo(FILTER_REPAIR, "b@example.com");
        openUndo(CANCELLATION, "a@example.com");
        submit(createChange(UNDO_ACTION_COMMIT, 3));
        submit(createChange(UndoAction.UNDO_ACTION_REPLAY, 1));
        endAllSteps();

        assertThat(state.getUndosList())
                .extracting(Undo::getOverlappingCommitsList)
                .containsExactly(List.of(3L), List.of(), List.of());

        submit(createChange(UndoAction.UNDO_ACTION_REPLAY, 1));
        assertThat(state.getUndos(0).getOverlappingCommitsList()).isEmpty();
    }

    @Test
    void committedUndoNamesTheShardsThatItsPreviewOmitted() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        endStep(StepSummary.newBuilder().addUnavailableShards(3).build());
        endStep();

        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getUndo().getUnpreviewedShardsList()).containsExactly(3);
    }

    @Test
    void commitSkipsAMailboxThatHasOutgrownItsLimit() {
        openUndo(FILTER_REPAIR, "");
        submit(createChange(UNDO_ACTION_COMMIT));

        endStep(BLOCKED.toBuilder()
                .setErrors(0, BLOCKED.getErrors(0).toBuilder().setOversized(true))
                .build());

        assertThat(createDirective().getSkippedAddressesList()).containsExactly("a@example.com");
        endStep();
        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getUndo().getOversizedMailboxesList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterUndoFollowsADegradedCommitOnEachShard(boolean isRevert) {
        submit(Command.newBuilder().setSetFilter("discard;"));
        startDegradedCommit();

        runUndo(createOpening(
                UNDO_GOAL_COMMIT,
                START,
                isRevert
                        ? Repair.newBuilder().addRevertedUndos(1).build()
                        : Repair.newBuilder().setFilterSource("stop;").build()));

        assertThat(States.getActiveFilter(state).getSource()).isEqualTo(isRevert ? "discard;" : "stop;");
        assertThat(LostDirectives.listSteps(state, CatchUpStatus.getDefaultInstance()))
                .extracting(step -> step.directive().getUndo())
                .containsExactly(1L, 1L, 2L, 2L);
        UndoDirective directive = createDirective();
        assertThat(UndoDirectives.restrictToShard(directive, 0, state).getPrecedingUndosList())
                .containsExactly(1L);
        submit(Command.newBuilder()
                .setStepEnded(
                        StepResult.newBuilder().setSequence(state.getUndos(0).getSequence())));
        assertThat(UndoDirectives.restrictToShard(directive, 0, state).getPrecedingUndosList())
                .isEmpty();
    }

    private void startDegradedCommit() {
        Command.Builder opening = createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR);
        opening.getOpenUndoBuilder().setAllowsUnavailable(true);
        submit(opening);
        endStep();
        endStep();
    }

    @Test
    void undoOfAMailboxAcceptsAPointThatAStoppedShardLacks() {
        submit(Command.newBuilder().setCreateSnapshot("pending"));
        long operationId =
                submit(Command.newBuilder().setPurge(PurgeRequest.newBuilder().setFolder("INBOX")));
        Command.Builder opening = createOpening(
                Repair.newBuilder().addCancelledOperations(operationId).build(), "a@example.com");
        opening.getOpenUndoBuilder().getRewindPointBuilder().setSnapshot("pending");
        assertThat(getRefusal(opening)).contains("op1 possibly precedes");

        submit(Command.newBuilder()
                .setOperationFinished(OperationResult.newBuilder().setId(operationId)));
        submit(opening);

        assertThat(createDirective().getAdoptedOperationsList()).containsExactly(operationId);
    }

    @Test
    void catchUpDoesNotAwaitTheReplayOfAnOpenUndo() {
        openUndo(FILTER_REPAIR, "");

        assertThat(LostDirectives.listSteps(state, CatchUpStatus.getDefaultInstance()))
                .extracting(LostDirectives.Step::isAwaited)
                .containsExactly(false);
    }

    @Test
    void secondRepairOfTheSameDeliveriesIsRefused() {
        openUndo(
                FILTER_REPAIR.toBuilder()
                        .setUntil(Point.newBuilder().setTimeMs(2_000))
                        .build(),
                "a@example.com");
        Repair userFilter = Repair.newBuilder().setUserFilterSource("keep;").build();
        assertThat(getRefusal(createOpening(FILTER_REPAIR, ""))).contains("u1 is replayed");
        assertThat(getRefusal(createOpening(userFilter, "a@example.com"))).contains("u1 is replayed");

        openUndo(FILTER_REPAIR, "b@example.com");
        openUndo(
                FILTER_REPAIR.toBuilder()
                        .setSince(Point.newBuilder().setTimeMs(5_000))
                        .build(),
                "a@example.com");
        assertThat(listStateNames()).containsExactly("replayed", "replayed", "replayed");
    }

    @Test
    void revisionThatALaterUndoWouldOverrideIsRefused() {
        openUndo(CANCELLATION, "");
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        Command.Builder revision = createChange(UndoAction.UNDO_ACTION_REPAIR, 1);
        revision.getChangeUndoBuilder().getRepairBuilder().setFilterSource("stop;");
        assertThat(getRefusal(revision)).contains("u2 is committed", "start a new undo");
        revision.getChangeUndoBuilder().setRepair(Repair.newBuilder().addRevertedUndos(2));
        assertThat(getRefusal(revision)).contains("cannot revert the later undo u2");
    }

    @Test
    void adoptedCommitAbortsOnlyAnUndoOfTheSameDeliveries() {
        openUndo(FILTER_REPAIR, "");
        openUndo(CANCELLATION, "");
        long replayedSequence = state.getUndos(0).getSequence();

        adoptDirectives(createLostCommit(3).setRepair(FILTER_REPAIR));

        assertThat(listStateNames()).containsExactly("aborted", "replayed", "committing");
        assertThat(States.listPendingUndos(state)).extracting(Undo::getId).containsExactly(1L, 3L);
        assertThat(state.getUndos(0).getSequence()).isGreaterThan(replayedSequence);
        assertThat(state.getUndosList()).extracting(Undo::getSequence).doesNotHaveDuplicates();
    }

    @Test
    void omissionOfACatchUpRestartsARunningCommitAndIsRecordedOnceForAFinishedOne() {
        Command.Builder report = Command.newBuilder()
                .setAdoptFromShard(CatchUpStatus.newBuilder().putOmissions(1, "shard 0 lacks it"));
        adoptDirectives(createLostCommit(1));
        long sequence = getUndo().getSequence();

        submit(report);
        assertThat(getUndo().getSequence()).isGreaterThan(sequence);
        endAllSteps();
        assertThat(getUndo().getOmission()).isEmpty();

        submit(report);
        submit(report);
        assertThat(getUndo().getOmission()).isEqualTo("shard 0 lacks it");
        assertThat(getUndo().getError()).isEqualTo("shard 0 lacks it");
    }

    @Test
    void adoptedRevertWaitsForTheCommitThatItReverts() {
        adoptDirectives(
                createLostCommit(1),
                createLostCommit(2).setRepair(Repair.newBuilder().addRevertedUndos(1)));
        assertThat(States.listPendingUndos(state)).containsExactly(state.getUndos(0));

        submit(Command.newBuilder()
                .setStepEnded(
                        StepResult.newBuilder().setSequence(state.getUndos(0).getSequence())));

        assertThat(States.listPendingUndos(state)).containsExactly(getUndo());
    }

    @Test
    void catchUpRepeatsALowerUndoThatCommittedLater() {
        openUndo(FILTER_REPAIR, "");
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, CANCELLATION));
        UndoDirective replayed = UndoDirectives.create(state.getUndos(0), state);
        submit(createChange(UNDO_ACTION_COMMIT, 1));

        CatchUpStatus status = CatchUpStatus.newBuilder()
                .addUndos(replayed)
                .addUndos(createLostCommit(2))
                .build();

        assertThat(LostDirectives.listSteps(state, status))
                .extracting(step ->
                        step.directive().getUndo() + " " + step.directive().getStep())
                .containsExactly("1 UNDO_STEP_REPLAY", "1 UNDO_STEP_COMMIT");
    }

    @Test
    void catchUpFinishesANestedCommitBeforeTheWiderOne() {
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        openUndo(CANCELLATION, "a@example.com");
        submit(createChange(UNDO_ACTION_COMMIT));
        endAllSteps();
        CatchUpStatus status = CatchUpStatus.newBuilder()
                .addUndos(createLostCommit(1).setSequence(1))
                .addUndos(createLostCommit(2).setSequence(2).setPaused(true))
                .build();

        assertThat(LostDirectives.listSteps(state, status))
                .extracting(step -> step.directive().getUndo())
                .containsExactly(2L, 2L, 1L, 1L);
    }

    @Test
    void undoOfMailboxesHasOnlyTheirShards() {
        openUndo(CANCELLATION, "a@example.com");
        assertThat(UndoDirectives.listShards(getUndo(), 64)).hasSize(1);
        openUndo(CANCELLATION, "");
        assertThat(UndoDirectives.listShards(getUndo(), 64)).hasSize(64);
    }

    private void openUndo(Repair repair, String address) {
        submit(createOpening(repair, address));
        endAllSteps();
    }

    /** An empty {@code address} selects every mailbox. */
    private static Command.Builder createOpening(Repair repair, String address) {
        Command.Builder opening = createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, repair);
        if (!address.isEmpty()) {
            opening.getOpenUndoBuilder().getScopeBuilder().addAddresses(address);
        }
        return opening;
    }

    private static Command.Builder createChange(UndoAction action, long undo) {
        return Command.newBuilder()
                .setChangeUndo(ChangeUndo.newBuilder().setAction(action).setUndo(undo));
    }

    private List<String> listStateNames() {
        return state.getUndosList().stream()
                .map(undo -> Names.formatState(undo.getState()))
                .toList();
    }
}
