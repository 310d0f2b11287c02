package org.mailrewind.raft.disk;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The free space of the log's file system, sampled periodically, relative to the reserve. */
public final class DiskMonitor {
    /** Bounds the entries that an exhausted disk accepts unless a leader requires it. */
    private static final long MAX_TAIL_BYTES = 32 << 20;

    private static final long MAX_CRITICAL_BYTES = 128 << 20;
    private static final long MIN_CHECKPOINT_BYTES = 4 << 20;

    private final AtomicLong acceptedTailBytes = new AtomicLong();
    private final LongSupplier freeSpaceProbe;
    private final long reserveBytes;
    private volatile LongSupplier unflushedBytesProbe = () -> 0;
    private volatile long unclaimedBytes;
    private volatile DiskState state = DiskState.UNKNOWN;

    public DiskMonitor(LongSupplier freeSpaceProbe, long reserveBytes) {
        this.freeSpaceProbe = freeSpaceProbe;
        this.reserveBytes = reserveBytes;
        refresh();
    }

    public void setUnflushedBytesProbe(LongSupplier probe) {
        unflushedBytesProbe = probe;
    }

    /** Unflushed bytes count only against the whole reserve, because a running flush counts twice. */
    public void refresh() {
        long freeBytes = freeSpaceProbe.getAsLong();
        unclaimedBytes = Math.max(0, freeBytes - unflushedBytesProbe.getAsLong());
        state = DiskState.of(
                freeBytes - getMinFreeBytes(),
                unclaimedBytes < reserveBytes,
                freeBytes < Math.min(reserveBytes / 4, MAX_CRITICAL_BYTES));
        if (!state.pressure().exceeds(DiskPressure.LOW)) {
            acceptedTailBytes.set(0);
        }
    }

    /** Returns the current free space above the reserve and the unflushed bytes, which is negative on a low disk. */
    public long measureAvailableBytes() {
        return freeSpaceProbe.getAsLong() - unflushedBytesProbe.getAsLong() - reserveBytes;
    }

    /** Returns whether a checkpoint's directories and small files fit now. Blocks. */
    public boolean hasSpaceForCheckpoint() {
        return freeSpaceProbe.getAsLong() >= Math.min(reserveBytes / 8, MIN_CHECKPOINT_BYTES);
    }

    public DiskState getState() {
        return state;
    }

    public boolean isLow() {
        return state.isLow();
    }

    public long getMinFreeBytes() {
        return reserveBytes / 2;
    }

    /**
     * Returns whether a follower accepts entries of {@code sizeBytes}, and counts them if it does so as an exception.
     *
     * @param required the leader cannot commit without this node, and logs only what reads and membership changes need
     * @param unblocking the entries let a new leader or the next checkpoint start
     */
    public boolean tryAcceptEntries(long sizeBytes, boolean required, boolean unblocking) {
        return switch (state.pressure()) {
            case NONE, LOW -> true;
            case EXHAUSTED -> required || (unblocking && tryCountTail(sizeBytes, MAX_TAIL_BYTES));
            case CRITICAL -> required && tryCountTail(sizeBytes, 2 * MAX_TAIL_BYTES);
        };
    }

    private boolean tryCountTail(long sizeBytes, long limitBytes) {
        return acceptedTailBytes.getAndUpdate(bytes -> bytes < limitBytes ? bytes + sizeBytes : bytes) < limitBytes;
    }

    public Optional<String> findShortage() {
        DiskPressure pressure = state.pressure();
        if (pressure == DiskPressure.NONE) {
            return Optional.empty();
        }
        return Optional.of((unclaimedBytes >> 20) + " MiB of free disk space, less than the reserve of "
                + (reserveBytes >> 20) + " MiB, so it accepts no "
                + (pressure == DiskPressure.LOW ? "new mail" : "change"));
    }
}
