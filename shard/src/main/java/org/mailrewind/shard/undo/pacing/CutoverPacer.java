package org.mailrewind.shard.undo.pacing;

import java.util.concurrent.TimeUnit;

/**
 * Sizes one shard's cutover commands by how long the previous ones took to apply.
 *
 * <p>A live request waits for the command that is being applied, but not for that command's round trip. So only the
 * apply time is limited. The limit grows with the round trip, because a shard has one round in flight and would
 * otherwise commit slowly over a slow network. Thread-safe.
 */
public final class CutoverPacer {
    private static final long MIN_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int ROUND_TRIP_DIVISOR = 4;

    /** The floor keeps the commit going on a shard that is slow for other reasons. */
    private static final int MIN_SIZE_BYTES = 16 * 1024;

    private static final int MAX_SIZE_BYTES = 160 * 1024;

    /** One round moves the size by this fraction of its error, so that a single stall does not reset it. */
    private static final double GAIN = 0.25;

    private int maxSizeBytes = MIN_SIZE_BYTES;

    public synchronized int getMaxRoundSizeBytes() {
        return maxSizeBytes;
    }

    /** Sizes the next round.
     * @param latencyNanos the time from proposing the round until it had applied */
    public synchronized void recordRound(int sizeBytes, long applyNanos, long latencyNanos) {
        long targetNanos =
                Math.clamp((latencyNanos - applyNanos) / ROUND_TRIP_DIVISOR, MIN_APPLY_NANOS, MAX_APPLY_NANOS);
        double idealSizeBytes = Math.min(MAX_SIZE_BYTES, (double) sizeBytes * targetNanos / Math.max(1, applyNanos));
        maxSizeBytes = (int) Math.max(MIN_SIZE_BYTES, maxSizeBytes + GAIN * (idealSizeBytes - maxSizeBytes));
    }
}
