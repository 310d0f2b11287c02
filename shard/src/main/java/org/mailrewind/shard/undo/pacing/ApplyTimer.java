package org.mailrewind.shard.undo.pacing;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time that undo commands take on one replica's apply thread. Elapsed time would include waits for a
 * core, and so slow the commit down twice on a busy machine. Thread-safe.
 */
public final class ApplyTimer {
    private final LongSupplier threadCpuClock;
    private long totalNanos;
    private long lastEndNanos;
    private @Nullable Thread applyThread;

    public ApplyTimer(LongSupplier threadCpuClock) {
        this.threadCpuClock = threadCpuClock;
    }

    public <T> T measure(Supplier<T> command) {
        long startNanos = threadCpuClock.getAsLong();
        T result = command.get();
        synchronized (this) {
            lastEndNanos = threadCpuClock.getAsLong();
            totalNanos += lastEndNanos - startNanos;
            applyThread = Thread.currentThread();
        }
        return result;
    }

    /**
     * Returns the time since the previous call. Call it as a command's future completes: the store is written between
     * the end of the command and that moment, which takes as long as the command itself.
     */
    public synchronized long takeNanos() {
        long writeNanos = Thread.currentThread().equals(applyThread) ? threadCpuClock.getAsLong() - lastEndNanos : 0;
        long result = totalNanos + writeNanos;
        totalNanos = 0;
        applyThread = null;
        return result;
    }
}
