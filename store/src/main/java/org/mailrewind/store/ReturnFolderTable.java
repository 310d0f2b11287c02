package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.ReturnFolder;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The emails of one mailbox that were misfiled, and that their user has moved elsewhere without opening them. No verb reads
 * these rows: they only decide which verbs a removal logs. They exist from feature level {@code RELEASE_0_3} on.
 */
public final class ReturnFolderTable {
    /**
     * One email's row.
     *
     * @param undo the undo whose follow-up notice reports the return
     * @param messageId the message that the undo's Cutover lists, or zero if a forwarded verb wrote the row
     * @param folder empty while the repairs in force give the message no return folder
     */
    public record Row(long undo, long messageId, String folder) {}

    private final Rows rows;
    private final MailboxId mailbox;

    public ReturnFolderTable(StoredMailbox mailbox) {
        this.rows = mailbox.rows;
        this.mailbox = mailbox.id;
    }

    public @Nullable Row findRow(EmailId emailId) {
        byte[] value = rows.get(STATE, getKey(emailId));
        return value == null ? null : decodeRow(value);
    }

    public void putRow(EmailId emailId, Row row) {
        rows.put(STATE, getKey(emailId), encodeRow(row));
    }

    public void deleteRow(EmailId emailId) {
        if (findRow(emailId) != null) {
            rows.delete(STATE, getKey(emailId));
        }
    }

    /**
     * Writes the rows of the cutover of {@code undo}.
     *
     * @param listedFolders see {@link CutoverSource#getListedReturnFolders}
     * @param returnFolders at most one per email
     */
    void applyCutover(long undo, Map<MessageId, String> listedFolders, List<ReturnFolder> returnFolders) {
        if (!listedFolders.isEmpty()) {
            List<Map.Entry<byte[], Row>> changedRows = new ArrayList<>();
            try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.RETURN_FOLDER))) {
                while (cursor.next()) {
                    Row row = decodeRow(cursor.getValue());
                    String folder = row.messageId() == 0 ? null : listedFolders.get(new MessageId(row.messageId()));
                    if (folder != null && !folder.equals(row.folder())) {
                        changedRows.add(Map.entry(cursor.getKey(), new Row(row.undo(), row.messageId(), folder)));
                    }
                }
            }
            changedRows.forEach(entry -> rows.put(STATE, entry.getKey(), encodeRow(entry.getValue())));
        }
        for (ReturnFolder added : returnFolders) {
            putRow(added.emailId(), new Row(undo, added.messageId().value(), added.folder()));
        }
    }

    /** Returns whether the row at {@code key} has outlived its email. */
    static boolean isOrphaned(Rows rows, byte[] key) {
        byte[] emailKey = key.clone();
        emailKey[Long.BYTES] = Keys.EMAIL;
        return rows.get(STATE, emailKey) == null;
    }

    private static byte[] encodeRow(Row row) {
        return new Encoder()
                .putVarint(row.undo())
                .putVarint(row.messageId())
                .putString(row.folder())
                .build();
    }

    private static Row decodeRow(byte[] value) {
        Decoder in = new Decoder(value);
        return new Row(in.readVarint(), in.readVarint(), in.readString());
    }

    private byte[] getKey(EmailId emailId) {
        return Keys.of(mailbox, Keys.RETURN_FOLDER, emailId.value());
    }
}
