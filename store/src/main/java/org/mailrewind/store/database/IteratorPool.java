package org.mailrewind.store.database;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;

/**
 * Keeps one idle iterator per family of a snapshot. An iterator holds its current block of every sorted run, so scans of
 * adjacent mailboxes decompress a shared block once, without the block cache. RocksDB permits a new upper bound before
 * each seek. Thread-safe.
 */
final class IteratorPool implements AutoCloseable {
    private static final int MAX_BOUND_BYTES = 64;

    private record Entry(BoundedIterator iterator, DirectSlice upperBound, ByteBuffer upperBoundBytes) {}

    private final Generation generation;
    private final Map<Family, Entry> idleEntries = new EnumMap<>(Family.class);
    private boolean closed;

    IteratorPool(Generation generation) {
        this.generation = generation;
    }

    /** Opens a scan. {@code options} must be the same in every call for {@code family}. */
    Cursor scan(ReadOptions options, Family family, byte[] from, byte[] to) {
        if (to.length > MAX_BOUND_BYTES) {
            return generation.scan(options, family, from, to);
        }
        Entry idle = takeEntry(family);
        Entry entry = idle != null ? idle : createEntry(options, family);
        entry.upperBoundBytes().put(0, to);
        entry.upperBound().setLength(to.length);
        Cursor rows = new RocksCursor(generation, entry.iterator(), from, _ -> releaseEntry(family, entry));
        return generation.resolvePointers(rows, family, true);
    }

    private Entry createEntry(ReadOptions options, Family family) {
        ByteBuffer bytes = ByteBuffer.allocateDirect(MAX_BOUND_BYTES);
        generation.acquire();
        DirectSlice upperBound = new DirectSlice(bytes, MAX_BOUND_BYTES);
        return new Entry(new BoundedIterator(generation, options, family, upperBound), upperBound, bytes);
    }

    private synchronized @Nullable Entry takeEntry(Family family) {
        return idleEntries.remove(family);
    }

    private synchronized void releaseEntry(Family family, Entry entry) {
        if (closed || idleEntries.putIfAbsent(family, entry) != null) {
            entry.iterator().close();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        idleEntries.values().forEach(entry -> entry.iterator().close());
        idleEntries.clear();
    }
}
