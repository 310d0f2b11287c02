package org.mailrewind.raft.integrity;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.fence.RecoveryFence;
import org.mailrewind.raft.wal.RuntimeRecord;

/** Tracks whether a replica is {@linkplain RecoveryFence#continuous continuous} across its restarts. Thread-safe. */
public final class Continuity {
    private final RuntimeRecord runtimeRecord;
    private final String groupId;
    private boolean continuous;

    public Continuity(RuntimeRecord runtimeRecord, String groupId) {
        this.runtimeRecord = runtimeRecord;
        this.groupId = groupId;
        this.continuous = runtimeRecord.isUnfenced(groupId);
    }

    public synchronized boolean isContinuous() {
        return continuous;
    }

    /** Notes that the replica's durable log and term have reached its fence's floors, unless it has left service. */
    public synchronized void recordLiftedFence(BooleanSupplier inService) {
        if (inService.getAsBoolean()) {
            continuous = true;
            runtimeRecord.markUnfenced(groupId);
        }
    }

    /** Precedes the discard of entries up to a known position, which only this process can be sure to remember. */
    public synchronized void recordDiscard() throws IOException {
        runtimeRecord.clearUnfenced(groupId);
    }

    /** Notes that the replica has lost entries, or is about to, without knowing which. */
    public synchronized void recordLoss() throws IOException {
        continuous = false;
        runtimeRecord.clearUnfenced(groupId);
    }
}
