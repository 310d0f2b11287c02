package org.mailrewind.model;

/** What incident detection counts. The constants and their order are part of the storage format. */
public enum ActivityKind {
    // The first folder of the site filter's verdict. The source of such an event is its email's Message-ID.
    INBOX,
    JUNK,
    OTHER_FOLDER,
    DISCARDED,
    // A user's correction. Its source is the mailbox.
    MOVED_OUT_OF_JUNK,
    MOVED_INTO_JUNK;

    /** A mask with this many bits is too full to bound its sources. */
    private static final int SATURATED_BIT_COUNT = 48;

    /** Below feature level 5, an email with a Message-ID could set only these bits. */
    private static final long ODD_BITS = 0xAAAA_AAAA_AAAA_AAAAL;

    @SuppressWarnings("EnumOrdinal")
    public int getIndex() {
        return ordinal();
    }

    public boolean isVerdict() {
        return compareTo(DISCARDED) <= 0;
    }

    /**
     * Keeps one email to a list, or one user who sorts a folder, from counting many times. {@code sourceMask} has one hashed bit
     * per source; the factor for verdicts allows for collisions.
     */
    public long limitCount(long count, long sourceMask) {
        int bitCount = Long.bitCount(sourceMask);
        int oddBitCount = Long.bitCount(sourceMask & ODD_BITS);
        boolean isSaturated = bitCount >= SATURATED_BIT_COUNT
                || (isVerdict() && oddBitCount >= SATURATED_BIT_COUNT / 2 && bitCount - oddBitCount < oddBitCount / 3);
        return isSaturated ? count : Math.min(count, (isVerdict() ? 2L : 1L) * bitCount);
    }
}
