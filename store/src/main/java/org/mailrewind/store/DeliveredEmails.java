package org.mailrewind.store;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** The rows of some {@linkplain StoredEmail#createInline inline} emails without their usage, in one array. A replay keeps it for the commit. */
public final class DeliveredEmails {
    // The offsets of an entry's fields after the email id.
    private static final int SIZES = 1;
    private static final int TIME = 2;
    private static final int HASH = 3;
    private static final int ENTRY_LENGTH = 4;

    private long[] entries = LongArrays.EMPTY_ARRAY;
    private int entryCount;

    /** Ignores an email that does not follow those added so far. */
    public void addEmail(long emailId, StoredEmail email) {
        int offset = entryCount * ENTRY_LENGTH;
        if (entryCount > 0 && entries[offset - ENTRY_LENGTH] >= emailId) {
            return;
        }
        entries = LongArrays.grow(entries, offset + ENTRY_LENGTH);
        entries[offset] = emailId;
        entries[offset + SIZES] = (long) email.sizeBytes() << Integer.SIZE | email.headerSizeBytes();
        entries[offset + TIME] = email.internalDateMs() << 1 | (email.hasAttachmentRow() ? 1 : 0);
        entries[offset + HASH] = email.messageIdHash();
        entryCount++;
    }

    public @Nullable StoredEmail findEmail(long emailId) {
        int low = 0;
        int high = entryCount - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int offset = middle * ENTRY_LENGTH;
            if (entries[offset] == emailId) {
                return StoredEmail.createInline(
                        (int) (entries[offset + SIZES] >>> Integer.SIZE),
                        (int) entries[offset + SIZES],
                        entries[offset + TIME] >> 1,
                        entries[offset + HASH],
                        (entries[offset + TIME] & 1) != 0);
            }
            if (entries[offset] < emailId) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }
}
