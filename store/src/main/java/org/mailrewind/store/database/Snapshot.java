package org.mailrewind.store.database;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.rocksdb.ReadOptions;

/**
 * The rows as of one committed batch. Any number of threads may read it; close it after they have finished. It keeps
 * overwritten rows on disk, so it should not stay open for more than seconds.
 */
public final class Snapshot implements RowReader, AutoCloseable {
    private final Generation generation;
    private final org.rocksdb.Snapshot rocksSnapshot;
    private final ReadOptions cachedOptions;
    private final ReadOptions scanOptions;
    private final @Nullable IteratorPool iterators;
    private final boolean bulk;
    private final long commit;
    private volatile boolean closed;

    Snapshot(Generation generation, boolean bulk) {
        generation.acquire();
        this.generation = generation;
        this.bulk = bulk;
        commit = generation.stateCache.getPublishedCommit();
        rocksSnapshot = generation.rocks.getSnapshot();
        cachedOptions = new ReadOptions().setSnapshot(rocksSnapshot);
        scanOptions = bulk ? new ReadOptions(cachedOptions).setFillCache(false) : cachedOptions;
        iterators = bulk ? new IteratorPool(generation) : null;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        checkOpen();
        if (Generation.hasRowCache(family)) {
            return generation.getCached(cachedOptions, family, key, commit, !bulk);
        }
        return generation.get(getPointReadOptions(family), family, key);
    }

    @Override
    public List<byte @Nullable []> getAll(Family family, List<byte[]> keys) {
        checkOpen();
        // MultiGet's setup costs more than reading one row.
        return keys.size() <= 1
                ? RowReader.super.getAll(family, keys)
                : generation.getAll(getPointReadOptions(family), family, keys);
    }

    private ReadOptions getPointReadOptions(Family family) {
        return family.hasLargeValues() ? scanOptions : cachedOptions;
    }

    @Override
    public Cursor scan(Family family, byte[] from, byte[] to) {
        checkOpen();
        ReadOptions options = family == Family.STATE ? cachedOptions : scanOptions;
        return iterators == null
                ? generation.scan(options, family, from, to)
                : iterators.scan(options, family, from, to);
    }

    /** Scans without adding any block to the cache, if this snapshot was opened for bulk reads. */
    Cursor scanUncached(Family family, byte[] from, byte[] to) {
        checkOpen();
        return generation.scan(scanOptions, family, from, to);
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the snapshot is closed");
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            if (iterators != null) {
                iterators.close();
            }
            scanOptions.close();
            cachedOptions.close();
            generation.rocks.releaseSnapshot(rocksSnapshot);
            generation.release();
        }
    }

    /** Returns the directory of these rows, which is deleted when a checkpoint replaces them. */
    public Path getDirectory() {
        return generation.directory;
    }
}
