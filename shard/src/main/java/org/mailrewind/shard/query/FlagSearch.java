package org.mailrewind.shard.query;

import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FindMessages;
import org.mailrewind.client.proto.FoundMessages;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Flags;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.shard.machine.Refusals;
import org.mailrewind.store.Folder;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.UidIndex;

/** One page of a FindMessages request. The folder's bitmaps answer \Seen and \Deleted without any message row. */
final class FlagSearch {
    private static final int INDEXED_FLAGS = Flags.SEEN | Flags.DELETED;
    private static final int MAX_INDEX_RANGE_COUNT = 8192;
    /** A seek costs about as much as scanning this many rows. */
    private static final int SEEK_COST_ROWS = 4;

    private final StoredMailbox mailbox;
    private final FindMessages request;
    private final Folder folder;
    private UidSet candidates;
    private long resumeUid;

    private FlagSearch(StoredMailbox mailbox, FindMessages request) {
        this.mailbox = mailbox;
        this.request = request;
        this.folder = Refusals.requireFolder(mailbox.getFolders().find(request.getFolderId()));
        this.candidates = UidSet.fromProto(request.getUids()).between(1, folder.getUidNext() - 1);
    }

    static void run(StoredMailbox mailbox, FindMessages request, MailboxResponse.Builder response) {
        FlagSearch search = new FlagSearch(mailbox, request);
        response.setFoundMessages(search.findMatches().setLastUndo(mailbox.getLastCutover()))
                .setResumeUid((int) search.resumeUid);
    }

    private FoundMessages.Builder findMatches() {
        boolean requiresDeleted = (request.getRequiredFlags() & Flags.DELETED) != 0;
        boolean requiresUnseen = (request.getExcludedFlags() & Flags.SEEN) != 0;
        if (request.getListUnshown()
                || ((request.getRequiredFlags() | request.getExcludedFlags()) & ~INDEXED_FLAGS) != 0) {
            if (requiresDeleted && isSparse(folder.getDeletedCount())) {
                applyIndex(UidIndex.DELETED, true);
            } else if (requiresUnseen && isSparse(folder.getUnseenCount())) {
                applyIndex(UidIndex.UNSEEN, true);
            }
            return scanRows();
        }
        applyIndex(requiresDeleted ? UidIndex.DELETED : UidIndex.PRESENT, true);
        if (requiresUnseen) {
            applyIndex(UidIndex.UNSEEN, true);
        }
        if ((request.getRequiredFlags() & Flags.SEEN) != 0) {
            applyIndex(UidIndex.UNSEEN, false);
        }
        if ((request.getExcludedFlags() & Flags.DELETED) != 0) {
            applyIndex(UidIndex.DELETED, false);
        }
        return FoundMessages.newBuilder().setUids(candidates.toProto());
    }

    private boolean isSparse(long matchCount) {
        return matchCount * SEEK_COST_ROWS < folder.getMessageCount();
    }

    /** Keeps the candidates whose membership in {@code index} is {@code expected}. A fragmented index ends the page. */
    private void applyIndex(UidIndex index, boolean expected) {
        if (candidates.isEmpty()) {
            return;
        }
        long lastUid = candidates.getLast(candidates.getRangeCount() - 1);
        UidSet.Builder members = new UidSet.Builder();
        int[] rangeCount = {0};
        mailbox.getFolders().visitUids(folder, index, candidates.getFirst(0), (first, last) -> {
            if (first > lastUid) {
                return false;
            }
            if (++rangeCount[0] > MAX_INDEX_RANGE_COUNT) {
                resumeUid = first;
                candidates = candidates.between(1, first - 1);
                return false;
            }
            members.addRange(first, last);
            return true;
        });
        candidates = expected ? candidates.intersect(members.build()) : candidates.subtract(members.build());
    }

    private FoundMessages.Builder scanRows() {
        UidSet.Builder matches = new UidSet.Builder();
        UidSet.Builder unshown = new UidSet.Builder();
        long scanResumeUid = MessageScan.run(mailbox, folder.getId(), candidates, message -> {
            int flags = message.flags().getSystem();
            if ((flags & request.getRequiredFlags()) == request.getRequiredFlags()
                    && (flags & request.getExcludedFlags()) == 0) {
                matches.add(message.uid());
                if (request.getListUnshown() && message.shown() == ShownLevel.SHOWN_LEVEL_NONE) {
                    unshown.add(message.uid());
                }
            }
            return true;
        });
        resumeUid = scanResumeUid != 0 ? scanResumeUid : resumeUid;
        return FoundMessages.newBuilder()
                .setUids(matches.build().toProto())
                .setUnshown(unshown.build().toProto());
    }
}
