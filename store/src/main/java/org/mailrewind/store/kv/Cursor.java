package org.mailrewind.store.kv;

/** A forward scan over a key range. It starts before the first row, and belongs to one thread. */
public interface Cursor extends AutoCloseable {
    /** Moves to the next row, and returns false if there is none. */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    /** Copies as much of the value as fits to the start of {@code target}, and returns the value's size. */
    default int readValue(byte[] target) {
        byte[] value = getValue();
        System.arraycopy(value, 0, target, 0, Math.min(value.length, target.length));
        return value.length;
    }

    @Override
    void close();
}
