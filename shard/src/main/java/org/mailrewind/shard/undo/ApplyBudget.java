package org.mailrewind.shard.undo;

import java.util.function.DoubleSupplier;

/**
 * Limits the CPU time that one node's leaders make the cluster spend on applying cutovers. Unlike replay, that work
 * cannot run at a low priority, because live requests share its threads. Thread-safe.
 */
final class ApplyBudget {
    /**
     * The share of the cores for applying, at throttle levels 0 and 1. Preparing, replicating and flushing cost about
     * three times as much again.
     */
    private static final double MIN_CPU_SHARE = 0.12;

    private static final double MAX_CPU_SHARE = 0.32;

    /** A node applies its own leaders' commands and, as a follower, about twice as many. */
    private static final int REPLICA_COUNT = 3;

    /** A stall while a command applies is not CPU time, and must not pause the commit for long. */
    private static final long MAX_DELAY_NANOS = 100_000_000;

    private final int coreCount;
    private final DoubleSupplier throttleLevel;
    private long nextStartNanos;

    ApplyBudget(int coreCount, DoubleSupplier throttleLevel, long nowNanos) {
        this.coreCount = coreCount;
        this.throttleLevel = throttleLevel;
        nextStartNanos = nowNanos;
    }

    /** Charges a round that began at {@code startNanos}, and returns how long its shard must wait before the next. */
    synchronized long charge(long applyNanos, long startNanos, long nowNanos) {
        double cpuShare = MIN_CPU_SHARE + throttleLevel.getAsDouble() * (MAX_CPU_SHARE - MIN_CPU_SHARE);
        double delayPerApplyTime = REPLICA_COUNT / (cpuShare * coreCount);
        long debtNanos = Math.max(nextStartNanos - nowNanos, startNanos - nowNanos);
        debtNanos = Math.min(MAX_DELAY_NANOS, debtNanos + (long) (applyNanos * delayPerApplyTime));
        nextStartNanos = nowNanos + debtNanos;
        return Math.max(0, debtNanos);
    }
}
