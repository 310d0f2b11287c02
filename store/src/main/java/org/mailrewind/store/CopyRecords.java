package org.mailrewind.store;

import static org.mailrewind.store.kv.Family.STATE;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;
import org.mailrewind.store.kv.Rows;

/**
 * The body of a staged Copy's history record: one row per source, which is also the open stage's index of its sources.
 * Like those of {@link StagedRecords}, each value starts with the shard's position when it was written.
 */
record CopyRecords(Rows rows, MailboxId mailbox, long stageId) {
    /** The kinds of row, which follow those of {@link StagedRecords}. */
    private static final int SOURCE = 16;

    private static final int PUBLICATION = 17;

    /** A slice of this many messages ends before the next email, and one of twice as many ends at once. */
    private static final int SLICE_MESSAGE_COUNT = 16_384;

    private static final int MAX_SLICE_BYTES = 4 << 20;

    /**
     * @param uid the UID by which the client named the source
     * @param record the part of the Copy's record that concerns this source
     */
    record Source(long uid, HistoryRecord record) {
        NamedMessage getNamedMessage() {
            return record.getVerb().getMessages(0);
        }

        MessageId getCopyId() {
            return new MessageId(record.getVerb().getCopy().getCopyIds(0));
        }
    }

    @Nullable
    Source findSource(StoredMessage message) {
        byte[] value = rows.get(STATE, getSourceKey(message));
        return value == null ? null : decodeSource(value);
    }

    void putSource(StoredMessage message, Source source, long position) {
        byte[] record = source.record().toByteArray();
        Encoder value = new Encoder(record.length + 16).putVarint(position).putVarint(source.uid());
        rows.put(STATE, getSourceKey(message), value.putRaw(record).build());
    }

    void deleteSource(StoredMessage message) {
        rows.delete(STATE, getSourceKey(message));
    }

    /** Keeps the rows for as long as the verb at {@code position}, and counts them as {@code retainedBytes}. */
    void putPublication(long position, long retainedBytes) {
        byte[] value =
                new Encoder().putVarint(position - 1).putVarint(retainedBytes).build();
        rows.put(STATE, startKey(PUBLICATION).build(), value);
    }

    /** Returns whether the staged record with {@code key} belongs to a Copy after {@code horizonPosition}. */
    static boolean isRetained(Rows rows, byte[] key, long horizonPosition) {
        CopyRecords records = new CopyRecords(
                rows,
                new MailboxId(new Decoder(key).readFixed()),
                Keys.decode(key).readOrdered());
        byte[] value = rows.get(STATE, records.startKey(PUBLICATION).build());
        return value != null && new Decoder(value).readVarint() >= horizonPosition;
    }

    /** Returns what the staged record with {@code key} has added to the shard's retained bytes. */
    static long getRetainedBytes(byte[] key, byte[] value) {
        Decoder fields = Keys.decode(key);
        fields.readOrdered();
        if (fields.readByte() != PUBLICATION) {
            return 0;
        }
        Decoder in = new Decoder(value);
        in.readVarint();
        return in.readVarint();
    }

    /** Passes the record as Copy records of bounded size, which all have the position and origin of {@code outline}. */
    void visitSlices(HistoryRecord outline, Consumer<HistoryRecord> visitor) {
        HistoryRecord.Builder slice = outline.toBuilder();
        int sizeBytes = 0;
        long lastEmailId = 0;
        try (Cursor cursor = rows.scanPrefix(STATE, startKey(SOURCE).build())) {
            while (cursor.next()) {
                byte[] value = cursor.getValue();
                Source source = decodeSource(value);
                long emailId = source.getNamedMessage().getEmailId();
                int maxCount = emailId == lastEmailId ? 2 * SLICE_MESSAGE_COUNT : SLICE_MESSAGE_COUNT;
                if (slice.getVerbBuilder().getMessagesCount() >= maxCount || sizeBytes > MAX_SLICE_BYTES) {
                    slice.getVerbBuilder().getCopyBuilder().setHasNextSlice(true);
                    visitor.accept(slice.build());
                    slice = outline.toBuilder();
                    sizeBytes = 0;
                }
                appendRecord(slice, source.record());
                sizeBytes += value.length;
                lastEmailId = emailId;
            }
        }
        visitor.accept(slice.build());
    }

    /** @param memory gets an upper bound of the result's size as it grows */
    HistoryRecord readWholeRecord(HistoryRecord outline, LongConsumer memory) {
        HistoryRecord.Builder record = HistoryRecord.newBuilder();
        visitSlices(outline, slice -> {
            memory.accept(StagedRecords.estimateSizeBytes(slice.getImagesCount(), slice.getSerializedSize()));
            record.mergeFrom(slice);
        });
        record.getVerbBuilder().getCopyBuilder().clearHasNextSlice();
        return record.build();
    }

    /** Merging a message would copy each list of numbers to an array of the exact size; parsing grows it geometrically. */
    private static void appendRecord(HistoryRecord.Builder slice, HistoryRecord record) {
        try {
            slice.mergeFrom(record.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A serialized HistoryRecord does not parse", e);
        }
    }

    private static Source decodeSource(byte[] value) {
        Decoder in = new Decoder(value);
        in.readVarint();
        return new Source(in.readVarint(), in.readMessage(HistoryRecord.parser()));
    }

    private byte[] getSourceKey(StoredMessage message) {
        return startKey(SOURCE)
                .putOrdered(message.emailId().value())
                .putOrdered(message.id().value())
                .build();
    }

    private Encoder startKey(int kind) {
        return Keys.start(mailbox, Keys.STAGED_RECORD).putOrdered(stageId).putByte(kind);
    }
}
