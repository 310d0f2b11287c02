package org.mailrewind.store.database;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;

/** One pass that reads every row of a database, and so verifies the checksum of every live block and blob. */
public final class ChecksumScan {
    /** Small rows cost CPU time rather than bandwidth. */
    static final int MIN_ROW_COST_BYTES = 256;

    static final byte[] LAST_KEY = createLastKey();

    /** A further check of a row whose checksums match. */
    public interface RowCheck {
        /** Passes the size of each other row that it reads to {@code readListener}. */
        void checkRow(RowReader rows, Family family, byte[] key, byte[] value, IntConsumer readListener);
    }

    private final Queue<Family> families = new ArrayDeque<>(List.of(Family.values()));
    private byte[] nextKey = new byte[0];
    /** Negative while later calls must make up for a row that exceeded the budget. */
    private long remainingBytes;

    public ChecksumScan() {}

    /** Creates a pass that leaves out the rows before {@code start}. */
    public ChecksumScan(RangeDigest.Start start) {
        families.removeIf(family -> family.compareTo(start.family()) < 0);
        nextKey = start.key().toByteArray();
    }

    /** Returns the next row to read, or the first if the pass is complete. */
    public RangeDigest.Start getPosition() {
        return families.isEmpty()
                ? RangeDigest.Start.FIRST
                : new RangeDigest.Start(families.element(), ByteString.copyFrom(nextKey));
    }

    /** Leaves out the row at which {@link #advance} has failed. */
    public void skipRow() {
        nextKey = Arrays.copyOf(nextKey, nextKey.length + 1);
    }

    private static byte[] createLastKey() {
        byte[] key = new byte[16];
        Arrays.fill(key, (byte) 0xFF);
        return key;
    }

    /**
     * Reads about {@code byteCount} further bytes, and returns whether the pass is complete.
     *
     * @throws StorageException if a checksum does not match
     */
    public boolean advance(Database database, long byteCount) {
        return advance(database, byteCount, (_, _, _, _, _) -> {});
    }

    /** Like {@link #advance(Database, long)}, and passes each row to {@code check}. */
    public boolean advance(Database database, long byteCount, RowCheck check) {
        remainingBytes += byteCount;
        if (remainingBytes < 0) {
            return false;
        }
        try (Snapshot snapshot = database.openBulkSnapshot()) {
            for (; !families.isEmpty(); families.remove()) {
                try (Cursor cursor = snapshot.scanUncached(families.element(), nextKey, LAST_KEY)) {
                    while (cursor.next()) {
                        nextKey = cursor.getKey();
                        if (remainingBytes < 0) {
                            return false;
                        }
                        byte[] value = cursor.getValue();
                        remainingBytes -= Math.max(MIN_ROW_COST_BYTES, value.length);
                        check.checkRow(
                                snapshot, families.element(), nextKey, value, readBytes -> remainingBytes -= readBytes);
                    }
                }
                nextKey = new byte[0];
            }
        }
        return true;
    }
}
