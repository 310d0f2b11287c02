package org.mailrewind.shard.undo;

/**
 * The resources that one node gives to undos.
 *
 * @param workerCount the threads that replay mailboxes, for all shards together
 * @param cacheBytes the heap for replays that are kept for the commit; a mailbox that does not fit is replayed again
 */
public record UndoOptions(int workerCount, long cacheBytes) {
    public UndoOptions {
        if (workerCount < 1 || cacheBytes < 0) {
            throw new IllegalArgumentException(
                    "workerCount " + workerCount + " must be positive and cacheBytes " + cacheBytes + " not negative");
        }
    }

    public static UndoOptions defaults() {
        Runtime runtime = Runtime.getRuntime();
        return new UndoOptions(runtime.availableProcessors(), runtime.maxMemory() / 4);
    }
}
