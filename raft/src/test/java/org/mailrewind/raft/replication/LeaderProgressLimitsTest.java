package org.mailrewind.raft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.raft.disk.DiskState;
import org.mailrewind.raft.membership.FollowerState;

class LeaderProgressLimitsTest {
    private final LeaderProgress progress = new LeaderProgress(100, 5);

    @ParameterizedTest
    @CsvSource({"5, 34, false", "5, 35, true", "40, 119, false", "40, 120, true"})
    void followerIsStarvedAfterThreeGrownTimeouts(int timeoutTicks, int stalledTicks, boolean expected) {
        FollowerState follower = new FollowerState(1, 0, stalledTicks, 99, 1, 0, false, DiskState.UNKNOWN, false);
        assertThat(progress.isStarved(follower, timeoutTicks)).isEqualTo(expected);
    }

    @Test
    void leaderFailsIfItsFirstCommitTakesTwoTimeouts() {
        for (int tick = 0; tick < 10; tick++) {
            assertThat(progress.hasFailedToCommit()).isFalse();
            progress.onTick(99, 99);
        }
        assertThat(progress.hasFailedToCommit()).isTrue();
        progress.onTick(100, 99);
        assertThat(progress.hasFailedToCommit()).isFalse();
    }
}
