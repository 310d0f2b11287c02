package org.mailrewind.shard.maintenance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.mailrewind.model.MailboxId;

/**
 * Divides a shard's excess over its retention budget between the mailboxes that retain far more than the others, whose own
 * windows shrink, and the shard's window.
 */
record BudgetShares(List<Share> shares) {
    static final BudgetShares NONE = new BudgetShares(List.of());

    /** No mailbox counts against the others with more than this fraction of the budget, unless it is a typical one. */
    private static final long MIN_SHARE_DIVISOR = 20;

    /** A mailbox that retains {@code sizeBytes}, and may retain only {@code allowedBytes}. */
    record Share(MailboxId mailbox, long sizeBytes, long allowedBytes) {}

    /** Takes {@code excessBytes} from the largest mailbox, and from the next only once that has the smallest share. */
    static BudgetShares compute(Map<MailboxId, Long> bytesByMailbox, long budgetBytes, long excessBytes) {
        List<Map.Entry<MailboxId, Long>> largestFirst = bytesByMailbox.entrySet().stream()
                .sorted(Map.Entry.<MailboxId, Long>comparingByValue().reversed())
                .toList();
        List<Share> shares = new ArrayList<>();
        long remainingBytes = excessBytes;
        for (Map.Entry<MailboxId, Long> mailbox : largestFirst) {
            long medianBytes = largestFirst.get(largestFirst.size() / 2).getValue();
            long minShareBytes = Math.max(budgetBytes / MIN_SHARE_DIVISOR, 2 * medianBytes);
            long freedBytes = Math.min(remainingBytes, mailbox.getValue() - minShareBytes);
            if (freedBytes <= 0) {
                break;
            }
            shares.add(new Share(mailbox.getKey(), mailbox.getValue(), mailbox.getValue() - freedBytes));
            remainingBytes -= freedBytes;
        }
        return new BudgetShares(shares);
    }

    /** Returns the bytes above the shares, which do not count against the other mailboxes. */
    long sumExcessBytes() {
        return shares.stream()
                .mapToLong(share -> share.sizeBytes() - share.allowedBytes())
                .sum();
    }
}
