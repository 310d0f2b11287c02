package org.mailrewind.shard.undo.leader;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many cutover commands of a shard may be pending. The number grows with their round trip, so that slow
 * replication does not limit their rate. It shrinks while they queue on the apply thread, where live writes wait behind them.
 */
final class CommandWindow {
    static final int MIN_COMMAND_COUNT = 2;
    static final int MAX_COMMAND_COUNT = 12;

    /** About twice what applying a full command takes. */
    private static final long ROUND_TRIP_NANOS_PER_COMMAND = TimeUnit.MILLISECONDS.toNanos(4);

    private int commandCount = MIN_COMMAND_COUNT;

    int getCommandCount() {
        return commandCount;
    }

    /** @param isApplyDelayed see {@link org.mailrewind.shard.undo.worker.ShardContext#hasRecentLongBatch} */
    void onCommandApplied(long roundTripNanos, boolean isApplyDelayed) {
        long nextCount =
                Math.min(commandCount + (isApplyDelayed ? -1 : 1), roundTripNanos / ROUND_TRIP_NANOS_PER_COMMAND);
        commandCount = Math.clamp(nextCount, MIN_COMMAND_COUNT, MAX_COMMAND_COUNT);
    }
}
