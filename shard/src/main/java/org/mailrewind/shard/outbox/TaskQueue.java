package org.mailrewind.shard.outbox;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.store.OutboxQueue;

/**
 * A node's attempts that wait for a connection. First attempts precede retries, and mailboxes take turns. Neither one mailbox
 * nor all retries can occupy every connection. Thread-safe.
 */
final class TaskQueue {
    /** Well below Postfix's limit of 50 for each client. */
    static final int CONNECTION_COUNT = 16;

    private static final int MAX_MAILBOX_CONNECTION_COUNT = 12;
    private static final int MAX_RETRY_CONNECTION_COUNT = 8;

    /** About 20 MB. */
    private static final int MAX_FIRST_ATTEMPT_COUNT = 65_536;

    private static final int MAX_RETRY_COUNT = 4096;

    record Task(ShardOutbox shard, OutboxQueue.Item item, boolean isRetry) {}

    private final class Lane {
        final Map<MailboxId, Deque<Task>> tasksByMailbox = new LinkedHashMap<>();
        int waitingCount;
        int runningCount;

        Deque<Task> getTasks(MailboxId mailbox) {
            return tasksByMailbox.computeIfAbsent(mailbox, _ -> new ArrayDeque<>());
        }

        @Nullable
        Task startNext() {
            MailboxId mailbox = tasksByMailbox.keySet().stream()
                    .filter(id -> runningCountsByMailbox.getOrDefault(id, 0) < MAX_MAILBOX_CONNECTION_COUNT)
                    .findFirst()
                    .orElse(null);
            if (mailbox == null) {
                return null;
            }
            Deque<Task> tasks = Objects.requireNonNull(tasksByMailbox.remove(mailbox));
            Task task = tasks.remove();
            if (!tasks.isEmpty()) {
                tasksByMailbox.put(mailbox, tasks);
            }
            waitingCount--;
            runningCount++;
            runningCountsByMailbox.merge(mailbox, 1, Integer::sum);
            return task;
        }
    }

    private final Lane firstAttempts = new Lane();
    private final Lane retries = new Lane();
    private final Map<MailboxId, Integer> runningCountsByMailbox = new HashMap<>();

    /** Of the tasks that wait, run, or have yet to log their result. */
    private final Set<OutboxQueue.Item> activeItems = new HashSet<>();

    private int startedCount;
    private boolean isClosed;

    synchronized boolean hasCapacity(boolean isRetry) {
        return getLane(isRetry).waitingCount < (isRetry ? MAX_RETRY_COUNT : MAX_FIRST_ATTEMPT_COUNT);
    }

    /** Ignores {@code task} if its entry has an unfinished one. */
    synchronized void addTask(Task task) {
        if (activeItems.add(task.item())) {
            Lane lane = getLane(task.isRetry());
            lane.getTasks(task.item().mailbox()).add(task);
            lane.waitingCount++;
            notifyAll();
        }
    }

    /** Starts a task, or returns null after {@code timeout}. The caller must release its connection, and then finish or return it. */
    synchronized @Nullable Task takeTask(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        do {
            Task task = isClosed ? null : firstAttempts.startNext();
            if (task == null && !isClosed && retries.runningCount < MAX_RETRY_CONNECTION_COUNT) {
                task = retries.startNext();
            }
            if (task != null) {
                startedCount++;
                return task;
            }
        } while (waitForChange(deadlineNanos));
        return null;
    }

    synchronized void releaseConnection(Task task) {
        getLane(task.isRetry()).runningCount--;
        runningCountsByMailbox.compute(task.item().mailbox(), (_, count) -> count == 1 ? null : count - 1);
        notifyAll();
    }

    synchronized void finishTask(Task task) {
        activeItems.remove(task.item());
        startedCount--;
        notifyAll();
    }

    /** Queues a started task again, because it got no connection. */
    synchronized void returnTask(Task task) {
        releaseConnection(task);
        startedCount--;
        Lane lane = getLane(task.isRetry());
        lane.getTasks(task.item().mailbox()).addFirst(task);
        lane.waitingCount++;
    }

    /** Starts no further task, and returns whether the started ones have finished within {@code timeout}. */
    synchronized boolean drainStartedTasks(Duration timeout) throws InterruptedException {
        isClosed = true;
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (startedCount > 0) {
            if (!waitForChange(deadlineNanos)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if the deadline has passed. */
    private boolean waitForChange(long deadlineNanos) throws InterruptedException {
        long remainingNanos = deadlineNanos - System.nanoTime();
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        return remainingNanos > 0;
    }

    private Lane getLane(boolean isRetry) {
        return isRetry ? retries : firstAttempts;
    }
}
