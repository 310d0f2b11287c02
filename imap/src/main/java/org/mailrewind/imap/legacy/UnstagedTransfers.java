package org.mailrewind.imap.legacy;

import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.imap.syntax.ImapException;

/** Precautions for a large COPY or MOVE on shards that neither stage pages nor accept superseding UIDs. */
public final class UnstagedTransfers {
    private UnstagedTransfers() {}

    /**
     * Refuses a COPY of {@code uids} that may take several pages, because a failure between them would leave it partial.
     * Measuring the page first is not enough: another session may add keywords before the write applies.
     */
    public static void checkCopyFitsOnePage(UidSet uids) {
        if (uids.size() > MailboxClient.MIN_PAGE_MESSAGE_COUNT) {
            throw ImapException.no("[UNAVAILABLE] Nothing was copied; copy at most "
                    + MailboxClient.MIN_PAGE_MESSAGE_COUNT
                    + " messages, or try again after the server's upgrade has finished");
        }
    }

    /** The shard would not notice a message that two requests name by different UIDs. */
    public static void checkRangeCount(UidSet uids, boolean hasRetiredUids) {
        if (hasRetiredUids && uids.getRangeCount() > MailboxClient.MAX_SELECTION_RANGE_COUNT) {
            throw ImapException.no("[LIMIT] Until the server's upgrade has finished, name at most "
                    + MailboxClient.MAX_SELECTION_RANGE_COUNT + " ranges or synchronize the folder first");
        }
    }
}
