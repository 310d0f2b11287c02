package org.mailrewind.store;

import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.CachedRows;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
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
}
