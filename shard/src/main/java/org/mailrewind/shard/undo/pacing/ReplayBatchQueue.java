package org.mailrewind.shard.undo.pacing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The replay batches of the shards that a node leads. A free worker takes the oldest batch of the shard that has the
 * fewest workers. A shard's only worker reads its files front to back, so the kernel's read-ahead overlaps the disk with
 * the filter, and adjacent mailboxes share their blocks (journal/replay-cost.md). Thread-safe.
 */
public final class ReplayBatchQueue {
    private record Batch(Object shardKey, Runnable task, CompletableFuture<Void> completion) {}

    private final Executor executor;
    private final List<Batch> waiting = new ArrayList<>();
    private final Map<Object, Integer> runningCounts = new HashMap<>();

    public ReplayBatchQueue(Executor executor) {
        this.executor = executor;
    }

    /** Queues a batch. Those of one shard have equal {@code shardKey} values. */
    public CompletableFuture<Void> submit(Object shardKey, Runnable task) {
        Batch batch = new Batch(shardKey, task, new CompletableFuture<>());
        synchronized (this) {
            waiting.add(batch);
        }
        executor.execute(this::runNextBatch);
        return batch.completion();
    }

    /** Returns the number of batches that are queued or running. */
    public synchronized int getBatchCount() {
        return waiting.size()
                + runningCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    private void runNextBatch() {
        Batch batch = takeBatch();
        batch.completion()
                .completeAsync(
                        () -> {
                            try {
                                batch.task().run();
                                return null;
                            } finally {
                                finishBatch(batch);
                            }
                        },
                        Runnable::run);
    }

    private synchronized Batch takeBatch() {
        Batch batch = Collections.min(
                waiting, Comparator.comparingInt(candidate -> runningCounts.getOrDefault(candidate.shardKey(), 0)));
        waiting.remove(batch);
        runningCounts.merge(batch.shardKey(), 1, Integer::sum);
        return batch;
    }

    private synchronized void finishBatch(Batch batch) {
        runningCounts.computeIfPresent(batch.shardKey(), (_, count) -> count == 1 ? null : count - 1);
    }
}
