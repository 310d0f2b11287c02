package org.mailrewind.model;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts each owner's asynchronous tasks one after another, so that an owner takes at most one thread of a pool. Thread-safe. */
public final class OwnerSequencer {
    private record Backlog(CompletableFuture<Void> lastTaskEnd, int taskCount) {}

    private final int maxTaskCount;
    private final Map<Object, Backlog> backlogsByOwner = new HashMap<>();

    /** @param maxTaskCount bounds one owner's unfinished tasks */
    public OwnerSequencer(int maxTaskCount) {
        this.maxTaskCount = maxTaskCount;
    }

    public synchronized int countTasks(Object owner) {
        Backlog backlog = backlogsByOwner.get(owner);
        return backlog == null ? 0 : backlog.taskCount();
    }

    /**
     * Calls {@code task}, which must not block, once the earlier tasks of {@code owner} have completed.
     *
     * @return a future that fails with {@link OverloadedException} if {@code owner} has too many tasks
     */
    public <T> CompletableFuture<T> submitTask(Object owner, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        Backlog earlier;
        synchronized (this) {
            if (countTasks(owner) == maxTaskCount) {
                return CompletableFuture.failedFuture(
                        new OverloadedException("the mailbox has " + maxTaskCount + " filters waiting to run"));
            }
            earlier = backlogsByOwner.put(owner, new Backlog(end, countTasks(owner) + 1));
        }
        CompletableFuture<Void> start =
                earlier == null ? CompletableFuture.completedFuture(null) : earlier.lastTaskEnd();
        return start.thenCompose(_ -> task.get()).whenComplete((_, _) -> {
            finishTask(owner);
            end.complete(null);
        });
    }

    private synchronized void finishTask(Object owner) {
        backlogsByOwner.computeIfPresent(
                owner,
                (_, backlog) ->
                        backlog.taskCount() == 1 ? null : new Backlog(backlog.lastTaskEnd(), backlog.taskCount() - 1));
    }
}
