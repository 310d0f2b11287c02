package org.mailrewind.shard.query;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.proto.FolderChanges;
import org.mailrewind.client.proto.FolderSync;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.Responses;
import org.mailrewind.store.Folder;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StageSummary;
import org.mailrewind.store.StageSummary.UidSpan;
import org.mailrewind.store.StoredMailbox;

/**
 * Reads a folder's changes after a MODSEQ. One pass visits the changed UIDs in order, or all UIDs if the history cannot
 * tell. A pass that needs several pages sees several states, so another pass follows for what changed meanwhile; the
 * pages therefore add up to exactly the state of the last one.
 */
public final class ChangeQuery {
    private static final int PAGE_MESSAGE_COUNT = 4096;

    private ChangeQuery() {}

    public static FolderChanges read(@Nullable StoredMailbox mailbox, FolderSync sync) {
        Folder folder = mailbox == null || mailbox.isDeleted()
                ? null
                : mailbox.getFolders().find(sync.getFolderId());
        if (mailbox == null || folder == null) {
            return FolderChanges.getDefaultInstance();
        }
        FolderChanges.Builder changes = FolderChanges.newBuilder().setStatus(Responses.toStatus(folder));
        long modseq = Math.max(1, folder.getSharedModseq(sync.getModseq()));
        if (modseq >= folder.getHighestModseq() && !sync.getListExisting()) {
            return changes.build();
        }
        UidSet changedUids = findUidsToVisit(mailbox, folder, modseq);
        StageSummary stage = folder.findStageAfter(modseq);
        if (stage != null && changedUids != null && sync.getUid() == 0) {
            UidSet existing = MailboxQueries.listUids(mailbox.getFolders(), folder);
            changes.setAdded(existing.intersect(toUidSet(stage.added())).toProto());
        }
        long resumeUid = readPage(mailbox, folder, modseq, Integer.toUnsignedLong(sync.getUid()), changedUids, changes);
        long passModseq = sync.getUid() == 0 ? folder.getHighestModseq() : sync.getPassModseq();
        FolderSync.Builder nextPage = FolderSync.newBuilder()
                .setFolderId(folder.getId())
                .setListExisting(sync.getListExisting() || changedUids == null || stage != null);
        if (resumeUid != 0) {
            changes.setNextPage(
                    nextPage.setModseq(modseq).setUid((int) resumeUid).setPassModseq(passModseq));
        } else if (passModseq < folder.getHighestModseq()) {
            changes.setNextPage(nextPage.setModseq(passModseq));
        } else if (nextPage.getListExisting()) {
            changes.clearVanished()
                    .setExisting(MailboxQueries.listUids(mailbox.getFolders(), folder)
                            .toProto());
        }
        return changes.build();
    }

    /**
     * Like {@link #read}, for the apply thread right after a client's write. Returns null if the session has missed
     * more than the shard's last verb, because the older rows may have to come from the disk.
     */
    public static @Nullable FolderChanges readOwnChange(ShardReader shard, MailboxId id, FolderSync sync) {
        StoredMailbox mailbox = shard.findMailbox(id);
        Folder folder = mailbox == null ? null : mailbox.getFolders().find(sync.getFolderId());
        if (folder == null || sync.getListExisting() || sync.getUid() != 0) {
            return null;
        }
        long missedCount = folder.getHighestModseq() - sync.getModseq();
        boolean missedOnlyLastVerb = missedCount == 1
                && folder.getLastChangePosition() == shard.getPosition()
                && folder.findStageAfter(sync.getModseq()) == null;
        return missedCount == 0 || missedOnlyLastVerb ? read(mailbox, sync) : null;
    }

    /** Returns a superset of the existing UIDs that changed, or null if the folder must be scanned instead. */
    static @Nullable UidSet findChangedUids(StoredMailbox mailbox, Folder folder, long modseq) {
        UidSet uids = findUidsToVisit(mailbox, folder, modseq);
        StageSummary stage = folder.findStageAfter(modseq);
        return uids == null || stage == null ? uids : uids.union(toUidSet(stage.added()));
    }

    /** Leaves out the UIDs that a stage added or removed, which the folder's bitmaps give more cheaply. */
    private static @Nullable UidSet findUidsToVisit(StoredMailbox mailbox, Folder folder, long modseq) {
        long[] uids = mailbox.getHistory().findChangedUids(folder, modseq);
        if (uids == null) {
            return null;
        }
        StageSummary stage = folder.findStageAfter(modseq);
        return stage == null ? UidSet.of(uids) : UidSet.of(uids).union(toUidSet(stage.updated()));
    }

    private static UidSet toUidSet(UidSpan span) {
        return span.isEmpty() ? UidSet.EMPTY : UidSet.ofRange(span.start(), span.end() - 1);
    }

    private static long readPage(
            StoredMailbox mailbox,
            Folder folder,
            long modseq,
            long firstUid,
            @Nullable UidSet changedUids,
            FolderChanges.Builder changes) {
        UidSet candidates = (changedUids == null ? UidSet.ALL : changedUids).startingAt(firstUid);
        UidSet.Builder present = new UidSet.Builder();
        int[] pageBytes = {0};
        long resumeUid = MessageScan.run(mailbox, folder.getId(), candidates, message -> {
            if (changes.getMessagesCount() == PAGE_MESSAGE_COUNT || pageBytes[0] > MailboxQueries.MAX_CONTENT_BYTES) {
                return false;
            }
            present.add(message.uid());
            if (message.modseq() > modseq) {
                pageBytes[0] += MailboxQueries.estimateInfoBytes(message);
                changes.addMessages(Responses.toInfo(message));
            }
            return true;
        });
        if (changedUids != null) {
            UidSet visited = resumeUid == 0 ? candidates : candidates.intersect(UidSet.ofRange(1, resumeUid - 1));
            UidSet vanished = visited.subtract(present.build());
            if (!vanished.isEmpty()) {
                changes.setVanished(vanished.toProto());
            }
        }
        return resumeUid;
    }
}
