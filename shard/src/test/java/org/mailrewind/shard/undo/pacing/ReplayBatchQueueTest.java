package org.mailrewind.shard.undo.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ReplayBatchQueueTest {
    private final Queue<Runnable> workers = new ArrayDeque<>();
    private final ReplayBatchQueue queue = new ReplayBatchQueue(workers::add);

    @Test
    void freeWorkerPrefersTheShardWithFewestWorkers() {
        Object firstShard = new Object();
        Object secondShard = new Object();
        List<String> started = new ArrayList<>();
        // Each batch starts the next worker before it returns, so all of them run at once.
        for (String name : List.of("a1", "a2", "a3", "b1", "b2")) {
            var _ = queue.submit(name.startsWith("a") ? firstShard : secondShard, () -> {
                started.add(name);
                if (!workers.isEmpty()) {
                    workers.remove().run();
                }
            });
        }
        assertThat(queue.getBatchCount()).isEqualTo(5);

        workers.remove().run();

        assertThat(started).containsExactly("a1", "b1", "a2", "b2", "a3");
        assertThat(queue.getBatchCount()).isZero();
    }

    @Test
    void failedBatchFailsItsFutureAndLeavesTheQueue() {
        CompletableFuture<Void> completion = queue.submit(this, () -> {
            throw new IllegalStateException("the view is closed");
        });

        workers.remove().run();

        assertThat(completion.exceptionNow()).hasMessage("the view is closed");
        assertThat(queue.getBatchCount()).isZero();
    }
}
