package org.mailrewind.shard.undo.worker;

import java.util.function.Predicate;
import org.mailrewind.rpc.NodeAddress;

/**
 * The resources that one node gives to undos.
 *
 * @param workerCount the threads that replay mailboxes, for all shards together
 * @param cacheBytes the heap for replays that are kept for the commit; a mailbox that does not fit is replayed again
 * @param maxInlineChangeCount a cutover with more changes is staged
 * @param isSlowNode tells which followers get only the mailboxes whose replays they keep; it must not block
 */
public record UndoOptions(
        int workerCount, long cacheBytes, int maxInlineChangeCount, Predicate<NodeAddress> isSlowNode) {
    /** Applying this many changes takes a few milliseconds. */
    private static final int DEFAULT_MAX_INLINE_CHANGE_COUNT = 2048;

    public UndoOptions {
        if (workerCount < 1 || cacheBytes < 0) {
            throw new IllegalArgumentException(
                    "workerCount " + workerCount + " must be positive and cacheBytes " + cacheBytes + " not negative");
        }
    }

    public UndoOptions(int workerCount, long cacheBytes, int maxInlineChangeCount) {
        this(workerCount, cacheBytes, maxInlineChangeCount, _ -> false);
    }

    public UndoOptions(int workerCount, long cacheBytes) {
        this(workerCount, cacheBytes, DEFAULT_MAX_INLINE_CHANGE_COUNT);
    }

    public UndoOptions withSlowNodes(Predicate<NodeAddress> isSlow) {
        return new UndoOptions(workerCount, cacheBytes, maxInlineChangeCount, isSlow);
    }

    public static UndoOptions defaults() {
        Runtime runtime = Runtime.getRuntime();
        // A worker waits for the disk, a lock or its next task for about a fifth of the time.
        return new UndoOptions(Math.ceilDiv(3 * runtime.availableProcessors(), 2), runtime.maxMemory() / 4);
    }
}
