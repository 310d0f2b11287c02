package org.mailrewind.shard.undo.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.BatchResult;
import org.mailrewind.shard.undo.worker.StepWorker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns a step's queued mailboxes to this node's workers and to followers. The leader takes the common queue from its
 * start and followers take it from its end, so an undo does not wait for its slowest machine.
 */
final class TaskDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(TaskDispatcher.class);

    /** Takes a task's result, which must give each of {@code ids} its next status. */
    @FunctionalInterface
    interface Listener {
        void onResult(List<MailboxId> ids, BatchResult result, WorkQueue.@Nullable Follower follower);
    }

    private static final int MAX_REPLAY_TASK_SIZE = 256;

    /** The longer a task takes, the likelier its first parts are to conflict. */
    private static final int MAX_COMMIT_TASK_SIZE = 64;

    /** Tasks shrink towards the end of a queue, so that its workers finish together. */
    private static final int MIN_TASK_COUNT_PER_WORKER = 4;

    private static final int MAX_TASK_COUNT_PER_FOLLOWER = 3;

    /** A follower ends its task in half of this time, unless it is frozen or starved. */
    private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(1);

    private static final long MIN_OFFER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * A failed task has kept its mailboxes from the leader's workers. The follower waits this many times as long, so
     * that followers whose tasks always time out cannot take turns at holding the rest of the queue.
     */
    private static final int FAILURE_BACKOFF_FACTOR = 10;

    /** A follower applies its log in batches, so it declines a commit's first tasks. After more, the leader takes over. */
    private static final int MAX_DECLINE_COUNT = 10;

    private static final class Follower {
        final WorkQueue.Follower queue;
        int taskCount;
        int declineCount;

        /** One until the follower has completed a task. */
        int maxTaskCount = 1;

        long nextOfferNanos;

        Follower(NodeAddress address, long nowNanos) {
            queue = new WorkQueue.Follower(address);
            nextOfferNanos = nowNanos;
        }
    }

    private final StepContext step;
    private final MailboxTable table;
    private final StepWorker worker;
    private final Listener listener;
    private final List<Follower> followers;
    private int localTaskCount;
    private boolean isBacklogged;

    TaskDispatcher(
            StepContext step,
            MailboxTable table,
            StepWorker worker,
            List<NodeAddress> followerAddresses,
            Listener listener) {
        this.step = step;
        this.table = table;
        this.worker = worker;
        this.listener = listener;
        followers = followerAddresses.stream()
                .map(address -> new Follower(address, getNanos()))
                .toList();
    }

    /** Starts tasks up to this shard's share of the node's workers, and up to each follower's limit. */
    void startTasks() {
        List<Follower> availableFollowers = withdrawFromSlowFollowers();
        setBacklogged(hasLocalWork());
        int shardCount = Math.max(1, step.resources().backloggedShardCount().get());
        int maxTaskCount = Math.ceilDiv(step.resources().options().workerCount(), shardCount);
        while (localTaskCount < maxTaskCount && hasLocalWork()) {
            List<MailboxId> ids = table.assignFirst(WorkQueue.Local.PRIORITY, 1);
            startLocalTask(ids.isEmpty() ? table.assignFirst(WorkQueue.Local.COMMON, getTaskSize(maxTaskCount)) : ids);
        }
        for (Follower follower : availableFollowers) {
            while (follower.taskCount < follower.maxTaskCount && getNanos() - follower.nextOfferNanos >= 0) {
                List<MailboxId> ids = step.isCommit()
                        ? table.assignFirst(follower.queue, MAX_COMMIT_TASK_SIZE)
                        : table.assignLast(WorkQueue.Local.COMMON, getTaskSize(maxTaskCount));
                if (ids.isEmpty()) {
                    break;
                }
                startFollowerTask(follower, ids);
            }
        }
        setBacklogged(hasLocalWork());
    }

    /** Leaves this shard's share of the workers to others, until the next {@link #startTasks}. */
    void releaseWorkers() {
        setBacklogged(false);
    }

    /** Moves the mailboxes that are queued for slow followers to the common queue, and returns the other followers. */
    private List<Follower> withdrawFromSlowFollowers() {
        List<Follower> availableFollowers = new ArrayList<>();
        for (Follower follower : followers) {
            if (step.resources().options().isSlowNode().test(follower.queue.address())) {
                table.moveQueued(follower.queue, WorkQueue.Local.COMMON);
            } else {
                availableFollowers.add(follower);
            }
        }
        return availableFollowers;
    }

    private boolean hasLocalWork() {
        return table.countQueued(WorkQueue.Local.COMMON) > 0 || table.countQueued(WorkQueue.Local.PRIORITY) > 0;
    }

    private void setBacklogged(boolean backlogged) {
        if (backlogged != isBacklogged) {
            isBacklogged = backlogged;
            step.resources().backloggedShardCount().addAndGet(backlogged ? 1 : -1);
        }
    }

    private int getTaskSize(int workerCount) {
        return Math.clamp(
                table.countQueued(WorkQueue.Local.COMMON) / (MIN_TASK_COUNT_PER_WORKER * workerCount),
                1,
                step.isCommit() ? MAX_COMMIT_TASK_SIZE : MAX_REPLAY_TASK_SIZE);
    }

    private void startLocalTask(List<MailboxId> ids) {
        localTaskCount++;
        step.events()
                .await(
                        CompletableFuture.supplyAsync(
                                () -> worker.runTask(ids, StepWorker.Mode.LEADER),
                                step.resources().threads().workers()),
                        result -> {
                            localTaskCount--;
                            listener.onResult(ids, result, null);
                        });
    }

    private void startFollowerTask(Follower follower, List<MailboxId> ids) {
        follower.taskCount++;
        FollowerTask.Builder task = FollowerTask.newBuilder()
                .setTerm(step.term())
                .setSlot(step.state().getSlot())
                .setStepId(step.state().getStepId())
                .setOptional(!step.isCommit());
        ids.forEach(id -> task.addMailboxes(id.value()));
        long startNanos = getNanos();
        CompletableFuture<FollowerResult> call = step.shard()
                .callFollower(follower.queue.address(), task.build().toByteString(), FOLLOWER_TIMEOUT)
                .thenApply(bytes -> {
                    FollowerResult result = UndoRows.parse(FollowerResult.parser(), bytes);
                    LogRecords.checkRequest(result);
                    return result;
                });
        step.events().await(call, result -> endFollowerTask(follower, ids, result, startNanos), failure -> {
            LOG.debug(
                    "Follower {} of shard {} did not complete a task",
                    follower.queue.address(),
                    step.shard().getShard(),
                    failure);
            follower.declineCount = MAX_DECLINE_COUNT;
            endFollowerTask(follower, ids, FollowerResult.getDefaultInstance(), startNanos);
        });
    }

    private void endFollowerTask(Follower follower, List<MailboxId> ids, FollowerResult result, long startNanos) {
        follower.taskCount--;
        follower.maxTaskCount = result.getCompleted() ? MAX_TASK_COUNT_PER_FOLLOWER : 1;
        listener.onResult(ids, BatchResult.fromProto(result), follower.queue);
        if (!result.getCompleted()) {
            long nowNanos = getNanos();
            long delayNanos = step.isCommit()
                    ? MIN_OFFER_DELAY_NANOS
                    : Math.max(MIN_OFFER_DELAY_NANOS, FAILURE_BACKOFF_FACTOR * (nowNanos - startNanos));
            follower.nextOfferNanos = nowNanos + Math.max(delayNanos, follower.nextOfferNanos - nowNanos);
            follower.declineCount++;
        }
        if (follower.declineCount > MAX_DECLINE_COUNT) {
            table.moveQueued(follower.queue, WorkQueue.Local.COMMON);
        } else if (!result.getCompleted() && step.isCommit()) {
            // No other event may be due, and every event starts tasks.
            step.events().schedule(TimeUnit.NANOSECONDS.toMillis(MIN_OFFER_DELAY_NANOS), () -> {});
        }
    }

    private long getNanos() {
        return step.resources().pacer().getNanos();
    }
}
