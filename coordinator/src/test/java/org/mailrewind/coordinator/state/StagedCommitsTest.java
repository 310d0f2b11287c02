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

    private static Command.Builder createStage(int percent) {
        Command.Builder commit = createChange(UNDO_ACTION_COMMIT);
        commit.getChangeUndoBuilder().getStageBuilder().setPercent(percent);
        return commit;
    }
}
