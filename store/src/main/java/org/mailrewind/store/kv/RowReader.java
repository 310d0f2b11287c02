package org.mailrewind.store.kv;

import org.jspecify.annotations.Nullable;

/**
 * Rows in the unsigned order of their keys. Every read verifies checksums, and fails with {@link StorageException}.
 * Callers never modify a key or value array.
 */
public interface RowReader {
    byte @Nullable [] get(Family family, byte[] key);

    /** Scans the keys from {@code from} inclusive to {@code to} exclusive. */
    Cursor scan(Family family, byte[] from, byte[] to);

    /** Scans the keys that start with {@code prefix}. */
    default Cursor scanPrefix(Family family, byte[] prefix) {
        return scan(family, prefix, Encoder.getPrefixEnd(prefix));
    }
}
