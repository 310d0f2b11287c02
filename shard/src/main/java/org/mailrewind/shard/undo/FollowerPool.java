package org.mailrewind.shard.undo;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;

/**
 * Offers a leader's waiting replays to its followers, so that an undo does not wait for its slowest machine. A follower
 * accepts only once the shards that it leads itself are replayed. Thread-safe.
 */
final class FollowerPool {
    /** Takes the result of a completed task. */
    @FunctionalInterface
    interface Listener {
        void onReplayed(NodeAddress follower, List<MailboxQueue.Entry> entries, FollowerResult result);
    }

    private static final int MAX_TASK_COUNT_PER_FOLLOWER = 4;
    private static final long TASK_VERB_COUNT = 8192;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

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

    private final StepContext step;
    private final Listener listener;
    private final List<Follower> followers;

    FollowerPool(StepContext step, Listener listener) {
        this.step = step;
        this.listener = listener;
        followers = step.shard.listFollowers().stream()
                .map(address -> new Follower(address, getNanos()))
                .toList();
    }

    /** Takes mailboxes from the queue. Each returned task must be started; it returns them if it does not complete. */
    synchronized List<Supplier<CompletableFuture<Void>>> takeTasks() {
        List<Supplier<CompletableFuture<Void>>> tasks = new ArrayList<>();
        for (Follower follower : followers) {
            while (follower.taskCount < follower.maxTaskCount && getNanos() - follower.nextOfferNanos >= 0) {
                List<MailboxQueue.Entry> entries = step.queue.pollLast(TASK_VERB_COUNT);
                if (entries.isEmpty()) {
                    return tasks;
                }
                follower.taskCount++;
                tasks.add(() -> step.callFollower(follower.address, entries)
                        .thenAccept(result -> finishTask(follower, entries, result)));
            }
        }
        return tasks;
    }

    private void finishTask(Follower follower, List<MailboxQueue.Entry> entries, FollowerResult result) {
        if (result.getCompleted()) {
            listener.onReplayed(follower.address, entries, result);
        } else {
            step.queue.putBack(entries);
        }
        synchronized (this) {
            follower.taskCount--;
            follower.maxTaskCount = result.getCompleted() ? MAX_TASK_COUNT_PER_FOLLOWER : 1;
            follower.nextOfferNanos = getNanos() + (result.getCompleted() ? 0 : RETRY_DELAY_NANOS);
        }
    }

    private long getNanos() {
        return step.resources.nanoClock().getAsLong();
    }
}
