package org.mailrewind.shard.undo;

/** Measures how long undo commands occupy one replica's apply thread. Thread-safe. */
final class ApplyTimer {
    private long elapsedNanos;
    private long lastEndNanos;

    synchronized void recordCommand(long startNanos, long endNanos) {
        elapsedNanos += endNanos - startNanos;
        lastEndNanos = endNanos;
    }

    /**
     * Returns the time since the previous call. Call it as a command's future completes: the store is written between
     * the end of the command and that moment, which takes as long as the command itself.
     */
    synchronized long takeElapsedNanos(long nowNanos) {
        long result = elapsedNanos == 0 ? 0 : elapsedNanos + nowNanos - lastEndNanos;
        elapsedNanos = 0;
        return result;
    }
}
