package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The Message-ID hashes in the segment entries that one mailbox's replay has read. One thread uses an instance. */
public final class MessageIdHashes {
    /** Bounds the contents to 1 MiB. The hashes of further emails are read from their rows. */
    private static final int MAX_EMAIL_COUNT = 1 << 16;

    private final LongArrayList emailIds = new LongArrayList();
    private final LongArrayList hashes = new LongArrayList();

    /** Entries must arrive in ascending order of position. */
    public void addEntry(SegmentEntry entry) {
        if (entry.getMessageIdHash() != 0 && emailIds.size() < MAX_EMAIL_COUNT) {
            emailIds.add(entry.getPosition());
            hashes.add(entry.getMessageIdHash());
        }
    }

    /** Returns zero if the hash of {@code emailId} is unknown. */
    public long findHash(long emailId) {
        int index = Arrays.binarySearch(emailIds.elements(), 0, emailIds.size(), emailId);
        return index < 0 ? 0 : hashes.getLong(index);
    }
}
