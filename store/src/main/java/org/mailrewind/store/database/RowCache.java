package org.mailrewind.store.database;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The latest values of recently read small rows, or their absence, which spares a search of RocksDB
 * (journal/design/serving-speed.md). It is set-associative with second-chance eviction, and lives in one array, so the garbage
 * collector never copies or traces a row.
 *
 * <p>Commits are numbered. A row changes here before it changes in RocksDB, and the commit's number is published
 * afterwards. So a cached row that no commit after number <i>n</i> has changed has that value in every snapshot taken
 * since <i>n</i> was published. Changes hold this object's lock. Lookups take none.
 */
final class RowCache {
    /** The result of {@link #find} for a row that is not cached. Compare it with {@link #isMiss}. */
    private static final byte[] MISS = new byte[0];

    private static final int SLOTS_PER_SET = 8;

    /** Fits a folder's row with two full bitmaps. */
    private static final int SLOT_BYTES = 384;

    // A slot holds the number of the commit since which its row is unchanged, two lengths, the key and the value.
    private static final int KEY_LENGTH_OFFSET = Long.BYTES;
    private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
    private static final int KEY_OFFSET = VALUE_LENGTH_OFFSET + Short.BYTES;
    private static final int MAX_ROW_BYTES = SLOT_BYTES - KEY_OFFSET;
    private static final short ABSENT_LENGTH = -1;

    /** The commit number of an empty slot. It exceeds every other. */
    private static final long EMPTY = Long.MAX_VALUE;

    private final int slotCount;
    private final byte[] slots;
    private final ByteBuffer headers;

    /** A sequence lock per slot: odd while the slot is being written. */
    private final AtomicIntegerArray versions;

    /** Finds a key's slot within its set with one CPU cache miss. */
    private final int[] keyHashes;

    /** Only a hint for eviction, so races on it are harmless. */
    private final boolean[] referenced;

    /** By the low bits of a key's hash: the last commit that wrote such a key, cached or not. */
    private final long[] lastWriteCommits;

    private int evictionCursor;
    private volatile long publishedCommit;

    /** {@code slotCount} is a power of two. */
    RowCache(int slotCount) {
        this.slotCount = slotCount;
        slots = new byte[slotCount * SLOT_BYTES];
        headers = ByteBuffer.wrap(slots);
        versions = new AtomicIntegerArray(slotCount);
        keyHashes = new int[slotCount];
        referenced = new boolean[slotCount];
        lastWriteCommits = new long[slotCount];
        clear();
    }

    /** Returns the commit number that a view opened after this call passes to {@link #find} and {@link #offer}. */
    long getPublishedCommit() {
        return publishedCommit;
    }

    /**
     * Returns the row's value as of {@code commit}, or null if it was absent. The result is a {@linkplain #isMiss miss}
     * if the row is not cached or may have changed since.
     */
    byte @Nullable [] find(byte[] key, long commit) {
        int index = findSlot(key, computeHash(key));
        if (index < 0) {
            return MISS;
        }
        int offset = index * SLOT_BYTES;
        int version = versions.getAcquire(index);
        if (version % 2 != 0 || headers.getLong(offset) > commit || !hasKey(index, key)) {
            return MISS;
        }
        // A concurrent write can tear the length and the bytes. The second read of the version detects that.
        int valueLength = Math.min(headers.getShort(offset + VALUE_LENGTH_OFFSET), MAX_ROW_BYTES - key.length);
        int valueOffset = offset + KEY_OFFSET + key.length;
        byte[] value = valueLength < 0 ? null : Arrays.copyOfRange(slots, valueOffset, valueOffset + valueLength);
        if (!referenced[index]) {
            referenced[index] = true;
        }
        VarHandle.acquireFence();
        return versions.getOpaque(index) == version ? value : MISS;
    }

    @SuppressWarnings("ReferenceEquality") // An empty value equals the sentinel by content.
    static boolean isMiss(byte @Nullable [] result) {
        return result == MISS;
    }

    /** Caches what a view of {@code commit} has read from RocksDB, unless a later commit may have changed the row. */
    synchronized void offer(byte[] key, byte @Nullable [] value, long commit) {
        int hash = computeHash(key);
        long lastWriteCommit = lastWriteCommits[getHashIndex(hash)];
        if (lastWriteCommit <= commit && fitsSlot(key, value) && findSlot(key, hash) < 0) {
            int index = chooseVictim(hash);
            keyHashes[index] = hash;
            writeSlot(index, key, value, lastWriteCommit);
        }
    }

    private void updateRow(byte[] key, byte @Nullable [] value) {
        int hash = computeHash(key);
        long commit = publishedCommit + 1;
        lastWriteCommits[getHashIndex(hash)] = commit;
        int index = findSlot(key, hash);
        if (index < 0) {
            return;
        }
        if (value != null && fitsSlot(key, value)) {
            writeSlot(index, key, value, commit);
        } else {
            clearSlot(index);
        }
    }

    /** Records writes of the next commit, in order. Call it before RocksDB gets them. */
    synchronized void updateAll(Collection<WriteBuffer.Write> writes) {
        for (WriteBuffer.Write write : writes) {
            updateRow(write.key(), write.value());
        }
    }

    /** Declares that RocksDB has every write passed to {@link #updateAll}. */
    synchronized void publish() {
        publishedCommit++;
    }

    synchronized void clear() {
        for (int index = 0; index < slotCount; index++) {
            clearSlot(index);
        }
    }

    private void clearSlot(int index) {
        writeSlot(index, new byte[0], null, EMPTY);
        referenced[index] = false;
    }

    private void writeSlot(int index, byte[] key, byte @Nullable [] value, long commit) {
        int offset = index * SLOT_BYTES;
        int version = versions.getPlain(index);
        versions.setOpaque(index, version + 1);
        VarHandle.storeStoreFence();
        headers.putLong(offset, commit)
                .putShort(offset + KEY_LENGTH_OFFSET, (short) key.length)
                .putShort(offset + VALUE_LENGTH_OFFSET, value == null ? ABSENT_LENGTH : (short) value.length);
        System.arraycopy(key, 0, slots, offset + KEY_OFFSET, key.length);
        if (value != null) {
            System.arraycopy(value, 0, slots, offset + KEY_OFFSET + key.length, value.length);
        }
        versions.setRelease(index, version + 2);
    }

    /** Returns the index of the key's slot, or -1. Without the lock, the result is only a hint. */
    private int findSlot(byte[] key, int hash) {
        int firstIndex = getFirstSlotIndex(hash);
        for (int index = firstIndex; index < firstIndex + SLOTS_PER_SET; index++) {
            if (keyHashes[index] == hash && hasKey(index, key)) {
                return index;
            }
        }
        return -1;
    }

    private int chooseVictim(int hash) {
        for (int attempt = 0; ; attempt++) {
            evictionCursor = (evictionCursor + 1) % SLOTS_PER_SET;
            int index = getFirstSlotIndex(hash) + evictionCursor;
            if (!referenced[index] || attempt == SLOTS_PER_SET) {
                return index;
            }
            referenced[index] = false;
        }
    }

    private boolean hasKey(int index, byte[] key) {
        int keyOffset = index * SLOT_BYTES + KEY_OFFSET;
        return key.length <= MAX_ROW_BYTES
                && headers.getShort(index * SLOT_BYTES + KEY_LENGTH_OFFSET) == key.length
                && Arrays.equals(slots, keyOffset, keyOffset + key.length, key, 0, key.length);
    }

    private static boolean fitsSlot(byte[] key, byte @Nullable [] value) {
        return key.length + (value == null ? 0 : value.length) <= MAX_ROW_BYTES;
    }

    /** A CPU instruction computes it, and unlike {@link Arrays#hashCode} it separates keys that differ by a UID. */
    private static int computeHash(byte[] key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key, 0, key.length);
        return (int) checksum.getValue();
    }

    private int getHashIndex(int hash) {
        return hash & (slotCount - 1);
    }

    private int getFirstSlotIndex(int hash) {
        return getHashIndex(hash) / SLOTS_PER_SET * SLOTS_PER_SET;
    }
}
