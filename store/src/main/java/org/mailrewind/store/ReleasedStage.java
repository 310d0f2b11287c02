package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeKind;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.ShownLevel;
import org.mailrewind.store.StageHeader.StagedFolder;
import org.mailrewind.store.StageSummary.UidSpan;
import org.mailrewind.store.StoredEmail.Usage;
import org.mailrewind.store.kv.Rows;

/**
 * Applies the staging commands in logs of release 0.1.0. It is frozen: it must write exactly that release's rows, and
 * it runs only at feature level {@code RELEASE_0_1}. {@link PartBuilder} stages cutovers now.
 *
 * <p>The commands hold change records, not rows, and a live write to a staged message computes its rows again.
 */
public final class ReleasedStage {
    /** The UIDs and MODSEQs that a folder's live writes can use while a stage is open. */
    private static final long RESERVED_UID_COUNT = 1 << 18;

    private static final long RESERVED_MODSEQ_COUNT = 1 << 24;

    private final ShardWriter shard;
    private final MailboxWriter live;
    private final Rows rows;
    private final MailboxId id;
    private final StageHeader header;
    private final OverlayRows overlay;
    private final MessageTable stagedMessages;
    private final EmailTable stagedEmails;
    private final ReleasedStageChunks chunks;
    private final Placer placer;

    ReleasedStage(ShardWriter shard, MailboxWriter live) {
        this.shard = shard;
        this.placer = new Placer();
        this.live = live;
        rows = shard.rows;
        id = live.id;
        header = live.getOverlay().header;
        overlay = new OverlayRows(rows, false);
        stagedMessages = new MessageTable(overlay, id);
        stagedEmails = new EmailTable(overlay, id);
        chunks = new ReleasedStageChunks(rows, id);
    }

    /**
     * Stages or replaces the message and discard records of {@code part}, after withdrawing others. Any other stage is
     * discarded; the changes of a discarded one are ignored.
     *
     * @return false, with nothing staged, while an earlier stage is being settled
     */
    public boolean addChanges(
            long undo, long stageId, MailboxDiff part, List<Long> withdrawnMessageIds, List<Long> withdrawnEmailIds) {
        if (header.undo == undo && header.discardedIds.contains(stageId)) {
            return true;
        }
        if (!open(undo, stageId)) {
            return false;
        }
        withdrawnMessageIds.forEach(this::withdrawMessage);
        withdrawnEmailIds.forEach(this::withdrawDiscardMark);
        // A deleted mailbox's contents stay as they are, so its records have no rows.
        for (ChangeRecord change : part.getChangesList()) {
            putRecord(change, MailboxDiff.newBuilder().addChanges(change).setDeleted(part.getDeleted()));
        }
        for (ChangeRecord change : part.getHiddenChangesList()) {
            putRecord(change, MailboxDiff.newBuilder().addHiddenChanges(change).setDeleted(part.getDeleted()));
        }
        for (long emailId : part.getDiscardedEmailsList()) {
            putDiscardMark(emailId, MailboxDiff.newBuilder().addDiscardedEmails(emailId), part.getDeleted());
        }
        for (long emailId : part.getUndiscardedEmailsList()) {
            putDiscardMark(emailId, MailboxDiff.newBuilder().addUndiscardedEmails(emailId), part.getDeleted());
        }
        live.flush();
        return true;
    }

    private boolean open(long undo, long stageId) {
        if (header.undo != undo || header.stageId != stageId) {
            live.discardStage();
        }
        if (!live.hasOverlay()) {
            live.getOverlay().open(undo, stageId);
        }
        return isOpen();
    }

    private boolean isOpen() {
        return live.getOverlay().isOpen();
    }

    public boolean contains(long messageId) {
        return isOpen() && getRecords().find(StagedRecords.MESSAGE, messageId) != null;
    }

    /** Returns the stage's undo, or zero if it is not open or live writes have reached what it reserved. */
    public long findPublishableUndo(long stageId) {
        if (!isOpen() || header.stageId != stageId) {
            return 0;
        }
        for (Map.Entry<Long, StagedFolder> entry : header.folders.entrySet()) {
            Folder folder = live.folders.find(entry.getKey());
            StagedFolder staged = entry.getValue();
            // Once a later stage has replaced its summary, only a large MODSEQ jump makes clients scan the folder.
            if (folder != null
                    && (folder.highestModseq + HistoryTable.MAX_FOLLOWED_LINK_COUNT >= staged.modseq
                            || (staged.uidNext > staged.firstUid && folder.uidNext > staged.firstUid))) {
                return 0;
            }
        }
        return header.undo;
    }

    /** Makes the overlay visible and updates the existing folders. The Cutover verb then creates the others. */
    long publish() {
        live.getOverlay().publish();
        shard.counters.retainedBytes += header.addedRetainedBytes;
        for (long folderId : List.copyOf(header.folders.keySet())) {
            Folder folder = live.folders.find(folderId);
            if (folder != null) {
                publishFolder(folder);
            }
        }
        return header.stageId;
    }

    /** Returns the id under which the stage has filed messages for a folder, or zero. */
    long findFolderId(String name) {
        return header.folders.entrySet().stream()
                .filter(entry -> entry.getValue().name.equals(name))
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    void publishFolder(Folder folder) {
        StagedFolder staged = Objects.requireNonNull(header.folders.remove(folder.id));
        int countBefore = folder.messageCount;
        long previousModseq = folder.highestModseq;
        UidSpan updated = chunks.publish(live.folders, folder);
        folder.sizeBytes += staged.addedBytes;
        folder.uidNext = staged.uidNext > staged.firstUid ? staged.uidNext : folder.uidNext;
        folder.hasRedirects |= staged.hasRedirects;
        folder.keywordFree = false;
        folder.highestModseq = staged.modseq;
        folder.lastStage = new StageSummary(
                previousModseq,
                live.getVerbModseq(folder),
                new UidSpan(staged.firstUid, staged.uidNext),
                updated,
                true);
        live.folders.markDirty(folder);
        live.head.messageCount += folder.messageCount - countBefore;
        live.head.usedBytes += staged.addedBytes;
    }

    /** Ends the Cutover verb. A folder that it did not create must not have kept a staged message. */
    void finishPublishing() {
        header.folders.values().forEach(staged -> {
            if (staged.addedBytes != 0) {
                throw new IllegalStateException(
                        "the cutover stages messages in " + staged.name + " but does not create it");
            }
        });
        header.folders.clear();
    }

    /** Runs a live write to a message between withdrawing its staged rows and computing them again. */
    void restageAround(MessageId messageId, Runnable liveWrite) {
        MailboxDiff record = getRecords().find(StagedRecords.MESSAGE, messageId.value());
        if (record == null || record.getDeleted()) {
            liveWrite.run();
            return;
        }
        revertRows(messageId);
        liveWrite.run();
        writeRows(record.getChangesCount() > 0 ? record.getChanges(0) : record.getHiddenChanges(0));
    }

    /** Repeats a live change of an email's usage in the overlay. Such changes commute with the staged ones. */
    void mirrorUsage(EmailId emailId, UnaryOperator<Usage> change, long liveAddedBytes) {
        if (overlay.contains(Keys.of(id, Keys.EMAIL, emailId.value()))) {
            header.addedRetainedBytes += stagedEmails.updateUsage(emailId, change) - liveAddedBytes;
        }
    }

    void flush() {
        chunks.flush();
    }

    private void putRecord(ChangeRecord change, MailboxDiff.Builder record) {
        withdrawMessage(change.getMessageId());
        getRecords().put(StagedRecords.MESSAGE, change.getMessageId(), record, shard.getPosition());
        if (!record.getDeleted()) {
            writeRows(change);
        }
    }

    private void withdrawMessage(long messageId) {
        MailboxDiff record = getRecords().find(StagedRecords.MESSAGE, messageId);
        if (record != null) {
            getRecords().delete(StagedRecords.MESSAGE, messageId);
            if (!record.getDeleted()) {
                revertRows(new MessageId(messageId));
            }
        }
    }

    private void putDiscardMark(long emailId, MailboxDiff.Builder record, boolean mailboxDeleted) {
        getRecords().put(StagedRecords.EMAIL, emailId, record, shard.getPosition());
        if (!mailboxDeleted) {
            stagedEmails.updateUsage(
                    new EmailId(emailId), EmailTable.setDiscarded(record.getDiscardedEmailsCount() > 0));
        }
    }

    private void withdrawDiscardMark(long id) {
        EmailId emailId = new EmailId(id);
        getRecords().delete(StagedRecords.EMAIL, id);
        stagedEmails.updateUsage(emailId, EmailTable.setDiscarded(live.isDiscarded(emailId)));
    }

    private void writeRows(ChangeRecord change) {
        StoredMessage before = live.messages.find(new MessageId(change.getMessageId()));
        StoredMessage after = null;
        if (change.hasAfter()) {
            Message message = Message.fromImage(change.getMessageId(), change.getEmailId(), change.getAfter());
            after = placer.place(before, message, stagedEmails);
            if (change.getKind() == ChangeKind.CHANGE_KIND_RESTORED) {
                after = after.withShown(ShownLevel.SHOWN_LEVEL_NONE);
            }
            for (String keyword : after.flags().getKeywordsList()) {
                FolderTable.putKeyword(overlay, id, after.folderId(), keyword);
            }
        }
        stagedMessages.replace(before, after);
        updateTotals(before, after, true);
    }

    private void revertRows(MessageId messageId) {
        StoredMessage before = live.messages.find(messageId);
        StoredMessage after = stagedMessages.find(messageId);
        updateTotals(before, after, false);
        overlay.revert(STATE, Keys.of(id, Keys.LOCATION, messageId.value()));
        if (before != null) {
            overlay.revert(STATE, MessageTable.getMessageKey(id, before));
            overlay.revert(STATE, Keys.of(id, Keys.UID_REDIRECT, before.folderId(), before.uid()));
        }
        if (after != null) {
            overlay.revert(STATE, MessageTable.getMessageKey(id, after));
        }
    }

    /** Adds one message's change to, or removes it from, the indexes, the sizes and its email's usage. */
    private void updateTotals(@Nullable StoredMessage before, @Nullable StoredMessage after, boolean staged) {
        long sign = staged ? 1 : -1;
        if (before != null) {
            chunks.setRemoved(before, staged);
            getStagedFolder(before.folderId()).addedBytes -= sign * before.sizeBytes();
        }
        if (after != null) {
            chunks.setAdded(after, staged);
            getStagedFolder(after.folderId()).addedBytes += sign * after.sizeBytes();
        }
        StoredMessage only = before == null ? after : after == null ? before : null;
        if (only != null) {
            // The undo's pin keeps the horizon from stopping between this position and the publishing one.
            UnaryOperator<Usage> change = (before == null) == staged
                    ? EmailTable.addMessage(only.id())
                    : EmailTable.removeMessage(only.id(), shard.getPosition() + 1);
            header.addedRetainedBytes += stagedEmails.updateUsage(only.emailId(), change);
        }
    }

    private StagedFolder getStagedFolder(long folderId) {
        return header.folders.computeIfAbsent(folderId, _ -> {
            Folder folder = live.folders.get(folderId);
            return createStagedFolder(
                    folder.name, folder.uidNext + RESERVED_UID_COUNT, folder.highestModseq + RESERVED_MODSEQ_COUNT);
        });
    }

    private static StagedFolder createStagedFolder(String name, long firstUid, long modseq) {
        StagedFolder folder = new StagedFolder();
        folder.name = name;
        folder.firstUid = firstUid;
        folder.uidNext = firstUid;
        folder.modseq = modseq;
        return folder;
    }

    private StagedRecords getRecords() {
        return new StagedRecords(rows, id, header.stageId);
    }

    private final class Placer extends MessagePlacer {
        Placer() {
            super(shard);
        }

        @Override
        protected long getFolderId(String name) {
            Folder folder = live.folders.find(name);
            long folderId = folder != null ? folder.id : findFolderId(name);
            if (folderId == 0) {
                folderId = live.head.nextFolderId++;
                header.folders.put(folderId, createStagedFolder(name, 1, RESERVED_MODSEQ_COUNT));
            }
            return folderId;
        }

        @Override
        protected long allocateUid(long folderId) {
            return getStagedFolder(folderId).uidNext++;
        }

        @Override
        protected long getModseq(long folderId) {
            return getStagedFolder(folderId).modseq;
        }

        @Override
        protected Arrival getArrival() {
            return shard.getArrival();
        }

        @Override
        protected long getCutoverNumber() {
            return header.undo;
        }

        @Override
        protected long getGuardUndo(EmailId emailId) {
            return header.undo;
        }

        @Override
        protected boolean isForwarded(StoredMessage message) {
            return false;
        }

        @Override
        protected void forwardUid(StoredMessage message, UidRedirect.State state) {
            StagedFolder folder = getStagedFolder(message.folderId());
            folder.hasRedirects = true;
            stagedMessages.putRedirect(
                    message.folderId(),
                    new UidRedirect(
                            message.uid(),
                            shard.getTimeMs(),
                            message.id(),
                            header.undo,
                            header.undo,
                            folder.name,
                            folder.modseq,
                            state,
                            isLegacy()));
        }
    }
}
