package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.NoticeSettings;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.store.HeldHistory;
import org.mailrewind.store.HistoryPin;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.StoredOperation;
import org.mailrewind.store.body.PackedBody;
import org.mailrewind.store.cutover.PartApplier;

/** What an undo command can do to the shard. It is valid only while that command applies. */
public final class ShardTransaction {
    private final ShardWriter shard;

    ShardTransaction(ShardWriter shard) {
        this.shard = shard;
    }

    /** Returns the shard with this command's changes so far. Find a mailbox again after changing it. */
    public ShardReader getReader() {
        return shard;
    }

    /** Writes a row that {@link ShardReader#findExtensionRow} reads. */
    public void putRow(ByteString key, ByteString value) {
        shard.putExtensionRow(key, value);
    }

    /** Writes a row that {@link ShardReader#findExtensionRecord} reads. */
    public void putRecord(ByteString key, MessageLite record) {
        shard.putExtensionRecord(key, record);
    }

    public void deleteRow(ByteString key) {
        shard.deleteExtensionRow(key);
    }

    /** Refuses the operation's further writes, which would follow the cutover of an undo that cancels it. */
    public void stopOperation(long id) {
        StoredOperation operation = shard.getOperation(id);
        // From level 5, a purge can still be on its way to this shard.
        if (shard.getFeatureLevel()
                .isAtLeast(operation.started() ? FeatureLevel.RELEASE_0_4 : FeatureLevel.RELEASE_0_5)) {
            shard.putOperation(id, operation.finish());
        }
    }

    /** Activates a filter, unless its version is not higher than the active one. */
    public void activateFilter(FilterScript filter) {
        shard.activateFilter(
                filter.getVersion(),
                filter.getSource(),
                filter.getUndo(),
                filter.getAcceptedMs(),
                filter.getRecoveryEpoch());
    }

    /** Stores a version below the active one, unless the shard has it. */
    public void addFilter(FilterScript filter) {
        shard.addFilter(
                filter.getVersion(),
                filter.getSource(),
                filter.getUndo(),
                filter.getAcceptedMs(),
                filter.getRecoveryEpoch());
    }

    public void pinHistory(HistoryPin pin) {
        shard.pinHistory(pin);
    }

    public void holdHistory(HeldHistory hold) {
        hold.write(shard);
    }

    public void putNoticeSettings(long undo, NoticeSettings settings) {
        shard.putNoticeSettings(undo, settings);
    }

    public void unpinHistory(long id) {
        shard.unpinHistory(id);
    }

    /** Applies one part of a cutover. */
    public PartApplier.Result applyPart(MailboxId id, long undo, ByteString data) {
        return new PartApplier(shard, undo).applyPart(id, data);
    }

    /**
     * Logs a Cutover verb: applies the diff with new UIDs, MODSEQs and forwarding, and files the notice. The caller has
     * checked that the diff matches the mailbox's version.
     *
     * @param notice inline, or an upload from {@link #putUploadChunk}
     * @return the verb's position
     */
    public long cutOver(MailboxId id, long undo, MailboxDiff diff, @Nullable CutoverNotice notice) {
        MailboxWriter mailbox = getMailbox(id);
        mailbox.discardStage();
        return VerbLog.ofSystem(shard, mailbox)
                .apply(prepareCutover(mailbox, undo, diff, notice))
                .getPosition();
    }

    /**
     * Writes part of a large diff as invisible rows. A record replaces an earlier one of the same message. Any other
     * {@code stageId} of the mailbox is discarded.
     *
     * @param stageId nonzero, and unique within the mailbox
     * @param part its {@code folders} and {@code hidden_folders} are ignored
     * @param withdrawnMessageIds messages whose staged records no longer apply
     * @param withdrawnEmailIds emails whose staged discard marks no longer apply
     * @return false, with nothing staged, while the rows of an earlier stage are being cleaned up; retry shortly
     */
    public boolean stageChanges(
            MailboxId id,
            long undo,
            long stageId,
            MailboxDiff part,
            List<Long> withdrawnMessageIds,
            List<Long> withdrawnEmailIds) {
        return getMailbox(id)
                .getReleasedStage()
                .addChanges(undo, stageId, part, withdrawnMessageIds, withdrawnEmailIds);
    }

    public boolean isStaged(MailboxId id, long messageId) {
        return getMailbox(id).getReleasedStage().contains(messageId);
    }

    /**
     * Like {@link #cutOver}, with the staged records. The time does not depend on their number, except for one row
     * per 1,024 UIDs. History readers see a Cutover with the whole diff.
     *
     * @param rest the folder records and {@code deleted}
     * @return false, with nothing published, if the stage is lost or live writes have used up its reserved UIDs
     */
    public boolean publishStage(MailboxId id, long stageId, MailboxDiff rest, @Nullable CutoverNotice notice) {
        MailboxWriter mailbox = getMailbox(id);
        long undo = mailbox.getReleasedStage().findPublishableUndo(stageId);
        if (undo != 0) {
            mailbox.publishStage(prepareCutover(mailbox, undo, rest, notice).build());
        }
        return undo != 0;
    }

    /** Discards the mailbox's unpublished stage, if it has one. */
    public void discardStage(MailboxId id) {
        getMailbox(id).discardStage();
    }

    /** Writes or overwrites a chunk of an unpublished upload. Empty {@code data} removes the chunk. */
    public void putUploadChunk(MailboxId id, long uploadId, int index, ByteString data) {
        EmailCommands.putUploadChunk(getMailbox(id), uploadId, index, PackedBody.wrap(data));
    }

    private Verb.Builder prepareCutover(
            MailboxWriter mailbox, long undo, MailboxDiff diff, @Nullable CutoverNotice notice) {
        if (notice != null && notice.hasSummary()) {
            IncomingEmail.store(
                    mailbox, mailbox.getNextEmailId(), notice.getContent(), notice.getSummary(), shard.getTimeMs());
        } else if (notice != null) {
            IncomingEmail.storeNotice(mailbox, notice.getContent(), shard.getTimeMs());
        }
        return Verb.newBuilder()
                .setCutover(Cutover.newBuilder().setUndo(undo).setDiff(diff).setHasNotice(notice != null));
    }

    private MailboxWriter getMailbox(MailboxId id) {
        MailboxWriter mailbox = shard.findMailboxWriter(id);
        if (mailbox == null) {
            throw Refusals.createNoSuchMailbox("with id " + id);
        }
        return mailbox;
    }
}
