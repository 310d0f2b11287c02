package org.mailrewind.raft.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.replication.ApplyMonitor;

/**
 * The entries that a replica has in its log when it starts. After a crash, its state lacks all that it had not flushed, and
 * a leader serves only once it has applied those again (journal/bugs/full-2-restart-of-all-nodes.md).
 */
final class StartupBacklog {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final PatchedNodeImpl node;
    private final ApplyMonitor monitor;
    private volatile long lastIndex;

    StartupBacklog(PatchedNodeImpl node, ApplyMonitor monitor) {
        this.node = node;
        this.monitor = monitor;
    }

    /**
     * Starts to apply the log without waiting for an election, as far as it is known to be committed.
     *
     * @param appliedEntry the last entry that this replica has applied in any run
     */
    void startApplying(LogPosition appliedEntry) {
        lastIndex = node.getLastIndex();
        // One leader has written all entries of a term, so those before a committed one are committed too.
        long index = Math.min(appliedEntry.index(), lastIndex);
        if (index > 0 && node.getLogManager().getTerm(index) == appliedEntry.term()) {
            node.restoreCommitIndex(index);
        }
    }

    /** Returns whether this replica is applying entries from before its start. */
    boolean isApplying() {
        return node.getFsmCaller().getLastAppliedIndex() < Math.min(lastIndex, node.getCommitIndex());
    }

    /**
     * Blocks the apply thread of a follower before the entry {@code index}, while leaders on this node apply their
     * backlogs. No client waits for a follower, unless it has to refuse new entries.
     */
    void yieldToLeaders(long index, BooleanSupplier isInService) {
        while (index <= lastIndex
                && monitor.hasStartingLeader()
                && node.getLeaderTerm() == 0
                && node.getLogManager().hasAvailableCapacityToAppendEntries(1)
                && isInService.getAsBoolean()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
