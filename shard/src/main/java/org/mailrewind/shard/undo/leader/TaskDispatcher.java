package org.mailrewind.shard.undo.leader;

import static org.mailrewind.shard.undo.leader.WorkQueue.Local.CACHED;
import static org.mailrewind.shard.undo.leader.WorkQueue.Local.COMMON;
import static org.mailrewind.shard.undo.leader.WorkQueue.Local.PRIORITY;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.undo.worker.BatchResult;
import org.mailrewind.shard.undo.worker.NodeBacklog;
import org.mailrewind.shard.undo.worker.RateMeter;
import org.mailrewind.shard.undo.worker.StepWorker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns a step's queued mailboxes to this node's workers and to followers, so that an undo does not wait for its slowest
 * machine. Each replica takes the first kind of work that exists:
 *
 * <ol>
 *   <li>the mailboxes whose replays it keeps;
 *   <li>the common queue, the leader from its start and followers from its end;
 *   <li>if its node is idle, the end of another replica's long queue, which it must replay again;
 *   <li>if its node is idle, a second attempt at another replica's late task. The first attempt to complete counts.
 * </ol>
 */
final class TaskDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(TaskDispatcher.class);

    /** Takes a task's result, which must give each of {@code ids} its next status. */
    @FunctionalInterface
    interface Listener {
        void onResult(List<MailboxId> ids, BatchResult result, WorkQueue source, boolean isFromFollower);
    }

    private static final int MAX_REPLAY_TASK_SIZE = 256;

    /** The longer a task takes, the likelier its first parts are to conflict. */
    private static final int MAX_COMMIT_TASK_SIZE = 64;

    /** Tasks shrink towards the end of a queue, so that its workers finish together. */
    private static final int MIN_TASK_COUNT_PER_WORKER = 3;

    /** A follower's task costs a round trip through the leader, which is slow when it needs help. */
    private static final int MIN_FOLLOWER_TASK_SIZE = 16;

    /** More would only fill the queue of the {@link CutoverSequencer}. */
    private static final int MAX_COMMIT_TASK_COUNT_PER_FOLLOWER = 3;

    /** The cost of a mailbox whose replay no replica keeps, relative to one with a kept replay. */
    private static final int UNCACHED_WORK = 4;

    /**
     * Work is repeated only if its task is older than this, or its queue longer. A task starts no mailbox after 100 ms, so an
     * older one has a starved worker or a long mailbox.
     */
    private static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A failure takes a follower's queue from it. An idle leader does not wait that long, because it repeats late tasks. */
    private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(10);

    private static final long TIMER_INTERVAL_MS = 25;
    private static final long DECLINE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A follower applies its log in batches, so it declines a commit's first tasks. After about 10 s, it loses its queue. */
    private static final int MAX_DECLINE_COUNT = 200;

    private static final class Replica {
        /** The queue of the mailboxes whose replays this replica keeps. */
        final WorkQueue queue;

        final RateMeter meter;
        int taskCount;

        /** The duration of its last completed attempt. If all replicas are starved, repeating work gains nothing. */
        long lastAttemptNanos;

        /** For a follower: grows with each completed task, and falls to the number of accepted ones. */
        int maxTaskCount = 1;

        int declineCount;
        long nextOfferNanos;

        /** A follower gets no task until it has listed its replays, at the start and after a failure. */
        boolean hasListedCache;

        boolean isListingCache;

        Replica(WorkQueue queue, long nowNanos) {
            this.queue = queue;
            meter = new RateMeter(nowNanos);
            nextOfferNanos = nowNanos;
        }
    }

    private static final class Task {
        final List<MailboxId> ids;
        final WorkQueue source;
        final Replica firstReplica;
        final long startNanos;
        int attemptCount;
        boolean isRepeatable;

        Task(List<MailboxId> ids, WorkQueue source, Replica firstReplica, long startNanos) {
            this.ids = ids;
            this.source = source;
            this.firstReplica = firstReplica;
            this.startNanos = startNanos;
            isRepeatable = source != PRIORITY;
        }
    }

    private final StepContext step;
    private final MailboxTable table;
    private final Listener listener;
    private final NodeBacklog backlog;
    private final boolean followersReplay;
    private final long startNanos;
    private final Replica local;
    private final List<Replica> followers;

    /** The tasks without a result, oldest first. */
    private final Set<Task> openTasks = new LinkedHashSet<>();

    private long queuedWork;
    private boolean isTimerSet;

    /** @param followersReplay false if followers get only the mailboxes whose replays they keep */
    TaskDispatcher(
            StepContext step,
            MailboxTable table,
            List<NodeAddress> followerAddresses,
            boolean followersReplay,
            Listener listener) {
        this.step = step;
        this.table = table;
        this.listener = listener;
        this.followersReplay = followersReplay;
        backlog = step.resources().backlog();
        startNanos = getNanos();
        local = new Replica(CACHED, startNanos);
        followers = followerAddresses.stream()
                .map(address -> new Replica(new WorkQueue.Follower(address), startNanos))
                .toList();
    }

    /** Starts tasks up to this shard's share of the node's workers, and up to each follower's limit. */
    void startTasks() {
        updateBacklog();
        for (Task task = selectLocalTask(); task != null; task = selectLocalTask()) {
            startLocalAttempt(task);
            updateBacklog();
        }
        for (Replica follower : followers) {
            if (!follower.hasListedCache && !follower.isListingCache && isDue(follower) && !table.isIdle()) {
                listCache(follower);
            }
            for (Task task = selectFollowerTask(follower); task != null; task = selectFollowerTask(follower)) {
                startFollowerAttempt(follower, task);
            }
        }
        updateBacklog();
        setTimer();
    }

    /** Leaves this shard's share of the workers to others, until the next {@link #startTasks}. */
    void releaseWorkers() {
        setQueuedWork(0);
    }

    /** Moves the mailboxes whose replays the follower keeps to its queue. */
    private void listCache(Replica follower) {
        follower.isListingCache = true;
        step.events()
                .await(
                        callFollower(follower, FollowerTask.newBuilder().setListsCache(true)),
                        result -> {
                            follower.isListingCache = false;
                            follower.hasListedCache = true;
                            follower.declineCount = 0;
                            result.getCachedMailboxesList()
                                    .forEach(id -> table.moveIfQueued(new MailboxId(id), COMMON, follower.queue));
                        },
                        failure -> {
                            follower.isListingCache = false;
                            suspendFollower(follower, failure);
                        });
    }

    private boolean isDue(Replica follower) {
        return getNanos() - follower.nextOfferNanos >= 0;
    }

    private @Nullable Task selectLocalTask() {
        if (queuedWork == 0) {
            return backlog.hasIdleWorker() ? selectIdleTask(local) : null;
        }
        int maxTaskCount = backlog.getMaxTaskCount(queuedWork);
        if (local.taskCount >= maxTaskCount) {
            return null;
        }
        if (table.countQueued(PRIORITY) > 0) {
            return createTask(table.assignFirst(PRIORITY, 1), PRIORITY, local);
        }
        WorkQueue queue = table.countQueued(CACHED) > 0 ? CACHED : COMMON;
        return createTask(table.assignFirst(queue, getTaskSize(queue, maxTaskCount, local)), queue, local);
    }

    private @Nullable Task selectFollowerTask(Replica follower) {
        if (!follower.hasListedCache || follower.taskCount >= follower.maxTaskCount || !isDue(follower)) {
            return null;
        }
        if (table.countQueued(follower.queue) > 0) {
            return createTask(table.assignFirst(follower.queue, getMaxTaskSize()), follower.queue, follower);
        }
        if (!followersReplay || step.resources().options().isSlowNode().test(getAddress(follower))) {
            return null;
        }
        return table.countQueued(COMMON) > 0 ? takeLast(COMMON, follower) : selectIdleTask(follower);
    }

    /** Returns work that repeats another replica's. */
    private @Nullable Task selectIdleTask(Replica idle) {
        List<Replica> replicas = new ArrayList<>(followers);
        replicas.addFirst(local);
        long nowNanos = getNanos();
        long minGainNanos = Math.max(MIN_GAIN_NANOS, 2 * idle.lastAttemptNanos);
        for (Replica other : replicas) {
            int queuedCount = table.countQueued(other.queue);
            boolean isDeclining = isLocal(idle) && (!other.hasListedCache || other.declineCount > 0);
            long queueNanos = TimeUnit.MILLISECONDS.toNanos(other.meter.estimateMs(queuedCount, nowNanos));
            if (queuedCount > 0 && (isDeclining || queueNanos > minGainNanos)) {
                return takeLast(other.queue, idle);
            }
        }
        for (Task task : openTasks) {
            if (task.isRepeatable
                    && task.attemptCount == 1
                    && !task.firstReplica.equals(idle)
                    && nowNanos - task.startNanos > minGainNanos) {
                return task;
            }
        }
        return null;
    }

    private Task takeLast(WorkQueue queue, Replica replica) {
        return createTask(table.assignLast(queue, getTaskSize(queue, openTasks.size() + 1, replica)), queue, replica);
    }

    private Task createTask(List<MailboxId> ids, WorkQueue source, Replica replica) {
        Task task = new Task(ids, source, replica, getNanos());
        openTasks.add(task);
        return task;
    }

    private int getTaskSize(WorkQueue queue, int workerCount, Replica replica) {
        int queuedCount = table.countQueued(queue);
        int minSize = isLocal(replica) ? 1 : Math.clamp(queuedCount / 2, 1, MIN_FOLLOWER_TASK_SIZE);
        return Math.clamp(queuedCount / (MIN_TASK_COUNT_PER_WORKER * workerCount), minSize, getMaxTaskSize());
    }

    private int getMaxTaskSize() {
        return step.isCommit() ? MAX_COMMIT_TASK_SIZE : MAX_REPLAY_TASK_SIZE;
    }

    private void startLocalAttempt(Task task) {
        task.attemptCount++;
        local.taskCount++;
        backlog.startLocalTask();
        CompletableFuture<BatchResult> attempt = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return step.events().isStopped()
                                ? BatchResult.EMPTY
                                : step.session().runTask(task.ids, StepWorker.Mode.LEADER);
                    } finally {
                        backlog.endLocalTask();
                    }
                },
                step.resources().threads().workers());
        long attemptStartNanos = getNanos();
        step.events().await(attempt, result -> {
            local.lastAttemptNanos = getNanos() - attemptStartNanos;
            endAttempt(task, local, result);
        });
    }

    private void startFollowerAttempt(Replica follower, Task task) {
        task.attemptCount++;
        follower.taskCount++;
        FollowerTask.Builder request = FollowerTask.newBuilder().setOptional(!task.source.equals(follower.queue));
        if (task.source == COMMON && task.attemptCount == 1) {
            request.setRemainingMs(backlog.estimateRemainingMs());
        }
        task.ids.forEach(id -> request.addMailboxes(id.value()));
        long attemptStartNanos = getNanos();
        step.events()
                .await(
                        callFollower(follower, request),
                        result -> onFollowerResult(follower, task, result, getNanos() - attemptStartNanos),
                        failure -> {
                            endAttempt(task, follower, BatchResult.EMPTY);
                            suspendFollower(follower, failure);
                        });
    }

    private CompletableFuture<FollowerResult> callFollower(Replica follower, FollowerTask.Builder request) {
        return step.callFollower(getAddress(follower), request, FOLLOWER_TIMEOUT);
    }

    private void onFollowerResult(Replica follower, Task task, FollowerResult result, long durationNanos) {
        if (result.getCompleted()) {
            follower.lastAttemptNanos = durationNanos;
            int maxTaskCount = step.isCommit()
                    ? MAX_COMMIT_TASK_COUNT_PER_FOLLOWER
                    : step.resources().options().workerCount();
            follower.maxTaskCount = Math.min(maxTaskCount, follower.maxTaskCount + 2);
            follower.declineCount = 0;
            follower.nextOfferNanos = getNanos();
        } else {
            follower.maxTaskCount = Math.max(1, follower.taskCount - 1);
            follower.declineCount += task.source.equals(follower.queue) ? 1 : 0;
            follower.nextOfferNanos = getNanos() + DECLINE_DELAY_NANOS;
        }
        if (result.getReturnedMailboxesCount() > 0 && !task.firstReplica.equals(follower)) {
            // The task is late because of a long mailbox, which the first attempt has nearly finished.
            task.isRepeatable = false;
            endAttempt(task, follower, BatchResult.EMPTY);
        } else {
            endAttempt(task, follower, BatchResult.fromProto(result));
        }
        if (follower.declineCount > MAX_DECLINE_COUNT) {
            table.moveQueued(follower.queue, COMMON);
        }
    }

    private void suspendFollower(Replica follower, Throwable failure) {
        LOG.debug(
                "Follower {} of shard {} did not complete a task",
                getAddress(follower),
                step.shard().getShard(),
                failure);
        follower.maxTaskCount = 1;
        follower.hasListedCache = false;
        follower.nextOfferNanos = getNanos() + FAILURE_DELAY_NANOS;
        table.moveQueued(follower.queue, COMMON);
    }

    private void endAttempt(Task task, Replica replica, BatchResult result) {
        task.attemptCount--;
        replica.taskCount--;
        int mailboxCount = result.mailboxes().size();
        replica.meter.addWork(mailboxCount, getNanos());
        if ((mailboxCount > 0 || task.attemptCount == 0) && openTasks.remove(task)) {
            if (task.source instanceof WorkQueue.Local) {
                backlog.addCompletedWork(getWork(task.source, mailboxCount));
            }
            listener.onResult(task.ids, result, task.source, !isLocal(replica));
        }
    }

    private void updateBacklog() {
        long work = 0;
        for (WorkQueue queue : WorkQueue.Local.values()) {
            work += getWork(queue, table.countQueued(queue));
        }
        setQueuedWork(work);
    }

    private static long getWork(WorkQueue queue, long mailboxCount) {
        return queue == CACHED ? mailboxCount : UNCACHED_WORK * mailboxCount;
    }

    private void setQueuedWork(long work) {
        if (work != queuedWork) {
            backlog.addQueuedWork(work - queuedWork);
            queuedWork = work;
        }
    }

    /** Every event starts tasks, but a starved node has few events. Nothing becomes due under a test's constant clock. */
    private void setTimer() {
        if (!isTimerSet && !followers.isEmpty() && getNanos() != startNanos && hasMovableWork()) {
            isTimerSet = true;
            step.events().schedule(TIMER_INTERVAL_MS, () -> isTimerSet = false);
        }
    }

    private boolean hasMovableWork() {
        return queuedWork > 0
                || followers.stream().anyMatch(follower -> table.countQueued(follower.queue) > 0)
                || openTasks.stream().anyMatch(task -> task.isRepeatable);
    }

    private static boolean isLocal(Replica replica) {
        return replica.queue == CACHED;
    }

    private static NodeAddress getAddress(Replica follower) {
        return ((WorkQueue.Follower) follower.queue).address();
    }

    private long getNanos() {
        return step.resources().pacer().getNanos();
    }
}
