package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.META;
import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/** The messages that forwarded verbs skipped after one undo, which the mailbox's follow-up notice lists. */
public final class FollowUpTable {
    /**
     * How far the notice is behind the records.
     *
     * @param revision the number of records that have been added
     * @param noticeRevision the revision that the latest notice lists
     * @param noticeMessageId that notice's message, or zero
     */
    public record Status(long revision, long noticeRevision, long noticeMessageId) {}

    private final Rows rows;
    private final MailboxId mailbox;
    private final long undo;

    FollowUpTable(Rows rows, MailboxId mailbox, long undo) {
        this.rows = rows;
        this.mailbox = mailbox;
        this.undo = undo;
    }

    public Status getStatus() {
        byte[] value = rows.get(STATE, Keys.of(mailbox, Keys.FOLLOW_UP, undo));
        if (value == null) {
            return new Status(0, 0, 0);
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        return new Status(in.readVarint(), in.readVarint(), in.readVarint());
    }

    /** Returns the records in ascending order of message id. */
    public List<ChangeRecord> listRecords() {
        List<ChangeRecord> records = new ArrayList<>();
        try (Cursor cursor = rows.scan(
                STATE, Keys.of(mailbox, Keys.FOLLOW_UP, undo, 0), Keys.of(mailbox, Keys.FOLLOW_UP, undo, -1))) {
            while (cursor.next()) {
                Decoder in = new Decoder(cursor.getValue());
                in.readVarint();
                records.add(in.readMessage(ChangeRecord.parser()));
            }
        }
        return records;
    }

    public boolean hasRecord(MessageId messageId) {
        return rows.get(STATE, Keys.of(mailbox, Keys.FOLLOW_UP, undo, messageId.value())) != null;
    }

    /** Queues the task of each undo whose notice is behind. The tasks of a deleted mailbox are cancelled. */
    public static void restoreTasks(Rows rows, MailboxId mailbox) {
        for (long undo = findNextUndo(rows, mailbox, 0); undo != 0; undo = findNextUndo(rows, mailbox, undo)) {
            FollowUpTable table = new FollowUpTable(rows, mailbox, undo);
            table.updateTask(table.getStatus());
        }
    }

    /** Returns the lowest undo above {@code undo} that has a row, or zero. */
    private static long findNextUndo(Rows rows, MailboxId mailbox, long undo) {
        try (Cursor cursor =
                rows.scan(STATE, Keys.of(mailbox, Keys.FOLLOW_UP, undo + 1), Keys.of(mailbox, Keys.FOLLOW_UP, -1))) {
            return cursor.next() ? Keys.decode(cursor.getKey()).readOrdered() : 0;
        }
    }

    /** Adds a record, or replaces that of the same message. */
    public void addRecord(ChangeRecord record, long timeMs) {
        byte[] value =
                new Encoder().putVarint(timeMs).putRaw(record.toByteArray()).build();
        rows.put(STATE, Keys.of(mailbox, Keys.FOLLOW_UP, undo, record.getMessageId()), value);
        Status status = getStatus();
        putStatus(new Status(status.revision() + 1, status.noticeRevision(), status.noticeMessageId()), timeMs);
    }

    public void setNotice(long revision, long messageId, long timeMs) {
        putStatus(new Status(getStatus().revision(), revision, messageId), timeMs);
    }

    private void putStatus(Status status, long timeMs) {
        byte[] value = new Encoder()
                .putVarint(timeMs)
                .putVarint(status.revision())
                .putVarint(status.noticeRevision())
                .putVarint(status.noticeMessageId())
                .build();
        rows.put(STATE, Keys.of(mailbox, Keys.FOLLOW_UP, undo), value);
        updateTask(status);
    }

    private void updateTask(Status status) {
        byte[] taskKey = new PendingTask(mailbox, undo).getKey();
        if (status.noticeRevision() < status.revision()) {
            rows.put(META, taskKey, Keys.EMPTY_VALUE);
        } else {
            rows.delete(META, taskKey);
        }
    }
}
