package org.mailrewind.raft.membership;

import org.mailrewind.raft.disk.DiskState;

/**
 * The leader's knowledge of one other replica.
 *
 * @param silentTicks counts from its last acknowledgement
 * @param stalledTicks for how long it has lacked entries without receiving one
 */
public record FollowerState(
        long acknowledgedRound,
        long silentTicks,
        long stalledTicks,
        long lastLogIndex,
        long lagEntries,
        long unappliedEntries,
        boolean fenced,
        DiskState disk,
        boolean applyBacklog) {
    public static final FollowerState UNKNOWN =
            new FollowerState(0, 0, 0, 0, Long.MAX_VALUE, 0, true, DiskState.UNKNOWN, false);

    public boolean diskLow() {
        return disk.isLow();
    }

    /** Returns how many entries the follower would have to receive or apply before it could serve as the leader. */
    public long getBacklogEntries() {
        return lagEntries + unappliedEntries;
    }

    public long getAppliedIndex() {
        return lastLogIndex - unappliedEntries;
    }

    /** Returns the state one tick later. */
    public FollowerState advanceTick() {
        return new FollowerState(
                acknowledgedRound,
                silentTicks + 1,
                lagEntries > 0 ? stalledTicks + 1 : 0,
                lastLogIndex,
                lagEntries,
                unappliedEntries,
                fenced,
                disk,
                applyBacklog);
    }
}
