package org.mailrewind.shard.undo;

/**
 * Limits the CPU time that one node's leaders make the cluster spend on applying cutovers. Unlike replay, that work
 * cannot run at a low priority, because live requests share its threads. Thread-safe.
 */
final class ApplyBudget {
    /**
     * Preparing, replicating and flushing cost about three times as much again. The share is fixed, because a leader's
     * own clients do not show when it overloads a slower follower (journal/undo-throttle.md).
     */
    private static final double CPU_SHARE = 0.11;

    /** A node applies its own leaders' commands and, as a follower, about twice as many. */
    private static final int REPLICA_COUNT = 3;

    /** The first commands of a process run in the interpreter, and must not pause the commit for long. */
    private static final long MAX_DELAY_NANOS = 100_000_000;

    private final double delayPerApplyTime;
    private long nextStartNanos;

    ApplyBudget(int coreCount, long nowNanos) {
        delayPerApplyTime = REPLICA_COUNT / (CPU_SHARE * coreCount);
        nextStartNanos = nowNanos;
    }

    /** Charges a round that began at {@code startNanos}, and returns how long its shard must wait before the next. */
    synchronized long charge(long applyNanos, long startNanos, long nowNanos) {
        long debtNanos = Math.max(nextStartNanos - nowNanos, startNanos - nowNanos);
        debtNanos = Math.min(MAX_DELAY_NANOS, debtNanos + (long) (applyNanos * delayPerApplyTime));
        nextStartNanos = nowNanos + debtNanos;
        return Math.max(0, debtNanos);
    }
}
