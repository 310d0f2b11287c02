package org.mailrewind.store;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.mailrewind.model.MailboxId;

/** The shard positions at which this replica last wrote the heads of its recently written mailboxes. Not replicated. */
final class RecentWrites {
    /** Far above the number of mailboxes written between building a cutover and applying it. */
    private static final int GENERATION_SIZE = 12_000;

    private Long2LongMap current = new Long2LongOpenHashMap();
    private Long2LongMap previous = new Long2LongOpenHashMap();

    // Upper bounds of the positions in each generation, and of all that neither has.
    private long currentBound;
    private long previousBound;
    private long forgottenBound;

    RecentWrites(long position) {
        currentBound = position;
        previousBound = position;
        forgottenBound = position;
    }

    void addWrite(MailboxId id, long position) {
        if (current.size() == GENERATION_SIZE) {
            forgottenBound = previousBound;
            previousBound = currentBound;
            previous = current;
            current = new Long2LongOpenHashMap();
        }
        // A rollback can lower the shard's position.
        currentBound = Math.max(currentBound, position);
        current.put(id.value(), currentBound);
    }

    /** Returns a position that no write of the mailbox's head came after. */
    long getPositionBound(MailboxId id) {
        long position = current.getOrDefault(id.value(), -1);
        return position >= 0 ? position : previous.getOrDefault(id.value(), forgottenBound);
    }
}
