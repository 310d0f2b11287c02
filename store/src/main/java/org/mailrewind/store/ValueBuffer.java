package org.mailrewind.store;

import org.mailrewind.store.kv.Cursor;

/** Reads a scan's values one after another into one array. */
final class ValueBuffer {
    private byte[] bytes;

    ValueBuffer(int initialCapacityBytes) {
        bytes = new byte[initialCapacityBytes];
    }

    /** Copies the cursor's value to the start of {@link #getArray}, and returns its size. */
    int read(Cursor cursor) {
        int sizeBytes = cursor.readValue(bytes, 0);
        if (sizeBytes > bytes.length) {
            bytes = new byte[Math.max(sizeBytes, 2 * bytes.length)];
            cursor.readValue(bytes, 0);
        }
        return sizeBytes;
    }

    byte[] getArray() {
        return bytes;
    }
}
