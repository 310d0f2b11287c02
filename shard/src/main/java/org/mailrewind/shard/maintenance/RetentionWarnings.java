package org.mailrewind.shard.maintenance;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.mailrewind.model.MailboxId;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.replica.ShardOptions;
import org.mailrewind.store.HeldHistory;
import org.mailrewind.store.HistoryPin;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.PinLimits;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;

/** Describes, for the cluster's status, why a shard keeps less or more history than its settings say. */
final class RetentionWarnings {
    static final String ERASURE_BLOCKED = "deleted mail is overdue for erasure, because this node or its peers lack the"
            + " disk space to rewrite their files; free some space or add a node";

    private static final int MAX_LISTED_ADDRESS_COUNT = 10;

    private RetentionWarnings() {}

    static List<String> listWarnings(ShardReader shard, int shardNumber, ShardOptions options, long retainedBytes) {
        List<String> warnings = new ArrayList<>();
        long expiryMs = shard.getRetentionClockMs() - options.retentionWindow().toMillis();
        boolean exceedsBudget = retainedBytes > options.retentionBudgetBytes();
        long expiredPosition = shard.getPositionBefore(Math.max(expiryMs, shard.getHorizonMs()));
        long neededPosition = exceedsBudget ? shard.getPosition() : expiredPosition;
        List<HistoryPin> pins = shard.listPins().stream()
                .filter(pin -> !HeldHistory.isHold(pin))
                .toList();
        if (neededPosition > 0
                && new PinLimits(shard, shard.getHorizon(), pins).findUnpinnedPosition(neededPosition - 1)
                        == Long.MAX_VALUE) {
            // It names no shard, so that a node reports it once.
            warnings.add("an open undo or a failed verification keeps history and deleted mail beyond "
                    + (exceedsBudget ? "storage.retention_budget" : "storage.retention")
                    + ", which can fill the disk; see `undo status`, then commit, abort or verify the undo");
        }
        for (HeldHistory hold : HeldHistory.listAll(shard)) {
            warnings.add("undo " + Diffs.formatUndoId(hold.undo()) + " has skipped "
                    + formatAddresses(shard, hold.mailboxes())
                    + ", whose history and deleted mail do not expire; repeat that undo with `--mailbox`, or run"
                    + " `undo release --mailbox`");
        }
        if (shard.isOverBudget()) {
            warnings.add("shard " + shardNumber + " has reached storage.retention_budget and retains "
                    + (retainedBytes >> 20)
                    + " MiB, so its undo window shrinks, to less than a day only if the disks lack room"
                    + (shard.getHorizonMs() == 0
                            ? ""
                            : ", and now starts at " + Instant.ofEpochMilli(shard.getHorizonMs()))
                    + "; raise the budget to keep more");
        }
        List<MailboxId> shortened = MailboxHorizons.listAll(shard).entrySet().stream()
                .filter(entry -> entry.getValue().position() > shard.getHorizonPosition())
                .map(Map.Entry::getKey)
                .toList();
        if (!shortened.isEmpty()) {
            warnings.add("storage.retention_budget has shortened the undo window of "
                    + formatAddresses(shard, shortened) + ", for retaining far more than the other mailboxes");
        }
        return warnings;
    }

    private static String formatAddresses(ShardReader shard, Collection<MailboxId> ids) {
        String addresses = shard.findAccounts(List.copyOf(ids)).values().stream()
                .map(StoredAccount::address)
                .sorted()
                .limit(MAX_LISTED_ADDRESS_COUNT)
                .collect(Collectors.joining(", "));
        return ids.size() <= MAX_LISTED_ADDRESS_COUNT
                ? addresses
                : addresses + " and " + (ids.size() - MAX_LISTED_ADDRESS_COUNT) + " more";
    }
}
