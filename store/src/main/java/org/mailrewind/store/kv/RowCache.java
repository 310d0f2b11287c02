package org.mailrewind.store.kv;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of the small rows that the writer has read recently, which spares the writer and the snapshots a
 * search of the memtable (journal/serving-speed.md). It is direct-mapped and lives in one array, so the garbage
 * collector never copies or traces a row.
 *
 * <p>One thread writes. Each change of a slot takes the next <i>stamp</i>. A row changes here before it changes in
 * RocksDB, and its stamp is published afterwards. So if a snapshot finds a row whose stamp was published before the
 * snapshot was taken, then that value is in the snapshot and no later one is.
 */
final class RowCache {
    private static final int SLOT_COUNT = 4096;
    /** Fits a folder's row with two full bitmaps. */
    private static final int SLOT_BYTES = 384;
    /** The lengths of the key and of the value, which follow. */
    private static final int HEADER_BYTES = 2 * Short.BYTES;

    private static final int MAX_ROW_BYTES = SLOT_BYTES - HEADER_BYTES;
    /** The stamp of a slot that is empty or being written. It exceeds every other stamp. */
    private static final long INVALID = Long.MAX_VALUE;

    private final byte[] slots = new byte[SLOT_COUNT * SLOT_BYTES];
    private final ByteBuffer headers = ByteBuffer.wrap(slots);
    private final AtomicLongArray stamps = new AtomicLongArray(SLOT_COUNT);
    /** For the writer: the hash of each slot's key. Most written rows are not cached, and this tells without a CPU cache miss. */
    private final int[] keyHashes = new int[SLOT_COUNT];

    private long lastStamp;
    private volatile long publishedStamp;

    RowCache() {
        clear();
    }

    /** Returns the stamp that a snapshot taken after this call passes to {@link #find}. */
    long getPublishedStamp() {
        return publishedStamp;
    }

    /** Returns the row's latest value, or null if it is not cached. For the writing thread. */
    byte @Nullable [] findLatest(byte[] key) {
        return find(key, lastStamp);
    }

    /** Returns the row's value, or null if it is not cached or has a stamp above {@code maxStamp}. For any thread. */
    byte @Nullable [] find(byte[] key, long maxStamp) {
        int index = getSlotIndex(Arrays.hashCode(key));
        long stamp = stamps.getAcquire(index);
        if (stamp > maxStamp || !hasKey(index, key)) {
            return null;
        }
        // A concurrent write can tear the length and the bytes. The second read of the stamp detects that.
        int valueLength = Math.clamp(headers.getShort(index * SLOT_BYTES + Short.BYTES), 0, MAX_ROW_BYTES - key.length);
        int valueOffset = index * SLOT_BYTES + HEADER_BYTES + key.length;
        byte[] value = Arrays.copyOfRange(slots, valueOffset, valueOffset + valueLength);
        VarHandle.acquireFence();
        return stamps.getOpaque(index) == stamp ? value : null;
    }

    /** Caches a row's latest value, unless it is too large. */
    void put(byte[] key, byte[] value) {
        if (key.length + value.length > MAX_ROW_BYTES) {
            return;
        }
        int hash = Arrays.hashCode(key);
        int index = getSlotIndex(hash);
        keyHashes[index] = hash;
        int offset = index * SLOT_BYTES;
        stamps.setOpaque(index, INVALID);
        VarHandle.storeStoreFence();
        headers.putShort(offset, (short) key.length).putShort(offset + Short.BYTES, (short) value.length);
        System.arraycopy(key, 0, slots, offset + HEADER_BYTES, key.length);
        System.arraycopy(value, 0, slots, offset + HEADER_BYTES + key.length, value.length);
        stamps.setRelease(index, ++lastStamp);
    }

    /** Replaces the value of a row if it is cached. Call it before RocksDB gets the write; null is a deletion. */
    void update(byte[] key, byte @Nullable [] value) {
        int hash = Arrays.hashCode(key);
        int index = getSlotIndex(hash);
        if (keyHashes[index] == hash && hasKey(index, key)) {
            stamps.setRelease(index, INVALID);
            if (value != null) {
                put(key, value);
            }
        }
    }

    /** Declares that RocksDB has every value cached so far. */
    void publish() {
        publishedStamp = lastStamp;
    }

    void clear() {
        for (int index = 0; index < SLOT_COUNT; index++) {
            stamps.setRelease(index, INVALID);
        }
    }

    private boolean hasKey(int index, byte[] key) {
        int keyOffset = index * SLOT_BYTES + HEADER_BYTES;
        return key.length <= MAX_ROW_BYTES
                && headers.getShort(index * SLOT_BYTES) == key.length
                && Arrays.equals(slots, keyOffset, keyOffset + key.length, key, 0, key.length);
    }

    /** Fibonacci hashing: the high bits of the product depend on every bit of the hash code. */
    private static int getSlotIndex(int hash) {
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(SLOT_COUNT - 1);
    }
}
