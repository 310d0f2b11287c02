package org.mailrewind.backup.upload;

import java.util.function.LongSupplier;

/**
 * Counts the time in which a group has had a leader, on the monotonic clock. So a jump of the wall clocks neither expires an object nor
 * keeps one. Thread-safe.
 */
final class RetentionClock {
    private final LongSupplier monotonicMs;
    private volatile long offsetMs;

    RetentionClock(LongSupplier monotonicMs, long startMs) {
        this.monotonicMs = monotonicMs;
        resumeAt(startMs);
    }

    /** Continues from the {@code timeMs} that an earlier leader has stored. */
    void resumeAt(long timeMs) {
        offsetMs = timeMs - monotonicMs.getAsLong();
    }

    long readTimeMs() {
        return offsetMs + monotonicMs.getAsLong();
    }
}
