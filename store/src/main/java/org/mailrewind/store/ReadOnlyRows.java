package org.mailrewind.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;

/** Lets the tables, which can also write, work on a reader. */
record ReadOnlyRows(RowReader reader) implements Rows {
    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return reader.get(family, key);
    }

    @Override
    public List<byte @Nullable []> getAll(Family family, List<byte[]> keys) {
        return reader.getAll(family, keys);
    }

    @Override
    public Cursor scan(Family family, byte[] from, byte[] to) {
        return reader.scan(family, from, to);
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        throw new UnsupportedOperationException("these rows are read-only");
    }

    @Override
    public void delete(Family family, byte[] key) {
        throw new UnsupportedOperationException("these rows are read-only");
    }
}
