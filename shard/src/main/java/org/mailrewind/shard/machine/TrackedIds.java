package org.mailrewind.shard.machine;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.TrackedIdTable.TrackedId;

/**
 * What one filter's {@code duplicate} tests see during a run over consecutive deliveries of one mailbox: the ids that
 * were tracked live before the run's first delivery, and those that the filter has tracked since. It serves {@code
 * filter test}, and the repairs of rules versions 1 and 2. Not thread-safe.
 */
public final class TrackedIds {
    private static final int ENTRY_SIZE_BYTES = 40;
    private static final long PRESENT_TIMELINE = Long.MAX_VALUE;

    private final Long2LongMap timesMsByHash = new Long2LongOpenHashMap(0);
    private @Nullable DuplicateTests lastTests;
    private long firstPosition;
    private long initialCutover;

    /** Starts the run's next delivery. The ids before the run are those of the present timeline. */
    public DuplicateTests startDelivery(StoredMailbox mailbox, long position, long timeMs) {
        return startDelivery(mailbox, position, timeMs, PRESENT_TIMELINE);
    }

    /** Starts the run's next delivery, which followed the cutover with the number {@code lastCutover}. */
    public DuplicateTests startDelivery(StoredMailbox mailbox, long position, long timeMs, long lastCutover) {
        if (lastTests != null) {
            for (long hash : lastTests.getTrackedHashes()) {
                timesMsByHash.put(hash, lastTests.getTimeMs());
            }
        }
        if (firstPosition == 0) {
            firstPosition = position;
            initialCutover = lastCutover;
        }
        lastTests = new DuplicateTests(hash -> findTimeMs(mailbox, hash), timeMs);
        return lastTests;
    }

    public long estimateSizeBytes() {
        return (long) timesMsByHash.size() * ENTRY_SIZE_BYTES;
    }

    private long findTimeMs(StoredMailbox mailbox, long hash) {
        if (timesMsByHash.containsKey(hash)) {
            return timesMsByHash.get(hash);
        }
        TrackedIdTable table = new TrackedIdTable(mailbox);
        TrackedId row = initialCutover == PRESENT_TIMELINE
                ? table.findCorrected(hash, firstPosition)
                : table.findLive(hash, firstPosition, initialCutover);
        return row == null ? 0 : row.timeMs();
    }
}
