package org.mailrewind.replay;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Remembers the immutable objects that short, frequent byte strings decode to. Thread-safe. */
final class DecodingCache<T> {
    private static final int SLOT_COUNT = 256;
    private static final int MAX_KEY_BYTES = 128;

    @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
    private record Entry<T>(byte[] key, T value) {}

    private final AtomicReferenceArray<@Nullable Entry<T>> entries = new AtomicReferenceArray<>(SLOT_COUNT);
    private final Function<byte[], T> decoder;

    DecodingCache(Function<byte[], T> decoder) {
        this.decoder = decoder;
    }

    T decodeRange(byte[] bytes, int start, int end) {
        int slot = start == end
                ? 0
                : (31 * (end - start) + 7 * bytes[(start + end) / 2] + bytes[end - 1]) & (SLOT_COUNT - 1);
        Entry<T> entry = entries.getAcquire(slot);
        return entry != null && Arrays.equals(entry.key(), 0, entry.key().length, bytes, start, end)
                ? entry.value()
                : addEntry(slot, Arrays.copyOfRange(bytes, start, end));
    }

    private T addEntry(int slot, byte[] key) {
        T value = decoder.apply(key);
        if (key.length <= MAX_KEY_BYTES) {
            entries.setRelease(slot, new Entry<>(key, value));
        }
        return value;
    }
}
