package org.mailrewind.shard.query;

import java.util.function.Predicate;
import org.mailrewind.client.UidSet;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.StoredMessage;

/** Visits the messages of a UID set in order, for a bounded time. */
final class MessageScan {
    /** A request that matches few messages still ends its page after this many rows. */
    private static final int MAX_VISITED_ROW_COUNT = 20_000;

    private final Predicate<StoredMessage> visitor;
    private int rowCount;
    private long resumeUid;

    private MessageScan(Predicate<StoredMessage> visitor) {
        this.visitor = visitor;
    }

    /**
     * Visits one page.
     *
     * @param visitor returns false to leave its message for the next page
     * @return the first UID of the next page, or zero
     */
    static long run(StoredMailbox mailbox, long folderId, UidSet uids, Predicate<StoredMessage> visitor) {
        MessageScan scan = new MessageScan(visitor);
        for (int i = 0; i < uids.getRangeCount() && scan.resumeUid == 0; i++) {
            if (++scan.rowCount > MAX_VISITED_ROW_COUNT) {
                return uids.getFirst(i);
            }
            mailbox.getMessages().visit(folderId, uids.getFirst(i), uids.getLast(i), scan::visit);
        }
        return scan.resumeUid;
    }

    private boolean visit(StoredMessage message) {
        if (++rowCount > MAX_VISITED_ROW_COUNT || !visitor.test(message)) {
            resumeUid = message.uid();
        }
        return resumeUid == 0;
    }
}
