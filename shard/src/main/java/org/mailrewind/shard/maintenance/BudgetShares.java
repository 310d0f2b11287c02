package org.mailrewind.shard.maintenance;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.mailrewind.model.MailboxId;

/**
 * Divides a shard's excess over its retention budget between the mailboxes that retain far more than the others, whose own
 * windows shrink, and the shard's window.
 *
 * @param shareBytes what a mailbox may retain
 * @param excessiveBytesByMailbox the size of each mailbox that retains more
 */
record BudgetShares(long shareBytes, Map<MailboxId, Long> excessiveBytesByMailbox) {
    static final BudgetShares NONE = new BudgetShares(Long.MAX_VALUE, Map.of());

    /** No mailbox counts against the others with more than this fraction of the budget, unless it is a typical one. */
    private static final long MIN_SHARE_DIVISOR = 20;

    /** Returns the largest share that frees {@code excessBytes}, or else the smallest. */
    static BudgetShares compute(Map<MailboxId, Long> bytesByMailbox, long budgetBytes, long excessBytes) {
        long[] sizes = bytesByMailbox.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        if (sizes.length == 0) {
            return NONE;
        }
        long lowBytes = Math.max(budgetBytes / MIN_SHARE_DIVISOR, 2 * sizes[(sizes.length - 1) / 2]);
        long highBytes = sizes[sizes.length - 1];
        while (lowBytes < highBytes) {
            long middleBytes = highBytes - (highBytes - lowBytes) / 2;
            if (sumExcessBytes(LongStream.of(sizes), middleBytes) >= excessBytes) {
                lowBytes = middleBytes;
            } else {
                highBytes = middleBytes - 1;
            }
        }
        long shareBytes = lowBytes;
        return new BudgetShares(
                shareBytes,
                bytesByMailbox.entrySet().stream()
                        .filter(entry -> entry.getValue() > shareBytes)
                        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Returns the bytes above the share, which do not count against the other mailboxes. */
    long sumExcessBytes() {
        return sumExcessBytes(excessiveBytesByMailbox.values().stream().mapToLong(Long::longValue), shareBytes);
    }

    private static long sumExcessBytes(LongStream sizes, long shareBytes) {
        return sizes.map(size -> Math.max(0, size - shareBytes)).sum();
    }
}
