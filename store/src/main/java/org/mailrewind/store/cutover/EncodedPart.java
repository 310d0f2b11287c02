package org.mailrewind.store.cutover;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.Keys;
import org.mailrewind.store.Overlay;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.RecordedRows.Row;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.legacy.GuardAdoption;

/**
 * One step of a cutover, as the log holds it for {@link PartApplier}: a type and a stage id, and if it has rows, its
 * index in the stage, the write count and the shard position from which it was computed, its rows and its seal.
 *
 * @param rowCount about how many rows applying it writes
 * @param isSealed whether it cuts the mailbox over, unless that has been written in the meantime
 */
public record EncodedPart(ByteString data, int rowCount, boolean isSealed) {
    static final int TYPE_ROWS = 0;
    static final int TYPE_SEALED = 1;
    static final int TYPE_SETTLE = 2;
    static final int TYPE_ADOPT_GUARDS = 3;

    private static final int HEADER_BYTES = 64;
    private static final int SEAL_ROW_COUNT = 3;
    private static final int NOTICE_ROW_COUNT = 4;

    /** The apply thread also reads and computes these rows, so they count several times. */
    private static final int ROWS_PER_ADOPTION = 8;

    /** Returns the part that discards stage {@code stageId} if it is open, and folds or deletes rows of the overlay. */
    static EncodedPart encodeSettlement(long stageId) {
        byte[] data = new Encoder().putByte(TYPE_SETTLE).putVarint(stageId).build();
        return new EncodedPart(UnsafeByteOperations.unsafeWrap(data), 2 * Overlay.SETTLE_ROW_COUNT, false);
    }

    /** Returns the part that converts some of the mailbox's pending returns to guards. */
    static EncodedPart encodeAdoption() {
        byte[] data = new Encoder().putByte(TYPE_ADOPT_GUARDS).putVarint(0).build();
        return new EncodedPart(
                UnsafeByteOperations.unsafeWrap(data), ROWS_PER_ADOPTION * GuardAdoption.BATCH_ROW_COUNT, false);
    }

    static EncodedPart encodeRows(
            StoredMailbox mailbox, long stageId, int partIndex, List<Row> rows, @Nullable CutoverSeal seal) {
        int sizeBytes = HEADER_BYTES + (seal == null ? 0 : seal.estimateSizeBytes());
        for (Row row : rows) {
            sizeBytes += row.getSizeBytes();
        }
        Encoder out = new Encoder(sizeBytes).putByte(seal == null ? TYPE_ROWS : TYPE_SEALED);
        out.putVarint(stageId).putVarint(partIndex);
        out.putVarint(mailbox.head.writeCount).putVarint(mailbox.reader.getPosition());
        out.putVarint(rows.size());
        for (Row row : rows) {
            Keys.putSuffix(out, row.key());
            byte[] value = row.value();
            out.putBoolean(value != null);
            if (value != null) {
                out.putBytes(value);
            }
        }
        int rowCount = rows.size();
        if (seal != null) {
            seal.encode(out);
            rowCount += SEAL_ROW_COUNT + seal.linkedFolders.size() + (seal.notice == null ? 0 : NOTICE_ROW_COUNT);
        }
        return new EncodedPart(UnsafeByteOperations.unsafeWrap(out.build()), rowCount, seal != null);
    }
}
