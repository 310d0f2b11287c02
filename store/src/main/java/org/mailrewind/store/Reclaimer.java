package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.HISTORY;
import static org.mailrewind.store.kv.Family.META;
import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.Rows;

/** Deletes the rows that a {@link RetentionSweep} found, unless a command has made them needed again since. */
public final class Reclaimer {
    private final ShardWriter shard;
    private final Rows rows;
    private final ExpiryPolicy policy;

    public Reclaimer(ShardWriter shard, long windowMs) {
        this.shard = shard;
        this.rows = shard.rows;
        this.policy = new ExpiryPolicy(shard, windowMs);
    }

    /** Returns the number of deleted candidates. */
    public int reclaim(List<ByteString> candidates) {
        int count = 0;
        for (ByteString candidate : candidates) {
            Family family = RetentionSweep.getFamily(candidate);
            byte[] key = RetentionSweep.getKey(candidate);
            count += (family == META ? reclaimShardRow(key) : reclaimMailboxRow(family, key)) ? 1 : 0;
        }
        return count;
    }

    private boolean reclaimShardRow(byte[] key) {
        boolean expired = key[0] == Keys.ACCOUNT
                ? reclaimMailbox(new MailboxId(new Decoder(key, 1).readFixed()))
                : policy.isShardRowExpired(key);
        if (expired && key[0] == Keys.SHARED_UPLOAD) {
            UploadTable uploads = new UploadTable(rows, null);
            long uploadId = new Decoder(key, 1).readOrdered();
            uploads.delete(
                    uploadId, Objects.requireNonNull(uploads.find(uploadId)).chunkCount());
        } else if (expired) {
            rows.delete(META, key);
        }
        return expired;
    }

    /** Returns whether nothing but the head remains, so that the address can be used again. */
    private boolean reclaimMailbox(MailboxId id) {
        MailboxHead head = shard.findHead(id);
        if (head == null || !markIfExpired(id, head)) {
            return false;
        }
        try (Cursor state = rows.scan(STATE, Keys.of(id, Keys.FOLDER), Keys.of(id, Keys.LAST));
                Cursor history = rows.scan(HISTORY, Keys.ofPosition(id, 0), Keys.ofPosition(id, -1))) {
            StoredAccount account = shard.findAccount(id);
            return account != null && !account.isAlias() && !state.next() && !history.next();
        }
    }

    private boolean markIfExpired(MailboxId id, MailboxHead head) {
        if (!head.reclaimed && policy.isMailboxExpired(id, head)) {
            head.reclaimed = true;
            shard.counters.mailboxCount--;
            shard.putHead(id, head);
        }
        return head.reclaimed;
    }

    private boolean reclaimMailboxRow(Family family, byte[] key) {
        MailboxId id = new MailboxId(new Decoder(key).readFixed());
        MailboxHead head = shard.findHead(id);
        byte[] value = rows.get(family, key);
        if (head == null || value == null || !policy.isMailboxRowExpired(head, family, key, value)) {
            return false;
        }
        markIfExpired(id, head);
        rows.delete(family, key);
        if (family == HISTORY) {
            shard.counters.retainedBytes -= value.length;
            head.verbCount--;
            shard.putHead(id, head);
        } else {
            deleteDependents(id, head, key, value);
        }
        return true;
    }

    private void deleteDependents(MailboxId id, MailboxHead head, byte[] key, byte[] value) {
        Decoder fields = Keys.decode(key);
        switch (key[Long.BYTES]) {
            case Keys.EMAIL -> {
                EmailId emailId = new EmailId(fields.readOrdered());
                StoredEmail email = StoredEmail.decode(value);
                new EmailTable(rows, id).delete(emailId, email);
                shard.counters.retainedBytes -= email.getRetainedBytes();
                if (email.usage().discarded() && !head.reclaimed) {
                    // The duplicate record can outlive the email, and a repeat must still be filtered again.
                    byte[] mark = new Encoder().putVarint(shard.getTimeMs()).build();
                    rows.put(STATE, Keys.of(id, Keys.DISCARD_MARK, emailId.value()), mark);
                }
            }
            case Keys.UPLOAD ->
                new UploadTable(rows, id)
                        .delete(
                                fields.readOrdered(),
                                UploadTable.Upload.decode(value).chunkCount());
            case Keys.STAGED_RECORD -> shard.counters.retainedBytes -= CopyRecords.getRetainedBytes(key, value);
            case Keys.OUTBOX_ENTRY -> {
                OutboxQueue.removeEntry(rows, key, OutboxTable.decodeEntry(value));
                new OutboxTable(new StoredMailbox(shard, rows, id, head)).countRow(key, value, -1);
            }
            case Keys.SCRIPT_SOURCE, Keys.SCRIPT_SET ->
                new ScriptTable(new StoredMailbox(shard, rows, id, head)).countRow(value, -1);
            case Keys.TRACKED_ID ->
                new TrackedIdTable(new StoredMailbox(shard, rows, id, head)).countDeletion(key, value);
            case Keys.FOLLOW_UP -> {
                long undo = fields.readOrdered();
                if (!fields.hasRemaining()) {
                    rows.delete(META, new PendingTask(id, undo).getKey());
                }
            }
            default -> {}
        }
    }
}
