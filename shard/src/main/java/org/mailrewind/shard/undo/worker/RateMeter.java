package org.mailrewind.shard.undo.worker;

import java.util.concurrent.TimeUnit;

/** Measures the rate at which work was completed in the last 0.5 to 1 s. Not thread-safe. */
public final class RateMeter {
    private static final long HALF_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The first tasks have returned by then. */
    private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private long windowStartNanos;
    private long halfStartNanos;
    private long windowWork;
    private long halfWork;

    public RateMeter(long nowNanos) {
        windowStartNanos = nowNanos;
        halfStartNanos = nowNanos;
    }

    public void addWork(long work, long nowNanos) {
        advanceWindow(nowNanos);
        windowWork += work;
        halfWork += work;
    }

    /** Returns how long {@code work} takes at the measured rate, or zero while the meter is too new to tell. */
    public long estimateMs(long work, long nowNanos) {
        advanceWindow(nowNanos);
        long windowNanos = nowNanos - windowStartNanos;
        return windowNanos < MIN_WINDOW_NANOS
                ? 0
                : work * TimeUnit.NANOSECONDS.toMillis(windowNanos) / Math.max(1, windowWork);
    }

    private void advanceWindow(long nowNanos) {
        if (nowNanos - halfStartNanos >= HALF_WINDOW_NANOS) {
            windowStartNanos = halfStartNanos;
            windowWork = halfWork;
            halfStartNanos = nowNanos;
            halfWork = 0;
        }
    }
}
