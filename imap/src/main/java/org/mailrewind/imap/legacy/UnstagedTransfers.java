package org.mailrewind.imap.legacy;

import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.syntax.ImapException;
import org.mailrewind.model.FeatureLevel;

/** Precautions for a large COPY or MOVE on shards that neither stage pages nor accept superseding UIDs. */
public final class UnstagedTransfers {
    private UnstagedTransfers() {}

    /** Refuses a COPY of {@code selection} that takes several pages, because a failure between them would leave it partial. */
    public static void checkCopyFitsOnePage(Session session, Selection selection) {
        long uidCount = UidSet.fromProto(selection.getUids()).size();
        boolean mayExceedPage = uidCount > MailboxClient.MIN_PAGE_MESSAGE_COUNT
                || selection.getUnlistedRanges().getBoundsCount() > 0;
        if (uidCount > MailboxClient.PAGE_MESSAGE_COUNT
                || isTruncated(selection)
                || (mayExceedPage && hasSecondPage(session, selection))) {
            throw ImapException.no(
                    "[UNAVAILABLE] Nothing was copied; copy fewer messages, or try again after the server's upgrade has finished");
        }
    }

    /** Returns whether the shard would end the page early because {@code selection} has too many ranges. */
    private static boolean isTruncated(Selection selection) {
        int boundCount = selection.getUnlistedRanges().getBoundsCount();
        return boundCount > 0
                && Math.max(boundCount, selection.getSpannedUids().getBoundsCount())
                        > 2 * MailboxClient.MAX_SELECTION_RANGE_COUNT;
    }

    /** Keywords and forwarded messages also fill a page. A leader of release 0.1.0 cannot measure one. */
    private static boolean hasSecondPage(Session session, Selection selection) {
        return session.getServices().client().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)
                && session.getMailbox()
                                .read(MailboxRequest.newBuilder()
                                        .setMeasureMessages(
                                                selection.toBuilder().clearSpannedUids()))
                                .getResumeUid()
                        != 0;
    }

    /** The shard would not notice a message that two requests name by different UIDs. */
    public static void checkRangeCount(UidSet uids, boolean hasRetiredUids) {
        if (hasRetiredUids && uids.getRangeCount() > MailboxClient.MAX_SELECTION_RANGE_COUNT) {
            throw ImapException.no("[LIMIT] Until the server's upgrade has finished, name at most "
                    + MailboxClient.MAX_SELECTION_RANGE_COUNT + " ranges or synchronize the folder first");
        }
    }
}
