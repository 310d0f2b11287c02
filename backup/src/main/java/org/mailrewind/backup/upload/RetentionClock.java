package org.mailrewind.backup.upload;

import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * Follows the cluster's time, but never back, and at most 1% faster than the monotonic clock. So a jump of the clocks expires
 * nothing, and time without a leader lengthens the retention for a while. Thread-safe.
 */
final class RetentionClock {
    private static final double MAX_RATE = 1.01;

    private final InstantSource clock;
    private long baseMs;
    private long baseNanos;

    RetentionClock(InstantSource clock) {
        this.clock = clock;
        resumeAt(clock.millis());
    }

    /** Continues from the {@code timeMs} that an earlier leader has stored. */
    synchronized void resumeAt(long timeMs) {
        baseMs = timeMs;
        baseNanos = System.nanoTime();
    }

    synchronized long readTimeMs() {
        long limitMs = baseMs + TimeUnit.NANOSECONDS.toMillis((long) ((System.nanoTime() - baseNanos) * MAX_RATE));
        long nowMs = clock.millis();
        if (nowMs > limitMs) {
            return limitMs;
        }
        resumeAt(Math.max(baseMs, nowMs));
        return baseMs;
    }
}
