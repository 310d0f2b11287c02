package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.proto.DegradedUndo;
import org.mailrewind.coordinator.proto.HeartbeatResponse;

class AwaitedShardsTest {
    private long nowMs = 1_000;

    @Test
    void onlyARecentAnswerLetsAShardExpireHistory() {
        AwaitedShards awaited = new AwaitedShards(() -> nowMs);
        assertThat(awaited.mayBeAwaited(1, _ -> false)).isTrue();

        awaited.adoptResponse(
                HeartbeatResponse.newBuilder()
                        .addDegradedUndos(DegradedUndo.newBuilder().setUndo(7).addShards(2))
                        .build(),
                nowMs);
        assertThat(awaited.mayBeAwaited(1, _ -> false)).isFalse();
        assertThat(awaited.mayBeAwaited(2, undo -> undo == 6)).isTrue();
        assertThat(awaited.mayBeAwaited(2, undo -> undo == 7)).isFalse();

        nowMs += 6_000;
        assertThat(awaited.mayBeAwaited(1, _ -> false)).isTrue();
    }
}
