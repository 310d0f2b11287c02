package org.mailrewind.raft.jraft;

import java.util.function.LongSupplier;

/** The free space of the log's file system, sampled periodically, relative to the reserve. */
final class DiskMonitor {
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
        return freeBytes < reserveBytes / 2;
    }
}
