package org.mailrewind.raft.fence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochsTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, 1",
        "0, 0x10000, 1",
        "0, 0x1fffe, 1",
        "0, 0x1ffff, 2",
        "0, 0x30005, 3",
        "0x20007, 0x1ffff, 3",
        "2, 3, 3"
    })
    void newEpochExceedsBothEpochs(long ownEpoch, long conflictingEpoch, long expectedRecoveryCount) {
        long term = Epochs.createFirstTerm((ownEpoch << 32) + 5, (conflictingEpoch << 32) + 7);

        assertThat(Epochs.getEpoch(term)).isGreaterThan(Math.max(ownEpoch, conflictingEpoch));
        assertThat(Epochs.countRecoveries(term)).isEqualTo(expectedRecoveryCount);
    }
}
