package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Flags;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.ChangeRecord;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.StorageException;

/**
 * A stage's records, which become the body of its Cutover in the history. A value is the shard's
 * position when it was staged, and a piece of the serialized diff. The pieces add up to the whole diff.
 */
public record StagedRecords(Rows rows, MailboxId mailbox, long stageId) {
    /** The kinds of row. The pieces of the first three are those of the diff. */
    static final int MESSAGE = 0;

    static final int EMAIL = 1;
    private static final int LAYOUT_DIFF = 2;
    private static final int LAYOUT_EVENTS = 3;

    private static final int PIECE_SIZE_BYTES = 32 * 1024;

    /** A parsed record, its images and a message that a replay tracks for it, without the strings. */
    private static final int RECORD_OVERHEAD_BYTES = 512;

    /** A replay holds a record's bytes beside its strings, which can take two bytes per character. */
    private static final int MEMORY_PER_SERIALIZED_BYTE = 3;

    @Nullable
    MailboxDiff find(int kind, long id) {
        byte[] value = rows.get(STATE, getKey(kind, id));
        return value == null ? null : decode(value);
    }

    void put(int kind, long id, MailboxDiff.Builder record, long position) {
        putPiece(kind, id, record.build().toByteArray(), position);
    }

    public void putChangePage(int pageIndex, MailboxDiff page, long position) {
        putPiece(MESSAGE, pageIndex, page.toByteArray(), position);
    }

    /** Stores the folder changes of a stage. {@code events} has only layout events. */
    public void putLayout(MailboxDiff layoutDiff, HistoryRecord events, long position) {
        putPieces(LAYOUT_DIFF, layoutDiff.toByteArray(), position);
        putPieces(LAYOUT_EVENTS, events.toByteArray(), position);
    }

    void delete(int kind, long id) {
        rows.delete(STATE, getKey(kind, id));
    }

    /**
     * Returns a Cutover's history record with the staged records and layout events.
     *
     * @param memory gets an upper bound of the result's size, bit by bit as it grows
     */
    HistoryRecord addTo(HistoryRecord cutover, LongConsumer memory) {
        HistoryRecord.Builder record = addLayoutEventsTo(cutover, memory).toBuilder();
        MailboxDiff.Builder diff = record.getVerbBuilder().getCutoverBuilder().getDiffBuilder();
        boolean deleted = diff.getDeleted();
        List<ChangeRecord> changes = new ArrayList<>();
        visitFields(MESSAGE, LAYOUT_DIFF, MailboxDiff.parser(), piece -> {
            memory.accept(estimateSizeBytes(piece));
            changes.addAll(piece.getChangesList());
            diff.mergeFrom(piece).clearChanges();
        });
        changes.sort(Comparator.comparingLong(ChangeRecord::getMessageId));
        List<ChangeRecord> hiddenChanges = new ArrayList<>(diff.getHiddenChangesList());
        hiddenChanges.sort(Comparator.comparingLong(ChangeRecord::getMessageId));
        diff.setDeleted(deleted).clearChanges().addAllChanges(changes);
        diff.clearHiddenChanges().addAllHiddenChanges(hiddenChanges);
        return record.build();
    }

    HistoryRecord addLayoutEventsTo(HistoryRecord cutover, LongConsumer memory) {
        HistoryRecord.Builder record = cutover.toBuilder();
        visitLayoutEvents(event -> {
            memory.accept(estimateSizeBytes(1, event.getSerializedSize()));
            record.addLayoutEvents(event);
        });
        return record.build();
    }

    /** Visits pieces that add up to the diff, holding one row at a time. Their records are not sorted. */
    void visitDiffPieces(Consumer<MailboxDiff> visitor) {
        visitFields(MESSAGE, LAYOUT_DIFF, MailboxDiff.parser(), visitor);
    }

    void visitLayoutEvents(Consumer<LayoutEvent> visitor) {
        visitFields(
                LAYOUT_EVENTS,
                LAYOUT_EVENTS,
                HistoryRecord.parser(),
                piece -> piece.getLayoutEventsList().forEach(visitor));
    }

    /** Returns an upper bound of the heap that {@code recordCount} parsed records without keywords take. */
    static long estimateSizeBytes(int recordCount, int serializedBytes) {
        return (long) RECORD_OVERHEAD_BYTES * recordCount + (long) MEMORY_PER_SERIALIZED_BYTE * serializedBytes;
    }

    private static long estimateSizeBytes(MailboxDiff piece) {
        return estimateSizeBytes(1, piece.getSerializedSize())
                + Stream.concat(piece.getChangesList().stream(), piece.getHiddenChangesList().stream())
                        .mapToLong(change -> Flags.estimateKeywordBytes(
                                        change.getBefore().getFlags())
                                + Flags.estimateKeywordBytes(change.getAfter().getFlags()))
                        .sum();
    }

    /** Passes each serialized field of the message that the pieces add up to, as a message that has only that field. */
    private <T> void visitFields(int firstKind, int lastKind, Parser<T> parser, Consumer<T> visitor) {
        try (Cursor cursor = rows.scan(STATE, getKey(firstKind, 0), getKey(lastKind + 1, 0))) {
            CodedInputStream in = CodedInputStream.newInstance(new PieceStream(cursor));
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                Encoder field = new Encoder().putVarint(tag);
                if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
                    field.putVarint(in.readUInt64());
                } else {
                    field.putBytes(in.readByteArray());
                }
                in.resetSizeCounter();
                visitor.accept(parser.parseFrom(field.build()));
            }
        } catch (IOException e) {
            throw new StorageException(
                    StorageException.Kind.CORRUPT, "stage " + stageId + " of " + mailbox + " is unreadable", e);
        }
    }

    /** The pieces under a cursor, one after the other. */
    private static final class PieceStream extends InputStream {
        private final Cursor cursor;
        private ByteBuffer piece = ByteBuffer.allocate(0);
        private boolean hasEnded;

        PieceStream(Cursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public int read() {
            return fillPiece() ? piece.get() & 0xFF : -1;
        }

        @Override
        public int read(byte[] target, int offset, int maxLength) {
            if (!fillPiece()) {
                return -1;
            }
            int length = Math.min(maxLength, piece.remaining());
            piece.get(target, offset, length);
            return length;
        }

        private boolean fillPiece() {
            while (!piece.hasRemaining() && !hasEnded) {
                hasEnded = !cursor.next();
                if (!hasEnded) {
                    Decoder in = new Decoder(cursor.getValue());
                    in.readVarint();
                    piece = ByteBuffer.wrap(in.readRemaining());
                }
            }
            return piece.hasRemaining();
        }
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
