package org.mailrewind.shard.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.shard.proto.DuplicateTest;
import org.mailrewind.sieve.DuplicateTracker;

/** Answers and records one delivery's {@code duplicate} tests. They do not see each other (RFC 7352 section 3). */
public final class DuplicateTests implements DuplicateTracker {
    private final LongUnaryOperator findTrackedTimeMs;
    private final long timeMs;
    private final Set<Long> trackedHashes = new LinkedHashSet<>();
    private final Set<DuplicateTest> tests = new LinkedHashSet<>();

    /** @param findTrackedTimeMs returns when an earlier delivery last tracked the id with a hash, or zero */
    public DuplicateTests(LongUnaryOperator findTrackedTimeMs, long timeMs) {
        this.findTrackedTimeMs = findTrackedTimeMs;
        this.timeMs = timeMs;
    }

    @Override
    public boolean testAndTrack(String handle, ByteRange id, Duration window, boolean renews) {
        long hash = hashId(handle, id);
        long windowStartMs = timeMs - window.toMillis();
        boolean duplicate = isDuplicate(findTrackedTimeMs.applyAsLong(hash), windowStartMs);
        tests.add(DuplicateTest.newBuilder()
                .setIdHash(hash)
                .setWindowStartMs(windowStartMs)
                .setDuplicate(duplicate)
                .build());
        if (!duplicate || renews) {
            trackedHashes.add(hash);
        }
        return duplicate;
    }

    @Override
    public void cancelTracking() {
        trackedHashes.clear();
    }

    /** Returns the hashes of the ids that the delivery tracks. */
    public Set<Long> getTrackedHashes() {
        return trackedHashes;
    }

    public Set<DuplicateTest> getTests() {
        return tests;
    }

    public long getTimeMs() {
        return timeMs;
    }

    public static boolean isDuplicate(long trackedTimeMs, long windowStartMs) {
        return trackedTimeMs != 0 && trackedTimeMs > windowStartMs;
    }

    private static long hashId(String handle, ByteRange id) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update((handle.length() + ":" + handle).getBytes(UTF_8));
        digest.update(id.toBuffer());
        return ByteBuffer.wrap(digest.digest()).getLong();
    }
}
