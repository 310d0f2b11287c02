package org.mailrewind.shard.request;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.mailrewind.model.MailboxId;

/** The token buckets in which a leader adds up the failed logins of all front-ends. Thread-safe. */
final class LoginBuckets {
    private static final int MAX_BUCKET_COUNT = 4096;
    private static final long MAX_REFILL_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** For each bucket, when it is full again. */
    private final SequencedMap<MailboxId, Long> refillNanos = new LinkedHashMap<>();

    /** Returns the milliseconds until the bucket {@code id} is full again. */
    synchronized int chargeBucket(MailboxId id, int costMs) {
        long nowNanos = System.nanoTime();
        long remainingNanos = Math.clamp(
                Math.max(0, refillNanos.getOrDefault(id, nowNanos) - nowNanos) + TimeUnit.MILLISECONDS.toNanos(costMs),
                0,
                MAX_REFILL_NANOS);
        refillNanos.putLast(id, nowNanos + remainingNanos);
        if (refillNanos.size() > MAX_BUCKET_COUNT) {
            refillNanos.pollFirstEntry();
        }
        return (int) TimeUnit.NANOSECONDS.toMillis(remainingNanos);
    }
}
