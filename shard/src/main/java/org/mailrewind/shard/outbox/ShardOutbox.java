package org.mailrewind.shard.outbox;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutboxState;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.OutboxQueue;
import org.mailrewind.store.OutboxTable;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/**
 * A leader's passes through its shard's {@link OutboxQueue}: one for first attempts, a repeated one for retries, and one for the
 * entries that a lossy gap ends. Only {@link #prepareAttempt} and the getters are thread-safe.
 */
final class ShardOutbox {
    static final Duration SCAN_INTERVAL = Duration.ofMillis(200);

    private static final int PAGE_SIZE = 1024;

    /** An entry's retries are about a quarter of its age apart, and at most {@link #MAX_RETRY_STRIDE} passes. */
    private static final int AGE_PER_RETRY_DELAY = 4;

    private static final int MAX_RETRY_STRIDE = 32;

    /** An entry's claim count, and when this leader first saw it. No clock of another node matters. */
    private record ObservedClaim(long claimCount, long timeNanos) {}

    /** What decides which entries a gap ends. */
    private record Loss(long position, boolean endsRejections) {}

    final ShardAccess replica;

    private final RelayOptions options;
    private final MailboxClient client;
    private final BooleanSupplier isClosed;
    private final Map<OutboxQueue.Item, ObservedClaim> claimsByItem = new ConcurrentHashMap<>();
    private final OutboxQueue firstPass;

    /** The first one takes every entry that this leader has found. Null between two passes. */
    private @Nullable OutboxQueue retryPass;

    private long retryPassCount;
    private long retryPassEndNanos;

    // The deleted mailboxes whose entries the present and the previous retry pass have skipped.
    private Set<MailboxId> heldMailboxes = new HashSet<>();
    private Set<MailboxId> previouslyHeldMailboxes = Set.of();

    private Loss loss = new Loss(0, false);
    private @Nullable OutboxQueue lossPass;
    private CompletableFuture<Void> lossReports = CompletableFuture.completedFuture(null);

    private volatile long entryCount;
    private volatile long ageMs;

    /** @param isClosed ends the retries of reports */
    ShardOutbox(ShardAccess replica, RelayOptions options, MailboxClient client, BooleanSupplier isClosed) {
        this.replica = replica;
        this.options = options;
        this.client = client;
        this.isClosed = isClosed;
        retryPass = new OutboxQueue(options.rejectDelay());
        firstPass = replica.read(view -> {
            OutboxQueue pass = new OutboxQueue(options.rejectDelay());
            pass.skipDueItems(view, replica.getTimeMs());
            return pass;
        });
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns for how long the oldest entry has been due. Those of deleted mailboxes are not. */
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
            OutboxQueue pass = new OutboxQueue(options.rejectDelay());
            Predicate<OutboxQueue.Item> isHeld = createHoldTest(view);
            for (int limit = 1; ; limit = PAGE_SIZE) {
                List<OutboxQueue.Item> items = pass.takeDueItems(view, timeMs, limit);
                OptionalLong dueTimeMs = items.stream()
                        .filter(isHeld.negate())
                        .mapToLong(OutboxQueue.Item::dueTimeMs)
                        .min();
                if (dueTimeMs.isPresent() || items.isEmpty()) {
                    return Math.max(0, timeMs - dueTimeMs.orElse(timeMs));
                }
            }
        });
    }

    private static Predicate<OutboxQueue.Item> createHoldTest(ShardReader shard) {
        Map<MailboxId, Boolean> resultsByMailbox = new HashMap<>();
        return item -> resultsByMailbox.computeIfAbsent(item.mailbox(), id -> {
            StoredMailbox mailbox = shard.findMailbox(id);
            return mailbox == null || mailbox.head.deleted;
        });
    }

    /** Ends the next entries that a lost timeline may have sent, and adds the next due ones to {@code tasks}. */
    void scanQueue(TaskQueue tasks) {
        var _ = replica.read(view -> {
            if (OutboxQueue.readSize(view.rows) == 0) {
                return false;
            }
            endLostEntries(view);
            if (options.address() != null && tasks.hasCapacity(false)) {
                firstPass
                        .takeDueItems(view, replica.getTimeMs(), PAGE_SIZE)
                        .forEach(item -> tasks.addTask(new TaskQueue.Task(this, item, false)));
            }
            if (options.address() != null && tasks.hasCapacity(true)) {
                takeRetries(view).forEach(item -> tasks.addTask(new TaskQueue.Task(this, item, true)));
            }
            return true;
        });
    }

    private List<OutboxQueue.Item> takeRetries(ShardReader shard) {
        if (retryPass == null) {
            if (System.nanoTime() - retryPassEndNanos < options.retryInterval().toNanos()) {
                return List.of();
            }
            retryPass = new OutboxQueue(options.rejectDelay());
            retryPassCount++;
            previouslyHeldMailboxes = heldMailboxes;
            heldMailboxes = new HashSet<>();
        }
        long timeMs = replica.getTimeMs();
        List<OutboxQueue.Item> items = retryPass.takeDueItems(shard, timeMs, PAGE_SIZE);
        if (items.size() < PAGE_SIZE) {
            retryPass = null;
            retryPassEndNanos = System.nanoTime();
        }
        items.stream().filter(createHoldTest(shard)).forEach(item -> heldMailboxes.add(item.mailbox()));
        return items.stream()
                .filter(item -> !heldMailboxes.contains(item.mailbox()))
                .filter(item -> retryPassCount == 0
                        || previouslyHeldMailboxes.contains(item.mailbox())
                        || Math.floorMod(
                                        retryPassCount + item.hashCode(),
                                        getRetryStride(timeMs - item.dueTimeMs(), options.retryInterval()))
                                == 0)
                .toList();
    }

    /** Returns the number of passes between two retries (RFC 5321 4.5.4.1). It needs no state, so it survives a failover. */
    static int getRetryStride(long entryAgeMs, Duration retryInterval) {
        long passMs = Math.max(retryInterval.toMillis(), SCAN_INTERVAL.toMillis());
        return Integer.highestOneBit(Math.clamp(entryAgeMs / (AGE_PER_RETRY_DELAY * passMs), 1, MAX_RETRY_STRIDE));
    }

    /** Below feature level 5 an ended rejection would drop its email, so it waits for that level. */
    private void endLostEntries(ShardReader shard) {
        Loss current = new Loss(
                OutboxQueue.getLostPosition(shard), shard.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5));
        if (current.position() != 0 && !current.equals(loss)) {
            loss = current;
            lossPass = new OutboxQueue(Duration.ZERO);
        }
        if (lossPass == null || !lossReports.isDone()) {
            return;
        }
        List<OutboxQueue.Item> items = lossPass.takeDueItems(shard, Long.MAX_VALUE - 1, PAGE_SIZE);
        if (items.isEmpty()) {
            lossPass = null;
        }
        lossReports = CompletableFuture.allOf(items.stream()
                .filter(item -> item.queuePosition() <= loss.position())
                .filter(item ->
                        loss.endsRejections() || item.action().getKind() != OutgoingKind.OUTGOING_KIND_REJECTION)
                .flatMap(item -> findQueuedEntry(shard, item).stream())
                .map(entry -> entry.reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED, false))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns null if the entry has left the queue or must not be sent, or if another attempt may still get the relay's answer. */
    @Nullable
    SendAttempt prepareAttempt(OutboxQueue.Item item) {
        return replica.read(view -> findQueuedEntry(view, item)
                        .filter(queued -> !createHoldTest(view).test(item)
                                && queued.entry.getQueuePosition() > OutboxQueue.getLostPosition(view)
                                && !hasLiveClaim(item, queued.entry))
                        .map(queued -> new SendAttempt(replica, item.mailbox(), queued)))
                .orElse(null);
    }

    /** An entry that has been withdrawn and queued anew has another item. */
    private Optional<EntryClient> findQueuedEntry(ShardReader shard, OutboxQueue.Item item) {
        return Optional.ofNullable(shard.findMailbox(item.mailbox()))
                .map(mailbox -> new OutboxTable(mailbox).findEntry(item.emailId(), item.action()))
                .filter(entry -> entry.getState() == OutboxState.OUTBOX_STATE_QUEUED
                        && entry.getQueuePosition() == item.queuePosition())
                .map(entry -> new EntryClient(
                        client,
                        Objects.requireNonNull(shard.findAccount(item.mailbox()))
                                .address(),
                        entry,
                        isClosed));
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
