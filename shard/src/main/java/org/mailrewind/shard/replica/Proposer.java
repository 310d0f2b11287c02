package org.mailrewind.shard.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.ReleasedSchema;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.shard.proto.UndoCommand;

/**
 * Packs commands into log entries. A command is proposed at once while few entries are in flight; otherwise it waits
 * for one of them or for a full entry, so batches grow with the load and an idle shard adds no delay. Thread-safe.
 */
public final class Proposer {
    static final int MAX_ENTRY_BYTES = 256 * 1024;
    private static final int MAX_ENTRY_COMMAND_COUNT = 256;
    private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 2;

    /** At most one per millisecond, so that a long round trip delays no command and a saturated shard still batches. */
    private static final int MAX_SPACED_ENTRIES_IN_FLIGHT = 8;

    /** The heap that a pending command uses beyond its bytes. It makes the byte bounds limit the count too. */
    private static final int COMMAND_OVERHEAD_BYTES = 1024;

    private static final long MAX_PENDING_BYTES = 32 << 20;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** What may delay or refuse a command. */
    public enum Priority {
        /** A client's write: it is refused while the disk is full. */
        WRITE,
        /** A client's write that leads to freeing space: it may use the disk reserve. */
        REMOVAL,
        /** A command of the system: it is not refused for its mailbox, and may use the disk reserve. */
        ESSENTIAL,
        /** What a client's read must log: like {@link #ESSENTIAL}, but it may use more of the disk reserve. */
        READ;

        public boolean isAtLeast(Priority other) {
            return compareTo(other) >= 0;
        }
    }

    private record Pending(Command command, int sizeBytes, Priority priority, CompletableFuture<Object> result) {
        long getCostBytes() {
            return (long) sizeBytes + COMMAND_OVERHEAD_BYTES;
        }
    }

    private final Supplier<RaftGroup<Entry, List<Object>>> group;
    private final InstantSource clock;
    private final Supplier<FeatureLevel> featureLevel;
    private final AtomicLong nodeAvailableBytes;

    private final Queue<Pending> queue = new ArrayDeque<>();
    private final Map<MailboxId, List<Pending>> heldWrites = new HashMap<>();
    private final Set<MailboxId> refusedMailboxes = new HashSet<>();
    private long queuedBytes;
    private long pendingBytes;
    private int entriesInFlight;
    private long lastEntryTimeMs;
    private boolean draining;
    private volatile BooleanSupplier defersWrites = () -> false;
    private volatile int idSalt = generateIdSalt();

    /** @param nodeAvailableBytes the budget that the proposers of a node share */
    public Proposer(
            Supplier<RaftGroup<Entry, List<Object>>> group,
            InstantSource clock,
            Supplier<FeatureLevel> featureLevel,
            AtomicLong nodeAvailableBytes) {
        this.group = group;
        this.clock = clock;
        this.featureLevel = featureLevel;
        this.nodeAvailableBytes = nodeAvailableBytes;
    }

    private static int generateIdSalt() {
        return RANDOM.nextInt(1, Integer.MAX_VALUE);
    }

    /** Call when a leadership ends: the next one may log other emails at the positions of its uncommitted entries. */
    public void renewIdSalt() {
        idSalt = generateIdSalt();
    }

    /** While {@code condition} holds, every write whose sender would not repeat it after a loss is refused as retryable. */
    public void deferWritesWhile(BooleanSupplier condition) {
        defersWrites = condition;
    }

    /** The coordinator repeats lost filters, snapshots and undos, but none of these. */
    private static boolean isOperatorWrite(Command command) {
        return switch (command.getControl().getOperationCase()) {
            case CREATE_MAILBOXES, UPDATE_ACCOUNT, SET_ALIAS, DELETE_MAILBOX, START_IMPORT, RELEASE_HISTORY -> true;
            default -> command.hasPurge() || command.hasRestore();
        };
    }

    /** Logs a command that belongs to no client. */
    public CompletableFuture<Object> submit(Command.Builder command) {
        return submit(command.build(), Priority.ESSENTIAL, null);
    }

    /**
     * Logs a command. The future fails with {@link RaftException} or with the exception that rolled the command back.
     *
     * @param mailbox the mailbox whose hold the command obeys
     */
    public CompletableFuture<Object> submit(Command requested, Priority priority, @Nullable MailboxId mailbox) {
        if (defersWrites.getAsBoolean() && (!priority.isAtLeast(Priority.ESSENTIAL) || isOperatorWrite(requested))) {
            return CompletableFuture.failedFuture(new RaftException(
                    RaftException.Reason.OVERLOADED, "the shard awaits a second replica after a forced recovery"));
        }
        Command command;
        try {
            LogRecords.checkRequest(requested);
            command = restrictToLevel(requested, featureLevel.get());
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            return CompletableFuture.failedFuture(e);
        } catch (ReleasedSchema.LevelTooLowException e) {
            return CompletableFuture.failedFuture(
                    new RaftException(RaftException.Reason.OVERLOADED, Objects.requireNonNull(e.getMessage())));
        }
        Pending pending = new Pending(command, command.getSerializedSize(), priority, new CompletableFuture<>());
        synchronized (this) {
            // Essential commands get twice the bound, so that a flood of writes cannot starve reads or an undo.
            boolean overloaded = priority.isAtLeast(Priority.ESSENTIAL)
                    ? pendingBytes > 2 * MAX_PENDING_BYTES
                    : pendingBytes > MAX_PENDING_BYTES || nodeAvailableBytes.get() < 0;
            if (overloaded) {
                return CompletableFuture.failedFuture(new RaftException(
                        RaftException.Reason.OVERLOADED, "the shard has " + pendingBytes + " bytes of pending writes"));
            }
            if (!priority.isAtLeast(Priority.ESSENTIAL) && refusedMailboxes.contains(mailbox)) {
                return CompletableFuture.failedFuture(
                        new RaftException(RaftException.Reason.OVERLOADED, "an undo is repairing the mailbox"));
            }
            addPendingBytes(pending.getCostBytes());
            List<Pending> held = mailbox == null ? null : heldWrites.get(mailbox);
            if (held != null) {
                held.add(pending);
            } else {
                enqueue(pending);
            }
        }
        drain();
        return pending.result();
    }

    private static Command restrictToLevel(Command command, FeatureLevel level)
            throws ReleasedSchema.LevelTooLowException, InvalidProtocolBufferException {
        if (level == FeatureLevel.LATEST || !command.hasUndo()) {
            return ReleasedSchema.restrictToLevel(command, level);
        }
        UndoCommand undo = ReleasedSchema.restrictToLevel(UndoCommand.parseFrom(command.getUndo()), level);
        return command.toBuilder().setUndo(undo.toByteString()).build();
    }

    /** Holds a mailbox's writes and logged fetches. The future completes when its earlier writes have applied. */
    public CompletableFuture<Object> holdWrites(MailboxId mailbox, Duration timeout) {
        List<Pending> held = new ArrayList<>();
        synchronized (this) {
            // A second hold does not extend the first, so no write waits longer than one timeout.
            heldWrites.putIfAbsent(mailbox, held);
        }
        CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .execute(() -> release(mailbox, held));
        return submit(Command.newBuilder());
    }

    public void releaseWrites(MailboxId mailbox) {
        release(mailbox, null);
    }

    /** Starts or stops refusing a mailbox's client writes with a retryable error. Its reads go on. */
    public synchronized void setWritesRefused(MailboxId mailbox, boolean refused) {
        if (refused) {
            refusedMailboxes.add(mailbox);
        } else {
            refusedMailboxes.remove(mailbox);
        }
    }

    @SuppressWarnings("ReferenceEquality") // The list identifies the hold.
    private void release(MailboxId mailbox, @Nullable List<Pending> expectedHold) {
        synchronized (this) {
            List<Pending> held = heldWrites.get(mailbox);
            if (held != null && (expectedHold == null || expectedHold == held)) {
                heldWrites.remove(mailbox);
                held.forEach(this::enqueue);
            }
        }
        drain();
    }

    private void enqueue(Pending pending) {
        queue.add(pending);
        queuedBytes += pending.sizeBytes();
    }

    private void addPendingBytes(long byteCount) {
        pendingBytes += byteCount;
        nodeAvailableBytes.addAndGet(-byteCount);
    }

    /** One thread at a time proposes, outside the lock, so entries keep the order of their commands. */
    private void drain() {
        for (List<Pending> batch = takeBatch(false); batch != null; batch = takeBatch(true)) {
            propose(batch, Priority.WRITE);
        }
    }

    private synchronized @Nullable List<Pending> takeBatch(boolean isDrainingThread) {
        if (draining && !isDrainingThread) {
            return null;
        }
        boolean full = queuedBytes >= MAX_ENTRY_BYTES || queue.size() >= MAX_ENTRY_COMMAND_COUNT;
        long nowMs = clock.millis();
        int maxEntriesInFlight =
                nowMs == lastEntryTimeMs ? MAX_PARTIAL_ENTRIES_IN_FLIGHT : MAX_SPACED_ENTRIES_IN_FLIGHT;
        draining = !queue.isEmpty() && (full || entriesInFlight < maxEntriesInFlight);
        if (!draining) {
            return null;
        }
        List<Pending> batch = new ArrayList<>();
        long batchBytes = 0;
        do {
            batch.add(queue.remove());
            batchBytes += batch.getLast().sizeBytes();
        } while (!queue.isEmpty()
                && batch.size() < MAX_ENTRY_COMMAND_COUNT
                && batchBytes + queue.element().sizeBytes() <= MAX_ENTRY_BYTES);
        queuedBytes -= batchBytes;
        entriesInFlight++;
        lastEntryTimeMs = nowMs;
        return batch;
    }

    /** @param minPriority a lower bound of the commands' priorities, which decides how much disk reserve they may use */
    private void propose(List<Pending> batch, Priority minPriority) {
        FeatureLevel level = featureLevel.get();
        Entry.Builder builder = Entry.newBuilder()
                .setTimeMs(clock.millis())
                .setFeatureLevel(level.getFieldValue())
                .setIdSalt(level.isAtLeast(FeatureLevel.RELEASE_0_3) ? idSalt : 0);
        batch.forEach(pending -> builder.addCommands(pending.command()));
        Entry entry = builder.build();
        CompletableFuture<List<Object>> results;
        try {
            results = switch (minPriority) {
                case WRITE -> group.get().propose(entry.toByteString(), entry);
                case REMOVAL, ESSENTIAL -> group.get().proposeEssential(entry.toByteString(), entry);
                case READ -> group.get().proposeCritical(entry.toByteString(), entry);
            };
        } catch (RuntimeException e) {
            results = CompletableFuture.failedFuture(e);
        }
        results.whenComplete((values, failure) -> {
            if (failure == null) {
                finishEntry(batch, values);
            } else {
                failEntry(batch, failure, minPriority);
            }
        });
    }

    private void finishEntry(List<Pending> batch, List<Object> results) {
        releaseBudget(batch, true);
        drain();
        for (int i = 0; i < batch.size(); i++) {
            if (results.get(i) instanceof RuntimeException exception) {
                batch.get(i).result().completeExceptionally(exception);
            } else {
                batch.get(i).result().complete(results.get(i));
            }
        }
    }

    private void failEntry(List<Pending> batch, Throwable failure, Priority minPriority) {
        Priority retryPriority = minPriority == Priority.WRITE ? Priority.REMOVAL : Priority.READ;
        boolean mayUseReserve = minPriority != Priority.READ
                && RaftException.findIn(failure)
                        .filter(cause -> cause.getReason() == RaftException.Reason.DISK_FULL)
                        .isPresent();
        List<Pending> retried = new ArrayList<>();
        List<Pending> failed = new ArrayList<>();
        batch.forEach(pending ->
                (mayUseReserve && pending.priority().isAtLeast(retryPriority) ? retried : failed).add(pending));
        releaseBudget(failed, retried.isEmpty());
        if (!retried.isEmpty()) {
            propose(retried, retryPriority);
        }
        drain();
        failed.forEach(pending -> pending.result().completeExceptionally(failure));
    }

    private synchronized void releaseBudget(List<Pending> finished, boolean entryFinished) {
        long costBytes = 0;
        for (Pending pending : finished) {
            costBytes += pending.getCostBytes();
        }
        addPendingBytes(-costBytes);
        entriesInFlight -= entryFinished ? 1 : 0;
    }
}
