package org.mailrewind.shard.undo.leader;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many cutover commands of a shard may be pending. The number grows with their round trip, so that latency does
 * not limit their rate. It shrinks while they queue for a link or the apply thread, where live writes wait behind them.
 */
final class CommandWindow {
    static final int MIN_COMMAND_COUNT = 2;

    /** A limit of 12 tripled the client p99 on nodes that lacked CPU time (journal/design/commit-cost-0.5.0.md). */
    static final int MAX_COMMAND_COUNT = 3;

    /** About twice what applying a full command takes. */
    private static final long ROUND_TRIP_NANOS_PER_COMMAND = TimeUnit.MILLISECONDS.toNanos(4);

    /** On a saturated link, a third command lengthens the round trip by half. */
    private static final double MAX_ROUND_TRIP_FACTOR = 1.25;

    private static final double REFERENCE_GAIN = 0.25;

    private int commandCount = MIN_COMMAND_COUNT;

    /** The mean round trip with {@link #MIN_COMMAND_COUNT} pending commands, or zero before the first. */
    private double referenceNanos;

    int getCommandCount() {
        return commandCount;
    }

    /**
     * @param pendingCount the pending commands when this one was logged, including itself
     * @param isApplyDelayed see {@link org.mailrewind.shard.undo.worker.ShardContext#hasRecentLongBatch}
     */
    void onCommandApplied(long roundTripNanos, int pendingCount, boolean isApplyDelayed) {
        if (pendingCount == MIN_COMMAND_COUNT) {
            referenceNanos += (referenceNanos == 0 ? 1 : REFERENCE_GAIN) * (roundTripNanos - referenceNanos);
        }
        int nextCount = commandCount;
        if (isApplyDelayed) {
            nextCount--;
        } else if (pendingCount >= commandCount) {
            nextCount += roundTripNanos > MAX_ROUND_TRIP_FACTOR * referenceNanos ? -1 : 1;
        }
        commandCount = Math.clamp(
                Math.min(nextCount, roundTripNanos / ROUND_TRIP_NANOS_PER_COMMAND),
                MIN_COMMAND_COUNT,
                MAX_COMMAND_COUNT);
    }
}
