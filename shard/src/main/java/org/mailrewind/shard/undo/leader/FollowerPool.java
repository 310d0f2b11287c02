package org.mailrewind.shard.undo.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;

/**
 * Offers a leader's waiting replays to its followers, so that an undo does not wait for its slowest machine. A follower
 * accepts only once the shards that it leads itself are replayed. Thread-safe.
 */
final class FollowerPool {
    /** Sends a task. A failure or timeout gives an uncompleted result. */
    @FunctionalInterface
    interface Caller {
        CompletableFuture<FollowerResult> callFollower(NodeAddress follower, List<MailboxQueue.Entry> entries);
    }

    /** Takes the result of a completed task. */
    @FunctionalInterface
    interface Listener {
        void onReplayed(NodeAddress follower, List<MailboxQueue.Entry> entries, FollowerResult result);
    }

    private static final int MAX_TASK_COUNT_PER_FOLLOWER = 4;
    private static final long TASK_VERB_COUNT = 8192;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /**
     * A failed task has kept its mailboxes from the leader's workers. The follower waits this many times as long, so
     * that followers whose tasks always time out cannot take turns at holding the rest of the queue.
     */
    private static final int FAILURE_BACKOFF_FACTOR = 10;

    private static final class Follower {
        final NodeAddress address;
        int taskCount;

        /** One until the follower has completed a task. */
        int maxTaskCount = 1;

        long nextOfferNanos;

        Follower(NodeAddress address, long nowNanos) {
            this.address = address;
            this.nextOfferNanos = nowNanos;
        }
    }

    private final MailboxQueue queue;
    private final Caller caller;
    private final LongSupplier nanoClock;
    private final Listener listener;
    private final List<Follower> followers;

    FollowerPool(
            List<NodeAddress> addresses, MailboxQueue queue, Caller caller, LongSupplier nanoClock, Listener listener) {
        this.queue = queue;
        this.caller = caller;
        this.nanoClock = nanoClock;
        this.listener = listener;
        followers = addresses.stream()
                .map(address -> new Follower(address, getNanos()))
                .toList();
    }

    /** Takes mailboxes from the queue. Each returned task must be started; it returns them if it does not complete. */
    synchronized List<Supplier<CompletableFuture<Void>>> takeTasks() {
        List<Supplier<CompletableFuture<Void>>> tasks = new ArrayList<>();
        for (Follower follower : followers) {
            while (follower.taskCount < follower.maxTaskCount && getNanos() - follower.nextOfferNanos >= 0) {
                List<MailboxQueue.Entry> entries = queue.pollLast(TASK_VERB_COUNT);
                if (entries.isEmpty()) {
                    return tasks;
                }
                follower.taskCount++;
                long startNanos = getNanos();
                tasks.add(() -> caller.callFollower(follower.address, entries)
                        .thenAccept(result -> finishTask(follower, entries, result, startNanos)));
            }
        }
        return tasks;
    }

    private void finishTask(
            Follower follower, List<MailboxQueue.Entry> entries, FollowerResult result, long startNanos) {
        if (result.getCompleted()) {
            listener.onReplayed(follower.address, entries, result);
        } else {
            queue.putBack(entries);
        }
        synchronized (this) {
            follower.taskCount--;
            follower.maxTaskCount = result.getCompleted() ? MAX_TASK_COUNT_PER_FOLLOWER : 1;
            if (!result.getCompleted()) {
                long nowNanos = getNanos();
                long delayNanos = Math.max(RETRY_DELAY_NANOS, FAILURE_BACKOFF_FACTOR * (nowNanos - startNanos));
                follower.nextOfferNanos = nowNanos + Math.max(delayNanos, follower.nextOfferNanos - nowNanos);
            }
        }
    }

    private long getNanos() {
        return nanoClock.getAsLong();
    }
}
