package org.mailrewind.coordinator.driver;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.coordinator.proto.NodeDelays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the storage nodes that have had far fewer spare cores than their peers for some time. Such a node may answer
 * promptly, but it would be the last in an undo. Not thread-safe.
 */
final class CapacityTracker {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityTracker.class);

    /** The average follows about 10 s of reports. A node is not judged by fewer. */
    private static final int AVERAGED_REPORT_COUNT = 20;

    /** Undo workers also take some time from other threads, so a saturated node does not stand still. */
    private static final double BASE_CORES = 1;

    private static final double REDUCTION_RATIO = 0.6;
    private static final double RECOVERY_RATIO = 0.8;
    private static final long MIN_REDUCTION_MS = 120_000;
    private static final int MAX_REDUCED_PERCENT = 20;

    /** A reduction waits this long if a recent one has proved transient, and twice as long for each further one. */
    private static final long FIRST_REDUCTION_DELAY_MS = 15_000;

    private static final int MAX_DELAY_DOUBLINGS = 4;
    private static final long REDUCTION_MEMORY_MS = 900_000;

    private static final class NodeState {
        double cores;
        int reportCount;
        long reportedMs;
        boolean isReduced;
        long reducedMs = Long.MAX_VALUE;
        /** When {@link #cores} was last at or above the ratio for a reduction. */
        long sufficientMs;
    }

    private final Map<String, NodeState> nodes = new HashMap<>();
    private boolean isUndoRunning;

    void onReport(String key, NodeDelays delays, long nowMs) {
        if (!delays.hasSpareCores()) {
            return;
        }
        NodeState node = nodes.computeIfAbsent(key, _ -> new NodeState());
        node.reportedMs = nowMs;
        // An undo uses the spare cores.
        if (!isUndoRunning) {
            node.reportCount = Math.min(node.reportCount + 1, AVERAGED_REPORT_COUNT);
            node.cores += (BASE_CORES + delays.getSpareCores() - node.cores) / node.reportCount;
        }
    }

    void updateShares(boolean undoRunning, long nowMs) {
        isUndoRunning = undoRunning;
        nodes.values().removeIf(node -> nowMs - node.reportedMs >= NodeMonitor.DOWN_TIMEOUT_MS);
        List<Map.Entry<String, NodeState>> byCores = nodes.entrySet().stream()
                .filter(entry -> entry.getValue().reportCount == AVERAGED_REPORT_COUNT)
                .sorted(Comparator.comparingDouble(entry -> entry.getValue().cores))
                .toList();
        long reducedCount =
                nodes.values().stream().filter(node -> node.isReduced).count();
        long delayMs = computeReductionDelayMs();
        for (Map.Entry<String, NodeState> entry : byCores) {
            NodeState node = entry.getValue();
            double medianCores = byCores.get(byCores.size() / 2).getValue().cores;
            node.sufficientMs = node.cores < REDUCTION_RATIO * medianCores ? node.sufficientMs : nowMs;
            if (node.isReduced) {
                node.isReduced = node.cores < RECOVERY_RATIO * medianCores || nowMs - node.reducedMs < MIN_REDUCTION_MS;
            } else if (nowMs - node.sufficientMs > delayMs
                    && reducedCount < Math.ceilDiv(byCores.size() * MAX_REDUCED_PERCENT, 100)) {
                LOG.info(
                        "Node {} will lead fewer shards: it has {}% of its peers' capacity for further work",
                        entry.getKey(), Math.round(100 * node.cores / medianCores));
                node.isReduced = true;
                node.reducedMs = nowMs;
                reducedCount++;
            }
        }
    }

    private long computeReductionDelayMs() {
        long transientCount = nodes.values().stream()
                .filter(node ->
                        node.sufficientMs > node.reducedMs && node.sufficientMs - node.reducedMs < REDUCTION_MEMORY_MS)
                .count();
        return transientCount == 0 ? 0 : FIRST_REDUCTION_DELAY_MS << Math.min(transientCount - 1, MAX_DELAY_DOUBLINGS);
    }

    LeaderShare getLeaderShare(String key) {
        NodeState node = nodes.get(key);
        return node != null && node.isReduced ? LeaderShare.REDUCED : LeaderShare.FULL;
    }
}
