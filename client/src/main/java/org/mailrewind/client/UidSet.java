package org.mailrewind.client;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.mailrewind.client.proto.UidRanges;

/** An immutable set of UIDs, stored as ranges. Operations cost time in the number of ranges, not of UIDs. */
public final class UidSet {
    public static final long MAX_UID = 0xFFFF_FFFFL;
    public static final UidSet EMPTY = new UidSet(new long[0]);
    public static final UidSet ALL = ofRange(1, MAX_UID);

    /** Strictly ascending: each range's first UID, then the UID after its last. */
    private final long[] bounds;

    private UidSet(long[] bounds) {
        this.bounds = bounds;
    }

    /** Returns the set of {@code uids}, which may be in any order. */
    public static UidSet of(long... uids) {
        Builder builder = new Builder();
        Arrays.stream(uids).sorted().forEach(builder::add);
        return builder.build();
    }

    /** Returns the UIDs from {@code first} to {@code last} inclusive; empty if {@code first > last}. */
    public static UidSet ofRange(long first, long last) {
        return first > last ? EMPTY : new Builder().addRange(first, last).build();
    }

    public static UidSet fromProto(UidRanges ranges) {
        if (ranges.getBoundsCount() % 2 != 0) {
            throw new IllegalArgumentException("UID ranges have an odd bound count: " + ranges.getBoundsCount());
        }
        Builder builder = new Builder();
        for (int i = 0; i < ranges.getBoundsCount(); i += 2) {
            builder.addRange(
                    Integer.toUnsignedLong(ranges.getBounds(i)), Integer.toUnsignedLong(ranges.getBounds(i + 1)));
        }
        return builder.build();
    }

    public UidRanges toProto() {
        UidRanges.Builder ranges = UidRanges.newBuilder();
        for (int i = 0; i < getRangeCount(); i++) {
            ranges.addBounds((int) getFirst(i)).addBounds((int) getLast(i));
        }
        return ranges.build();
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public long size() {
        long size = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            size += bounds[i + 1] - bounds[i];
        }
        return size;
    }

    public int getRangeCount() {
        return bounds.length / 2;
    }

    public long getFirst(int rangeIndex) {
        return bounds[2 * rangeIndex];
    }

    public long getLast(int rangeIndex) {
        return bounds[2 * rangeIndex + 1] - 1;
    }

    public boolean contains(long uid) {
        return countBoundsUpTo(uid) % 2 == 1;
    }

    private int countBoundsUpTo(long uid) {
        int index = Arrays.binarySearch(bounds, uid);
        return index >= 0 ? index + 1 : -index - 1;
    }

    public LongStream stream() {
        return IntStream.range(0, getRangeCount())
                .asLongStream()
                .flatMap(i -> LongStream.rangeClosed(getFirst((int) i), getLast((int) i)));
    }

    /** Returns the UIDs that are not below {@code firstUid}. */
    public UidSet startingAt(long firstUid) {
        return between(firstUid, MAX_UID);
    }

    /** Returns the UIDs from {@code first} to {@code last} inclusive. The cost follows the size of the result. */
    public UidSet between(long first, long last) {
        int start = countBoundsUpTo(first) & ~1;
        int end = (countBoundsUpTo(last) + 1) & ~1;
        if (first > last || start >= end) {
            return EMPTY;
        }
        long[] result = Arrays.copyOfRange(bounds, start, end);
        result[0] = Math.max(result[0], first);
        result[result.length - 1] = Math.min(result[result.length - 1], last + 1);
        return new UidSet(result);
    }

    public UidSet union(UidSet other) {
        return combine(other, (inThis, inOther) -> inThis || inOther);
    }

    public UidSet intersect(UidSet other) {
        return combine(other, (inThis, inOther) -> inThis && inOther);
    }

    public UidSet subtract(UidSet other) {
        return combine(other, (inThis, inOther) -> inThis && !inOther);
    }

    private interface Membership {
        boolean test(boolean inThis, boolean inOther);
    }

    /** Sweeps both bound lists; an odd number of bounds passed means inside a range. */
    private UidSet combine(UidSet other, Membership membership) {
        LongArrayList result = new LongArrayList();
        int index = 0;
        int otherIndex = 0;
        while (index < bounds.length || otherIndex < other.bounds.length) {
            long bound = index < bounds.length ? bounds[index] : Long.MAX_VALUE;
            long otherBound = otherIndex < other.bounds.length ? other.bounds[otherIndex] : Long.MAX_VALUE;
            index += bound <= otherBound ? 1 : 0;
            otherIndex += otherBound <= bound ? 1 : 0;
            if (membership.test(index % 2 == 1, otherIndex % 2 == 1) != (result.size() % 2 == 1)) {
                result.add(Math.min(bound, otherBound));
            }
        }
        return new UidSet(result.toLongArray());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof UidSet set && Arrays.equals(bounds, set.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    /** Returns the IMAP sequence-set form, such as {@code 1:3,7}. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < getRangeCount(); i++) {
            text.append(i == 0 ? "" : ",").append(getFirst(i));
            if (getLast(i) != getFirst(i)) {
                text.append(':').append(getLast(i));
            }
        }
        return text.toString();
    }

    /** Collects ranges in ascending order of their first UID. Overlapping and adjacent ranges are merged. */
    public static final class Builder {
        private final LongArrayList bounds = new LongArrayList();

        public Builder add(long uid) {
            return addRange(uid, uid);
        }

        public Builder addRange(long first, long last) {
            int count = bounds.size();
            if (first < (count == 0 ? 1 : bounds.getLong(count - 2)) || first > last || last > MAX_UID) {
                throw new IllegalArgumentException("UID range " + first + ":" + last + " is invalid or out of order");
            }
            if (count > 0 && first <= bounds.getLong(count - 1)) {
                bounds.set(count - 1, Math.max(bounds.getLong(count - 1), last + 1));
            } else {
                bounds.add(first);
                bounds.add(last + 1);
            }
            return this;
        }

        public UidSet build() {
            return new UidSet(bounds.toLongArray());
        }
    }
}
