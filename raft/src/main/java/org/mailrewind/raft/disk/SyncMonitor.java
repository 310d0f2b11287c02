package org.mailrewind.raft.disk;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.wal.LogWriter;

/** Detects a disk that no longer completes the log's writes, by timing an empty change through the log writer. */
public final class SyncMonitor implements LogWriter.Change {
    public static final String HUNG_DESCRIPTION = "a sync of the Raft log hangs; check the disk";

    /** Above 1, so that when all disks pause together a leader learns of its peers' delay before it acts on its own. */
    private static final int HUNG_FACTOR = 3;

    private final LogWriter writer;
    private final int lateTicks;
    private volatile boolean probePending;
    private volatile int pendingTicks;

    public SyncMonitor(LogWriter writer, Duration electionTimeout) {
        this.writer = writer;
        this.lateTicks = Ticks.toTicks(electionTimeout);
    }

    /** Called by the tick thread. A probe touches the disk only if other records await their sync. */
    public void onTick() {
        int elapsedTicks = probePending ? pendingTicks + 1 : 0;
        pendingTicks = elapsedTicks;
        if (elapsedTicks == 0) {
            probePending = true;
            writer.submit(this);
        }
    }

    /** See {@link RaftNode#takeLogSyncDelay}. If no sync has returned, it is the age of the pending one. */
    public Duration takeMeanDelay() {
        return writer.takeMeanCycleTime().orElseGet(() -> Ticks.TICK.multipliedBy(pendingTicks));
    }

    /** A sync has taken an election timeout, so the node should not become a leader. */
    public boolean isLate() {
        return pendingTicks >= lateTicks;
    }

    /** A sync has taken so long that the node should give up its leaderships. */
    public boolean isHung() {
        return pendingTicks >= HUNG_FACTOR * lateTicks;
    }

    @Override
    public void write() {}

    @Override
    public void complete(@Nullable Exception failure) {
        probePending = false;
    }
}
