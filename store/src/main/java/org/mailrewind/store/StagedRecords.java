package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * A stage's records, one row each, which become the body of its Cutover in the history. A value is the shard's
 * position when it was staged, and a diff with that one record, so merging the values gives the whole diff.
 */
record StagedRecords(Rows rows, MailboxId mailbox, long stageId) {
    /** The kinds of id in a key. */
    static final int MESSAGE = 0;

    static final int EMAIL = 1;

    @Nullable
    MailboxDiff find(int kind, long id) {
        byte[] value = rows.get(STATE, getKey(kind, id));
        return value == null ? null : decode(value);
    }

    void put(int kind, long id, MailboxDiff.Builder record, long position) {
        rows.put(
                STATE,
                getKey(kind, id),
                new Encoder(96)
                        .putVarint(position)
                        .putRaw(record.build().toByteArray())
                        .build());
    }

    void delete(int kind, long id) {
        rows.delete(STATE, getKey(kind, id));
    }

    /** Returns a Cutover's history record with the staged records in its diff. */
    HistoryRecord addTo(HistoryRecord cutover) {
        HistoryRecord.Builder record = cutover.toBuilder();
        MailboxDiff.Builder diff = record.getVerbBuilder().getCutoverBuilder().getDiffBuilder();
        boolean deleted = diff.getDeleted();
        try (Cursor cursor = rows.scanPrefix(STATE, Keys.of(mailbox, Keys.STAGED_RECORD, stageId))) {
            while (cursor.next()) {
                diff.mergeFrom(decode(cursor.getValue()));
            }
        }
        diff.setDeleted(deleted);
        return record.build();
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
