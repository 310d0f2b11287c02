package org.mailrewind.store.cutover;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Family;
import org.mailrewind.store.kv.RowReader;
import org.mailrewind.store.kv.Rows;

/** Collects writes instead of applying them. Unlike with other {@link Rows}, a read does not see them. */
final class RecordedRows implements Rows {
    /** A {@link Family#STATE} row's new value, or null for its deletion. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
    record Row(byte[] key, byte @Nullable [] value) {
        int getSizeBytes() {
            return key.length + (value == null ? 0 : value.length);
        }
    }

    private final RowReader base;
    private List<Row> writes = new ArrayList<>();

    RecordedRows(RowReader base) {
        this.base = base;
    }

    /** Returns the writes since the last call, in order. */
    List<Row> takeWrites() {
        List<Row> taken = writes;
        writes = new ArrayList<>();
        return taken;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return base.get(family, key);
    }

    @Override
    public List<byte @Nullable []> getAll(Family family, List<byte[]> keys) {
        return base.getAll(family, keys);
    }

    @Override
    public Cursor scan(Family family, byte[] from, byte[] to) {
        return base.scan(family, from, to);
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        addWrite(family, new Row(key, value));
    }

    @Override
    public void delete(Family family, byte[] key) {
        addWrite(family, new Row(key, null));
    }

    private void addWrite(Family family, Row row) {
        if (family != Family.STATE) {
            throw new IllegalArgumentException("a cutover cannot ship a row of " + family);
        }
        writes.add(row);
    }
}
