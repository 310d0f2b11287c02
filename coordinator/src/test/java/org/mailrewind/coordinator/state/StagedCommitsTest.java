package org.mailrewind.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_ABORT;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_COMMIT;
import static org.mailrewind.coordinator.proto.UndoGoal.UNDO_GOAL_COMMIT;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;

class StagedCommitsTest extends CommandsFixture {
    @BeforeEach
    void commitFirstStage() {
        bootstrapCluster();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        submit(createStage(1));
    }

    @Test
    void onlyTheRestActivatesTheFilter() {
        endAllSteps();
        submit(createStage(10));
        endAllSteps();
        assertThat(getStateName()).isEqualTo("staged");
        assertThat(createDirective().getExtent().getStagesCount()).isEqualTo(2);
        assertThat(createDirective().getStageFilter().getSource()).isEqualTo("keep;");
        assertThat(States.getActiveFilter(state).getSource()).isEmpty();
        assertThat(getRefusal(createChange(UndoAction.UNDO_ACTION_REPAIR))).contains("u1 is staged");

        submit(createChange(UNDO_ACTION_COMMIT));
        endAllSteps();

        assertThat(getStateName()).isEqualTo("committed");
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("keep;");
        assertThat(getRefusal(createStage(20))).contains("takes no stage");
    }

    @Test
    void abortEndsTheUndoWithItsStages() {
        endAllSteps();
        submit(createChange(UNDO_ACTION_ABORT));
        endAllSteps();

        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getRefusal(createChange(UNDO_ACTION_COMMIT))).contains("aborted after a stage");
        Command.Builder otherRevision = createChange(UNDO_ACTION_COMMIT);
        otherRevision.getChangeUndoBuilder().setRepairRevision(99);
        assertThat(getRefusal(otherRevision)).contains("u1 is committed").doesNotContain("--revision");
        assertThat(new CommittedUndos(state.getUndosList()).isInForce(getUndo()))
                .isTrue();
        runUndo(createOpening(
                UNDO_GOAL_COMMIT, START, Repair.newBuilder().addRevertedUndos(1).build()));
        assertThat(state.getFiltersList()).hasSize(2);
        assertThat(States.getActiveFilter(state).getSource()).isEmpty();
    }

    @Test
    void retryOfAFailedStageCannotCommitTheRest() {
        endStep(BLOCKED);
        assertThat(getRefusal(createChange(UNDO_ACTION_COMMIT))).contains("that stage's options");
        submit(createStage(1));
        endAllSteps();
        assertThat(getStateName()).isEqualTo("staged");
    }

    @Test
    void continuationOfABlockedStageCannotCommitTheRest() {
        Command.Builder rest = createChange(UNDO_ACTION_COMMIT);
        rest.getChangeUndoBuilder().setAllowsUnavailable(true);
        assertThat(getRefusal(rest)).contains("has not finished");

        allowUnavailableShards();
        rest.getChangeUndoBuilder().addSkippedAddresses("a@example.com");
        assertThat(getRefusal(rest)).contains("has not finished");
        submit(createChange(UndoAction.UNDO_ACTION_PAUSE));
        assertThat(getRefusal(createChange(UNDO_ACTION_COMMIT))).contains("has not finished");
    }

    @Test
    void commitAfterADegradedStageNeedsAReview() {
        allowUnavailableShards();
        actor = "bob";
        assertThat(getRefusal(createChange(UNDO_ACTION_COMMIT))).contains("review `undo report`");
        assertThat(getRefusal(createStage(10))).contains("review `undo report`");
        submit(createStage(1));

        Command.Builder rest = createChange(UNDO_ACTION_COMMIT);
        rest.getChangeUndoBuilder()
                .setRepairRevision(getUndo().getRepairRevision())
                .setActiveFilterVersion(1);
        assertThat(getRefusal(rest)).contains("another filter has become active");
        rest.getChangeUndoBuilder()
                .setActiveFilterVersion(RepairFilters.addForecast(state, getUndo())
                        .getFilterForecast()
                        .getActiveVersion());
        submit(rest);
        assertThat(getUndo().hasExtent()).isFalse();
    }

    @Test
    void recoveredCoordinatorAdoptsOnlyTheStages() {
        UndoDirective report = createDirective();
        state = state.toBuilder().clearUndos().build();

        adoptDirectives(report.toBuilder().setRepair(FILTER_REPAIR.toBuilder().setSupersedingFilterVersion(3)));
        endAllSteps();

        assertThat(getStateName()).isEqualTo("staged");
        assertThat(getUndo().getExtent()).isEqualTo(report.getExtent());
        assertThat(getUndo().getActivatedFilterVersion()).isZero();
        assertThat(LostUndos.isLost(state, report)).isFalse();

        Command.Builder rest = createChange(UNDO_ACTION_COMMIT);
        rest.getChangeUndoBuilder().setRepairRevision(getUndo().getRepairRevision());
        submit(rest);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("keep;");
    }

    @Test
    void eachStageKeepsTheRecoveryEpochOfItsRequestThroughAnAdoption() {
        endAllSteps();
        submit(createStage(10).setRecoveryEpoch(1));
        UndoDirective report = createDirective();
        state = state.toBuilder().clearUndos().build();

        adoptDirectives(report.toBuilder());

        assertThat(createDirective().getStageStartsList())
                .extracting(start -> start.getStage().getPercent() + "% in epoch " + start.getRecoveryEpoch())
                .containsExactly("1% in epoch 0", "10% in epoch 1");
    }

    @Test
    void omissionOutlastsAVerification() {
        endAllSteps();
        submit(createChange(UNDO_ACTION_COMMIT));
        submit(Command.newBuilder()
                .setStepEnded(StepResult.newBuilder()
                        .setSequence(getUndo().getSequence())
                        .setOmission("later mail")));

        submit(createChange(UndoAction.UNDO_ACTION_VERIFY));
        endAllSteps();

        assertThat(getUndo().getOmission()).isEqualTo("later mail");
    }

    private void allowUnavailableShards() {
        Command.Builder stage = createStage(1);
        stage.getChangeUndoBuilder().setAllowsUnavailable(true);
        submit(stage);
    }

    private static Command.Builder createStage(int percent) {
        Command.Builder commit = createChange(UNDO_ACTION_COMMIT);
        commit.getChangeUndoBuilder().getStageBuilder().setPercent(percent);
        return commit;
    }
}
