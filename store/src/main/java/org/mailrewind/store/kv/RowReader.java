package org.mailrewind.store.kv;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the unsigned order of their keys. Every read verifies checksums, and fails with {@link StorageException}.
 * Callers never modify a key or value array.
 */
public interface RowReader {
    byte @Nullable [] get(Family family, byte[] key);

    /** Returns each key's value or null. Adjacent rows cost less than with {@link #get}, and absent rows more. */
    default List<byte @Nullable []> getAll(Family family, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(get(family, key)));
        return values;
    }

    /** Copies as much of a value as fits to {@code target}, and returns the value's size, or -1 if it is absent. */
    default int readInto(Family family, byte[] key, byte[] target, int offset) {
        byte[] value = get(family, key);
        if (value == null) {
            return -1;
        }
        System.arraycopy(value, 0, target, offset, Math.min(value.length, target.length - offset));
        return value.length;
    }

    /** Scans the keys from {@code from} inclusive to {@code to} exclusive. */
    Cursor scan(Family family, byte[] from, byte[] to);

    /** Scans the keys that start with {@code prefix}. */
    default Cursor scanPrefix(Family family, byte[] prefix) {
        return scan(family, prefix, Encoder.getPrefixEnd(prefix));
    }
}
