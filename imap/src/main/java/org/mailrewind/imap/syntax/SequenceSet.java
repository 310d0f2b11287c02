package org.mailrewind.imap.syntax;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.mailrewind.client.UidSet;

/**
 * A set of sequence numbers or UIDs as the client wrote it. Single numbers stay apart from ranges, because only they
 * always name a UID that a cutover retired.
 *
 * @param ranges the ranges without {@code *}
 * @param starBounds the numbers that are paired with {@code *} in a range
 * @param hasStar whether {@code *} occurs, alone or in a range
 * @param hasSavedResult whether {@code $} occurs (RFC 5182)
 */
public record SequenceSet(UidSet singles, UidSet ranges, UidSet starBounds, boolean hasStar, boolean hasSavedResult) {
    /** The set {@code $}. */
    public static final SequenceSet SAVED_RESULT =
            new SequenceSet(UidSet.EMPTY, UidSet.EMPTY, UidSet.EMPTY, false, true);

    private static final long STAR = 0;

    public static SequenceSet parse(CommandReader reader) {
        List<long[]> singles = new ArrayList<>();
        List<long[]> ranges = new ArrayList<>();
        List<long[]> starBounds = new ArrayList<>();
        boolean hasStar = false;
        boolean hasSavedResult = false;
        do {
            if (reader.accept('$')) {
                hasSavedResult = true;
                continue;
            }
            long first = readBound(reader);
            long second = reader.accept(':') ? readBound(reader) : first;
            long low = Math.min(first, second);
            long high = Math.max(first, second);
            if (low != STAR) {
                (low == high ? singles : ranges).add(new long[] {low, high});
            } else if (high != STAR) {
                starBounds.add(new long[] {high, high});
            }
            hasStar |= low == STAR;
        } while (reader.accept(','));
        return new SequenceSet(merge(singles), merge(ranges), merge(starBounds), hasStar, hasSavedResult);
    }

    /** Returns whether {@code *} occurs, but in no range with a number. */
    public boolean hasLoneStar() {
        return hasStar && starBounds.isEmpty();
    }

    /** Returns the highest number that is paired with {@code *}: {@code MAX_UID} for a lone one, and zero without one. */
    public long getMaxStarBound() {
        if (starBounds.isEmpty()) {
            return hasStar ? UidSet.MAX_UID : 0;
        }
        return starBounds.getLast(starBounds.getRangeCount() - 1);
    }

    public SequenceSet withoutSavedResult() {
        return new SequenceSet(singles, ranges, starBounds, hasStar, false);
    }

    public SequenceSet withoutStar() {
        return new SequenceSet(singles, ranges, UidSet.EMPTY, false, hasSavedResult);
    }

    /** Returns the numbers in the set, other than the saved result, given the value of {@code *} (zero if none). */
    public UidSet resolve(long star) {
        UidSet numbers = singles.union(ranges);
        if (!hasStar || star == 0) {
            return numbers;
        }
        UidSet bounds = starBounds.union(UidSet.of(star));
        return numbers.union(UidSet.ofRange(bounds.getFirst(0), bounds.getLast(bounds.getRangeCount() - 1)));
    }

    private static long readBound(CommandReader reader) {
        return reader.accept('*') ? STAR : reader.readNumber(1, UidSet.MAX_UID);
    }

    private static UidSet merge(List<long[]> ranges) {
        ranges.sort(Comparator.comparingLong(range -> range[0]));
        UidSet.Builder set = new UidSet.Builder();
        ranges.forEach(range -> set.addRange(range[0], range[1]));
        return set.build();
    }
}
