package org.mailrewind.replay.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongPredicate;
import org.mailrewind.model.EmailId;
import org.mailrewind.replay.ReplaySource;

/**
 * Rule 10: finds, by Message-ID, the emails that the deletion of another edition would reinstate. It reads no row before the
 * first lookup, and none while it is empty.
 */
final class EditionIndex {
    private final LongList unreadEmailIds = new LongArrayList(0);
    private final Long2ObjectMap<LongList> emailIdsByHash = new Long2ObjectOpenHashMap<>(0);

    void addEmail(long emailId) {
        unreadEmailIds.add(emailId);
    }

    boolean isEmpty() {
        return unreadEmailIds.isEmpty() && emailIdsByHash.isEmpty();
    }

    /** Visits the emails with the Message-ID of {@code emailId}, and removes those for which {@code visitor} returns true. */
    void takeEditions(long emailId, ReplaySource source, LongPredicate visitor) {
        indexUnreadEmails(source);
        long hash = source.findMessageIdHash(new EmailId(emailId));
        LongList editionIds = emailIdsByHash.get(hash);
        if (editionIds != null && editionIds.removeIf(visitor) && editionIds.isEmpty()) {
            emailIdsByHash.remove(hash);
        }
    }

    /** Returns whether another email here has the Message-ID of {@code emailId}. */
    boolean hasOtherEdition(long emailId, ReplaySource source) {
        indexUnreadEmails(source);
        LongList editionIds = emailIdsByHash.get(source.findMessageIdHash(new EmailId(emailId)));
        return editionIds != null && (editionIds.size() > 1 || editionIds.getLong(0) != emailId);
    }

    private void indexUnreadEmails(ReplaySource source) {
        for (long unreadId : unreadEmailIds) {
            long hash = source.findMessageIdHash(new EmailId(unreadId));
            if (hash != 0) {
                emailIdsByHash.computeIfAbsent(hash, _ -> new LongArrayList(1)).add(unreadId);
            }
        }
        unreadEmailIds.clear();
    }
}
