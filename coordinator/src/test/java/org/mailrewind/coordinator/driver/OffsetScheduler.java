package org.mailrewind.coordinator.driver;

import java.time.Duration;

/** Adds an adjustable offset to the wall-clock time of {@code delegate}. */
final class OffsetScheduler implements Scheduler {
    private final Scheduler delegate;
    private volatile long offsetMs;

    OffsetScheduler(Scheduler delegate) {
        this.delegate = delegate;
    }

    void setOffset(Duration offset) {
        offsetMs = offset.toMillis();
    }

    @Override
    public long getTimeMs() {
        return delegate.getTimeMs() + offsetMs;
    }

    @Override
    public long getMonotonicMs() {
        return delegate.getMonotonicMs();
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        delegate.schedule(delayMs, task);
    }
}
