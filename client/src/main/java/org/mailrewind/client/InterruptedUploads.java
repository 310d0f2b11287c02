package org.mailrewind.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The uploads that an {@link UploadDeadline} has ended, for the retries of their emails to continue. Thread-safe. */
final class InterruptedUploads {
    static final InterruptedUploads PROCESS = new InterruptedUploads();

    /** A shard keeps an unused upload for this long at most. If it has dropped one, the storing command is refused. */
    private static final Duration LIFETIME = Duration.ofHours(1);

    private static final int MAX_COUNT = 4096;

    /** @param sha256 of all bytes, because a late chunk of the earlier attempt can replace one of the retry */
    record Key(String address, boolean shared, ByteString sha256) {}

    private record Entry(UploadProgress progress, long expiryNanos) {}

    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    /** Returns a new upload unless one has been interrupted. No other caller gets the same. */
    synchronized UploadProgress takeUpload(Key key, long nowNanos) {
        Entry entry = entries.remove(key);
        return entry != null && nowNanos - entry.expiryNanos() < 0 ? entry.progress() : UploadProgress.createEmpty();
    }

    synchronized void addUpload(Key key, UploadProgress progress, long nowNanos) {
        entries.putLast(key, new Entry(progress, nowNanos + LIFETIME.toNanos()));
        if (entries.size() > MAX_COUNT) {
            entries.pollFirstEntry();
        }
    }
}
