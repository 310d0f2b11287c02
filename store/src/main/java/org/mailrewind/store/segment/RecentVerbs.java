package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a shard's latest history rows. A point read finds such a row in the memtables or the newest files, while a
 * scan would seek in every level. Thread-safe.
 */
public final class RecentVerbs {
    static final int CAPACITY = 1 << 15;

    private final long[] mailboxIds = new long[CAPACITY];
    private final long[] previousPositions = new long[CAPACITY];

    /** The known positions are those after {@code startPosition} up to {@code endPosition}. */
    private long startPosition;

    private long endPosition;

    /**
     * Adds a verb. After a rollback, {@code position} replaces the verbs from that position on.
     *
     * @param previousPosition that of the mailbox's preceding verb, or zero
     */
    public synchronized void addVerb(long position, long mailboxId, long previousPosition) {
        boolean isContiguous = position > startPosition && position <= endPosition + 1;
        startPosition = isContiguous ? Math.max(startPosition, position - CAPACITY) : position - 1;
        endPosition = position;
        mailboxIds[getSlot(position)] = mailboxId;
        previousPositions[getSlot(position)] = previousPosition;
    }

    /**
     * Returns a mailbox's positions after {@code after} up to {@code last}, in ascending order. Returns null if one is
     * unknown, or if {@code last} is not a position of that mailbox.
     */
    public synchronized long @Nullable [] findPositions(long mailboxId, long after, long last) {
        LongArrayList positions = new LongArrayList();
        for (long position = last; position > after; position = previousPositions[getSlot(position)]) {
            if (position <= startPosition || position > endPosition || mailboxIds[getSlot(position)] != mailboxId) {
                return null;
            }
            positions.add(position);
        }
        return LongArrays.reverse(positions.toLongArray());
    }

    synchronized boolean coversRange(long after, long last) {
        return after >= last || (after >= startPosition && last <= endPosition);
    }

    /** Puts each mailbox's last position within the range into {@code output}. Returns false if that is unknown. */
    synchronized boolean collectLastPositions(long after, long last, Long2LongMap output) {
        if (!coversRange(after, last)) {
            return false;
        }
        for (long position = after + 1; position <= last; position++) {
            output.put(mailboxIds[getSlot(position)], position);
        }
        return true;
    }

    private static int getSlot(long position) {
        return (int) position & (CAPACITY - 1);
    }
}
