package org.mailrewind.shard.undo.rescan;

import java.util.Arrays;

/** Raises the number of concurrent scans until they queue at the scanner, which shows in their median latency. Thread-safe. */
final class ConcurrencyLimit {
    private static final int INITIAL_LIMIT = 4;
    private static final int WINDOW_SIZE = 32;

    // Multiples of the lowest median.
    private static final double RAISE_BELOW = 1.5;
    private static final double LOWER_ABOVE = 2.5;

    private final int minLimit;
    private final int maxLimit;
    private final long[] latenciesNanos = new long[WINDOW_SIZE];
    private int latencyCount;
    private long lowestMedianNanos = Long.MAX_VALUE;
    private int limit;

    ConcurrencyLimit(int maxLimit) {
        this.maxLimit = maxLimit;
        minLimit = Math.min(INITIAL_LIMIT, maxLimit);
        limit = minLimit;
    }

    synchronized int getLimit() {
        return limit;
    }

    synchronized void recordLatency(long latencyNanos) {
        latenciesNanos[latencyCount++] = latencyNanos;
        if (latencyCount < WINDOW_SIZE) {
            return;
        }
        latencyCount = 0;
        Arrays.sort(latenciesNanos);
        long medianNanos = latenciesNanos[WINDOW_SIZE / 2];
        // At the minimum, a higher latency is not this node's doing.
        lowestMedianNanos = limit == minLimit ? medianNanos : Math.min(lowestMedianNanos, medianNanos);
        if (medianNanos <= RAISE_BELOW * lowestMedianNanos) {
            limit = Math.min(maxLimit, limit + Math.ceilDiv(limit, 2));
        } else if (medianNanos > LOWER_ABOVE * lowestMedianNanos) {
            limit = Math.max(minLimit, limit * 3 / 4);
        }
    }

    synchronized void recordFailure() {
        limit = Math.max(minLimit, limit / 2);
    }
}
