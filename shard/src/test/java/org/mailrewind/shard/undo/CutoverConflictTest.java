package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.raft.RaftException;

class CutoverConflictTest extends UndoFixture {
    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void onlyASecondConflictHoldsWrites(int conflictCount, boolean isHoldExpected) {
        activateFilter("discard;");
        deliverEmail("discarded");
        for (int index = 0; index < conflictCount; index++) {
            String subject = "racing " + index;
            engine.racingWrites.add(() -> deliverEmail(subject));
        }
        // The leader repeats a refused hold, so this only shows whether it has asked for one.
        engine.holdFailures.add(new RaftException(RaftException.Reason.OVERLOADED, "too many pending writes"));

        long changedCount = runUndo(createFilterRepair("keep;")).getMailboxesChanged();

        assertThat(changedCount).isOne();
        assertThat(listMessages()).hasSize(1 + conflictCount);
        assertThat(engine.racingWrites).isEmpty();
        assertThat(engine.holdFailures.isEmpty()).isEqualTo(isHoldExpected);
    }
}
