package org.mailrewind.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.CachedRows;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.Snapshot;

/** A shard as of one applied batch. It keeps overwritten rows on disk, so close it within seconds. */
public final class ShardView extends ShardReader implements AutoCloseable {
    private final Runnable closer;
    private @Nullable ShardCounters counters;

    /** Takes ownership of {@code snapshot}. */
    public ShardView(Snapshot snapshot) {
        this(snapshot, snapshot::close);
    }

    /** Creates a view that never blocks. Its reads may throw {@link CachedRows.MissException}. */
    public ShardView(CachedRows cachedRows) {
        this(cachedRows, () -> {});
    }

    private ShardView(RowReader snapshot, Runnable closer) {
        super(new ReadOnlyRows(snapshot));
        this.closer = closer;
    }

    @Override
    synchronized ShardCounters getCounters() {
        if (counters == null) {
            counters = ShardCounters.decode(
                    rows.get(Family.META, Keys.start(Keys.COUNTERS).build()));
        }
        return counters;
    }

    @Override
    public void close() {
        closer.run();
    }

    private record ReadOnlyRows(RowReader snapshot) implements Rows {
        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            return snapshot.get(family, key);
        }

        @Override
        public List<byte @Nullable []> getAll(Family family, List<byte[]> keys) {
            return snapshot.getAll(family, keys);
        }

        @Override
        public Cursor scan(Family family, byte[] from, byte[] to) {
            return snapshot.scan(family, from, to);
        }

        @Override
        public void put(Family family, byte[] key, byte[] value) {
            throw new UnsupportedOperationException("a view is read-only");
        }

        @Override
        public void delete(Family family, byte[] key) {
            throw new UnsupportedOperationException("a view is read-only");
        }
    }
}
