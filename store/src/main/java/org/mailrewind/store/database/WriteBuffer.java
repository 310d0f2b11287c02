package org.mailrewind.store.database;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.MergingCursor;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.StorageException;
import org.mailrewind.store.kv.ValuePointer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * The latest rows of a database, for its single writing thread. Writes collect in the heap, where repeated writes of a
 * key coalesce, and reach RocksDB as one sorted atomic batch.
 */
public final class WriteBuffer implements Rows, AutoCloseable {
    /** A new value, or null for a deletion. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy per write would be wasteful.
    record Write(byte[] key, byte @Nullable [] value) {}

    private record Rollback(
            Family family, Write write, @Nullable Write replaced) {}

    private static final VarHandle KEY_PREFIX =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Generation generation;
    private final ReadOptions readOptions = new ReadOptions();
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final List<NavigableMap<byte[], Write>> writesByFamily = new ArrayList<>();
    private final List<Rollback> sinceSavepoint = new ArrayList<>();

    /** The {@link Family#STATE} writes of {@link #deferredPrefixes}, in order. They supersede the indexed ones. */
    private final List<Write> unindexedWrites = new ArrayList<>();

    /** How many of {@link #unindexedWrites} precede the savepoint. */
    private int savedUnindexedCount;

    private final LongSet deferredPrefixes = new LongOpenHashSet();

    /** The last one added to {@link #deferredPrefixes}, which the next writes are likely to have. */
    private long lastDeferredPrefix;

    private final BodySegmentWriter segments;
    private long sizeBytes;

    WriteBuffer(Generation generation) {
        generation.acquire();
        this.generation = generation;
        segments = new BodySegmentWriter(this, generation.segmentFiles);
        for (int i = 0; i < Family.values().length; i++) {
            writesByFamily.add(new TreeMap<>(Arrays::compareUnsigned));
        }
    }

    public BodySegmentWriter getSegmentWriter() {
        return segments;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return segments.loadValue(family, getRow(family, key));
    }

    /** Returns where the row's value is, or null if the row is absent or holds its value itself. */
    public @Nullable ValuePointer findPointer(Family family, byte[] key) {
        return ValuePointer.decode(family, getRow(family, key));
    }

    /** Returns what the row holds, which may be a {@link ValuePointer}. */
    byte @Nullable [] getRow(Family family, byte[] key) {
        if (isDeferred(family, key)) {
            indexDeferredWrites();
        }
        Write write = getWrites(family).get(key);
        if (write != null) {
            return write.value();
        }
        return Generation.hasRowCache(family)
                ? generation.getCached(readOptions, family, key, generation.stateCache.getPublishedCommit(), true)
                : generation.getRow(readOptions, family, key);
    }

    @Override
    public Cursor scan(Family family, byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return generation.scan(readOptions, family, from, to);
        }
        boolean spansPrefixes = Arrays.mismatch(from, to) < Long.BYTES;
        if (isDeferred(family, from) || (family == Family.STATE && spansPrefixes)) {
            indexDeferredWrites();
        }
        List<Write> writes = new ArrayList<>(getWrites(family).subMap(from, to).values());
        if (family.hasLargeValues()) {
            writes.replaceAll(write -> new Write(write.key(), segments.loadValue(family, write.value())));
        }
        // It is opened last, because a failure to load a value would leak it.
        Cursor committed = generation.scan(readOptions, family, from, to);
        return writes.isEmpty() ? committed : new MergingCursor(committed, new WriteCursor(writes));
    }

    /** Delete a row before replacing it if its value may be in a segment, which otherwise counts it as live. */
    @Override
    public void put(Family family, byte[] key, byte[] value) {
        putRow(family, key, segments.storeValue(family, key, value));
    }

    void putRow(Family family, byte[] key, byte[] value) {
        add(family, new Write(key, value));
        sizeBytes += value.length;
    }

    @Override
    public void delete(Family family, byte[] key) {
        segments.deleteValue(family, key);
        add(family, new Write(key, null));
    }

    /**
     * Passes the {@link Family#STATE} writes whose keys start with the eight bytes of {@code keyPrefix} to RocksDB in the
     * given order, without sorting or coalescing them, until the next commit or a read of a deferred prefix. No result
     * changes. It is faster only for distinct, mostly ascending keys (journal/design/commit-cost.md).
     */
    public void deferIndexing(long keyPrefix) {
        deferredPrefixes.add(keyPrefix);
        lastDeferredPrefix = keyPrefix;
    }

    private boolean isDeferred(Family family, byte[] key) {
        if (family != Family.STATE || deferredPrefixes.isEmpty() || key.length < Long.BYTES) {
            return false;
        }
        long prefix = (long) KEY_PREFIX.get(key, 0);
        return prefix == lastDeferredPrefix || deferredPrefixes.contains(prefix);
    }

    private void add(Family family, Write write) {
        if (isDeferred(family, write.key())) {
            unindexedWrites.add(write);
        } else {
            indexWrite(family, write);
        }
        sizeBytes += write.key().length;
    }

    private void indexWrite(Family family, Write write) {
        sinceSavepoint.add(new Rollback(family, write, getWrites(family).put(write.key(), write)));
    }

    private void indexDeferredWrites() {
        for (int index = 0; index < unindexedWrites.size(); index++) {
            Write write = unindexedWrites.get(index);
            if (index < savedUnindexedCount) {
                getWrites(Family.STATE).put(write.key(), write);
            } else {
                indexWrite(Family.STATE, write);
            }
        }
        endDeferral();
    }

    private void endDeferral() {
        deferredPrefixes.clear();
        unindexedWrites.clear();
        savedUnindexedCount = 0;
    }

    /** Marks the state that {@link #rollBack} returns to. */
    public void setSavepoint() {
        segments.setSavepoint();
        savedUnindexedCount = unindexedWrites.size();
        sinceSavepoint.clear();
    }

    /** Discards the writes since the last savepoint or commit. */
    public void rollBack() {
        segments.rollBack();
        unindexedWrites.subList(savedUnindexedCount, unindexedWrites.size()).clear();
        for (Rollback rollback : sinceSavepoint.reversed()) {
            if (rollback.replaced() == null) {
                getWrites(rollback.family()).remove(rollback.write().key());
            } else {
                getWrites(rollback.family()).put(rollback.write().key(), rollback.replaced());
            }
        }
        sinceSavepoint.clear();
    }

    /** Returns an upper bound of the bytes that await {@link #commit}. */
    public long getSizeBytes() {
        return sizeBytes + segments.getUncommittedBytes();
    }

    /**
     * Makes the writes visible to new snapshots, atomically. They are durable after the next flush or checkpoint. After a
     * failure with {@link StorageException#isDiskFull}, the writes are kept and the call may be repeated.
     */
    public void commit() {
        generation.checkInService();
        segments.commit();
        BatchEncoder batch = new BatchEncoder();
        for (Family family : Family.values()) {
            if (!getWrites(family).isEmpty()) {
                batch.addWrites(
                        family, generation.getHandle(family), getWrites(family).values());
            }
        }
        if (!unindexedWrites.isEmpty()) {
            batch.addWrites(Family.STATE, generation.getHandle(Family.STATE), unindexedWrites);
        }
        generation.metaCache.updateAll(getWrites(Family.META).values());
        generation.stateCache.updateAll(getWrites(Family.STATE).values());
        generation.stateCache.updateAll(unindexedWrites);
        try {
            batch.writeTo(generation.rocks, writeOptions);
        } catch (RocksDBException e) {
            generation.metaCache.clear();
            generation.stateCache.clear();
            throw StorageException.of(e);
        }
        generation.metaCache.publish();
        generation.stateCache.publish();
        writesByFamily.forEach(Map::clear);
        endDeferral();
        sinceSavepoint.clear();
        sizeBytes = 0;
    }

    @SuppressWarnings("EnumOrdinal") // An array lookup on the hottest path; the ordinal is never stored.
    private NavigableMap<byte[], Write> getWrites(Family family) {
        return writesByFamily.get(family.ordinal());
    }

    /** Discards uncommitted writes. */
    @Override
    public void close() {
        if (readOptions.isOwningHandle()) {
            readOptions.close();
            writeOptions.close();
            generation.release();
        }
    }

    private static final class WriteCursor implements MergingCursor.Overlay {
        private final List<Write> writes;
        private int index = -1;

        WriteCursor(List<Write> writes) {
            this.writes = writes;
        }

        @Override
        public boolean next() {
            return ++index < writes.size();
        }

        @Override
        public boolean isDeletion() {
            return writes.get(index).value() == null;
        }

        @Override
        public byte[] getKey() {
            return writes.get(index).key();
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(writes.get(index).value());
        }

        @Override
        public void close() {}
    }

    /** Returns the directory of these rows, which is deleted when a checkpoint replaces them. */
    public Path getDirectory() {
        return generation.directory;
    }
}
