package org.mailrewind.shard.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundDeferralTest {
    private final BackgroundDeferral deferral = new BackgroundDeferral();

    @Test
    void shortUndoDefersEveryRunUntilItEnds() {
        assertThat(countRuns(true, 25)).isZero();
        assertThat(countRuns(false, 5)).isEqualTo(5);
    }

    @Test
    void longUndoLeavesHalfOfTheRuns() {
        assertThat(countRuns(true, 1000)).isBetween(480, 500);
    }

    private int countRuns(boolean isUndoRunning, int seconds) {
        AtomicInteger runCount = new AtomicInteger();
        for (int second = 0; second < seconds; second++) {
            deferral.update(isUndoRunning, 1000);
            deferral.wrapTask(runCount::incrementAndGet).run();
        }
        return runCount.get();
    }
}
