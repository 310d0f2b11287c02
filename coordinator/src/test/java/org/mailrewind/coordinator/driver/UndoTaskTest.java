package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.coordinator.driver.ShardTask.Next;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;

class UndoTaskTest {
    @AutoClose
    private final ThreadScheduler scheduler = new ThreadScheduler("coordinator");

    private final OffsetScheduler clock = new OffsetScheduler(scheduler);
    private final CoordinatorState.Builder state = CoordinatorState.newBuilder()
            .setTopology(InitialTopology.create(
                    List.of(NodeDescription.newBuilder()
                            .setName("storage1")
                            .setRpcAddress("host:1")
                            .build()),
                    1));
    private final UndoTask task = createTask(Undo.newBuilder().setState(UndoState.UNDO_STATE_COMMITTING));

    @ParameterizedTest
    @CsvSource({"REWOUND, true, false", "REPLAYING, true, false", "REPLAYING, false, true", "COMMITTING, true, true"})
    void onlyAStepBeforeTheCommitEndsWithoutAnUnavailableShard(
            String stateName, boolean allowsUnavailable, boolean isRequired) {
        UndoTask degraded = createTask(Undo.newBuilder()
                .setState(UndoState.valueOf("UNDO_STATE_" + stateName))
                .setAllowsUnavailable(allowsUnavailable));
        degraded.onUnavailable(0);
        assertThat(degraded.isRequired(0)).isEqualTo(isRequired);
    }

    @Test
    void omittedShardIsNoFailureAndIsRequiredOnceItAnswers() {
        UndoTask degraded = createTask(Undo.newBuilder()
                .setState(UndoState.UNDO_STATE_REPLAYING)
                .setAllowsUnavailable(true)
                .addOmittedShards(0));
        var summary = degraded.createResult().getStepEnded().getSummary();
        assertThat(summary.getUnavailableShardsList()).containsExactly(0);
        assertThat(summary.getBlockedShardsList()).isEmpty();

        degraded.onResponse(0, ControlResponse.getDefaultInstance());

        assertThat(degraded.isRequired(0)).isTrue();
    }

    private UndoTask createTask(Undo.Builder undo) {
        return new UndoTask(
                undo.setId(1).setSequence(2).build(),
                new Environment(
                        clock, (_, _) -> new CompletableFuture<>(), state::build, _ -> new CompletableFuture<>()));
    }

    @Test
    void lostCommitFinishesWithoutAShardWhoseHistoryHasExpired() {
        refuseRequest(FailureCode.FAILURE_CODE_NOT_PERMITTED);
        assertThat(refuseRequest(FailureCode.FAILURE_CODE_POINT_UNAVAILABLE)).isEqualTo(Next.NOTHING);

        StepResult result = task.createResult().getStepEnded();
        assertThat(result.getRefusal()).isEmpty();
        assertThat(result.getSummary().getBlockedShardsList()).isEmpty();
        assertThat(result.getOmission()).contains("shards {0} lack this commit");
    }

    @Test
    void lostCommitWaitsForAnAdoptedSnapshot() {
        state.addSnapshotsBuilder().setName("lost");
        refuseRequest(FailureCode.FAILURE_CODE_NOT_PERMITTED);
        assertThat(refuseRequest(FailureCode.FAILURE_CODE_POINT_UNAVAILABLE)).isEqualTo(Next.POLL);
    }

    @Test
    void shardRecordsAPendingSnapshotBeforeItsDirective() {
        state.addSnapshotsBuilder().setName("pending");
        UndoTask rewind =
                createTask(Undo.newBuilder().setRewindPoint(Point.newBuilder().setSnapshot("pending")));

        assertThat(rewind.createRequest(0).getCreateSnapshot()).isEqualTo("pending");
        assertThat(rewind.onResponse(0, ControlResponse.getDefaultInstance())).isEqualTo(Next.CONTINUE);
        assertThat(rewind.createRequest(0).hasDirectUndo()).isTrue();
    }

    @Test
    void resultNamesAShardWithoutTotals() {
        UndoProgress.Builder progress =
                UndoProgress.newBuilder().setSequence(2).setDone(true).setLacksTotals(true);
        task.onResponse(
                0, ControlResponse.newBuilder().setUndoProgress(progress).build());
        assertThat(task.createResult().getStepEnded().getOmission()).contains("the totals omit shards {0}");
    }

    @Test
    void resultNamesAShardWhoseRangesARecoveryHasEnded() {
        UndoProgress.Builder progress =
                UndoProgress.newBuilder().setSequence(2).setDone(true).setRangeEndMs(1000);
        task.onResponse(
                0, ControlResponse.newBuilder().setUndoProgress(progress).build());
        assertThat(task.createResult().getStepEnded().getOmission())
                .contains("shards {0} were recovered or restored at 1970-01-01T00:00:01Z");
    }

    @Test
    void onlyANewMaximumOfCompletedWorkIsProgress() {
        reportProgress(2, 5);
        reportProgress(0, 0);
        reportProgress(2, 5);
        assertThat(task.getLastProgressMs()).isZero();

        reportProgress(2, 6);
        long scanTimeMs = task.getLastProgressMs();
        assertThat(scanTimeMs).isPositive();

        clock.setOffset(Duration.ofHours(2));
        reportProgress(2, 6);
        assertThat(task.getLastProgressMs()).isEqualTo(scanTimeMs);
        reportProgress(3, 6);
        assertThat(task.getLastProgressMs()).isGreaterThan(scanTimeMs);
    }

    private void reportProgress(long mailboxCount, long scanCount) {
        UndoProgress.Builder progress = UndoProgress.newBuilder().setSequence(2).setMailboxesDone(mailboxCount);
        progress.getRescanBuilder().setScansDone(scanCount);
        task.onResponse(
                0, ControlResponse.newBuilder().setUndoProgress(progress).build());
    }

    private Next refuseRequest(FailureCode code) {
        task.createRequest(0);
        return task.onRefusal(0, new RefusedException(code, "refused"));
    }
}
