package org.mailrewind.store.kv;

/** A forward scan over a key range. It starts before the first row, and belongs to one thread. */
public interface Cursor extends AutoCloseable {
    /** Moves to the next row, and returns false if there is none. */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    @Override
    void close();
}
