package org.mailrewind.store.database;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.mailrewind.store.database.WriteBuffer.Write;
import org.mailrewind.store.kv.Family;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes rows as one atomic batch. A JNI call per row would cost half as much as inserting the row,
 * so small rows are serialized here. The format is that of RocksDB's write-ahead log, which is stable across releases
 * and described in its {@code db/write_batch.cc}. Its lengths are varints, as in Protobuf.
 */
final class BatchEncoder {
    /** A sequence number, which RocksDB assigns, and the little-endian record count. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final int TYPE_COLUMN_FAMILY_DELETION = 4;
    private static final int TYPE_COLUMN_FAMILY_VALUE = 5;

    /** For a larger value, a JNI call is cheaper than the additional copies of the serialized batch. */
    private static final int MAX_SERIALIZED_VALUE_BYTES = 1024;

    private record Group(Family family, ColumnFamilyHandle handle, int familyId, Collection<Write> writes) {
        /** A separate put would change the order of a repeated key's writes. */
        boolean isLarge(Write write) {
            return family != Family.STATE && write.value() != null && write.value().length > MAX_SERIALIZED_VALUE_BYTES;
        }
    }

    private final List<Group> groups = new ArrayList<>();
    private long smallRecordBytes;
    private long largeRecordBytes;

    /** Adds writes that stay unchanged until {@link #writeTo}. Only a {@link Family#STATE} key may repeat; its last write wins. */
    void addWrites(Family family, ColumnFamilyHandle handle, Collection<Write> writes) {
        Group group = new Group(family, handle, handle.getID(), writes);
        groups.add(group);
        for (Write write : writes) {
            byte[] value = write.value();
            int sizeBytes = 1
                    + CodedOutputStream.computeUInt32SizeNoTag(group.familyId())
                    + CodedOutputStream.computeByteArraySizeNoTag(write.key())
                    + (value == null ? 0 : CodedOutputStream.computeByteArraySizeNoTag(value));
            if (group.isLarge(write)) {
                largeRecordBytes += sizeBytes;
            } else {
                smallRecordBytes += sizeBytes;
            }
        }
    }

    void writeTo(RocksDB rocks, WriteOptions options) throws RocksDBException {
        // The first separate row makes RocksDB copy the serialized ones again.
        boolean separatesLargeRows = largeRecordBytes > smallRecordBytes;
        try (WriteBatch batch = new WriteBatch(serializeRecords(separatesLargeRows))) {
            if (separatesLargeRows) {
                putLargeRows(batch);
            }
            rocks.write(options, batch);
        }
    }

    private byte[] serializeRecords(boolean omitsLargeRows) {
        byte[] bytes =
                new byte[Math.toIntExact(HEADER_BYTES + smallRecordBytes + (omitsLargeRows ? 0 : largeRecordBytes))];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        int recordCount = 0;
        for (Group group : groups) {
            for (Write write : group.writes()) {
                if (!omitsLargeRows || !group.isLarge(write)) {
                    serializeRecord(group.familyId(), write, out);
                    recordCount++;
                }
            }
        }
        out.checkNoSpaceLeft();
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, recordCount);
        return bytes;
    }

    private static void serializeRecord(int familyId, Write write, CodedOutputStream out) {
        byte[] value = write.value();
        try {
            out.writeRawByte(value == null ? TYPE_COLUMN_FAMILY_DELETION : TYPE_COLUMN_FAMILY_VALUE);
            out.writeUInt32NoTag(familyId);
            out.writeByteArrayNoTag(write.key());
            if (value != null) {
                out.writeByteArrayNoTag(value);
            }
        } catch (IOException e) {
            throw new IllegalStateException("the writes have changed since addWrites", e);
        }
    }

    private void putLargeRows(WriteBatch batch) throws RocksDBException {
        for (Group group : groups) {
            for (Write write : group.writes()) {
                if (group.isLarge(write)) {
                    batch.put(group.handle(), write.key(), write.value());
                }
            }
        }
    }
}
