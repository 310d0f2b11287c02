package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.HISTORY;
import static org.mailrewind.store.kv.Family.STATE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.HistoryRecorder;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * One mailbox's history. A row also lists the UIDs that its verb changed in each folder, and links to that folder's
 * previous change, so the history serves as MODSEQ index and expunge log without another write per verb.
 */
public final class HistoryTable {
    /** Beyond these bounds, scanning the folder is cheaper than following its links. */
    static final int MAX_FOLLOWED_LINK_COUNT = 4096;

    private static final int MAX_CHANGED_UID_COUNT = 65_536;

    private final Rows rows;
    private final MailboxId mailbox;
    private final MailboxHead head;

    HistoryTable(Rows rows, MailboxId mailbox, MailboxHead head) {
        this.head = head;
        this.rows = rows;
        this.mailbox = mailbox;
    }

    /** Opens the records after {@code position}. */
    public HistoryCursor open(long position) {
        return new HistoryCursor(this, scanRows(position));
    }

    private Cursor scanRows(long position) {
        return rows.scan(HISTORY, Keys.ofPosition(mailbox, position + 1), Keys.ofPosition(mailbox, -1));
    }

    public @Nullable HistoryRecord find(long position) {
        byte[] value = rows.get(HISTORY, Keys.ofPosition(mailbox, position));
        return value == null ? null : decodeRecord(value);
    }

    /** Returns the entries of {@link HistoryRecorder#toLayoutIndexEntry} after {@code position}, in log order. */
    public List<HistoryRecord> listLayoutEntries(long position) {
        if (head.lastLayoutPosition <= position) {
            return List.of();
        }
        List<HistoryRecord> entries = new ArrayList<>();
        try (Cursor cursor =
                rows.scan(STATE, Keys.of(mailbox, Keys.LAYOUT, position + 1), Keys.of(mailbox, Keys.LAYOUT, -1))) {
            while (cursor.next()) {
                HistoryRecord entry = new Decoder(cursor.getValue()).readMessage(HistoryRecord.parser());
                Decoder key = Keys.decode(cursor.getKey());
                key.readOrdered();
                entries.add(
                        key.hasRemaining()
                                ? new StagedRecords(rows, mailbox, key.readOrdered()).addLayoutEventsTo(entry)
                                : entry);
            }
        }
        return entries;
    }

    /**
     * Returns the UIDs that appeared, changed or disappeared after {@code modseq}, in any order and with repeats, or
     * null if the records are reclaimed or too many. The UIDs of {@link Folder#findStageAfter} are not included.
     */
    public long @Nullable [] findChangedUids(Folder folder, long modseq) {
        long linkCount = folder.countChangesAfter(modseq);
        if (linkCount > MAX_FOLLOWED_LINK_COUNT) {
            return null;
        }
        LongArrayList uids = new LongArrayList();
        long position = folder.lastChangePosition;
        for (int i = 0; i < linkCount; i++) {
            byte[] value = rows.get(HISTORY, Keys.ofPosition(mailbox, position));
            if (value == null || uids.size() > MAX_CHANGED_UID_COUNT) {
                return null;
            }
            position = readLink(value, position, folder.id, uids);
        }
        return uids.toLongArray();
    }

    /** Adds the folder's UIDs of one row to {@code uids}, and returns the position of the folder's previous change. */
    private long readLink(byte[] value, long position, long folderId, LongArrayList uids) {
        Decoder in = new Decoder(value);
        in.readVarint();
        int end = in.readInt() + in.getOffset();
        while (in.getOffset() < end) {
            boolean matches = in.readVarint() == folderId;
            long previousPosition = position - in.readVarint();
            long uid = 0;
            for (int remaining = in.readInt(); remaining > 0; remaining--) {
                uid += in.readSigned();
                if (matches) {
                    uids.add(uid);
                }
            }
            if (matches) {
                return previousPosition;
            }
        }
        throw new IllegalStateException("verb " + position + " of " + mailbox + " did not change folder " + folderId);
    }

    /**
     * Appends a record, and returns its stored size.
     *
     * @param stageId the stage whose rows hold a Cutover's change records, or zero
     */
    int append(HistoryRecord record, Collection<FolderChange> changes, long stageId) {
        HistoryRecord layoutEntry = HistoryRecorder.toLayoutIndexEntry(record);
        if (layoutEntry != null) {
            putLayoutEntry(record.getPosition(), 0, layoutEntry.toByteArray());
        }
        return putRow(record.getPosition(), record.toByteArray(), changes, stageId);
    }

    /**
     * Like {@link #append}, for a serialized record and layout entry that lack the position and the time.
     *
     * @param stageId the stage whose rows hold the diff and the layout events, or zero
     */
    int appendCutover(
            long position,
            long timeMs,
            byte[] record,
            byte[] layoutEntry,
            Collection<FolderChange> changes,
            long stageId) {
        // Concatenating serialized messages merges them.
        HistoryRecord.Builder prefix = HistoryRecord.newBuilder().setPosition(position);
        putLayoutEntry(
                position,
                stageId,
                new Encoder()
                        .putRaw(prefix.build().toByteArray())
                        .putRaw(layoutEntry)
                        .build());
        Encoder completed = new Encoder()
                .putRaw(prefix.setTimeMs(timeMs).build().toByteArray())
                .putRaw(record);
        return putRow(position, completed.build(), changes, stageId);
    }

    private void putLayoutEntry(long position, long eventStageId, byte[] entry) {
        Encoder key = Keys.start(mailbox, Keys.LAYOUT).putOrdered(position);
        rows.put(STATE, (eventStageId == 0 ? key : key.putOrdered(eventStageId)).build(), entry);
        head.lastLayoutPosition = position;
    }

    private int putRow(long position, byte[] record, Collection<FolderChange> changes, long stageId) {
        Encoder links = new Encoder();
        for (FolderChange change : changes) {
            links.putVarint(change.folderId())
                    .putVarint(position - change.previousPosition())
                    .putVarint(change.uids().size());
            long previousUid = 0;
            for (int i = 0; i < change.uids().size(); i++) {
                links.putSigned(change.uids().getLong(i) - previousUid);
                previousUid = change.uids().getLong(i);
            }
        }
        byte[] value = new Encoder(record.length + 32)
                .putVarint(stageId)
                .putBytes(links.build())
                .putRaw(record)
                .build();
        rows.put(HISTORY, Keys.ofPosition(mailbox, position), value);
        return value.length;
    }

    /** Returns the first changed UID of the row at {@code in}, which must have one. */
    static long readFirstUid(Decoder in) {
        // The stage id and the size of the links; then the first link's folder id, position and UID count.
        for (int index = 0; index < 5; index++) {
            in.readVarint();
        }
        return in.readSigned();
    }

    /** Moves to a row's record, and returns the stage id of {@link #append}. */
    static long readPreamble(Decoder in) {
        long stageId = in.readVarint();
        in.skip(in.readInt());
        return stageId;
    }

    HistoryRecord decodeRecord(byte[] value) {
        Decoder in = new Decoder(value);
        long stageId = readPreamble(in);
        HistoryRecord record = in.readMessage(HistoryRecord.parser());
        return stageId == 0 ? record : new StagedRecords(rows, mailbox, stageId).addTo(record);
    }
}
