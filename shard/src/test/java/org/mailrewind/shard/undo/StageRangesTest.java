package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.shard.machine.Requests.ADDRESS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.CatchUp;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.CommitStage;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.shard.machine.Requests;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ReplayCache;

/** The stage of {@link #PILOT} is requested before a lossy recovery, and the rest of its domain after it. */
class StageRangesTest extends UndoFixture {
    private static final String PILOT = "pilot@example.org";
    private static final CommitStage STAGE = CommitStage.newBuilder()
            .setScope(UndoScope.newBuilder().addAddresses(PILOT))
            .setPercent(100)
            .build();

    private void replayRepair() {
        shard.createMailbox(PILOT, "", 0);
        activateFilter("discard;");
        deliverToBoth("early");
        directive.getScopeBuilder().addDomains("example.org");
        replayUndo(createFilterRepair("keep;"));
        directive.setCommitStartedMs(1).addStageStartsBuilder().setStage(STAGE).setStartedMs(1);
        directive.getExtentBuilder().setKeepsOpen(true).addStages(STAGE);
    }

    @Test
    void finishedStageShortensNothing() {
        replayRepair();
        runStep(UndoStep.UNDO_STEP_COMMIT);

        assertThat(commitRestAfterRecovery().getRangeEndMs()).isZero();
        assertThat(listMessages()).containsExactly("INBOX: early", "INBOX: late");
    }

    @Test
    void gapBeforeTheUpgradeShortensNoLaterStage() {
        featureLevel = FeatureLevel.RELEASE_0_4;
        replayRepair();
        directive.setStep(UndoStep.UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1);
        call(ControlRequest.newBuilder()
                .setDirectUndo(directive.clone().clearStageStarts().setPaused(true)));

        commitRestAfterRecovery();

        assertThat(listMessages()).containsExactly("INBOX: early", "INBOX: late");
        assertThat(countPilotMessages()).as("the early email and the notice").isEqualTo(2);
        assertThat(readState().getRepair().getLostPosition()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheUnfinishedStageEndsAtTheRecovery(boolean hasReachedShard) {
        replayRepair();
        if (hasReachedShard) {
            directive.setStep(UndoStep.UNDO_STEP_COMMIT).setSequence(directive.getSequence() + 1);
            call(ControlRequest.newBuilder().setDirectUndo(directive.clone().setPaused(true)));
        }

        assertThat(commitRestAfterRecovery().getRangeEndMs()).isPositive();

        assertThat(listMessages()).containsExactly("INBOX: early", "INBOX: late");
        assertThat(countPilotMessages()).as("the early email and the notice").isEqualTo(2);
        assertThat(catchUp(true).getUndos(0).getStageStartsList()).isEqualTo(directive.getStageStartsList());
        directive.clearStageStarts().clearCommitStartedMs();
        runUndo(Repair.newBuilder().addRevertedUndos(1));
        assertThat(listMessages()).isEmpty();
    }

    @Test
    void commitWithoutAGapKeepsTheCachedReplaysOfThePreview() {
        replayRepair();
        ReplayCache cache = new ReplayCache(readState().getRepair());
        directive.clearExtent().clearStageStarts().setStep(UndoStep.UNDO_STEP_COMMIT);

        call(ControlRequest.newBuilder()
                .setDirectUndo(
                        directive.setSequence(directive.getSequence() + 1).setPaused(true)));

        assertThat(readState().getStep()).isEqualTo(UndoStep.UNDO_STEP_COMMIT);
        assertThat(cache.isUsableIn(readState())).isTrue();
    }

    private UndoState readState() {
        return readMailbox(ADDRESS, mailbox -> UndoRows.findState(mailbox.getShard(), directive.getUndo()));
    }

    private UndoProgress commitRestAfterRecovery() {
        shard.forceRecovery();
        catchUp(false);
        catchUp(true);
        featureLevel = FeatureLevel.LATEST;
        deliverToBoth("late");
        directive.clearExtent().addStageStartsBuilder().setStartedMs(Long.MAX_VALUE);
        UndoProgress progress = runStep(UndoStep.UNDO_STEP_COMMIT);
        verifyUndo();
        return progress;
    }

    private void deliverToBoth(String subject) {
        call(Requests.deliver(subject).setAddress(ADDRESS));
        call(Requests.deliver(subject).setAddress(PILOT));
    }

    private int countPilotMessages() {
        return readMailbox(PILOT, mailbox -> mailbox.listMessages("INBOX").size());
    }

    private CatchUpStatus catchUp(boolean isComplete) {
        return call(ControlRequest.newBuilder().setCatchUp(CatchUp.newBuilder().setIsComplete(isComplete)))
                .getCatchUp();
    }
}
