package org.mailrewind.coordinator.driver;

import java.util.HashMap;
import java.util.Map;
import org.mailrewind.coordinator.proto.NodeSilences;

/**
 * Measures how long each node has sent no heartbeat, across elections of the coordinator. A leader sends its measurements to
 * every storage node, whose first heartbeat returns them to the next leader. Time without a leader does not count, so a restart
 * of the whole cluster rebuilds nothing. Not thread-safe.
 */
final class SilenceTracker {
    private final long startedMs;
    private final Map<Integer, Long> heartbeatTimesMs = new HashMap<>();

    /** The minimum of the returned measurements, because a node that was cut off returns outdated ones. */
    private final Map<Integer, Long> earlierSilencesMs = new HashMap<>();

    private boolean hasEarlierSilences;

    SilenceTracker(long startedMs) {
        this.startedMs = startedMs;
    }

    /** Call it before {@link #recordHeartbeat}, if the heartbeat of {@code nodeId} has measurements. */
    void mergeSilences(int nodeId, NodeSilences silences) {
        if (heartbeatTimesMs.containsKey(nodeId)) {
            return;
        }
        if (!hasEarlierSilences) {
            hasEarlierSilences = true;
            earlierSilencesMs.putAll(silences.getSilentMsByNodeIdMap());
        }
        earlierSilencesMs.replaceAll(
                (id, silentMs) -> Math.min(silentMs, silences.getSilentMsByNodeIdOrDefault(id, 0)));
    }

    void recordHeartbeat(int nodeId, long nowMs) {
        heartbeatTimesMs.put(nodeId, nowMs);
    }

    long getSilentMs(int nodeId, long nowMs) {
        Long heartbeatMs = heartbeatTimesMs.get(nodeId);
        return heartbeatMs != null
                ? nowMs - heartbeatMs
                : nowMs - startedMs + earlierSilencesMs.getOrDefault(nodeId, 0L);
    }
}
