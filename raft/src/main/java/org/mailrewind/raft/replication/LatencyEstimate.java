package org.mailrewind.raft.replication;

import java.util.concurrent.TimeUnit;

/** A moving average of a follower's response time, which says when to ask another follower too. Not thread-safe. */
final class LatencyEstimate {
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long MAX_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private long averageNanos;

    void record(long latencyNanos) {
        averageNanos += (Math.min(latencyNanos, MAX_HEDGE_DELAY_NANOS) - averageNanos) / 8;
    }

    long getHedgeDelayNanos() {
        return Math.clamp(2 * averageNanos, MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
    }
}
