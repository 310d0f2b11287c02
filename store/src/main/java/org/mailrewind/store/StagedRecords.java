package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * A stage's records, which become the body of its Cutover in the history. A value is the shard's
 * position when it was staged, and a piece of the serialized diff. The pieces add up to the whole diff.
 */
record StagedRecords(Rows rows, MailboxId mailbox, long stageId) {
    /** The kinds of row. The pieces of the first three are those of the diff. */
    static final int MESSAGE = 0;

    static final int EMAIL = 1;
    private static final int LAYOUT_DIFF = 2;
    private static final int LAYOUT_EVENTS = 3;

    private static final int PIECE_SIZE_BYTES = 32 * 1024;

    @Nullable
    MailboxDiff find(int kind, long id) {
        byte[] value = rows.get(STATE, getKey(kind, id));
        return value == null ? null : decode(value);
    }

    void put(int kind, long id, MailboxDiff.Builder record, long position) {
        putPiece(kind, id, record.build().toByteArray(), position);
    }

    void putChangePage(int pageIndex, MailboxDiff page, long position) {
        putPiece(MESSAGE, pageIndex, page.toByteArray(), position);
    }

    /** @param events has only layout events */
    void putLayout(MailboxDiff layoutDiff, HistoryRecord events, long position) {
        putPieces(LAYOUT_DIFF, layoutDiff.toByteArray(), position);
        putPieces(LAYOUT_EVENTS, events.toByteArray(), position);
    }

    void delete(int kind, long id) {
        rows.delete(STATE, getKey(kind, id));
    }

    /** Returns a Cutover's history record with the staged records and layout events. */
    HistoryRecord addTo(HistoryRecord cutover) {
        HistoryRecord.Builder record = addLayoutEventsTo(cutover).toBuilder();
        MailboxDiff.Builder diff = record.getVerbBuilder().getCutoverBuilder().getDiffBuilder();
        MailboxDiff staged = joinPieces(MESSAGE, LAYOUT_DIFF).readMessage(MailboxDiff.parser());
        boolean deleted = diff.getDeleted();
        diff.mergeFrom(staged)
                .setDeleted(deleted)
                .clearChanges()
                .addAllChanges(staged.getChangesList().stream()
                        .sorted(Comparator.comparingLong(ChangeRecord::getMessageId))
                        .toList());
        return record.build();
    }

    HistoryRecord addLayoutEventsTo(HistoryRecord cutover) {
        return cutover.toBuilder()
                .mergeFrom(joinPieces(LAYOUT_EVENTS, LAYOUT_EVENTS).readMessage(HistoryRecord.parser()))
                .build();
    }

    private Decoder joinPieces(int firstKind, int lastKind) {
        Encoder joined = new Encoder();
        try (Cursor cursor = rows.scan(STATE, getKey(firstKind, 0), getKey(lastKind + 1, 0))) {
            while (cursor.next()) {
                Decoder in = new Decoder(cursor.getValue());
                in.readVarint();
                joined.putRaw(in.readRemaining());
            }
        }
        return new Decoder(joined.build());
    }

    private void putPieces(int kind, byte[] bytes, long position) {
        for (int start = 0; start < bytes.length; start += PIECE_SIZE_BYTES) {
            byte[] piece = Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + PIECE_SIZE_BYTES));
            putPiece(kind, start / PIECE_SIZE_BYTES, piece, position);
        }
    }

    private void putPiece(int kind, long id, byte[] piece, long position) {
        rows.put(
                STATE,
                getKey(kind, id),
                new Encoder(piece.length + 10).putVarint(position).putRaw(piece).build());
    }

    private static MailboxDiff decode(byte[] value) {
        Decoder in = new Decoder(value);
        in.readVarint();
        return in.readMessage(MailboxDiff.parser());
    }

    private byte[] getKey(int kind, long id) {
        return Keys.start(mailbox, Keys.STAGED_RECORD)
                .putOrdered(stageId)
                .putByte(kind)
                .putOrdered(id)
                .build();
    }
}
