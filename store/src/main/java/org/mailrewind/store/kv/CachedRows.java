package org.mailrewind.store.kv;

import org.jspecify.annotations.Nullable;

/**
 * The rows as of one committed batch, as far as the {@link RowCache} has them. It never calls RocksDB and serves a
 * bounded number of rows, so an event loop may use it. Any other read throws {@link MissException}. It holds no
 * resources. Not thread-safe.
 */
public final class CachedRows implements RowReader {
    static final int MAX_READ_COUNT = 32;

    /** The reader must start again on a {@link Snapshot}. It is routine, so it has no stack trace. */
    public static final class MissException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private MissException() {
            super("the row cache cannot answer this read", null, false, false);
        }
    }

    private final RowCache cache;
    private final long commit;
    private int readCount;

    CachedRows(Generation generation) {
        generation.checkInService();
        cache = generation.stateCache;
        commit = cache.getPublishedCommit();
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        if (family != Family.STATE || ++readCount > MAX_READ_COUNT) {
            throw new MissException();
        }
        byte[] value = cache.find(key, commit);
        if (RowCache.isMiss(value)) {
            throw new MissException();
        }
        return value;
    }

    @Override
    public Cursor scan(Family family, byte[] from, byte[] to) {
        throw new MissException();
    }
}
