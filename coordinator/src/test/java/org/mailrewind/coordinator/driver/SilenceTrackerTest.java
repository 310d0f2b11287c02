package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.proto.NodeSilences;

class SilenceTrackerTest {
    private final SilenceTracker tracker = new SilenceTracker(1_000);

    @Test
    void newLeaderContinuesTheShortestEarlierSilence() {
        receiveHeartbeat(1, Map.of(3, 60_000L, 4, 9_000L));
        receiveHeartbeat(2, Map.of(3, 59_000L));
        receiveHeartbeat(2, Map.of());

        assertThat(tracker.getSilentMs(3, 5_000)).isEqualTo(63_000);
        assertThat(tracker.getSilentMs(4, 5_000)).isEqualTo(4_000);
    }

    @Test
    void heartbeatEndsAnEarlierSilence() {
        receiveHeartbeat(1, Map.of(3, 60_000L));
        tracker.recordHeartbeat(3, 4_000);

        assertThat(tracker.getSilentMs(3, 5_000)).isEqualTo(1_000);
    }

    private void receiveHeartbeat(int nodeId, Map<Integer, Long> silencesMs) {
        tracker.mergeSilences(
                nodeId,
                NodeSilences.newBuilder().putAllSilentMsByNodeId(silencesMs).build());
        tracker.recordHeartbeat(nodeId, 2_000);
    }
}
