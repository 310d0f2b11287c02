package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.TrackedIdTable.TrackedId;

/**
 * The ids that {@code duplicate} tests have tracked on one mailbox's repaired timeline, from rules version 3. A delivery
 * that the replay filters again tracks the ids of that run, and any other those that it tracked live.
 */
final class RepairedIds {
    private static final int POSITION_SIZE_BYTES = 16;

    /** Includes the id's row in the cutover. */
    private static final int ID_SIZE_BYTES = 300;

    private final long startPosition;

    /** The deliveries whose live rows do not count. */
    private final LongSet replacedPositions = new LongOpenHashSet(0);

    private final Long2ObjectMap<TrackedId> idsByHash = new Long2ObjectOpenHashMap<>(0);

    /** @param startPosition the position after which the replay begins */
    RepairedIds(long startPosition) {
        this.startPosition = startPosition;
    }

    DuplicateTests startDelivery(StoredMailbox mailbox, DeliveryOutline delivery) {
        long position = delivery.getPosition();
        return new DuplicateTests(
                hash -> getTimeMs(hash, new TrackedIdTable(mailbox).findLatest(hash, position, this::isValid)),
                delivery.getTimeMs());
    }

    /** Drops the ids that {@code delivery} tracked live. */
    void removeLiveIds(DeliveryOutline delivery) {
        replacedPositions.add(delivery.getPosition());
    }

    void addIds(DeliveryOutline delivery, Set<Long> hashes) {
        long timeMs = delivery.getTimeMs();
        for (long hash : hashes) {
            idsByHash.put(hash, new TrackedId(hash, delivery.getPosition(), timeMs, timeMs, false));
        }
    }

    /** Returns whether the replay has left every delivery's ids as they were. */
    boolean isEmpty() {
        return replacedPositions.isEmpty() && idsByHash.isEmpty();
    }

    /** Returns a row for each id on which the timelines differ. The replay must have caught up with {@code mailbox}. */
    List<TrackedId> listCorrections(StoredMailbox mailbox) {
        List<TrackedId> corrections = new ArrayList<>();
        LongSet unstoredHashes = new LongOpenHashSet(idsByHash.keySet());
        // Of the id at the cursor: its latest row and, once found, its latest valid row.
        List<TrackedId> rows = new ArrayList<>(2);
        new TrackedIdTable(mailbox).visitRows(row -> {
            if (!rows.isEmpty() && rows.getFirst().hash() != row.hash()) {
                addCorrection(rows, corrections);
                rows.clear();
            }
            if (rows.isEmpty() || (!isValid(rows.getLast()) && isValid(row))) {
                rows.add(row);
            }
            unstoredHashes.remove(row.hash());
        });
        if (!rows.isEmpty()) {
            addCorrection(rows, corrections);
        }
        for (long hash : unstoredHashes) {
            long timeMs = getTimeMs(hash, null);
            corrections.add(new TrackedId(hash, startPosition + 1, timeMs, timeMs, true));
        }
        return corrections;
    }

    long estimateSizeBytes() {
        return (long) replacedPositions.size() * POSITION_SIZE_BYTES + (long) idsByHash.size() * ID_SIZE_BYTES;
    }

    private void addCorrection(List<TrackedId> rows, List<TrackedId> corrections) {
        TrackedId live = rows.getFirst();
        long timeMs = getTimeMs(live.hash(), isValid(rows.getLast()) ? rows.getLast() : null);
        if (timeMs != live.timeMs()) {
            long position = Math.max(live.position(), startPosition) + 1;
            corrections.add(new TrackedId(live.hash(), position, timeMs, Math.max(timeMs, live.expiryStartMs()), true));
        }
    }

    /** A cutover in the window corrected only the live timeline; the replay arrives at its result by itself. */
    private boolean isValid(TrackedId row) {
        return row.isCorrection() ? row.position() <= startPosition : !replacedPositions.contains(row.position());
    }

    private long getTimeMs(long hash, @Nullable TrackedId validRow) {
        TrackedId replayed = idsByHash.get(hash);
        TrackedId latest = validRow == null || (replayed != null && replayed.position() > validRow.position())
                ? replayed
                : validRow;
        return latest == null ? 0 : latest.timeMs();
    }
}
