package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.FinishStep;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.DirectiveApplier;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.ShardView;

/** A verification with failed mailboxes never logs its end. */
class FailedVerificationTest extends ShardFixture {
    private final UndoDirective.Builder directive =
            UndoDirective.newBuilder().setRewindPoint(Point.newBuilder().setTimeMs(TestShard.START_TIME_MS));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterUndoReleasesTheHistoryOnceTheCoordinatorHasStoppedWaiting(boolean isConcurrent) {
        shard.deliverMany(2, "INBOX");
        directive.setIsConcurrent(isConcurrent);
        applyStep(1, UndoStep.UNDO_STEP_REPLAY);
        UndoState commit = applyStep(1, UndoStep.UNDO_STEP_COMMIT);
        FinishStep finish = FinishStep.newBuilder()
                .setSlot(commit.getSlot())
                .setStepId(commit.getStepId())
                .build();
        shard.execute(transaction -> DirectiveApplier.applyFinish(finish, transaction));
        long verificationSequence = applyStep(1, UndoStep.UNDO_STEP_VERIFY).getSequence();

        directive.setIsConcurrent(true).setMinVerificationSequence(verificationSequence);
        applyStep(2, UndoStep.UNDO_STEP_ABORT);
        assertThat(advanceHorizon()).isZero();

        directive.setMinVerificationSequence(verificationSequence + 1);
        applyStep(3, UndoStep.UNDO_STEP_ABORT);
        assertThat(advanceHorizon()).isEqualTo(shard.read(ShardView::getPosition));
        assertThat(shard.read(view -> UndoRows.findState(view, 1)).getSequence())
                .isZero();
    }

    private UndoState applyStep(long undo, UndoStep step) {
        directive.setUndo(undo).setStep(step).setSequence(directive.getSequence() + 1);
        shard.execute(transaction -> DirectiveApplier.applyDirective(directive.build(), transaction));
        return shard.read(view -> UndoRows.findState(view, undo));
    }

    private long advanceHorizon() {
        shard.timeMs += 2000;
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(2000).setWindowMs(1000)));
        return shard.read(ShardView::getHorizonPosition);
    }
}
