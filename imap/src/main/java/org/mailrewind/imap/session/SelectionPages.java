package org.mailrewind.imap.session;

import static org.mailrewind.imap.session.MailboxAccess.takeBatch;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.Selection;

/** Splits the selection of a write into the selections of its requests. The shard decides where each page ends. */
public final class SelectionPages {
    private final Selection selection;
    private final UidAliases aliases;
    private final UidSet commandUids;
    private UidSet uids;
    private UidSet unlistedRanges;
    private UidSet spannedUids;
    private UidSet copiedUids;
    private boolean hasStarted;

    SelectionPages(Selection selection, UidAliases aliases) {
        this.selection = selection;
        this.aliases = aliases;
        commandUids = UidSet.fromProto(selection.getUids());
        uids = commandUids;
        unlistedRanges = UidSet.fromProto(selection.getUnlistedRanges());
        spannedUids = UidSet.fromProto(selection.getSpannedUids());
        copiedUids = UidSet.fromProto(selection.getCopiedUids());
    }

    public boolean hasPage() {
        return !hasStarted || !uids.isEmpty() || !unlistedRanges.isEmpty() || !spannedUids.isEmpty();
    }

    public Selection.Builder buildPage() {
        // The shard ends its page before the end of `uids` or `unlisted_ranges` if they were cut here, and it judges
        // an unlisted range whole.
        Selection.Builder page = selection.toBuilder()
                .setResumed(hasStarted || selection.getResumed())
                .setUids(takeBatch(uids).toProto())
                .setUnlistedRanges(takeBatch(unlistedRanges).toProto())
                .clearSpannedUids();
        if (!spannedUids.isEmpty()) {
            page.setSpannedUids(takeBatch(spannedUids).toProto());
            UidSet completedUids = commandUids.subtract(uids);
            if (!completedUids.isEmpty()) {
                page.setCompletedUids(takeBatch(completedUids).toProto());
            }
        }
        if (selection.hasCopiedUids()) {
            page.setCopiedUids(takeBatch(copiedUids).toProto());
        }
        aliases.addSupersedingUids(page);
        return page;
    }

    /** Moves past what the request with {@link #buildPage} has handled. */
    public void advancePage(MailboxResponse response) {
        hasStarted = true;
        long resumeUid = MailboxAccess.getResumeUid(response, UidSet.ALL);
        uids = uids.startingAt(resumeUid);
        unlistedRanges = unlistedRanges.startingAt(resumeUid);
        if (response.getUnlistedRangeRejected()) {
            unlistedRanges = unlistedRanges.startingAt(unlistedRanges.getLast(0) + 1);
        }
        copiedUids = copiedUids.startingAt(resumeUid);
        spannedUids = spannedUids
                .subtract(takeBatch(spannedUids))
                .union(UidSet.fromProto(response.getRemainingSpannedUids()));
    }
}
