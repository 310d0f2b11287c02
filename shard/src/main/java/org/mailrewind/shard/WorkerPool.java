package org.mailrewind.shard;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.mailrewind.raft.RaftException;

/**
 * Threads for work that may block on the disk. The queue is bounded at admission, so that work which follows a commit
 * is never refused.
 */
final class WorkerPool implements Executor, AutoCloseable {
    private final ExecutorService threads;
    private final int maxQueuedTaskCount;
    private final AtomicInteger taskCount = new AtomicInteger();

    WorkerPool(String name, int threadCount, int maxQueuedTaskCount) {
        this.threads = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(name + "-", 1).daemon().factory());
        this.maxQueuedTaskCount = maxQueuedTaskCount;
    }

    /** @throws RaftException with OVERLOADED if a new request must not start */
    void checkCapacity() {
        int count = taskCount.get();
        if (count > maxQueuedTaskCount) {
            throw new RaftException(RaftException.Reason.OVERLOADED, "the node has " + count + " queued requests");
        }
    }

    int getTaskCount() {
        return taskCount.get();
    }

    @Override
    public void execute(Runnable task) {
        taskCount.incrementAndGet();
        threads.execute(() -> {
            taskCount.decrementAndGet();
            task.run();
        });
    }

    @Override
    public void close() {
        threads.close();
    }
}
