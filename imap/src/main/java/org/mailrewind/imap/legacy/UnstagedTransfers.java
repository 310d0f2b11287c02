package org.mailrewind.imap.legacy;

import java.util.concurrent.ThreadLocalRandom;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.Placed;
import org.mailrewind.client.proto.TransferMessages;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.ImapException;

/** Precautions for a large COPY or MOVE on shards that neither stage pages nor accept superseding UIDs. */
public final class UnstagedTransfers {
    private UnstagedTransfers() {}

    /** The shard would not notice a message that two requests name by different UIDs. */
    public static void checkRangeCount(UidSet uids, boolean hasRetiredUids) {
        if (hasRetiredUids && uids.getRangeCount() > MailboxClient.MAX_SELECTION_RANGE_COUNT) {
            throw ImapException.no("[LIMIT] Until the server's upgrade has finished, name at most "
                    + MailboxClient.MAX_SELECTION_RANGE_COUNT + " ranges or synchronize the folder first");
        }
    }

    /** Keeps a later page from exceeding the quota, if the mailbox has one. */
    public static void reserveQuota(TransferMessages.Builder copy, Session session, UidSet uids, boolean requireAll) {
        if (session.getMailbox().readAccount().getQuotaBytes() != 0) {
            copy.getReservationBuilder()
                    .setId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                    .setTotalBytes(session.getSelectedFolder().measureMessages(uids, requireAll));
        }
    }

    /** Deleting the source folder between two pages expunges the remaining messages, which a COPY leaves out. */
    public static boolean hasLostSourceFolder(Placed.Builder placed, RefusedException refusal) {
        return placed.getUidsCount() > 0 && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_FOLDER;
    }
}
