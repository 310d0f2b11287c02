package org.mailrewind.shard.restore;

import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.StoredMailbox;

/** The removed emails in a range of ids, which has few enough removals for one {@link RestoreSelection}. */
final class EmailWindow {
    private final StoredMailbox mailbox;
    private final LongSet emailIds = new LongOpenHashSet();

    /** Empty if the window has every removed email. */
    private final LongSet messageIdHashes = new LongOpenHashSet(0);

    private final long nextFirstId;

    /** Takes the emails from {@code firstId} on, until they have had {@code maxRemovalCount} removals since {@code sinceMs}. */
    EmailWindow(StoredMailbox mailbox, long sinceMs, long firstId, int maxRemovalCount) {
        this.mailbox = mailbox;
        LongHeapPriorityQueue lowestIds = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
        long[] maxId = {0};
        try (HistoryCursor history =
                mailbox.getHistory().openOutlines(mailbox.getHorizon().position())) {
            history.forEachRemaining(record -> {
                if (!Verbs.isRemoval(record.getVerb()) || record.getTimeMs() < sinceMs) {
                    return;
                }
                for (MessageImages images : record.getImagesList()) {
                    if (images.getEmailId() >= firstId) {
                        maxId[0] = Math.max(maxId[0], images.getEmailId());
                        lowestIds.enqueue(images.getEmailId());
                        if (lowestIds.size() > maxRemovalCount) {
                            lowestIds.dequeueLong();
                        }
                    }
                }
            });
        }
        nextFirstId = !lowestIds.isEmpty() && lowestIds.firstLong() < maxId[0] ? lowestIds.firstLong() + 1 : 0;
        while (!lowestIds.isEmpty()) {
            emailIds.add(lowestIds.dequeueLong());
        }
        if (firstId != 0 || nextFirstId != 0) {
            emailIds.forEach(id -> messageIdHashes.add(findMessageIdHash(id)));
            messageIdHashes.remove(0);
        }
    }

    /** Returns the first id of the next window, or zero for the last one. */
    long getNextFirstId() {
        return nextFirstId;
    }

    boolean contains(long emailId) {
        return emailIds.contains(emailId);
    }

    /** Returns whether the email is in the window, or may have the bytes of one that is. */
    boolean isRelevant(long emailId) {
        return contains(emailId)
                || (!messageIdHashes.isEmpty() && messageIdHashes.contains(findMessageIdHash(emailId)));
    }

    /** Returns zero for an email without a Message-ID, and for a reclaimed one. */
    long findMessageIdHash(long emailId) {
        StoredEmail email = mailbox.getEmails().find(new EmailId(emailId));
        return email == null ? 0 : email.messageIdHash();
    }
}
