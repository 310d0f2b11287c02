package org.mailrewind.store;

import static org.mailrewind.store.ShardReader.DELIVERY_BUCKET_MS;
import static org.mailrewind.store.kv.Family.META;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ActivityKind;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.kv.Cursor;
import org.mailrewind.store.kv.Decoder;
import org.mailrewind.store.kv.Encoder;

/** From feature level 4: verdicts and users' corrections by time and domain, from which incidents are detected. */
public record ActivityTable(ShardReader shard) {
    private static final int KIND_COUNT = ActivityKind.values().length;
    private static final int MAX_SAMPLE_COUNT = 4;

    /** A delivered email, whose header shows how the scanner weighed its symbols at that time. */
    public record Sample(MailboxId mailbox, EmailId email) {}

    /** The arrays are indexed by the index of an {@link ActivityKind}. A mask has one hashed bit per source. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Bucket(long startMs, String domain, long[] counts, long[] sourceMasks, List<Sample> samples) {}

    /** Counts an event at the shard's time. {@code email} is null for a correction. */
    public void countEvent(String domain, ActivityKind kind, long sourceHash, @Nullable Sample email) {
        long startMs = shard.getTimeMs() - shard.getTimeMs() % DELIVERY_BUCKET_MS;
        byte[] key =
                Keys.start(Keys.ACTIVITY).putOrdered(startMs).putString(domain).build();
        byte[] value = shard.rows.get(META, key);
        Bucket bucket = decodeBucket(key, value == null ? new byte[KIND_COUNT] : value);
        bucket.counts()[kind.getIndex()]++;
        bucket.sourceMasks()[kind.getIndex()] |= 1L << (sourceHash & (Long.SIZE - 1));
        if (email != null && bucket.samples().size() < MAX_SAMPLE_COUNT) {
            bucket.samples().add(email);
        }
        shard.rows.put(META, key, encodeBucket(bucket));
    }

    /** Visits the buckets that start from {@code sinceMs} and before {@code untilMs}, in order, while {@code visitor} returns true. */
    public void visitBuckets(long sinceMs, long untilMs, Predicate<Bucket> visitor) {
        try (Cursor cursor = shard.rows.scan(META, Keys.of(Keys.ACTIVITY, sinceMs), Keys.of(Keys.ACTIVITY, untilMs))) {
            boolean continues = true;
            while (continues && cursor.next()) {
                continues = visitor.test(decodeBucket(cursor.getKey(), cursor.getValue()));
            }
        }
    }

    private static byte[] encodeBucket(Bucket bucket) {
        Encoder value = new Encoder();
        for (int index = 0; index < KIND_COUNT; index++) {
            value.putVarint(bucket.counts()[index]);
            if (bucket.counts()[index] != 0) {
                value.putFixed(bucket.sourceMasks()[index]);
            }
        }
        for (Sample sample : bucket.samples()) {
            value.putFixed(sample.mailbox().value()).putVarint(sample.email().value());
        }
        return value.build();
    }

    private static Bucket decodeBucket(byte[] keyBytes, byte[] valueBytes) {
        Decoder key = new Decoder(keyBytes, 1);
        Decoder value = new Decoder(valueBytes);
        Bucket bucket = new Bucket(
                key.readOrdered(), key.readString(), new long[KIND_COUNT], new long[KIND_COUNT], new ArrayList<>());
        for (int index = 0; index < KIND_COUNT; index++) {
            bucket.counts()[index] = value.readVarint();
            bucket.sourceMasks()[index] = bucket.counts()[index] == 0 ? 0 : value.readFixed();
        }
        while (value.hasRemaining()) {
            bucket.samples().add(new Sample(new MailboxId(value.readFixed()), new EmailId(value.readVarint())));
        }
        return bucket;
    }
}
