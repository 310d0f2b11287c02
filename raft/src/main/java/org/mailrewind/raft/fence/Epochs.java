package org.mailrewind.raft.fence;

import java.util.concurrent.ThreadLocalRandom;

/**
 * The upper 32 bits of a term are its <em>epoch</em>, which names a history and changes only in a forced recovery. It
 * consists of the number of recoveries and 16 random bits, because survivors that cannot reach each other may both be
 * recovered. Release 0.2.0 stored the number alone.
 */
public final class Epochs {
    /** Keeps a resumed majority from reusing terms that only the missing voter knows, if a disk was restored after all. */
    public static final int SKIPPED_TERMS_AT_RESUME = 1 << 16;

    private static final int EPOCH_SHIFT = 32;
    private static final int RANDOM_BITS = 16;

    private Epochs() {}

    public static long getEpoch(long term) {
        return term >> EPOCH_SHIFT;
    }

    public static boolean isSameEpoch(long term, long otherTerm) {
        return getEpoch(term) == getEpoch(otherTerm);
    }

    /** Returns the highest term of the epoch of {@code term}, which no election reaches. */
    public static long getLastTerm(long term) {
        return ((getEpoch(term) + 1) << EPOCH_SHIFT) - 1;
    }

    /** Returns the number of forced recoveries that preceded {@code term}. */
    public static long countRecoveries(long term) {
        long epoch = getEpoch(term);
        return epoch >> RANDOM_BITS == 0 ? epoch : epoch >> RANDOM_BITS;
    }

    /** Returns the first term of a new epoch that follows that of {@code term}. */
    public static long createFirstTerm(long term) {
        return createFirstTerm(term, 0);
    }

    /**
     * Like {@link #createFirstTerm(long)}, but the epoch also exceeds that of {@code conflictingTerm}, a term of another
     * history. It counts that history's recoveries only if the random bits do not suffice, since they have left no gap here.
     */
    public static long createFirstTerm(long term, long conflictingTerm) {
        long minEpoch = Math.max((countRecoveries(term) + 1) << RANDOM_BITS, getEpoch(conflictingTerm) + 1);
        long maxEpoch = minEpoch | ((1 << RANDOM_BITS) - 1);
        return ThreadLocalRandom.current().nextLong(minEpoch, maxEpoch + 1) << EPOCH_SHIFT;
    }

    /**
     * Returns whether a forced recovery lies between the two terms. One of release 0.2.0 does not count: clients have
     * long adopted the identifiers that followed it.
     */
    public static boolean isRecoveryBetween(long earlierTerm, long term) {
        return !isSameEpoch(earlierTerm, term) && getEpoch(term) >> RANDOM_BITS != 0;
    }

    /** Returns whether the group may have continued without acknowledged entries between the two terms. */
    public static boolean isGapBetween(long earlierTerm, long term) {
        return isRecoveryBetween(earlierTerm, term)
                || (int) earlierTerm / SKIPPED_TERMS_AT_RESUME != (int) term / SKIPPED_TERMS_AT_RESUME;
    }
}
