package org.mailrewind.shard.undo.leader;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.StepResults;

/** Does a step's work on mailboxes from its queue. Thread-safe. */
interface StepProcessor {
    /** Returns how many batches may be in progress at once. */
    int getMaxConcurrentBatchCount();

    /**
     * Queues a background task that takes a few milliseconds' worth of mailboxes. The future completes when each of them
     * is done, recorded as failed or back in the queue.
     */
    CompletableFuture<Void> startBatch();

    /** Returns further batches, which followers can run now. The caller must start each. */
    default List<Supplier<CompletableFuture<Void>>> takeFollowerBatches() {
        return List.of();
    }

    /** Returns the results that the log does not hold yet, or null if it holds all of them. */
    @Nullable
    StepResults getUnloggedResults();
}
