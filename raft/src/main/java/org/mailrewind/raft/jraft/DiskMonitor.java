package org.mailrewind.raft.jraft;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The free space of the log's file system, sampled periodically, relative to the reserve. */
final class DiskMonitor {
    /** Bounds what an exhausted disk accepts so that new leaders can commit. */
    private static final long MAX_TAIL_BYTES = 32 << 20;

    private final AtomicLong acceptedTailBytes = new AtomicLong();
    private final LongSupplier freeSpaceProbe;
    private final long reserveBytes;
    private volatile long freeBytes;

    DiskMonitor(LongSupplier freeSpaceProbe, long reserveBytes) {
        this.freeSpaceProbe = freeSpaceProbe;
        this.reserveBytes = reserveBytes;
        this.freeBytes = freeSpaceProbe.getAsLong();
    }

    void refresh() {
        freeBytes = freeSpaceProbe.getAsLong();
        if (!isExhausted()) {
            acceptedTailBytes.set(0);
        }
    }

    /** Returns the current free space above the reserve, which is negative on a low disk. */
    long measureAvailableBytes() {
        return freeSpaceProbe.getAsLong() - reserveBytes;
    }

    /** Ordinary proposals are refused. */
    boolean isLow() {
        return freeBytes < reserveBytes;
    }

    /** All commands are refused, also those from a leader; the rest is kept for flushes, votes and checkpoints. */
    boolean isExhausted() {
        return freeBytes < getMinFreeBytes();
    }

    long getMinFreeBytes() {
        return reserveBytes / 2;
    }

    /** Returns whether an exhausted disk takes {@code sizeBytes} of an earlier term's entries, and counts them if so. */
    boolean tryAcceptTail(long sizeBytes) {
        return freeBytes > Math.min(reserveBytes / 4, 4 * MAX_TAIL_BYTES)
                && acceptedTailBytes.getAndUpdate(bytes -> bytes < MAX_TAIL_BYTES ? bytes + sizeBytes : bytes)
                        < MAX_TAIL_BYTES;
    }

    Optional<String> findShortage() {
        if (!isLow()) {
            return Optional.empty();
        }
        return Optional.of((freeBytes >> 20) + " MiB of free disk space, less than the reserve of "
                + (reserveBytes >> 20) + " MiB, so it accepts no " + (isExhausted() ? "change" : "new mail"));
    }
}
