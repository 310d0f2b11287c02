package org.mailrewind.shard.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.MailboxCommand;
import org.mailrewind.shard.replica.FilterScheduler.DeliveryKey;

/**
 * The results of the filter runs that have outlasted a request. The newest result always stays, which a cache
 * that admits by frequency would not promise. Thread-safe.
 */
final class FilterResults {
    /** Exceeds the retry intervals of mail servers, and bounds the age of the time that a script has read. */
    private static final Duration LIFETIME = Duration.ofHours(24);

    private static final int ENTRY_OVERHEAD_BYTES = 768;
    private static final int MAILBOX_SHARE_DIVISOR = 8;

    /** @param digest see {@link FilterScheduler#reuseOrComputeResult} */
    private record InputKey(MailboxId mailbox, FeatureLevel level, ByteString digest) {
        InputKey(DeliveryKey key, ByteString digest) {
            this(key.mailbox(), key.level(), digest);
        }
    }

    /** Serialized, a result has a known size. */
    private record Entry(ByteString result, InputKey inputs, long expiryNanos, boolean requiresEqualInputs) {
        long getSizeBytes() {
            return (long) ENTRY_OVERHEAD_BYTES + result.size();
        }
    }

    private final long capacityBytes;
    private final SequencedMap<DeliveryKey, Entry> entriesByKey = new LinkedHashMap<>();
    private final Map<InputKey, DeliveryKey> keysByInputs = new HashMap<>();
    private final Object2LongOpenHashMap<MailboxId> bytesByMailbox = new Object2LongOpenHashMap<>();
    private long totalBytes;

    FilterResults(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized @Nullable MailboxCommand findResult(DeliveryKey key) {
        Entry entry = entriesByKey.get(key);
        try {
            return entry == null || entry.requiresEqualInputs() || System.nanoTime() - entry.expiryNanos() > 0
                    ? null
                    : MailboxCommand.parseFrom(entry.result());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a cached filter result does not parse", e);
        }
    }

    synchronized boolean hasResults(MailboxId mailbox) {
        return bytesByMailbox.containsKey(mailbox);
    }

    /** Moves the result of another attempt with {@code inputDigest} to {@code key}, and returns it. */
    synchronized @Nullable MailboxCommand transferResult(DeliveryKey key, ByteString inputDigest) {
        DeliveryKey earlierKey = keysByInputs.get(new InputKey(key, inputDigest));
        if (earlierKey == null) {
            return null;
        }
        Entry entry = Objects.requireNonNull(entriesByKey.get(earlierKey));
        removeResult(earlierKey);
        putEntry(key, new Entry(entry.result(), entry.inputs(), entry.expiryNanos(), false));
        return findResult(key);
    }

    /** Hides the result from {@link #findResult} until {@link #transferResult} has matched it. */
    synchronized void requireEqualInputs(DeliveryKey key) {
        entriesByKey.computeIfPresent(
                key, (_, entry) -> new Entry(entry.result(), entry.inputs(), entry.expiryNanos(), true));
    }

    /** Stores a result that only {@code key} finds, unless that has one. */
    synchronized void putResult(DeliveryKey key, MailboxCommand result) {
        if (findResult(key) == null) {
            putResult(key, result, ByteString.EMPTY);
        }
    }

    synchronized void putResult(DeliveryKey key, MailboxCommand result, ByteString inputDigest) {
        putEntry(
                key,
                new Entry(
                        result.toByteString(),
                        new InputKey(key, inputDigest),
                        System.nanoTime() + LIFETIME.toNanos(),
                        false));
    }

    /** Evicts the oldest results, first those of the same mailbox if it exceeds its share. */
    private void putEntry(DeliveryKey key, Entry entry) {
        removeResult(key);
        long maxEarlierBytes = Math.max(0, capacityBytes / MAILBOX_SHARE_DIVISOR - entry.getSizeBytes());
        while (bytesByMailbox.getLong(key.mailbox()) > maxEarlierBytes) {
            removeResult(entriesByKey.keySet().stream()
                    .filter(earlier -> earlier.mailbox().equals(key.mailbox()))
                    .findFirst()
                    .orElseThrow());
        }
        while (!entriesByKey.isEmpty() && totalBytes + entry.getSizeBytes() > capacityBytes) {
            removeResult(entriesByKey.firstEntry().getKey());
        }
        entriesByKey.put(key, entry);
        if (!entry.inputs().digest().isEmpty()) {
            keysByInputs.put(entry.inputs(), key);
        }
        addBytes(key.mailbox(), entry.getSizeBytes());
    }

    synchronized void removeResult(DeliveryKey key) {
        Entry entry = entriesByKey.remove(key);
        if (entry != null) {
            keysByInputs.remove(entry.inputs(), key);
            addBytes(key.mailbox(), -entry.getSizeBytes());
        }
    }

    private void addBytes(MailboxId mailbox, long deltaBytes) {
        totalBytes += deltaBytes;
        if (bytesByMailbox.addTo(mailbox, deltaBytes) + deltaBytes == 0) {
            bytesByMailbox.removeLong(mailbox);
        }
    }
}
