package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.PendingReturns;
import org.mailrewind.model.proto.PendingReturn;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The live {@link PendingReturns} of one mailbox by message, with an index by group. A row stays, in the same group, until its
 * email is reclaimed. The rows exist from feature level {@code RELEASE_0_3} on.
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
        List<MessageId> ids = new ArrayList<>();
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.RETURN_FOLDER, groupId))) {
            while (cursor.next()) {
                ids.add(decodeMessageId(cursor.getKey()));
            }
        }
        return ids;
    }

    /** Gives the rows the folders of {@code repaired}, at the cutover of {@code undo}. */
    public void applyCutover(long undo, PendingReturns repaired) {
        Map<MessageId, PendingReturn> entries = new TreeMap<>(repaired.getEntries());
        if (repaired.hasReplayedCutover()) {
            try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.RETURN_FOLDER, MESSAGE_SECTION))) {
                while (cursor.next()) {
                    PendingReturn row = decodeRow(cursor.getValue());
                    if (repaired.isRecomputed(row)) {
                        entries.putIfAbsent(
                                decodeMessageId(cursor.getKey()),
                                row.toBuilder().clearFolder().build());
                    }
                }
            }
        }
        entries.forEach((id, entry) -> {
            PendingReturn stored = findRow(id);
            if (stored == null || !stored.getFolder().equals(entry.getFolder())) {
                PendingReturn row = stored == null ? entry : stored;
                putRow(
                        id,
                        row.toBuilder()
                                .setFolder(entry.getFolder())
                                .setUndo(undo)
                                .build());
            }
        });
    }

    /** Returns whether the row or index entry has outlived its email. */
    static boolean isOrphaned(Rows rows, byte[] key, byte[] value) {
        MailboxId mailbox = new MailboxId(new Decoder(key).readFixed());
        return rows.get(STATE, Keys.of(mailbox, Keys.EMAIL, new Decoder(value).readVarint())) == null;
    }

    private static Encoder startValue(PendingReturn row) {
        return new Encoder().putVarint(row.getEmailId());
    }

    private static PendingReturn decodeRow(byte[] value) {
        Decoder in = new Decoder(value);
        in.readVarint();
        return in.readMessage(PendingReturn.parser());
    }

    private static MessageId decodeMessageId(byte[] key) {
        Decoder in = Keys.decode(key);
        in.readOrdered();
        return new MessageId(in.readOrdered());
    }

    private byte[] getKey(long section, MessageId id) {
        return Keys.of(mailbox, Keys.RETURN_FOLDER, section, id.value());
    }
}
