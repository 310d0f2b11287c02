package org.mailrewind.shard.undo.pacing;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives undos the cores that the node's other work leaves. Thread-safe.
 *
 * <p>All undo work is charged by its duration against one allowance, the average number of threads that may do such
 * work. The allowance follows the CPU time of the whole process, so it also accounts for the flushes, the garbage
 * collection and the compilation that an undo causes. It falls while clients are twice as slow as they were without an undo,
 * which covers disks and other processes. See journal/design/undo-pacer.md.
 */
public final class Pacer {
    /** What the node did during one sampling interval. */
    public record Sample(
            long durationNanos, long processCpuNanos, int coreCount, long requestCount, double latencySumMs) {}

    private static final double TARGET_UTILIZATION = 0.85;

    /** The share of the cores that an undo always gets, so that it also ends on an overloaded node. */
    private static final double MIN_CORE_SHARE = 0.4;

    private static final double ALLOWANCE_GAIN = 0.5;
    private static final double ALLOWED_LATENCY_FACTOR = 2;
    private static final double ALLOWED_DELAY_MS = 2;
    private static final double DECREASE_FACTOR = 0.85;

    /** The reference latency follows about the last 50 samples without an undo. */
    private static final double REFERENCE_GAIN = 0.02;

    /** Bounds the wait after work that could not be delayed, such as applying other leaders' cutovers. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int workerCount;
    private final LongSupplier nanoClock;
    private double allowance;
    private double referenceLatencyMs;
    private long chargedNanos;
    private long idleNanos = MAX_IDLE_NANOS;
    private long throttleExpiryNanos;

    public Pacer(int workerCount, LongSupplier nanoClock) {
        this.workerCount = workerCount;
        this.nanoClock = nanoClock;
        allowance = workerCount;
        throttleExpiryNanos = nanoClock.getAsLong();
    }

    /** Returns the share of the workers that may run, up to 1. */
    public synchronized double getLevel() {
        return Math.min(1, allowance / workerCount);
    }

    /** Returns whether work was charged in the samples of the last second. */
    public synchronized boolean isBusy() {
        return idleNanos < MAX_IDLE_NANOS;
    }

    public long getNanos() {
        return nanoClock.getAsLong();
    }

    /** Charges the work that a thread has done since {@code startNanos}. Returns how long a worker must now wait. */
    public synchronized long chargeWork(long startNanos) {
        long nowNanos = getNanos();
        long durationNanos = nowNanos - startNanos;
        chargedNanos += durationNanos;
        long delayNanos = Math.max(throttleExpiryNanos - nowNanos, -durationNanos) + (long) (durationNanos / allowance);
        throttleExpiryNanos = nowNanos + Math.min(delayNanos, MAX_DELAY_NANOS);
        return Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
    }

    public synchronized void recordSample(Sample sample) {
        double latencyMs = sample.requestCount() == 0 ? 0 : sample.latencySumMs() / sample.requestCount();
        boolean isUndoRunning = chargedNanos > 0;
        idleNanos = isUndoRunning ? 0 : idleNanos + sample.durationNanos();
        if (!isUndoRunning && sample.requestCount() > 0) {
            referenceLatencyMs += REFERENCE_GAIN * (latencyMs - referenceLatencyMs);
        }
        double otherCores = (double) (sample.processCpuNanos() - chargedNanos) / sample.durationNanos();
        double next = allowance + ALLOWANCE_GAIN * (TARGET_UTILIZATION * sample.coreCount() - otherCores - allowance);
        if (isUndoRunning && latencyMs > referenceLatencyMs * ALLOWED_LATENCY_FACTOR + ALLOWED_DELAY_MS) {
            next = Math.min(next, allowance * DECREASE_FACTOR);
        }
        allowance = Math.max(next, MIN_CORE_SHARE * sample.coreCount());
        chargedNanos = 0;
    }
}
