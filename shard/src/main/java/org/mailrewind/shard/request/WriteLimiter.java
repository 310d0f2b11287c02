package org.mailrewind.shard.request;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.shard.replica.RequestDeadline;

/**
 * Bounds each mailbox's commands in the log that have not applied yet. A request of a hundred bytes can write
 * megabytes, and the commands of all other mailboxes wait behind it. Thread-safe.
 */
final class WriteLimiter {
    static final int PERMIT_COUNT = 8;
    static final int MAX_WAITER_COUNT = 1024;

    private record Waiter(int permitCount, CompletableFuture<Boolean> granted) {}

    private static final class Permits {
        final Queue<Waiter> waiters = new ArrayDeque<>(0);
        int availableCount = PERMIT_COUNT;
    }

    private final Executor executor;
    private final Map<MailboxId, Permits> permitsByMailbox = new HashMap<>();

    /** @param executor starts the writes that had to wait */
    WriteLimiter(Executor executor) {
        this.executor = executor;
    }

    /**
     * Starts {@code write} once {@code permitCount} of the mailbox's permits are free, in the order of the calls, and
     * holds them until its future completes. A write that has waited beyond {@code deadline} does not start.
     *
     * @throws OverloadedException if too many writes are waiting
     */
    <T> CompletableFuture<T> submit(
            MailboxId id, int permitCount, RequestDeadline deadline, Supplier<CompletableFuture<T>> write) {
        CompletableFuture<Boolean> granted = acquirePermits(id, permitCount);
        CompletableFuture<T> result = granted.isDone()
                ? granted.thenCompose(_ -> write.get())
                : granted.thenComposeAsync(
                        _ -> {
                            deadline.checkNotExpired();
                            return write.get();
                        },
                        executor);
        result.whenComplete((_, _) -> releasePermits(id, permitCount)
                .forEach(waiter -> waiter.granted().complete(true)));
        // Cancelling the returned future must not release the permits.
        return result.copy();
    }

    private synchronized CompletableFuture<Boolean> acquirePermits(MailboxId id, int permitCount) {
        Permits permits = permitsByMailbox.computeIfAbsent(id, _ -> new Permits());
        if (permits.waiters.isEmpty() && permits.availableCount >= permitCount) {
            permits.availableCount -= permitCount;
            return CompletableFuture.completedFuture(true);
        }
        if (permits.waiters.size() == MAX_WAITER_COUNT) {
            throw new OverloadedException("the mailbox has " + MAX_WAITER_COUNT + " waiting writes");
        }
        Waiter waiter = new Waiter(permitCount, new CompletableFuture<>());
        permits.waiters.add(waiter);
        return waiter.granted();
    }

    /** Returns the waiters that now have their permits. */
    private synchronized List<Waiter> releasePermits(MailboxId id, int permitCount) {
        Permits permits = permitsByMailbox.computeIfAbsent(id, _ -> new Permits());
        permits.availableCount += permitCount;
        List<Waiter> granted = new ArrayList<>(0);
        while (!permits.waiters.isEmpty() && permits.waiters.element().permitCount() <= permits.availableCount) {
            granted.add(permits.waiters.remove());
            permits.availableCount -= granted.getLast().permitCount();
        }
        if (permits.availableCount == PERMIT_COUNT) {
            permitsByMailbox.remove(id);
        }
        return granted;
    }
}
