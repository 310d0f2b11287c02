package org.mailrewind.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.Rows;
import org.mailrewind.store.kv.Snapshot;

/** A shard as of one applied batch. It keeps overwritten rows on disk, so close it within seconds. */
public final class ShardView extends ShardReader implements AutoCloseable {
    private final Snapshot snapshot;
    private @Nullable ShardCounters counters;

    /** Takes ownership of {@code snapshot}. */
    public ShardView(Snapshot snapshot) {
        super(new ReadOnlyRows(snapshot));
        this.snapshot = snapshot;
    }

    @Override
    synchronized ShardCounters getCounters() {
        if (counters == null) {
            counters = ShardCounters.decode(
                    snapshot.get(Family.META, Keys.start(Keys.COUNTERS).build()));
        }
        return counters;
    }

    @Override
    public void close() {
        snapshot.close();
    }

    private record ReadOnlyRows(Snapshot snapshot) implements Rows {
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
