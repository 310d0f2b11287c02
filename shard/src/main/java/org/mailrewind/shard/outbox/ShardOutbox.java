package org.mailrewind.shard.outbox;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.OutboxQueue;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.StoredMailbox;

/** A leader's progress through its shard's {@link OutboxQueue}. Only {@link #prepareAttempt} and the getters are thread-safe. */
final class ShardOutbox {
    /** An entry's claim count, and when this leader first saw it. No clock of another node matters. */
    private record ObservedClaim(long claimCount, long timeNanos) {}

    final ShardAccess replica;

    private final RelayOptions options;
    private final Map<OutboxQueue.Item, ObservedClaim> claimsByItem = new ConcurrentHashMap<>();
    private OutboxQueue pass;

    /** When the pass first reached the end of the queue. It still finds new entries until the next one starts. */
    private OptionalLong passEndNanos = OptionalLong.empty();

    private volatile long entryCount;
    private volatile long ageMs;

    ShardOutbox(ShardAccess replica, RelayOptions options) {
        this.replica = replica;
        this.options = options;
        pass = new OutboxQueue(options.rejectDelay());
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns for how long the oldest entry has been due. */
    long getAgeMs() {
        return ageMs;
    }

    void updateStatus() {
        long timeMs = replica.getTimeMs();
        ageMs = replica.read(view -> {
            entryCount = OutboxQueue.readSize(view.rows);
            if (entryCount == 0) {
                claimsByItem.clear();
                return 0L;
            }
            return new OutboxQueue(options.rejectDelay())
                    .takeDueItems(view, timeMs, 1).stream()
                            .mapToLong(item -> timeMs - item.dueTimeMs())
                            .reduce(0, Math::max);
        });
    }

    void restartPass() {
        pass = new OutboxQueue(options.rejectDelay());
        passEndNanos = OptionalLong.empty();
    }

    List<OutboxQueue.Item> takeDueItems(int limit) {
        if (passEndNanos.isPresent()
                && System.nanoTime() - passEndNanos.getAsLong()
                        > options.retryInterval().toNanos()) {
            restartPass();
        }
        List<OutboxQueue.Item> items = replica.read(view ->
                OutboxQueue.readSize(view.rows) == 0 ? List.of() : pass.takeDueItems(view, replica.getTimeMs(), limit));
        if (items.size() < limit && passEndNanos.isEmpty()) {
            passEndNanos = OptionalLong.of(System.nanoTime());
        }
        return items;
    }

    /** Returns null if the entry has left the queue, or another attempt may still get the relay's answer. */
    @Nullable
    SendAttempt prepareAttempt(OutboxQueue.Item item, MailboxClient client) {
        return replica.<Optional<SendAttempt>>read(view -> {
                    StoredMailbox mailbox = view.findMailbox(item.mailbox());
                    OutboxEntry entry =
                            mailbox == null ? null : new OutboxTable(mailbox).findEntry(item.emailId(), item.action());
                    return entry == null
                                    || entry.getState() != OutboxState.OUTBOX_STATE_QUEUED
                                    || hasLiveClaim(item, entry)
                            ? Optional.empty()
                            : Optional.of(new SendAttempt(
                                    replica, client, Objects.requireNonNull(view.findAccount(item.mailbox())), entry));
                })
                .orElse(null);
    }

    private boolean hasLiveClaim(OutboxQueue.Item item, OutboxEntry entry) {
        if (entry.getAttemptId() == 0) {
            return false;
        }
        ObservedClaim claim = claimsByItem.merge(
                item,
                new ObservedClaim(entry.getClaimCount(), System.nanoTime()),
                (earlier, current) -> earlier.claimCount() == current.claimCount() ? earlier : current);
        return System.nanoTime() - claim.timeNanos() < SendAttempt.CLAIM_TIMEOUT.toNanos();
    }
}
