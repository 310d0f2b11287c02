package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UndoThrottleTest {
    private final UndoThrottle throttle = new UndoThrottle();

    @Test
    void slowNetworkAloneDoesNotThrottle() {
        runIntervals(100, 40, false);

        assertThat(runIntervals(100, 44, true)).isEqualTo(1);
    }

    @Test
    void delayedClientsLowerTheLevelUntilTheyRecover() {
        runIntervals(100, 4, false);

        assertThat(runIntervals(100, 12, true)).isEqualTo(UndoThrottle.MIN_LEVEL);
        assertThat(runIntervals(100, 4, true)).isEqualTo(1);
    }

    @Test
    void nodeWithoutClientsIsNotThrottled() {
        runIntervals(100, 12, true);

        assertThat(runIntervals(0, 0, true)).isEqualTo(1);
    }

    private double runIntervals(long requestCount, double latencyMs, boolean undoIsRunning) {
        for (int i = 0; i < 100; i++) {
            throttle.recordInterval(requestCount, requestCount * latencyMs, undoIsRunning);
        }
        return throttle.getLevel();
    }
}
