package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.TrackedIdTable.TrackedId;

/**
 * The ids that {@code duplicate} tests have tracked on one mailbox's repaired timeline, from rules version 3. A delivery
 * that the replay filters again tracks the ids of that run, and any other those that it tracked live.
 *
 * <p>Each run has an <em>end undo</em>, at whose cutover it stops counting. That is its own undo up to rules version 2,
 * whose cutovers had their undo's number and left the live ids as they were, and otherwise {@link #PERMANENT}.
 */
final class RepairedIds {
    static final long PERMANENT = Long.MAX_VALUE;

    /** A cutover number after which only the permanent runs count. */
    private static final long AFTER_ALL_CUTOVERS = PERMANENT - 1;

    private static final int POSITION_SIZE_BYTES = 32;
    private static final int ID_SIZE_BYTES = 80;

    private record ReplayedId(long position, long timeMs, long endUndo) {}

    private final long startPosition;

    /** The deliveries whose live rows do not count. */
    private final Long2LongMap endUndosByPosition = new Long2LongOpenHashMap(0);

    private final LongSet discardedPositions = new LongOpenHashSet(0);
    private final Long2ObjectMap<ReplayedId> permanentIdsByHash = new Long2ObjectOpenHashMap<>(0);
    private final Long2ObjectMap<ReplayedId> temporaryIdsByHash = new Long2ObjectOpenHashMap<>(0);

    /** @param startPosition the position after which the replay begins */
    RepairedIds(long startPosition) {
        this.startPosition = startPosition;
    }

    DuplicateTests startDelivery(StoredMailbox mailbox, DeliveryOutline delivery) {
        long position = delivery.getPosition();
        long lastCutover = delivery.getLastUndo();
        return new DuplicateTests(
                hash -> findLatest(
                                hash,
                                new TrackedIdTable(mailbox)
                                        .findLatest(hash, position, row -> isValid(row, lastCutover)),
                                lastCutover)
                        .timeMs(),
                delivery.getTimeMs());
    }

    /** Drops the ids that {@code delivery} tracked live. */
    void removeLiveIds(DeliveryOutline delivery, long endUndo) {
        endUndosByPosition.put(delivery.getPosition(), endUndo);
    }

    void addIds(DeliveryOutline delivery, Set<Long> hashes, long endUndo) {
        for (long hash : hashes) {
            (endUndo == PERMANENT ? permanentIdsByHash : temporaryIdsByHash)
                    .put(hash, new ReplayedId(delivery.getPosition(), delivery.getTimeMs(), endUndo));
        }
    }

    /** Notes that this timeline discards the email of {@code delivery}. */
    void markDiscarded(DeliveryOutline delivery) {
        discardedPositions.add(delivery.getPosition());
    }

    boolean hasDiscarded() {
        return !discardedPositions.isEmpty();
    }

    /**
     * Returns whether this timeline discards the delivery that tracked the id of {@code row}, or lacks the repair that made
     * it do so.
     */
    boolean lacksOriginal(TrackedId row, LongPredicate isReverted) {
        return discardedPositions.contains(row.trackingPosition())
                || (row.isCorrection() && isReverted.test(row.undo()));
    }

    /** Returns whether the replay has left every delivery's ids as they were. */
    boolean isEmpty() {
        return endUndosByPosition.isEmpty() && permanentIdsByHash.isEmpty();
    }

    /** Returns a row, without a cutover number, for each id on which the timelines differ. The replay must have caught up with {@code mailbox}. */
    List<TrackedId> listCorrections(StoredMailbox mailbox, long undo) {
        List<TrackedId> corrections = new ArrayList<>();
        LongSet unstoredHashes = new LongOpenHashSet(permanentIdsByHash.keySet());
        // Of the id at the cursor: its latest row and, once found, its latest valid row.
        List<TrackedId> rows = new ArrayList<>(2);
        new TrackedIdTable(mailbox).visitRows(row -> {
            if (!rows.isEmpty() && rows.getFirst().hash() != row.hash()) {
                addCorrection(rows, undo, corrections);
                rows.clear();
            }
            if (rows.isEmpty() || (!isValid(rows.getLast(), AFTER_ALL_CUTOVERS) && isValid(row, AFTER_ALL_CUTOVERS))) {
                rows.add(row);
            }
            unstoredHashes.remove(row.hash());
        });
        if (!rows.isEmpty()) {
            addCorrection(rows, undo, corrections);
        }
        for (long hash : unstoredHashes) {
            ReplayedId id = findLatest(hash, null, AFTER_ALL_CUTOVERS);
            corrections.add(new TrackedId(hash, startPosition + 1, id.timeMs(), id.timeMs(), undo, 0, id.position()));
        }
        return corrections;
    }

    long estimateSizeBytes() {
        return (long) (endUndosByPosition.size() + discardedPositions.size()) * POSITION_SIZE_BYTES
                + (long) (permanentIdsByHash.size() + temporaryIdsByHash.size()) * ID_SIZE_BYTES;
    }

    private void addCorrection(List<TrackedId> rows, long undo, List<TrackedId> corrections) {
        TrackedId live = rows.getFirst();
        TrackedId validRow = isValid(rows.getLast(), AFTER_ALL_CUTOVERS) ? rows.getLast() : null;
        ReplayedId id = findLatest(live.hash(), validRow, AFTER_ALL_CUTOVERS);
        if (id.timeMs() != live.timeMs() || id.position() != live.trackingPosition()) {
            long position = Math.max(live.position(), startPosition) + 1;
            corrections.add(new TrackedId(
                    live.hash(),
                    position,
                    id.timeMs(),
                    Math.max(id.timeMs(), live.expiryStartMs()),
                    undo,
                    0,
                    id.position()));
        }
    }

    /** A cutover in the window corrected only the live timeline; the replay arrives at its result by itself. */
    private boolean isValid(TrackedId row, long lastCutover) {
        return row.isCorrection()
                ? row.position() <= startPosition
                : endUndosByPosition.get(row.position()) <= lastCutover;
    }

    /** Returns the id's latest tracking on this timeline. Its position and time are zero if there is none. */
    private ReplayedId findLatest(long hash, @Nullable TrackedId validRow, long lastCutover) {
        long position = validRow == null ? 0 : validRow.position();
        ReplayedId latest = validRow == null
                ? new ReplayedId(0, 0, PERMANENT)
                : new ReplayedId(validRow.trackingPosition(), validRow.timeMs(), PERMANENT);
        for (Long2ObjectMap<ReplayedId> idsByHash : List.of(permanentIdsByHash, temporaryIdsByHash)) {
            ReplayedId replayed = idsByHash.get(hash);
            if (replayed != null && replayed.endUndo() > lastCutover && replayed.position() > position) {
                position = replayed.position();
                latest = replayed;
            }
        }
        return latest;
    }
}
