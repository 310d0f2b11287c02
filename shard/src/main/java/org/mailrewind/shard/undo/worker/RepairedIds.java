package org.mailrewind.shard.undo.worker;

import static org.mailrewind.replay.LazyCollections.makeMutable;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.replay.DeliveryOutline;
import org.mailrewind.replay.ReplayPlan;
import org.mailrewind.shard.machine.DuplicateTests;
import org.mailrewind.shard.undo.userfilter.UserFilterReplay;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;
import org.mailrewind.store.TrackedIdTable.TrackedId;

/**
 * The ids that {@code duplicate} tests have tracked in one plan of one mailbox. A delivery
 * that the replay filters again tracks the ids of that run, and any other those that it tracked live.
 */
final class RepairedIds implements UserFilterReplay.IdTracker {

    private static final int POSITION_SIZE_BYTES = 32;
    private static final int ID_SIZE_BYTES = 80;

    private record ReplayedId(long position, long timeMs) {}

    private record RowKey(long hash, long position) {}

    private final long startPosition;

    /** A correction follows it, so that every replay which has the cutover in its window has the correction there too. */
    private final long spanStartPosition;

    /** The live rows of a user's script that do not count, although those of the site filter may. */
    private Set<RowKey> removedUserRows = Set.of();

    /** The deliveries whose live rows do not count. */
    private LongSet refilteredPositions = LongSets.EMPTY_SET;

    private LongSet discardedPositions = LongSets.EMPTY_SET;
    private Long2ObjectMap<ReplayedId> idsByHash = Long2ObjectMaps.emptyMap();

    /** @param plan the mailbox's own */
    RepairedIds(ReplayPlan plan) {
        startPosition = plan.getStartPosition();
        spanStartPosition = Math.max(startPosition, plan.findSpanStart(plan.getOpenRepair()));
    }

    @Override
    public DuplicateTests startDelivery(StoredMailbox mailbox, DeliveryOutline delivery) {
        long position = delivery.getPosition();

        return new DuplicateTests(
                hash -> findLatest(hash, new TrackedIdTable(mailbox).findLatest(hash, position, row -> isValid(row)))
                        .timeMs(),
                delivery.getTimeMs());
    }

    /** Drops the ids that {@code delivery} tracked live. */
    void removeLiveIds(DeliveryOutline delivery) {
        refilteredPositions = makeMutable(refilteredPositions);
        refilteredPositions.add(delivery.getPosition());
    }

    @Override
    public void replaceUserIds(DeliveryOutline delivery, List<Long> liveHashes, List<Long> hashes) {
        if (!hashes.equals(liveHashes) || refilteredPositions.contains(delivery.getPosition())) {
            for (long hash : liveHashes) {
                removedUserRows = makeMutable(removedUserRows);
                removedUserRows.add(new RowKey(hash, delivery.getPosition()));
            }
            addIds(delivery, hashes);
        }
    }

    void addIds(DeliveryOutline delivery, Collection<Long> hashes) {
        for (long hash : hashes) {
            idsByHash = makeMutable(idsByHash);
            idsByHash.put(hash, new ReplayedId(delivery.getPosition(), delivery.getTimeMs()));
        }
    }

    /** Notes that this timeline discards the email of {@code delivery}. */
    void markDiscarded(DeliveryOutline delivery) {
        discardedPositions = makeMutable(discardedPositions);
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
        return refilteredPositions.isEmpty() && idsByHash.isEmpty() && removedUserRows.isEmpty();
    }

    /** Returns a row, without a cutover number, for each id on which the timelines differ. The replay must have caught up with {@code mailbox}. */
    List<TrackedId> listCorrections(StoredMailbox mailbox, long undo) {
        List<TrackedId> corrections = new ArrayList<>();
        LongSet unstoredHashes = new LongOpenHashSet(idsByHash.keySet());
        // Of the id at the cursor: its latest row and, once found, its latest valid row.
        List<TrackedId> rows = new ArrayList<>(2);
        new TrackedIdTable(mailbox).visitRows(row -> {
            if (!rows.isEmpty() && rows.getFirst().hash() != row.hash()) {
                addCorrection(rows, undo, corrections);
                rows.clear();
            }
            if (rows.isEmpty() || (!isValid(rows.getLast()) && isValid(row))) {
                rows.add(row);
            }
            unstoredHashes.remove(row.hash());
        });
        if (!rows.isEmpty()) {
            addCorrection(rows, undo, corrections);
        }
        for (long hash : unstoredHashes) {
            ReplayedId id = findLatest(hash, null);
            corrections.add(
                    new TrackedId(hash, spanStartPosition + 1, id.timeMs(), id.timeMs(), undo, 0, id.position()));
        }
        return corrections;
    }

    long estimateSizeBytes() {
        return (long) (refilteredPositions.size() + discardedPositions.size()) * POSITION_SIZE_BYTES
                + ((long) idsByHash.size() + removedUserRows.size()) * ID_SIZE_BYTES;
    }

    private void addCorrection(List<TrackedId> rows, long undo, List<TrackedId> corrections) {
        TrackedId live = rows.getFirst();
        TrackedId validRow = isValid(rows.getLast()) ? rows.getLast() : null;
        ReplayedId id = findLatest(live.hash(), validRow);
        if (id.timeMs() != live.timeMs() || id.position() != live.trackingPosition()) {
            long position = Math.max(live.position(), spanStartPosition) + 1;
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
    private boolean isValid(TrackedId row) {
        return row.isCorrection()
                ? row.position() <= startPosition
                : !refilteredPositions.contains(row.position())
                        && !removedUserRows.contains(new RowKey(row.hash(), row.position()));
    }

    /** Returns the id's latest tracking in this plan. Its position and time are zero if there is none. */
    private ReplayedId findLatest(long hash, @Nullable TrackedId validRow) {
        ReplayedId replayed = idsByHash.get(hash);
        if (replayed != null && (validRow == null || replayed.position() > validRow.position())) {
            return replayed;
        }
        return validRow == null ? new ReplayedId(0, 0) : new ReplayedId(validRow.trackingPosition(), validRow.timeMs());
    }
}
