package org.mailrewind.shard.undo.pacing;

/**
 * Decides how many replay workers may run, from the mean latency of the node's client requests. The level falls
 * while they are slower than they were without an undo, whatever the cause: busy cores, caches or a disk queue. It
 * never reaches zero, so an undo also ends on a node that is slow for other reasons. One thread updates it.
 */
public final class UndoThrottle {
    public static final long INTERVAL_MS = 200;
    public static final double MIN_LEVEL = 0.25;

    private static final double ALLOWED_FACTOR = 1.25;
    private static final double ALLOWED_DELAY_MS = 1;
    private static final double DECREASE_FACTOR = 0.75;
    private static final double INCREMENT = 0.125;

    /** The reference latency follows about the last four seconds without an undo. */
    private static final double REFERENCE_GAIN = 0.05;

    private double referenceLatencyMs;
    private volatile double level = 1;

    /** Returns a value from {@link #MIN_LEVEL} to 1. */
    public double getLevel() {
        return level;
    }

    /** Records the client requests that completed during the last {@link #INTERVAL_MS}. */
    public void recordInterval(long requestCount, double totalLatencyMs, boolean undoWasRunning) {
        double latencyMs = requestCount == 0 ? 0 : totalLatencyMs / requestCount;
        if (!undoWasRunning && requestCount > 0) {
            referenceLatencyMs += REFERENCE_GAIN * (latencyMs - referenceLatencyMs);
        }
        boolean isSlow = latencyMs > referenceLatencyMs * ALLOWED_FACTOR + ALLOWED_DELAY_MS;
        level = Math.clamp(isSlow ? level * DECREASE_FACTOR : level + INCREMENT, MIN_LEVEL, 1);
    }
}
