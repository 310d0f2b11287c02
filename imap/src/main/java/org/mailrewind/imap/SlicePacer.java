package org.mailrewind.imap;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Pauses long commands between their time slices, and keeps a quarter of the carrier threads' time free of them.
 * {@link Thread#yield} is not enough: a carrier takes tasks from one queue for as long as that has any, so a thread that
 * yields gets its carrier back at once, while those in other queues wait for seconds. Thread-safe.
 */
final class SlicePacer {
    static final SlicePacer PROCESS = new SlicePacer(Runtime.getRuntime().availableProcessors(), System.nanoTime());

    /** A longer slice has mostly waited, for a disk or for the garbage collector. */
    private static final long MAX_COUNTED_SLICE_NANOS = Duration.ofMillis(10).toNanos();

    /** Long enough for the carrier to find its queue empty. */
    static final long MIN_PAUSE_NANOS = 20_000;

    private final int carrierCount;

    /** When the slices so far would have ended, had they had exactly their share of the carriers. */
    private final AtomicLong endNanos;

    SlicePacer(int carrierCount, long nowNanos) {
        this.carrierCount = carrierCount;
        endNanos = new AtomicLong(nowNanos);
    }

    /** Counts a slice that ends at {@code nowNanos}, and returns how long its thread must pause. */
    long finishSlice(long sliceNanos, long nowNanos) {
        long countedNanos = Math.min(sliceNanos, MAX_COUNTED_SLICE_NANOS);
        long startNanos = nowNanos - countedNanos;
        long shareNanos = countedNanos * 4 / (3L * carrierCount);
        long newEndNanos =
                endNanos.updateAndGet(previous -> (previous - startNanos > 0 ? previous : startNanos) + shareNanos);
        return Math.max(MIN_PAUSE_NANOS, newEndNanos - nowNanos);
    }
}
