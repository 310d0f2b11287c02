package org.mailrewind.shard.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.shard.proto.AdvanceHorizon;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.FinishStep;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.DirectiveApplier;
import org.mailrewind.shard.undo.state.UndoRows;

/** A scoped undo on a shard that has reclaimed its rewind point, its range and the undo that it reverts. */
class ScopedRetentionTest extends ShardFixture {
    private static final Point START =
            Point.newBuilder().setTimeMs(TestShard.START_TIME_MS).build();

    private final UndoDirective.Builder directive = UndoDirective.newBuilder()
            .setUndo(2)
            .setRewindPoint(START)
            .setRepair(Repair.newBuilder()
                    .setFilterSource("keep;")
                    .setSince(START)
                    .setUntil(START)
                    .addRevertedUndos(1));

    @BeforeEach
    void reclaimHistory() {
        shard.deliverMany(2, "INBOX");
        advanceHorizon();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shardWithoutAMailboxInScopeTakesEveryStep(boolean namesDomain) {
        if (namesDomain) {
            directive.getScopeBuilder().addDomains("other.example");
            directive.getRepairBuilder().clearRevertedUndos();
        } else {
            directive.getScopeBuilder().addAddresses("bob@example.org");
        }
        applyStep(UndoStep.UNDO_STEP_REWIND);
        UndoState replaying = applyStep(UndoStep.UNDO_STEP_REPLAY);
        shard.deliverMany(1, "INBOX");
        assertThat(applyStep(UndoStep.UNDO_STEP_REPLAY).getStepId()).isEqualTo(replaying.getStepId());
        FinishStep finish = FinishStep.newBuilder()
                .setStepId(applyStep(UndoStep.UNDO_STEP_COMMIT).getStepId())
                .build();
        shard.execute(transaction -> DirectiveApplier.applyFinish(finish, transaction));
        advanceHorizon();

        assertThat(applyStep(UndoStep.UNDO_STEP_VERIFY).getStep()).isEqualTo(UndoStep.UNDO_STEP_VERIFY);
    }

    @Test
    void shardWithAMailboxInScopeRefuses() {
        directive.getScopeBuilder().addDomains("example.org");
        directive.getRepairBuilder().clearRevertedUndos();

        assertThatThrownBy(() -> applyStep(UndoStep.UNDO_STEP_REWIND)).hasMessageContaining("older than the retained");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void domainRepairThatCanRestoreAReclaimedMailboxIsRefused(boolean isRevert) {
        directive.getScopeBuilder().addDomains("other.example");
        directive.getRepairBuilder().clearRevertedUndos();
        applyStep(UndoStep.UNDO_STEP_REWIND);
        if (isRevert) {
            directive.getRepairBuilder().addRevertedUndos(1);
        } else {
            directive.getRepairBuilder().addCancelledOperations(1);
        }

        assertThatThrownBy(() -> applyStep(UndoStep.UNDO_STEP_REPLAY)).hasMessageContaining("reclaimed");
    }

    private UndoState applyStep(UndoStep step) {
        directive.setStep(step).setSequence(directive.getSequence() + 1);
        shard.execute(transaction -> DirectiveApplier.applyDirective(directive.build(), transaction));
        return shard.read(view -> UndoRows.readState(view, UndoRows.LEGACY_SLOT));
    }

    private void advanceHorizon() {
        shard.timeMs += 2000;
        shard.apply(Command.newBuilder()
                .setAdvanceHorizon(
                        AdvanceHorizon.newBuilder().setElapsedMs(2000).setWindowMs(1000)));
    }
}
