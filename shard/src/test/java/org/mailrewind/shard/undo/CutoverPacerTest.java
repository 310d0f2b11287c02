package org.mailrewind.shard.undo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class CutoverPacerTest {
    private final CutoverPacer pacer = new CutoverPacer();

    @Test
    void sizesCommandsByTheDelayThatTheyAddToTheRoundTrip() {
        long roundTripMs = 80;

        int cost = settle(batchCost -> roundTripMs + batchCost / 20);

        assertThat(cost).isBetween(100, 400);
    }

    @Test
    void keepsCommittingWhenEveryCommandIsSlow() {
        int initialCost = pacer.getMaxBatchCost();
        assertThat(settle(_ -> 1)).isGreaterThan(initialCost);

        assertThat(settle(_ -> 1000)).isEqualTo(initialCost).isPositive();
    }

    @Test
    void ignoresAClockThatWasSetBack() {
        int unconstrainedCost = settle(_ -> 5);
        pacer.recordLatency(-60_000);

        assertThat(settle(_ -> 5)).isEqualTo(unconstrainedCost);
    }

    private int settle(IntToLongFunction latencyMsOfCost) {
        for (int i = 0; i < 1000; i++) {
            pacer.recordLatency(latencyMsOfCost.applyAsLong(pacer.getMaxBatchCost()));
        }
        return pacer.getMaxBatchCost();
    }
}
