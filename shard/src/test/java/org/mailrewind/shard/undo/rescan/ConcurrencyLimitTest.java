package org.mailrewind.shard.undo.rescan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit(64);
    private final Random random = new Random(1);

    @Test
    void limitReachesTheMaximumIfRequestsDoNotQueue() {
        simulateScans(1000);
        assertThat(limit.getLimit()).isEqualTo(64);
    }

    @Test
    void limitStaysLowIfTheScannerIsSaturated() {
        simulateScans(4);
        assertThat(limit.getLimit()).isBetween(4, 24);
    }

    @Test
    void limitFallsWhenTheScannerLosesWorkers() {
        simulateScans(1000);
        simulateScans(4);
        assertThat(limit.getLimit()).isBetween(4, 16);
    }

    @Test
    void failuresLowerTheLimit() {
        simulateScans(1000);
        limit.recordFailure();
        assertThat(limit.getLimit()).isEqualTo(32);
    }

    private void simulateScans(int workerCount) {
        for (int index = 0; index < 20_000; index++) {
            double serviceNanos = 5e6 * Math.exp(random.nextGaussian() / 2);
            limit.recordLatency((long) (serviceNanos * Math.max(1, (double) limit.getLimit() / workerCount)));
        }
    }
}
