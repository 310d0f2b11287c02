package org.mailrewind.shard.undo;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.StepResults;

/** Does a step's work on mailboxes from its queue. Thread-safe. */
interface StepProcessor {
    /** Returns how many batches may be in progress at once. */
    int getMaxConcurrentBatchCount();

    /**
     * Takes a few milliseconds' worth of mailboxes. Runs on a background thread. The future completes when each of them
     * is done or recorded as failed.
     */
    CompletableFuture<Void> processBatch();

    /** Returns the results that the log does not hold yet, or null if it holds all of them. */
    @Nullable
    StepResults getUnloggedResults();
}
