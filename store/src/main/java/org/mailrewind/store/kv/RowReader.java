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

    /** Scans the keys from {@code from} inclusive to {@code to} exclusive. */
    Cursor scan(Family family, byte[] from, byte[] to);

    /** Scans the keys that start with {@code prefix}. */
    default Cursor scanPrefix(Family family, byte[] prefix) {
        return scan(family, prefix, Encoder.getPrefixEnd(prefix));
    }
}
