package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.HISTORY;
import static org.mailrewind.store.kv.Family.STATE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.HistoryRecords;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * One mailbox's history. A row also lists the UIDs that its verb changed in each folder, and links to that folder's
 * previous change, so the history serves as MODSEQ index and expunge log without another write per verb.
 *
 * <p>A staged Cutover or Copy can exceed the heap. A method that returns one whole throws as {@link MemoryMeter#accept} does if
 * the memory budget cannot hold it, so the apply thread, and any reader that can, must use outlines. An outline is the
 * record without a staged Cutover's change records, folder records and layout events, and without a staged Copy's
 * messages and images.
 */
public final class HistoryTable {
    /** Beyond these bounds, scanning the folder is cheaper than following its links. */
    public static final int MAX_FOLLOWED_LINK_COUNT = 4096;

    private static final int MAX_CHANGED_UID_COUNT = 65_536;

    private final Rows rows;
    private final MailboxId mailbox;
    private final MailboxHead head;

    public HistoryTable(Rows rows, MailboxId mailbox, MailboxHead head) {
        this.head = head;
        this.rows = rows;
        this.mailbox = mailbox;
    }

    /** Opens the records after {@code position}. */
    public HistoryCursor open(long position) {
        return new HistoryCursor(this::decodeRecord, scanRows(position));
    }

    /** Opens the outlines after {@code position}. */
    public HistoryCursor openOutlines(long position) {
        return new HistoryCursor(HistoryTable::decodeOutline, scanRows(position));
    }

    private Cursor scanRows(long position) {
        return rows.scan(HISTORY, Keys.ofPosition(mailbox, position + 1), Keys.ofPosition(mailbox, -1));
    }

    public @Nullable HistoryRecord find(long position) {
        byte[] value = rows.get(HISTORY, Keys.ofPosition(mailbox, position));
        return value == null ? null : decodeRecord(value);
    }

    public @Nullable HistoryRecord findOutline(long position) {
        byte[] value = rows.get(HISTORY, Keys.ofPosition(mailbox, position));
        return value == null ? null : decodeOutline(value);
    }

    /** Visits the reported change records of an outline's Cutover, if it is one, in constant memory and any order. */
    public void visitChanges(HistoryRecord outline, Consumer<ChangeRecord> visitor) {
        visitDiffPieces(outline, piece -> piece.getChangesList().forEach(visitor));
    }

    /** Like {@link #visitChanges}, for pieces that hold all change records and discard marks of the Cutover's diff. */
    public void visitDiffPieces(HistoryRecord outline, Consumer<MailboxDiff> visitor) {
        StagedRecords staged = findStagedRecords(outline);
        if (staged == null) {
            visitor.accept(outline.getVerb().getCutover().getDiff());
        } else {
            staged.visitDiffPieces(visitor);
        }
    }

    /** Passes a staged Copy as records of bounded size that share its position, and any other outline as it is. */
    public void visitSlices(HistoryRecord outline, Consumer<HistoryRecord> visitor) {
        byte[] value = outline.getVerb().hasCopy() && outline.getVerb().getMessagesCount() == 0
                ? rows.get(HISTORY, Keys.ofPosition(mailbox, outline.getPosition()))
                : null;
        if (value == null) {
            visitor.accept(outline);
        } else {
            new CopyRecords(rows, mailbox, readPreamble(new Decoder(value))).visitSlices(outline, visitor);
        }
    }

    /** Visits all layout events of an outline's record, in constant memory. */
    public void visitLayoutEvents(HistoryRecord outline, Consumer<LayoutEvent> visitor) {
        outline.getLayoutEventsList().forEach(visitor);
        StagedRecords staged = findStagedRecords(outline);
        if (staged != null) {
            staged.visitLayoutEvents(visitor);
        }
    }

    private @Nullable StagedRecords findStagedRecords(HistoryRecord outline) {
        byte[] value = outline.getVerb().hasCutover()
                ? rows.get(HISTORY, Keys.ofPosition(mailbox, outline.getPosition()))
                : null;
        long stageId = value == null ? 0 : readPreamble(new Decoder(value));
        return stageId == 0 ? null : new StagedRecords(rows, mailbox, stageId);
    }

    /**
     * Returns the entries of {@link HistoryRecords#toLayoutIndexEntry} after {@code position}, in log order. It throws
     * as {@link MemoryMeter#accept} does if the memory budget cannot hold them.
     */
    public List<HistoryRecord> listLayoutEntries(long position) {
        List<HistoryRecord> entries = new ArrayList<>();
        try (MemoryBudget.Reservation reservation = openReservation()) {
            MemoryMeter memory = new MemoryMeter(reservation);
            scanLayoutEntries(position, (entry, staged) -> {
                memory.accept(StagedRecords.estimateSizeBytes(entry.getLayoutEventsCount(), entry.getSerializedSize()));
                entries.add(staged == null ? entry : staged.addLayoutEventsTo(entry, memory));
            });
        }
        return entries;
    }

    /** Like {@link #listLayoutEntries}, in constant memory: it visits each entry's outline and then all of its events. */
    public void visitLayoutEntries(
            long position, Consumer<HistoryRecord> outlineVisitor, Consumer<LayoutEvent> eventVisitor) {
        scanLayoutEntries(position, (entry, staged) -> {
            outlineVisitor.accept(entry);
            entry.getLayoutEventsList().forEach(eventVisitor);
            if (staged != null) {
                staged.visitLayoutEvents(eventVisitor);
            }
        });
    }

    private void scanLayoutEntries(long position, BiConsumer<HistoryRecord, @Nullable StagedRecords> visitor) {
        if (head.lastLayoutPosition <= position) {
            return;
        }
        try (Cursor cursor =
                rows.scan(STATE, Keys.of(mailbox, Keys.LAYOUT, position + 1), Keys.of(mailbox, Keys.LAYOUT, -1))) {
            while (cursor.next()) {
                Decoder key = Keys.decode(cursor.getKey());
                key.readOrdered();
                visitor.accept(
                        new Decoder(cursor.getValue()).readMessage(HistoryRecord.parser()),
                        key.hasRemaining() ? new StagedRecords(rows, mailbox, key.readOrdered()) : null);
            }
        }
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
        HistoryRecord layoutEntry = HistoryRecords.toLayoutIndexEntry(record);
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
    public int appendCutover(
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
                new Encoder(layoutEntry.length + 16)
                        .putRaw(prefix.build().toByteArray())
                        .putRaw(layoutEntry)
                        .build());
        Encoder completed = new Encoder(record.length + 32)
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
        byte[] value = new Encoder(record.length + links.getSizeBytes() + 32)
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

    private HistoryRecord decodeRecord(byte[] value) {
        try (MemoryBudget.Reservation reservation = openReservation()) {
            return decodeRecord(value, reservation);
        }
    }

    /** Grows {@code reservation} to cover a staged record. */
    HistoryRecord decodeRecord(byte[] value, MemoryBudget.Reservation reservation) {
        long stageId = readPreamble(new Decoder(value));
        HistoryRecord outline = decodeOutline(value);
        if (stageId == 0) {
            return outline;
        }
        MemoryMeter memory = new MemoryMeter(reservation);
        return outline.getVerb().hasCopy()
                ? new CopyRecords(rows, mailbox, stageId).readWholeRecord(outline, memory)
                : new StagedRecords(rows, mailbox, stageId).addTo(outline, memory);
    }

    static HistoryRecord decodeOutline(byte[] value) {
        Decoder in = new Decoder(value);
        readPreamble(in);
        return in.readMessage(HistoryRecord.parser());
    }

    static MemoryBudget.Reservation openReservation() {
        return MemoryBudget.PROCESS.openReservation(HistoryTable.class);
    }
}
