package org.mailrewind.client;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Whether the coordinator's leader has recently reported an active undo. Thread-safe. */
final class UndoActivity {
    /** Outlasts an election. Without a leader no undo advances, so large mail must not wait for its end. */
    static final Duration REPORT_LIFETIME = Duration.ofSeconds(30);

    private final LongSupplier nanoClock;
    private volatile long expiryNanos;

    UndoActivity(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        expiryNanos = nanoClock.getAsLong();
    }

    void recordReport(boolean isActive) {
        expiryNanos = nanoClock.getAsLong() + (isActive ? REPORT_LIFETIME.toNanos() : 0);
    }

    boolean isActive() {
        return expiryNanos - nanoClock.getAsLong() > 0;
    }
}
