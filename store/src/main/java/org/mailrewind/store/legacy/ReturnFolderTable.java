package org.mailrewind.store.legacy;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.legacy.PendingReturns;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.store.Keys;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The live {@link PendingReturns} of one mailbox by message, with an index by group. A row stays, in the same group, until its
 * email is reclaimed. Only feature level {@code RELEASE_0_3} writes the rows, and {@link GuardAdoption} deletes them.
 */
public final class ReturnFolderTable {
    /** Takes the place of the group id in the key of a message's row. No group has this id. */
    private static final long MESSAGE_SECTION = 0;

    private final Rows rows;
    private final MailboxId mailbox;

    public ReturnFolderTable(StoredMailbox mailbox) {
        this.rows = mailbox.rows;
        this.mailbox = mailbox.id;
    }

    public @Nullable PendingReturn findRow(MessageId id) {
        byte[] value = rows.get(STATE, getKey(MESSAGE_SECTION, id));
        return value == null ? null : decodeRow(value);
    }

    public void putRow(MessageId id, PendingReturn row) {
        PendingReturn stored = findRow(id);
        if (stored == null) {
            rows.put(STATE, getKey(row.getGroupId(), id), startValue(row).build());
        }
        if (stored == null || !row.equals(stored)) {
            rows.put(
                    STATE,
                    getKey(MESSAGE_SECTION, id),
                    startValue(row).putRaw(row.toByteArray()).build());
        }
    }

    /** Returns the group's message ids, including those of removed messages. */
    public List<MessageId> listGroup(long groupId) {
        return listIds(groupId, Integer.MAX_VALUE);
    }

    /** Returns the lowest ids that have a row. */
    List<MessageId> listMessageIds(int maxCount) {
        return listIds(MESSAGE_SECTION, maxCount);
    }

    /** Returns the lowest ids in a group or in {@link #MESSAGE_SECTION}. */
    List<MessageId> listIds(long section, int maxCount) {
        List<MessageId> ids = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.RETURN_FOLDER, section))) {
            while (ids.size() < maxCount && cursor.next()) {
                ids.add(decodeMessageId(cursor.getKey()));
            }
        }
        return ids;
    }

    void deleteRow(MessageId id, long groupId) {
        rows.delete(STATE, getKey(MESSAGE_SECTION, id));
        rows.delete(STATE, getKey(groupId, id));
    }

    private static Encoder startValue(PendingReturn row) {
        return new Encoder().putVarint(row.getEmailId());
    }

    private static PendingReturn decodeRow(byte[] value) {
        Decoder in = new Decoder(value);
        in.readVarint();
        return in.readMessage(PendingReturn.parser());
    }

    static MessageId decodeMessageId(byte[] key) {
        Decoder in = Keys.decode(key);
        in.readOrdered();
        return new MessageId(in.readOrdered());
    }

    private byte[] getKey(long section, MessageId id) {
        return Keys.of(mailbox, Keys.RETURN_FOLDER, section, id.value());
    }
}
