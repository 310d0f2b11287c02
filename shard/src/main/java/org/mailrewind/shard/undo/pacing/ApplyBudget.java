package org.mailrewind.shard.undo.pacing;

/**
 * Limits the CPU time that one node's leaders make the cluster spend on applying cutovers. Unlike replay, that work
 * cannot run at a low priority, because live requests share its threads. Thread-safe.
 */
public final class ApplyBudget {
    /**
     * Preparing, replicating and flushing cost about three times as much again. The share is fixed, because a leader's
     * own clients do not show when it overloads a slower follower (journal/undo-throttle.md).
     */
    private static final double CPU_SHARE = 0.10;

    /**
     * A round pays for itself and for up to two of the same size that the node applied as a follower. With no limit,
     * faster peers would use up a slow node's budget and stop its leaders.
     */
    private static final int MAX_CHARGE_FACTOR = 3;

    /** Followers apply in batches. This evens those out, and forgets what the node applied while it led no commit. */
    private static final long MAX_UNCHARGED_BYTES = 8 * 1024 * 1024;

    /** The first commands of a process run in the interpreter, and must not pause the commit for long. */
    private static final long MAX_DELAY_NANOS = 100_000_000;

    private final double delayPerApplyTime;
    private long nextStartNanos;
    private long unchargedBytes;

    public ApplyBudget(int coreCount, long nowNanos) {
        delayPerApplyTime = 1 / (CPU_SHARE * coreCount);
        nextStartNanos = nowNanos;
    }

    /** Records a command that any replica of this node has applied. */
    public synchronized void recordCommand(int sizeBytes) {
        unchargedBytes = Math.min(MAX_UNCHARGED_BYTES, unchargedBytes + sizeBytes);
    }

    /** Charges a round that began at {@code startNanos}, and returns how long its shard must wait before the next. */
    public synchronized long charge(long sizeBytes, long applyNanos, long startNanos, long nowNanos) {
        long chargedBytes = Math.clamp(unchargedBytes, sizeBytes, MAX_CHARGE_FACTOR * sizeBytes);
        unchargedBytes = Math.max(0, unchargedBytes - chargedBytes);
        long costNanos = (long) (delayPerApplyTime * applyNanos * chargedBytes / sizeBytes);
        long debtNanos = Math.max(nextStartNanos - nowNanos, startNanos - nowNanos);
        debtNanos = Math.min(MAX_DELAY_NANOS, debtNanos + costNanos);
        nextStartNanos = nowNanos + debtNanos;
        return Math.max(0, debtNanos);
    }
}
