package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.proto.HeartbeatResponse;

class AwaitedShardsTest {
    private long nowMs = 1_000;

    @Test
    void onlyARecentAnswerLetsAShardExpireHistory() {
        AwaitedShards awaited = new AwaitedShards(() -> nowMs);
        assertThat(awaited.mayBeAwaited(1)).isTrue();

        awaited.adoptResponse(HeartbeatResponse.newBuilder().addAwaitedShards(2).build(), nowMs);
        assertThat(awaited.mayBeAwaited(1)).isFalse();
        assertThat(awaited.mayBeAwaited(2)).isTrue();

        nowMs += 6_000;
        assertThat(awaited.mayBeAwaited(1)).isTrue();
    }
}
