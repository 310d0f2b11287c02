package org.mailrewind.store.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.mailrewind.replay.ReplaySource.ContentKey;

/** The keys of the emails that were created by the segment entries which a replay has read. One thread uses an instance. */
public final class ContentKeys {
    /** Bounds the contents to 1.25 MiB. The keys of further emails are read from their rows. */
    private static final int MAX_EMAIL_COUNT = 1 << 16;

    private static final int INITIAL_EMAIL_COUNT = 32;

    private final LongArrayList emailIds = new LongArrayList(INITIAL_EMAIL_COUNT);
    private final LongArrayList messageIdHashes = new LongArrayList(INITIAL_EMAIL_COUNT);
    private final IntArrayList bodySizes = new IntArrayList(INITIAL_EMAIL_COUNT);

    /** Ignores an entry that does not follow those added so far. */
    public void addEntry(SegmentEntry entry) {
        VerbOutline verb = entry.outline;
        if (verb.sizeBytes != 0
                && emailIds.size() < MAX_EMAIL_COUNT
                && (emailIds.isEmpty() || emailIds.getLong(emailIds.size() - 1) < verb.position)) {
            emailIds.add(verb.position);
            messageIdHashes.add(verb.messageIdHash);
            bodySizes.add(verb.sizeBytes - verb.headerSizeBytes);
        }
    }

    public @Nullable ContentKey findKey(long emailId) {
        int index = Arrays.binarySearch(emailIds.elements(), 0, emailIds.size(), emailId);
        return index < 0 ? null : new ContentKey(messageIdHashes.getLong(index), bodySizes.getInt(index));
    }
}
