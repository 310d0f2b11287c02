package org.mailrewind.store.database;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Encoder;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes rows as one atomic batch. A JNI call per row would cost half as much as inserting the row,
 * so small rows are serialized here. The format is that of RocksDB's write-ahead log, which is stable across releases
 * and described in its {@code db/write_batch.cc}.
 */
final class BatchEncoder {
    /** A sequence number, which RocksDB assigns, and the little-endian record count. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final int TYPICAL_RECORD_BYTES = 128;
    private static final int RECORD_OVERHEAD_BYTES = 16;

    private static final int TYPE_COLUMN_FAMILY_DELETION = 4;
    private static final int TYPE_COLUMN_FAMILY_VALUE = 5;

    /** For a larger value, a JNI call is cheaper than the additional copies of the serialized batch. */
    private static final int MAX_SERIALIZED_VALUE_BYTES = 1024;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record LargeRow(ColumnFamilyHandle family, byte[] key, byte[] value) {}

    private final Encoder records;
    private final List<LargeRow> largeRows = new ArrayList<>();
    private int recordCount;

    /** Allocates space for {@code unsizedRowCount} typical rows, and {@code sizedRowCount} rows of {@code sizedBytes} together. */
    BatchEncoder(int unsizedRowCount, int sizedRowCount, int sizedBytes) {
        records = new Encoder(HEADER_BYTES
                        + TYPICAL_RECORD_BYTES * unsizedRowCount
                        + RECORD_OVERHEAD_BYTES * sizedRowCount
                        + sizedBytes)
                .putRaw(new byte[HEADER_BYTES]);
    }

    /**
     * Adds a put, or a deletion if {@code value} is null. {@code familyId} is the id of {@code family}. No other write
     * of the batch may have the same key.
     */
    void add(ColumnFamilyHandle family, int familyId, byte[] key, byte @Nullable [] value) {
        if (value != null && value.length > MAX_SERIALIZED_VALUE_BYTES) {
            largeRows.add(new LargeRow(family, key, value));
        } else {
            addInOrder(familyId, key, value);
        }
    }

    /** Like {@link #add}, but a key may repeat: its last write wins. */
    void addInOrder(int familyId, byte[] key, byte @Nullable [] value) {
        records.putByte(value == null ? TYPE_COLUMN_FAMILY_DELETION : TYPE_COLUMN_FAMILY_VALUE)
                .putVarint(familyId)
                .putBytes(key);
        if (value != null) {
            records.putBytes(value);
        }
        recordCount++;
    }

    void writeTo(RocksDB rocks, WriteOptions options) throws RocksDBException {
        byte[] serialized = records.build();
        ByteBuffer.wrap(serialized).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, recordCount);
        try (WriteBatch batch = new WriteBatch(serialized)) {
            for (LargeRow row : largeRows) {
                batch.put(row.family(), row.key(), row.value());
            }
            rocks.write(options, batch);
        }
    }
}
