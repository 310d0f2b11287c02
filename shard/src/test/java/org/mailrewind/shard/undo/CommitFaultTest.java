package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.shard.EmbeddedShard;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.shard.undo.worker.UndoOptions;

/** The commit of a replayed undo that moves enough messages for a cutover of several parts. */
class CommitFaultTest {
    private static final int MESSAGE_COUNT = 20;

    private final UndoService service = new UndoService(new UndoOptions(1, 1 << 20, 0), new SimpleMeterRegistry());
    private final FaultyUndoEngine engine = new FaultyUndoEngine(service);
    private final UndoDirective.Builder directive = UndoDirective.newBuilder()
            .setUndo(1)
            .setRewindPoint(Point.newBuilder().setFilterVersion(0))
            .setRepair(Repair.newBuilder().setFilterSource("require \"fileinto\"; fileinto \"Junk\";"))
            .setWaitMs(20);
    private EmbeddedShard shard;

    @BeforeEach
    void replayUndo(@TempDir Path directory) throws IOException {
        shard = new EmbeddedShard(ShardOptions.defaults(directory), engine);
        shard.createMailbox(ADDRESS, "", 0);
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            shard.call(Requests.deliver("offer" + index).build()).join();
        }
        assertThat(runStep(UndoStep.UNDO_STEP_REPLAY).getTotals().getChanges()).isEqualTo(MESSAGE_COUNT);
    }

    @AfterEach
    void closeShard() {
        shard.close();
        service.close();
    }

    @Test
    void refusedHoldIsRetried() {
        engine.racingWrites.add(
                () -> shard.call(Requests.createFolder("Work").build()).join());
        engine.holdFailures.add(new RaftException(Reason.NOT_LEADER, "a hand-over is in progress"));
        engine.holdFailures.add(new RaftException(Reason.OVERLOADED, "too many pending writes"));

        UndoProgress progress = runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(progress.getErrorsList()).isEmpty();
        assertThat(progress.getTotals().getChanges()).isEqualTo(MESSAGE_COUNT);
        assertThat(engine.holdFailures).isEmpty();
    }

    @Test
    void replicaThatIsOutOfServiceDoesNotReportTheStepAsBlocked() {
        engine.cutoverFailure = new IllegalStateException("injected failure");
        engine.barrierFailure = new RaftException(Reason.NOT_LEADER, "the replica is out of service");

        assertThatThrownBy(() -> runStep(UndoStep.UNDO_STEP_COMMIT)).hasMessageContaining("out of service");
    }

    @Test
    void skippingAFailedMailboxDiscardsItsStage() {
        AtomicBoolean staged = new AtomicBoolean();
        engine.observer = view ->
                staged.set(view.findMailbox(MailboxId.of(new Address(ADDRESS))).hasOpenStage());
        engine.cutoverFailure = new IllegalStateException("injected failure");
        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT).getBlocked()).isTrue();
        assertThat(staged).isTrue();

        directive.addSkippedAddresses(ADDRESS).addSkippedAddresses("unknown@example.org");

        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT).getDone()).isTrue();
        assertThat(staged).isFalse();
    }

    @Test
    void mailboxThatIsSkippedAfterItsCutoverIsReportedAsCutOver() {
        runStep(UndoStep.UNDO_STEP_COMMIT);
        directive.addSkippedAddresses(ADDRESS).addSkippedAddresses("unknown@example.org");
        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT).getLateSkipAddressesList())
                .containsExactly(ADDRESS);
    }

    @Test
    void committedUndoCannotBeAborted() {
        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThatThrownBy(() -> runStep(UndoStep.UNDO_STEP_ABORT)).hasMessageContaining("already committed");
    }

    /** Repeats a new directive until the step is done or blocked. */
    private UndoProgress runStep(UndoStep step) {
        directive.setStep(step).setSequence(directive.getSequence() + 1);
        ControlRequest request =
                ControlRequest.newBuilder().setDirectUndo(directive).build();
        UndoProgress progress;
        do {
            progress = shard.call(request, Duration.ofMinutes(1)).join().getUndoProgress();
        } while (!progress.getDone() && !progress.getBlocked());
        return progress;
    }
}
