package org.mailrewind.shard.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.mailrewind.mime.ByteRange;
import org.mailrewind.model.EmailId;
import org.mailrewind.sieve.DuplicateTracker;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.TrackedIdTable;

/**
 * What one filter's {@code duplicate} tests see during a run over consecutive deliveries of one mailbox: the ids that
 * were tracked live before the run's first delivery, and those that the filter has tracked since. Not thread-safe.
 */
public final class TrackedIds {
    private static final int ENTRY_SIZE_BYTES = 40;

    private final Long2LongMap timesMsByHash = new Long2LongOpenHashMap(0);

    /** The present delivery's ids, which its own further tests must not see (RFC 7352 section 3). */
    private final Map<Long, Long> pendingTimesMsByHash = new LinkedHashMap<>();

    private long firstPosition;

    /** Starts the run's next delivery, which is stored. */
    public DuplicateTracker startStoredDelivery(StoredMailbox mailbox, EmailId emailId) {
        return startDelivery(
                mailbox, emailId.value(), () -> mailbox.getEmails().get(emailId).internalDateMs());
    }

    /** Starts a run of one delivery that has yet to be logged. */
    public DuplicateTracker startLiveDelivery(StoredMailbox mailbox, long timeMs) {
        return startDelivery(mailbox, Long.MAX_VALUE, () -> timeMs);
    }

    /** Returns the hashes of the ids that the present delivery tracks. */
    public Set<Long> getPendingHashes() {
        return pendingTimesMsByHash.keySet();
    }

    public long estimateSizeBytes() {
        return (long) timesMsByHash.size() * ENTRY_SIZE_BYTES;
    }

    private DuplicateTracker startDelivery(StoredMailbox mailbox, long position, LongSupplier deliveryTimeMs) {
        timesMsByHash.putAll(pendingTimesMsByHash);
        pendingTimesMsByHash.clear();
        firstPosition = firstPosition == 0 ? position : firstPosition;
        return (handle, id, window, renews) -> {
            long hash = hashId(handle, id);
            long trackedTimeMs = timesMsByHash.containsKey(hash)
                    ? timesMsByHash.get(hash)
                    : new TrackedIdTable(mailbox).findTimeMs(hash, firstPosition);
            long timeMs = deliveryTimeMs.getAsLong();
            boolean duplicate = trackedTimeMs != 0 && timeMs - trackedTimeMs < window.toMillis();
            if (!duplicate || renews) {
                pendingTimesMsByHash.put(hash, timeMs);
            }
            return duplicate;
        };
    }

    private static long hashId(String handle, ByteRange id) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        digest.update((handle.length() + ":" + handle).getBytes(UTF_8));
        digest.update(id.toBuffer());
        return ByteBuffer.wrap(digest.digest()).getLong();
    }
}
