package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.UndoState;

/** The shard has lost two overlapping commits, and the second waits for the first, which is paused. */
class CatchUpTaskTest {
    @AutoClose
    private final ThreadScheduler scheduler = new ThreadScheduler("coordinator");

    private final CoordinatorState.Builder state = CoordinatorState.newBuilder()
            .setTopology(InitialTopology.create(
                    List.of(NodeDescription.newBuilder()
                            .setName("storage1")
                            .setRpcAddress("host:1")
                            .build()),
                    1));
    private final CatchUpTask task = new CatchUpTask(
            0,
            0,
            new Environment(
                    scheduler, (_, _) -> new CompletableFuture<>(), state::build, _ -> new CompletableFuture<>()));

    @BeforeEach
    void repeatStepsUpToSecondCommit() {
        for (int id = 1; id <= 2; id++) {
            state.addUndosBuilder()
                    .setId(id)
                    .setSequence(10L * id)
                    .setIsConcurrent(true)
                    .setState(UndoState.UNDO_STATE_COMMITTING)
                    .setPaused(id == 1);
        }
        reportLostUndos();
        for (int step = 0; step < 3; step++) {
            reportProgress(UndoProgress.newBuilder().setDone(true));
        }
    }

    @Test
    void commitIsRepeatedUntilTheShardAcceptsIt() {
        reportProgress(UndoProgress.newBuilder().setAwaitedUndo(1));

        UndoDirective directive = task.createRequest(0).getDirectUndo();
        assertThat(directive.getUndo()).isEqualTo(2);
        assertThat(directive.getStep()).isEqualTo(UndoStep.UNDO_STEP_COMMIT);
    }

    @Test
    void resumeOfTheAwaitedCommitRestartsTheCatchUp() {
        state.getUndosBuilder(0).setPaused(false).setSequence(30);

        reportProgress(UndoProgress.newBuilder().setAwaitedUndo(1));

        assertThat(task.createRequest(0).hasCatchUp()).isTrue();
        assertThat(task.createRequest(0).getCatchUp().getIsComplete()).isFalse();
    }

    @Test
    void laterUndoDoesNotWaitForACommitThatTheShardHasRefused() {
        state.getUndosBuilder(0).setAllowsUnavailable(true);
        state.getUndosBuilder(1).getRepairBuilder().addRevertedUndos(1);
        reportProgress(UndoProgress.newBuilder().setDone(true));
        reportLostUndos();
        RefusedException refusal = new RefusedException(FailureCode.FAILURE_CODE_POINT_UNAVAILABLE, "reclaimed");

        task.onRefusal(0, refusal);
        task.onRefusal(0, refusal);

        assertThat(task.createRequest(0).getDirectUndo().getUndo()).isEqualTo(2);
        assertThat(task.createRequest(0).getDirectUndo().getPrecedingUndosList())
                .isEmpty();
    }

    @Test
    void stepsOfTheAwaitedUndoGoFirst() {
        reportProgress(UndoProgress.newBuilder().setDone(true));
        reportLostUndos();
        reportProgress(UndoProgress.newBuilder().setDone(true));

        reportProgress(UndoProgress.newBuilder().setAwaitedUndo(2));

        assertThat(Stream.generate(this::finishNextStep).limit(3).toList())
                .containsExactly("2 UNDO_STEP_REPLAY", "2 UNDO_STEP_COMMIT", "1 UNDO_STEP_COMMIT");
    }

    @Test
    void catchUpIncludesAPendingSnapshot() {
        state.addSnapshotsBuilder().setName("pending");
        state.addSnapshotsBuilder().setName("complete").setCompletedMs(1);
        reportProgress(UndoProgress.newBuilder().setDone(true));

        CatchUp request = task.createRequest(0).getCatchUp();

        assertThat(request.getSnapshotTimesMsMap()).containsOnlyKeys("pending", "complete");
        assertThat(request.getPendingSnapshotsList()).containsExactly("pending");
    }

    @Test
    void refusedCommitIsAnOmissionUnlessItsRecordMayHaveExpired() {
        state.getUndosBuilder(0).setState(UndoState.UNDO_STATE_COMMITTED).setCommitStartedMs(999);
        state.getUndosBuilder(1).setState(UndoState.UNDO_STATE_COMMITTED).setCommitStartedMs(1_000);
        reportProgress(UndoProgress.newBuilder().setDone(true));
        reportStatus(CatchUpStatus.newBuilder().setAwaitsUndos(true).setHorizonMs(1_000));
        RefusedException refusal = new RefusedException(FailureCode.FAILURE_CODE_POINT_UNAVAILABLE, "reclaimed");

        for (int step = 0; step < 4; step++) {
            task.onRefusal(0, refusal);
        }
        reportStatus(CatchUpStatus.newBuilder());

        assertThat(task.createResult())
                .isNotNull()
                .satisfies(result ->
                        assertThat(result.getAdoptFromShard().getOmissionsMap()).containsOnlyKeys(2L));
    }

    /** A replica of release 0.4.0 halts on a logged field that it does not know. */
    @Test
    void adoptionOmitsTheHorizon() {
        reportProgress(UndoProgress.newBuilder().setDone(true));
        reportStatus(CatchUpStatus.newBuilder().setHorizonMs(1_000).putSnapshotTimesMs("lost", 2_000));

        assertThat(task.createResult())
                .isNotNull()
                .satisfies(result ->
                        assertThat(result.getAdoptFromShard().getHorizonMs()).isZero());
    }

    /** Returns the undo and the step of the finished directive. */
    private String finishNextStep() {
        UndoDirective directive = task.createRequest(0).getDirectUndo();
        reportProgress(UndoProgress.newBuilder().setDone(true));
        return directive.getUndo() + " " + directive.getStep();
    }

    private void reportLostUndos() {
        reportStatus(CatchUpStatus.newBuilder().setAwaitsUndos(true));
    }

    private void reportStatus(CatchUpStatus.Builder status) {
        task.onResponse(0, ControlResponse.newBuilder().setCatchUp(status).build());
    }

    private void reportProgress(UndoProgress.Builder progress) {
        task.onResponse(
                0, ControlResponse.newBuilder().setUndoProgress(progress).build());
    }
}
