package org.mailrewind.backup.upload;

import java.util.concurrent.TimeUnit;

/**
 * Counts the time in which a group has had a leader, on the monotonic clock. So a jump of the wall clocks neither expires an object nor
 * keeps one. Thread-safe.
 */
final class RetentionClock {
    private long baseMs;
    private long baseNanos;

    RetentionClock(long startMs) {
        resumeAt(startMs);
    }

    /** Continues from the {@code timeMs} that an earlier leader has stored. */
    synchronized void resumeAt(long timeMs) {
        baseMs = timeMs;
        baseNanos = System.nanoTime();
    }

    synchronized long readTimeMs() {
        return baseMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - baseNanos);
    }
}
