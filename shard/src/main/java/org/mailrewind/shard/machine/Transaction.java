package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Point;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.Cutover;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.extension.ShardTransaction;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.PackedBody;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.ShardWriter;

/** Gives an extension's command access to the shard. */
final class Transaction implements ShardTransaction {
    private final ShardWriter shard;

    Transaction(ShardWriter shard) {
        this.shard = shard;
    }

    @Override
    public ShardReader getReader() {
        return shard;
    }

    @Override
    public void putRow(ByteString key, ByteString value) {
        shard.putExtensionRow(key, value);
    }

    @Override
    public void deleteRow(ByteString key) {
        shard.deleteExtensionRow(key);
    }

    @Override
    public void activateFilter(FilterScript filter) {
        shard.activateFilter(filter.getVersion(), filter.getSource());
    }

    @Override
    public long resolvePoint(Point point) {
        return Points.resolve(shard, point);
    }

    @Override
    public void pinHistory(long undo, long from, long to) {
        shard.pinHistory(undo, from, to);
    }

    @Override
    public void unpinHistory(long undo) {
        shard.unpinHistory(undo);
    }

    @Override
    public long cutOver(MailboxId id, long undo, MailboxDiff diff, @Nullable CutoverNotice notice) {
        MailboxWriter mailbox = getMailbox(id);
        mailbox.discardStage();
        return VerbLog.ofSystem(shard, mailbox)
                .apply(prepareCutover(mailbox, undo, diff, notice))
                .getPosition();
    }

    @Override
    public boolean stageChanges(
            MailboxId id,
            long undo,
            long stageId,
            MailboxDiff part,
            List<Long> withdrawnMessageIds,
            List<Long> withdrawnEmailIds) {
        return getMailbox(id).getStage().addChanges(undo, stageId, part, withdrawnMessageIds, withdrawnEmailIds);
    }

    @Override
    public boolean isStaged(MailboxId id, long messageId) {
        return getMailbox(id).getStage().contains(messageId);
    }

    @Override
    public boolean publishStage(MailboxId id, long stageId, MailboxDiff rest, @Nullable CutoverNotice notice) {
        MailboxWriter mailbox = getMailbox(id);
        long undo = mailbox.getStage().findPublishableUndo(stageId);
        if (undo != 0) {
            mailbox.publishStage(prepareCutover(mailbox, undo, rest, notice).build());
        }
        return undo != 0;
    }

    @Override
    public void discardStage(MailboxId id) {
        getMailbox(id).discardStage();
    }

    @Override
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
