package org.mailrewind.store.database;

import org.mailrewind.store.kv.Family;
import org.rocksdb.AbstractSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;

/**
 * A native iterator with the objects that must live as long as it does. The upper bound stops it from stepping over the
 * tombstones beyond its range.
 */
final class BoundedIterator implements AutoCloseable {
    final RocksIterator iterator;

    private final Generation generation;
    private final AbstractSlice<?> upperBound;
    private final ReadOptions options;

    /** Takes ownership of {@code upperBound}, and of one reference to {@code generation}. */
    BoundedIterator(Generation generation, ReadOptions baseOptions, Family family, AbstractSlice<?> upperBound) {
        this.generation = generation;
        this.upperBound = upperBound;
        options = new ReadOptions(baseOptions).setIterateUpperBound(upperBound);
        iterator = generation.rocks.newIterator(generation.getHandle(family), options);
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        upperBound.close();
        generation.release();
    }
}
