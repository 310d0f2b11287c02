package org.mailrewind.store.database;

import java.util.function.Consumer;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.StorageException;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** One scan with a {@link BoundedIterator}. */
final class RocksCursor implements Cursor {
    private final Generation generation;
    private final BoundedIterator bounded;
    private final RocksIterator iterator;
    private final byte[] from;
    private final Consumer<BoundedIterator> releaser;
    private boolean started;
    private boolean valid;
    private boolean released;

    /** @param releaser takes ownership of {@code bounded} when the cursor closes, unless a read has failed */
    RocksCursor(Generation generation, BoundedIterator bounded, byte[] from, Consumer<BoundedIterator> releaser) {
        this.generation = generation;
        this.bounded = bounded;
        this.iterator = bounded.iterator;
        this.from = from;
        this.releaser = releaser;
    }

    @Override
    public boolean next() {
        generation.checkInService();
        if (!started) {
            started = true;
            iterator.seek(from);
        } else if (valid) {
            iterator.next();
        } else {
            return false;
        }
        valid = iterator.isValid();
        if (!valid) {
            try {
                iterator.status();
            } catch (RocksDBException e) {
                released = true;
                bounded.close();
                throw StorageException.of(e);
            }
        }
        return valid;
    }

    @Override
    public byte[] getKey() {
        checkValid();
        return iterator.key();
    }

    @Override
    public byte[] getValue() {
        checkValid();
        return iterator.value();
    }

    @Override
    public int readValue(byte[] target, int offset) {
        checkValid();
        return iterator.value(target, offset, target.length - offset);
    }

    private void checkValid() {
        if (!valid) {
            throw new IllegalStateException("the cursor is not on a row");
        }
    }

    @Override
    public void close() {
        if (!released) {
            released = true;
            started = true;
            valid = false;
            releaser.accept(bounded);
        }
    }
}
