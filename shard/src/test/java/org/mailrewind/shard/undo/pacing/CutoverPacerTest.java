package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import org.junit.jupiter.api.Test;

class CutoverPacerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final CutoverPacer pacer = new CutoverPacer();

    @Test
    void sizesRoundsByTheirApplyTime() {
        int sizeBytes = runRounds(50, MILLISECOND_NANOS);

        assertThat(runRounds(100, MILLISECOND_NANOS)).isCloseTo(sizeBytes / 2, withPercentage(1));
    }

    @Test
    void slowNetworkGetsLargerRoundsUpToALimit() {
        int localSizeBytes = runRounds(100, MILLISECOND_NANOS);
        int remoteSizeBytes = runRounds(100, 80 * MILLISECOND_NANOS);

        assertThat(remoteSizeBytes).isGreaterThan(localSizeBytes * 3 / 2);
        assertThat(runRounds(100, 800 * MILLISECOND_NANOS)).isCloseTo(remoteSizeBytes, withPercentage(1));
    }

    @Test
    void keepsCommittingWhenEveryRoundIsSlow() {
        int initialSizeBytes = pacer.getMaxRoundSizeBytes();
        assertThat(runRounds(0, 0)).isGreaterThan(initialSizeBytes);

        assertThat(runRounds(100_000, 0)).isEqualTo(initialSizeBytes).isPositive();
    }

    private int runRounds(long applyNanosPerByte, long roundTripNanos) {
        for (int i = 0; i < 100; i++) {
            int sizeBytes = pacer.getMaxRoundSizeBytes();
            long applyNanos = sizeBytes * applyNanosPerByte;
            pacer.recordRound(sizeBytes, applyNanos, applyNanos + roundTripNanos);
        }
        return pacer.getMaxRoundSizeBytes();
    }
}
