package org.mailrewind.raft.membership;

import org.mailrewind.raft.disk.DiskState;

/** The leader's knowledge of one other replica. {@code silentTicks} counts from its last acknowledgement. */
public record FollowerState(
        long acknowledgedRound,
        long silentTicks,
        long lastLogIndex,
        long lagEntries,
        long unappliedEntries,
        boolean fenced,
        DiskState disk,
        boolean applyBacklog) {
    public static final FollowerState UNKNOWN =
            new FollowerState(0, 0, 0, Long.MAX_VALUE, 0, true, DiskState.UNKNOWN, false);

    public boolean diskLow() {
        return disk.isLow();
    }

    /** Returns how many entries the follower would have to receive or apply before it could serve as the leader. */
    public long getBacklogEntries() {
        return lagEntries + unappliedEntries;
    }
}
