package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.undo.worker.UndoOptions;
import org.mailrewind.store.StoredMailbox;

class SkippedMailboxTest extends UndoFixture {
    private final UndoService followerService = new UndoService(new UndoOptions(1, 1 << 20), new SimpleMeterRegistry());

    @AfterEach
    void closeFollowerService() {
        followerService.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"RELEASE_0_2", "RELEASE_0_3", "RELEASE_0_5"})
    void followerDoesNotCutOverASkippedMailbox(FeatureLevel level) {
        featureLevel = level;
        List<String> addresses = createMailboxes();
        replayUndo(createFilterRepair("discard;"));
        assertThat(engine.followerTaskCount).hasPositiveValue();

        directive.addAllSkippedAddresses(addresses);
        UndoProgress progress = runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(progress.getTotals().getChanges()).isZero();
        assertThat(addresses).allMatch(address -> readMailbox(address, StoredMailbox::getLastCutover) == 0);
    }

    @Test
    void commitBelowTheLatestLevelUsesNoFollower() {
        featureLevel = FeatureLevel.RELEASE_0_4;
        List<String> addresses = createMailboxes();
        replayUndo(createFilterRepair("discard;"));
        assertThat(engine.followerTaskCount.getAndSet(0)).isPositive();

        directive.setStep(UndoStep.UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1);
        // The leader has offered its first tasks once it reports the listed mailboxes.
        while (call(ControlRequest.newBuilder().setDirectUndo(directive))
                        .getUndoProgress()
                        .getMailboxesTotal()
                == 0) {
            assertThat(Thread.interrupted()).as("timeout").isFalse();
        }

        assertThat(engine.followerTaskCount).hasValue(0);
        featureLevel = FeatureLevel.LATEST;
        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT).getTotals().getChanges()).isEqualTo(addresses.size());
    }

    @Test
    void reportOmitsSkippedMailboxes() {
        directive.addAllSkippedAddresses(createMailboxes());

        assertThat(replayUndo(createFilterRepair("discard;")).getChanges()).isZero();
    }

    @Test
    void partThatIsLoggedAfterTheSkipDoesNotApply() {
        deliverEmail("invoice");
        replayUndo(createFilterRepair("discard;"));
        UndoCommand skip = UndoCommand.newBuilder()
                .setDirective(directive
                        .clone()
                        .setStep(UndoStep.UNDO_STEP_COMMIT)
                        .setSequence(directive.getSequence() + 2)
                        .addSkippedAddresses(ADDRESS))
                .build();
        engine.racingWrites.add(
                () -> engine.context.propose(skip.toByteString()).join());

        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(engine.racingWrites).isEmpty();
        assertThat(listMessages()).containsExactly("INBOX: invoice");
    }

    @Test
    void repeatedReplayCountsNewMailAndNewSkips() {
        List<String> addresses = createMailboxes();
        assertThat(replayUndo(createFilterRepair("discard;")).getChanges()).isEqualTo(addresses.size());
        deliverEmail("first");
        deliverEmail("second");

        directive.addAllSkippedAddresses(addresses).setReplaySequence(directive.getSequence() + 1);
        UndoTotals report = runStep(UndoStep.UNDO_STEP_REPLAY).getTotals();

        assertThat(report.getChanges()).isEqualTo(2);
        assertThat(runStep(UndoStep.UNDO_STEP_COMMIT).getTotals()).isEqualTo(report);
    }

    /** Creates mailboxes with one email each, and gives the shard a follower. */
    private List<String> createMailboxes() {
        engine.followerService = followerService;
        List<String> addresses = IntStream.range(0, 40)
                .mapToObj(index -> "user" + index + "@example.org")
                .toList();
        for (String address : addresses) {
            shard.createMailbox(address, "", 0);
            call(Requests.deliver("invoice").setAddress(address));
        }
        return addresses;
    }
}
