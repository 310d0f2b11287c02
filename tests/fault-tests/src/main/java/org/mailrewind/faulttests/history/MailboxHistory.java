package org.mailrewind.faulttests.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Everything that clients sent to one mailbox and received from it. Any thread may add to the collections.
 *
 * @param idleDelays periods in which a session in IDLE lacked a change that a read had shown
 */
public record MailboxHistory(
        String address,
        Map<String, EmailHistory> emailsBySubject,
        Queue<Listing> listings,
        Queue<FolderList> folderLists,
        Queue<Notice> notices,
        Queue<Notice> followUps,
        Queue<Attempt> attempts,
        Queue<Search> searches,
        Queue<SettingAccess> settingAccesses,
        Queue<Interval> idleDelays) {
    private static final int LISTING_COUNT_BEFORE_RESTORE = 20;

    public MailboxHistory(String address) {
        this(
                address,
                new ConcurrentHashMap<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>());
    }

    public void addEmail(String subject, EmailKind kind, long bodyChecksum, Write creation) {
        addEmail(subject, kind, bodyChecksum, creation, creation.outcome() == Outcome.UNKNOWN);
    }

    public void addEmail(
            String subject, EmailKind kind, long bodyChecksum, Write creation, boolean hasUnansweredAttempt) {
        emailsBySubject.put(
                subject,
                new EmailHistory(
                        subject,
                        kind,
                        bodyChecksum,
                        hasUnansweredAttempt,
                        new CopyOnWriteArrayList<>(List.of(creation))));
    }

    /**
     * Returns a record with this one's writes, and with the reads of a restored cluster as if they had been made during
     * {@code recoveryPoint}. Of its own reads it keeps the last ones before that, whose results the backup must have.
     */
    public MailboxHistory combineWithRestored(MailboxHistory restored, Interval recoveryPoint) {
        MailboxHistory combined = new MailboxHistory(address);
        combined.emailsBySubject.putAll(emailsBySubject);
        sortListingsByStart().reversed().stream()
                .filter(listing -> listing.interval().precedes(recoveryPoint))
                .limit(LISTING_COUNT_BEFORE_RESTORE)
                .forEach(combined.listings::add);
        for (Listing listing : restored.listings) {
            combined.listings.add(new Listing(
                    listing.folder(), "the restored cluster", recoveryPoint, 0, 0, true, listing.messages()));
        }
        for (FolderList list : restored.folderLists) {
            combined.folderLists.add(new FolderList("the restored cluster", recoveryPoint, list.names()));
        }
        return combined;
    }

    public List<Listing> sortListingsByStart() {
        return listings.stream()
                .sorted(Comparator.comparingLong(listing -> listing.interval().startNanos()))
                .toList();
    }
}
