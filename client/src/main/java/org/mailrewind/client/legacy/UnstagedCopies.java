package org.mailrewind.client.legacy;

import java.time.Duration;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.Selection;
import org.mailrewind.client.proto.UidRanges;

/** Without a stage each page of a COPY is visible at once, so the pages must outlast a failover. */
public final class UnstagedCopies {
    /** Shorter than the COPY's quota reservation. */
    public static final Duration PAGE_TIMEOUT = Duration.ofSeconds(50);

    /** The most messages that fit one page of every earlier release. */
    private static final int MAX_UNPAGED_MESSAGE_COUNT = 15;

    private UnstagedCopies() {}

    /** Returns whether {@code request} may be one of several pages of a COPY without a stage. */
    public static boolean isPage(MailboxRequest request) {
        if (!request.hasCopy() || request.getCopy().getStageId() != 0) {
            return false;
        }
        Selection selection = request.getCopy().getSelection();
        UidRanges uids = selection.getUids();
        long uidCount = 0;
        for (int index = 0; index + 1 < uids.getBoundsCount(); index += 2) {
            uidCount += Integer.toUnsignedLong(uids.getBounds(index + 1) - uids.getBounds(index)) + 1;
        }
        return selection.getResumed() || uidCount > MAX_UNPAGED_MESSAGE_COUNT;
    }
}
