package org.mailrewind.shard.undo;

import org.mailrewind.shard.proto.MailboxCutover;

/**
 * Sizes one shard's cutover commands by how long the previous ones took.
 *
 * <p>A command passes through the same log and apply thread as live writes, so its latency is also theirs. The size
 * grows while commands stay close to the fastest one seen, and shrinks when they do not, whatever the cause: a cold
 * cache, a slow disk or busy cores. Thread-safe.
 */
final class CutoverPacer {
    /** What a cutover may add to the latency of a live write. */
    private static final long ALLOWED_DELAY_MS = 12;

    /** The floor keeps the commit going on a shard that is slow for other reasons. */
    private static final int MIN_COST = 24;

    private static final int MAX_COST = 1024;
    private static final int COST_INCREMENT = 4;

    /** Applying a cutover without changes, and filing a notice, each cost about as much as one change. */
    private static final int MAILBOX_COST = 2;

    private int maxBatchCost = MIN_COST;
    private long minLatencyMs = Long.MAX_VALUE;

    /** Returns the work of applying a cutover, in changed messages. */
    static int getCost(MailboxCutover cutover) {
        return MAILBOX_COST + cutover.getDiff().getChangesCount();
    }

    synchronized int getMaxBatchCost() {
        return maxBatchCost;
    }

    /** Records the time from proposing a command until it had applied. */
    synchronized void recordLatency(long latencyMs) {
        if (latencyMs < 0) {
            // The wall clock was set back.
            return;
        }
        minLatencyMs = Math.min(minLatencyMs, latencyMs);
        int cost = latencyMs > minLatencyMs + ALLOWED_DELAY_MS ? maxBatchCost * 4 / 5 : maxBatchCost + COST_INCREMENT;
        maxBatchCost = Math.clamp(cost, MIN_COST, MAX_COST);
    }
}
