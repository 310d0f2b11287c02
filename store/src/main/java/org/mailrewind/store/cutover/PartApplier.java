package org.mailrewind.store.cutover;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.ExpiryPolicy;
import org.mailrewind.store.Keys;
import org.mailrewind.store.MailboxHead;
import org.mailrewind.store.MailboxWriter;
import org.mailrewind.store.Overlay;
import org.mailrewind.store.ShardWriter;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.legacy.GuardAdoption;

/** Checks an {@link EncodedPart} and copies its rows. A part that is repeated or arrives late changes nothing visible. */
public final class PartApplier {
    public enum Result {
        /** This part has cut the mailbox over, and nothing remains to be done. */
        COMPLETED,
        /** This part has cut the mailbox over. Its overlay remains to be folded. */
        PUBLISHED,
        /** An earlier part has cut the mailbox over, and nothing remains to be done. */
        SETTLED,
        /** The cutover needs another part. */
        INCOMPLETE,
        /** The mailbox was written after the part had been computed. */
        STALE
    }

    private final ShardWriter shard;
    private final long undo;

    public PartApplier(ShardWriter shard, long undo) {
        this.shard = shard;
        this.undo = undo;
    }

    public Result applyPart(MailboxId id, ByteString data) {
        Decoder in = new Decoder(data.toByteArray());
        int type = in.readByte();
        long stageId = in.readVarint();
        if (type == EncodedPart.TYPE_SETTLE) {
            return settleOverlay(id, stageId);
        }
        if (type == EncodedPart.TYPE_ADOPT_GUARDS) {
            return adoptGuards(id);
        }
        int partIndex = in.readInt();
        long writeCount = in.readVarint();
        long viewPosition = in.readVarint();
        if (stageId != 0) {
            return stageRows(id, stageId, partIndex, type == EncodedPart.TYPE_SEALED, writeCount, in);
        }
        // Replicas can differ in whether they need the read, but not in the result.
        if (shard.mayHaveWrittenSince(id, viewPosition)) {
            MailboxHead head = shard.findHead(id);
            if (head == null || head.reclaimed || head.undos.contains(undo)) {
                return head == null || ExpiryPolicy.isSettled(head) ? Result.SETTLED : Result.INCOMPLETE;
            }
            if (head.writeCount != writeCount) {
                return Result.STALE;
            }
        }
        copyRows(id, in);
        CutoverSeal.decode(in).writeRows(shard, id, 0);
        return Result.COMPLETED;
    }

    private Result stageRows(MailboxId id, long stageId, int partIndex, boolean isSealed, long writeCount, Decoder in) {
        MailboxWriter mailbox = shard.findMailboxWriter(id);
        if (mailbox == null || mailbox.hasAppliedUndo(undo)) {
            return mailbox == null || !mailbox.hasOverlay() ? Result.SETTLED : Result.INCOMPLETE;
        }
        boolean isStale = mailbox.head.writeCount != writeCount;
        Overlay overlay = mailbox.getOverlay();
        if (!overlay.admitPart(undo, stageId, partIndex)) {
            return Result.INCOMPLETE;
        }
        copyRows(id, in);
        if (!isSealed) {
            return Result.INCOMPLETE;
        }
        if (isStale) {
            return Result.STALE;
        }
        overlay.publish();
        overlay.flush();
        CutoverSeal seal = CutoverSeal.decode(in);
        seal.head.stageState = mailbox.head.stageState;
        seal.writeRows(shard, id, stageId);
        return Result.PUBLISHED;
    }

    private Result settleOverlay(MailboxId id, long stageId) {
        MailboxWriter mailbox = shard.findMailboxWriter(id);
        if (mailbox == null) {
            return Result.SETTLED;
        }
        Overlay overlay = mailbox.getOverlay();
        if (overlay.header.stageId == stageId) {
            overlay.discard();
        }
        return overlay.settle() && mailbox.hasAppliedUndo(undo) ? Result.SETTLED : Result.INCOMPLETE;
    }

    private Result adoptGuards(MailboxId id) {
        MailboxWriter mailbox = shard.findMailboxWriter(id);
        if (mailbox == null) {
            return Result.SETTLED;
        }
        GuardAdoption.adoptNextGroups(mailbox);
        return Result.INCOMPLETE;
    }

    private void copyRows(MailboxId id, Decoder in) {
        shard.deferIndexing(id);
        for (int rowCount = in.readInt(); rowCount > 0; rowCount--) {
            byte[] key = Keys.readSuffix(in, id);
            if (in.readBoolean()) {
                shard.rows.put(STATE, key, in.readBytes());
            } else {
                shard.rows.delete(STATE, key);
            }
        }
    }
}
