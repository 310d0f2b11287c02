package org.mailrewind.store.kv;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The location and CRC-32C of a value in a segment file. The value's row holds it instead of the value.
 *
 * <p>It is 21 bytes that start with a zero, which no row of storage format 1 is: a body row starts with its nonzero
 * size, and an attachment row that short starts with Zstandard's magic number.
 */
public record ValuePointer(long segmentNumber, int offset, int sizeBytes, int checksum) {
    public static final int ENCODED_BYTES = 1 + Long.BYTES + 3 * Integer.BYTES;

    /** Returns null if {@code row} is absent or holds its value itself. */
    public static @Nullable ValuePointer decode(Family family, byte @Nullable [] row) {
        if (!family.hasLargeValues() || row == null || row.length != ENCODED_BYTES || row[0] != 0) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(row).position(1);
        return new ValuePointer(fields.getLong(), fields.getInt(), fields.getInt(), fields.getInt());
    }

    public byte[] encode() {
        return ByteBuffer.allocate(ENCODED_BYTES)
                .position(1)
                .putLong(segmentNumber)
                .putInt(offset)
                .putInt(sizeBytes)
                .putInt(checksum)
                .array();
    }

    public boolean matchesValue(byte[] value) {
        return value.length == sizeBytes && computeChecksum(value, 0, value.length) == checksum;
    }

    public static int computeChecksum(byte[] bytes, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, length);
        return (int) checksum.getValue();
    }
}
