package org.mailrewind.imap.session;

import org.mailrewind.client.UidSet;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** A mutable set of UIDs that takes at most about two bytes per UID, with rank and select for sequence numbers. */
public final class UidBitmap {
    /** The objects of one container, which the library's own figure omits, and the unused part of its array. */
    private static final int CONTAINER_OVERHEAD_BYTES = 64;

    private final RoaringBitmap bitmap = new RoaringBitmap();

    public int size() {
        return bitmap.getCardinality();
    }

    /** Returns an upper estimate of the heap that {@code sets} use. A container's array grows by doubling. */
    static long estimateBytes(UidBitmap... sets) {
        long sizeBytes = 0;
        for (UidBitmap set : sets) {
            sizeBytes += 2 * set.bitmap.getLongSizeInBytes()
                    + (long) CONTAINER_OVERHEAD_BYTES * set.bitmap.getContainerCount();
        }
        return sizeBytes;
    }

    public boolean isEmpty() {
        return bitmap.isEmpty();
    }

    public boolean contains(long uid) {
        return bitmap.contains((int) uid);
    }

    /** Returns the number of UIDs up to and including {@code uid}. */
    public long getRank(long uid) {
        return bitmap.rankLong((int) uid);
    }

    /** Returns the UID whose rank is {@code rank}, counting from 1. */
    public long getUid(long rank) {
        return Integer.toUnsignedLong(bitmap.select((int) rank - 1));
    }

    /** Returns the highest UID, or zero if there is none. */
    public long getLast() {
        return isEmpty() ? 0 : Integer.toUnsignedLong(bitmap.last());
    }

    public void add(long uid) {
        bitmap.add((int) uid);
    }

    public void remove(long uid) {
        bitmap.remove((int) uid);
    }

    public void addAll(UidSet uids) {
        for (int i = 0; i < uids.getRangeCount(); i++) {
            bitmap.add(uids.getFirst(i), uids.getLast(i) + 1);
        }
    }

    void addAll(UidBitmap other) {
        bitmap.or(other.bitmap);
    }

    public void removeAll(UidSet uids) {
        for (int i = 0; i < uids.getRangeCount(); i++) {
            bitmap.remove(uids.getFirst(i), uids.getLast(i) + 1);
        }
    }

    public void clear() {
        bitmap.clear();
    }

    /** Chooses the smallest representation and releases spare capacity. */
    public void compact() {
        bitmap.runOptimize();
        bitmap.trim();
    }

    /** The cost follows the number of ranges in {@code uids} and the size of the result. */
    public UidSet intersect(UidSet uids) {
        if (isEmpty()) {
            return UidSet.EMPTY;
        }
        UidSet.Builder result = new UidSet.Builder();
        PeekableIntIterator iterator = bitmap.getIntIterator();
        for (int i = 0; i < uids.getRangeCount() && iterator.hasNext(); i++) {
            iterator.advanceIfNeeded((int) uids.getFirst(i));
            while (iterator.hasNext() && Integer.toUnsignedLong(iterator.peekNext()) <= uids.getLast(i)) {
                result.add(Integer.toUnsignedLong(iterator.next()));
            }
        }
        return result.build();
    }

    public UidSet toUidSet() {
        return intersect(UidSet.ALL);
    }
}
