package org.mailrewind.shard.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundDeferralTest {
    private final BackgroundDeferral deferral = new BackgroundDeferral();

    @Test
    void deferralSpansTheWaitBetweenTwoPhases() {
        assertThat(countRuns(true, 6)).isZero();
        assertThat(countRuns(false, 5)).isZero();
        assertThat(countRuns(true, 6)).isZero();
    }

    @Test
    void shortUndoCausesAShortDeferral() {
        assertThat(countRuns(true, 1)).isZero();
        assertThat(countRuns(false, 5)).isEqualTo(5);
    }

    @Test
    void extensionIsBounded() {
        assertThat(countRuns(true, 40)).isZero();
        assertThat(countRuns(false, 14)).isZero();
        assertThat(countRuns(false, 5)).isEqualTo(5);
    }

    @Test
    void repeatedUndosLeaveHalfOfTheRuns() {
        int runCount = 0;
        for (int undo = 0; undo < 200; undo++) {
            runCount += countRuns(true, 3) + countRuns(false, 2);
        }
        assertThat(runCount).isBetween(465, 500);
    }

    @Test
    void longUndoLeavesHalfOfTheRuns() {
        assertThat(countRuns(true, 1000)).isBetween(465, 500);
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
