package org.mailrewind.imap.session;

import java.util.function.Supplier;

/**
 * Measures how long the current session thread has occupied its carrier since its slice began. A virtual thread has no
 * processor time of its own, so each wait must pass through {@link #excludeWait}.
 */
public final class TimeSlice {
    private static final ThreadLocal<TimeSlice> CURRENT = ThreadLocal.withInitial(TimeSlice::new);

    private long startNanos = System.nanoTime();

    private TimeSlice() {}

    public static void restart() {
        CURRENT.get().startNanos = System.nanoTime();
    }

    public static long getElapsedNanos(long nowNanos) {
        return nowNanos - CURRENT.get().startNanos;
    }

    /** Returns the result of {@code wait}, whose duration does not count towards the slice. */
    public static <T> T excludeWait(Supplier<T> wait) {
        TimeSlice slice = CURRENT.get();
        long waitStartNanos = System.nanoTime();
        try {
            return wait.get();
        } finally {
            slice.startNanos += System.nanoTime() - waitStartNanos;
        }
    }

    public static void excludeWait(Runnable wait) {
        excludeWait(() -> {
            wait.run();
            return true;
        });
    }
}
