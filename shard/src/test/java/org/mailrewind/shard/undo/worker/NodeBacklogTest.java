package org.mailrewind.shard.undo.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeBacklogTest {
    private long timeMs;
    private final NodeBacklog backlog = new NodeBacklog(4, () -> TimeUnit.MILLISECONDS.toNanos(timeMs));

    @Test
    void workersFollowTheRemainingWorkAndEveryShardGetsOne() {
        backlog.addQueuedWork(750);
        backlog.addQueuedWork(249);
        backlog.addQueuedWork(1);

        assertThat(backlog.getMaxTaskCount(750)).isEqualTo(3);
        assertThat(backlog.getMaxTaskCount(249)).isOne();
        assertThat(backlog.getMaxTaskCount(1)).isOne();
    }

    @Test
    void idleNodeTakesOneOptionalTaskPerWorker() {
        backlog.startLocalTask();
        for (int count = 0; count < 3; count++) {
            assertThat(backlog.tryStartFollowerTask(true, 0)).isTrue();
        }

        assertThat(backlog.tryStartFollowerTask(true, 0)).isFalse();
        assertThat(backlog.tryStartFollowerTask(false, 0)).isTrue();
    }

    @Test
    void busyNodeHelpsOnlyALeaderThatWillFinishMuchLater() {
        backlog.addQueuedWork(4_000);
        assertThat(backlog.tryStartFollowerTask(true, 60_000))
                .as("before the node knows its own rate")
                .isFalse();
        timeMs += 400;
        backlog.addCompletedWork(400);

        assertThat(backlog.estimateRemainingMs()).isEqualTo(4_000);
        assertThat(backlog.tryStartFollowerTask(true, 4_500)).isFalse();
        assertThat(backlog.tryStartFollowerTask(true, 8_000)).isTrue();
    }

    @Test
    void estimateForgetsAnEarlierRate() {
        backlog.addQueuedWork(1_000);
        backlog.addCompletedWork(100_000);
        for (int count = 0; count < 15; count++) {
            timeMs += 100;
            backlog.addCompletedWork(10);
        }

        assertThat(backlog.estimateRemainingMs()).isBetween(8_000L, 12_000L);
    }
}
