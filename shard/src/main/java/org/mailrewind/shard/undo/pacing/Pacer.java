package org.mailrewind.shard.undo.pacing;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives undos the cores that the node's other work leaves. Thread-safe.
 *
 * <p>The workers' time is charged against one allowance, the average number of them that may run. The allowance
 * follows the CPU time of the whole process, so it also accounts for applying cutovers, and for the flushes, the garbage
 * collection and the compilation that an undo causes. It falls while clients are twice as slow as they were without an undo,
 * which covers disks and other processes, unless the workers are {@linkplain WorkerThreads#arePreemptible preemptible}. See journal/design/undo-pacer.md.
 */
public final class Pacer {
    /** What the node did during one sampling interval. */
    public record Sample(
            long durationNanos,
            long processCpuNanos,
            int coreCount,
            long requestCount,
            double latencySumMs,
            boolean areWorkersPreemptible) {}

    private static final double TARGET_UTILIZATION = 0.85;

    /** Below 1, because a cgroup's exhausted quota stops every thread, whatever its priority. */
    private static final double PREEMPTIBLE_TARGET_UTILIZATION = 0.95;

    /** The share of the cores that an undo always gets, so that it also ends on an overloaded node. */
    private static final double MIN_CORE_SHARE = 0.4;

    /** On a small node much of the charged time is spent waiting for a core, so the share alone would starve an undo. */
    private static final int MIN_THREAD_COUNT = 2;

    private static final double ALLOWANCE_GAIN = 0.5;
    private static final double ALLOWED_LATENCY_FACTOR = 2;
    private static final double ALLOWED_DELAY_MS = 2;
    private static final double DECREASE_FACTOR = 0.85;

    /** The reference latency follows about the last 50 samples without an undo. */
    private static final double REFERENCE_GAIN = 0.02;

    /** Bounds the wait after work that could not be delayed, such as a task during which writes are held. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Work is charged when its quantum ends, which a preemption or a pause can delay by about this long. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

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

    /** Notes undo work that is not charged. Charging a follower's applying would starve a slow node's own shards. */
    public synchronized void markBusy() {
        idleNanos = 0;
    }

    /** Returns whether there was undo work in the samples of the last second. */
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
        long delayNanos =
                Math.max(throttleExpiryNanos - nowNanos, -MAX_CREDIT_NANOS) + (long) (durationNanos / allowance);
        throttleExpiryNanos = nowNanos + Math.min(delayNanos, MAX_DELAY_NANOS);
        return Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
    }

    public synchronized void recordSample(Sample sample) {
        double latencyMs = sample.requestCount() == 0 ? 0 : sample.latencySumMs() / sample.requestCount();
        idleNanos = chargedNanos > 0 ? 0 : idleNanos + sample.durationNanos();
        if (!isBusy() && sample.requestCount() > 0) {
            referenceLatencyMs += REFERENCE_GAIN * (latencyMs - referenceLatencyMs);
        }
        double otherCores = (double) (sample.processCpuNanos() - chargedNanos) / sample.durationNanos();
        double utilization = sample.areWorkersPreemptible() ? PREEMPTIBLE_TARGET_UTILIZATION : TARGET_UTILIZATION;
        double next = allowance + ALLOWANCE_GAIN * (utilization * sample.coreCount() - otherCores - allowance);
        if (!sample.areWorkersPreemptible()) {
            boolean areClientsSlow =
                    isBusy() && latencyMs > referenceLatencyMs * ALLOWED_LATENCY_FACTOR + ALLOWED_DELAY_MS;
            next = Math.min(Math.min(next, sample.coreCount()), areClientsSlow ? allowance * DECREASE_FACTOR : next);
        }
        allowance =
                Math.max(next, Math.max(MIN_CORE_SHARE * sample.coreCount(), Math.min(MIN_THREAD_COUNT, workerCount)));
        chargedNanos = 0;
    }
}
