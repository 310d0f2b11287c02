package org.mailrewind.shard.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.mailrewind.client.FairQueue;
import org.mailrewind.raft.RaftException;

/**
 * Threads for work that may block on the disk. Owners take turns, so one mailbox's backlog does not delay another. The
 * queue is bounded at admission, so that work which follows a commit is never refused.
 */
public final class WorkerPool implements Executor, AutoCloseable {
    private final ExecutorService threads;
    private final int maxQueuedTaskCount;
    private final FairQueue<Runnable> tasks = new FairQueue<>();
    private volatile int taskCount;

    WorkerPool(String name, int threadCount, int maxQueuedTaskCount) {
        this(Thread.ofPlatform().name(name + "-", 1).daemon().factory(), threadCount, maxQueuedTaskCount);
    }

    WorkerPool(ThreadFactory factory, int threadCount, int maxQueuedTaskCount) {
        this.threads = Executors.newFixedThreadPool(threadCount, factory);
        this.maxQueuedTaskCount = maxQueuedTaskCount;
    }

    /** Throws a {@link RaftException} with OVERLOADED if a new request must not start. */
    public void checkCapacity() {
        int count = taskCount;
        if (count > maxQueuedTaskCount) {
            throw new RaftException(RaftException.Reason.OVERLOADED, "the node has " + count + " queued requests");
        }
    }

    int getTaskCount() {
        return taskCount;
    }

    /** Runs {@code task} in the turn of {@code owner}, unless {@code deadline} has passed by then. */
    public <T> CompletableFuture<T> submit(Object owner, RequestDeadline deadline, Supplier<T> task) {
        return submit(owner, () -> {
            deadline.checkNotExpired();
            return task.get();
        });
    }

    /** Runs {@code task} in the turn of {@code owner}. */
    public <T> CompletableFuture<T> submit(Object owner, Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, runnable -> enqueue(owner, runnable));
    }

    @Override
    public void execute(Runnable task) {
        enqueue(this, task);
    }

    private void enqueue(Object owner, Runnable task) {
        synchronized (this) {
            tasks.add(owner, task);
            taskCount = tasks.size();
        }
        threads.execute(() -> takeTask().run());
    }

    private synchronized Runnable takeTask() {
        taskCount = tasks.size() - 1;
        return tasks.remove();
    }

    @Override
    public void close() {
        threads.close();
    }
}
