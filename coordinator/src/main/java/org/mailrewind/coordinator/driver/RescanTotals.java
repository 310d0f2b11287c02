package org.mailrewind.coordinator.driver;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.mailrewind.client.proto.RescanProgress;
import org.mailrewind.client.proto.UndoProgress;

/** Sums the shards' progress in a rescan. */
final class RescanTotals {
    private RescanTotals() {}

    /** The shards that one node leads share its scanner slots, so the slowest node decides the remaining time. */
    static RescanProgress sum(UndoProgress[] progressByShard) {
        RescanProgress.Builder total = RescanProgress.newBuilder().setCounted(true);
        Map<String, Long> remainingMsByNode = new HashMap<>();
        Map<String, Long> untimedScansByNode = new HashMap<>();
        long timedMs = 0;
        long timedScanCount = 0;
        for (UndoProgress progress : progressByShard) {
            RescanProgress shard = progress.getRescan();
            total.setCounted(total.getCounted() && shard.getCounted())
                    .setSelectedDeliveries(total.getSelectedDeliveries() + shard.getSelectedDeliveries())
                    .setUnknownClientDeliveries(total.getUnknownClientDeliveries() + shard.getUnknownClientDeliveries())
                    .setScansTotal(total.getScansTotal() + shard.getScansTotal())
                    .setRescored(total.getRescored() + shard.getRescored())
                    .setScansDone(total.getScansDone() + shard.getScansDone());
            if (total.getError().isEmpty() && !shard.getError().isEmpty()) {
                total.setError("node " + progress.getNode() + ": " + shard.getError());
            }
            long remainingCount = Math.max(0, shard.getScansTotal() - shard.getScansDone());
            if (shard.hasRemainingMs()) {
                remainingMsByNode.merge(progress.getNode(), shard.getRemainingMs(), Long::sum);
                timedMs += shard.getRemainingMs();
                timedScanCount += remainingCount;
            } else {
                untimedScansByNode.merge(progress.getNode(), remainingCount, Long::sum);
            }
        }
        if (total.getCounted() && (untimedScansByNode.isEmpty() || timedScanCount > 0)) {
            double msPerScan = (double) timedMs / Math.max(1, timedScanCount);
            untimedScansByNode.forEach(
                    (node, count) -> remainingMsByNode.merge(node, Math.round(count * msPerScan), Long::sum));
            total.setRemainingMs(Collections.max(remainingMsByNode.values()));
        }
        return total.build();
    }
}
