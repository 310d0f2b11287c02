package org.mailrewind.store.kv;

/** A forward scan over a key range. It starts before the first row, and belongs to one thread. */
public interface Cursor extends AutoCloseable {
    /** Moves to the next row, and returns false if there is none. */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    /** Copies the value, if it fits, to {@code target} at {@code offset}, and returns the value's size. */
    default int readValue(byte[] target, int offset) {
        byte[] value = getValue();
        System.arraycopy(value, 0, target, offset, Math.min(value.length, target.length - offset));
        return value.length;
    }

    @Override
    void close();
}
