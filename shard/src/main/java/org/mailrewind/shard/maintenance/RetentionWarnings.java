package org.mailrewind.shard.maintenance;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.store.ShardReader;

/** Describes, for the cluster's status, why a shard keeps less or more history than its settings say. */
final class RetentionWarnings {
    static final String ERASURE_BLOCKED = "deleted mail is overdue for erasure, because this node or its peers lack the"
            + " disk space to rewrite their files; free some space or add a node";

    private RetentionWarnings() {}

    static List<String> listWarnings(ShardReader shard, int shardNumber, ShardOptions options, long retainedBytes) {
        List<String> warnings = new ArrayList<>();
        long expiryMs = shard.getRetentionClockMs() - options.retentionWindow().toMillis();
        boolean exceedsBudget = retainedBytes > options.retentionBudgetBytes();
        long expiredPosition = shard.getPositionBefore(Math.max(expiryMs, shard.getHorizonMs()));
        long neededPosition = exceedsBudget ? shard.getPosition() : expiredPosition;
        if (neededPosition > 0 && shard.findUnpinnedPosition(neededPosition - 1) == Long.MAX_VALUE) {
            // It names no shard, so that a node reports it once.
            warnings.add("an open undo or a failed verification keeps history and deleted mail beyond "
                    + (exceedsBudget ? "storage.retention_budget" : "storage.retention")
                    + ", which can fill the disk; see `undo status`, then commit, abort or verify the undo");
        }
        if (shard.isOverBudget()) {
            warnings.add("shard " + shardNumber + " has reached storage.retention_budget and retains "
                    + (retainedBytes >> 20) + " MiB, so its undo window shrinks"
                    + (shard.getHorizonMs() == 0
                            ? ""
                            : " and now starts at " + Instant.ofEpochMilli(shard.getHorizonMs()))
                    + "; raise the budget to keep more");
        }
        return warnings;
    }
}
