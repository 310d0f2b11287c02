package org.mailrewind.raft.replication;

/**
 * Tells whether any replica of this node is working off a backlog of committed entries, as all are after a restart.
 * Such a node would be slow to take over as a leader, even of a group whose own replica is current.
 */
public final class ApplyMonitor {
    private static final int MAX_APPLY_DELAY_TICKS = 3;

    /** Longer than the delay, so that a continuous backlog is reported continuously. */
    private static final int HOLD_TICKS = 10;

    /** Written by the tick thread only. */
    private volatile int remainingHoldTicks;

    private volatile int startingLeaderTicks;

    public boolean hasBacklog() {
        return remainingHoldTicks > 0;
    }

    /** Notes, on each tick, a leader that cannot serve before it has applied the entries from before its start. */
    public void recordStartingLeader() {
        startingLeaderTicks = 2;
    }

    public boolean hasStartingLeader() {
        return startingLeaderTicks > 0;
    }

    public void onTick() {
        startingLeaderTicks = Math.max(0, startingLeaderTicks - 1);
        remainingHoldTicks = Math.max(0, remainingHoldTicks - 1);
    }

    /** Times the application of one replica's commit index. Used by the tick thread. */
    public final class Probe {
        private long watchedIndex;
        private int delayTicks;

        public void onTick(long commitIndex, long appliedIndex) {
            if (appliedIndex >= watchedIndex) {
                watchedIndex = commitIndex;
                delayTicks = 0;
            } else if (++delayTicks >= MAX_APPLY_DELAY_TICKS) {
                remainingHoldTicks = HOLD_TICKS;
            }
        }
    }
}
