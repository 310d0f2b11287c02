package org.mailrewind.raft.replication;

import java.util.Arrays;
import org.mailrewind.raft.membership.FollowerState;

/**
 * Judges a leader and its followers by the indexes that they reach, since heartbeats have a connection of their own and
 * pass while nothing else does. Thread-safe.
 */
final class LeaderProgress {
    /** An idle follower learns the commit index within 4 ticks, and a busy one applies every 2. */
    private static final int MAX_APPLY_DELAY_TICKS = 10;

    /** By then a stalled replication connection has been replaced, which may help. */
    private static final int MIN_STALL_TICKS = 35;

    private static final int STALL_TIMEOUT_FACTOR = 6;

    /** A timeout that has grown for a peer covers its pauses already. */
    private static final int GROWN_TIMEOUT_FACTOR = 3;

    /** A single command can take seconds on every replica. */
    private static final int APPLY_STALL_FACTOR = 3;

    private final long[] recentCommitIndexes = new long[MAX_APPLY_DELAY_TICKS];
    private final long lastIndexAtElection;
    private final int configuredTimeoutTicks;
    private long tickCount;
    private int oldestIndex;
    private long commitIndex;
    private long appliedIndex;
    private long applyStallTicks;

    /** @param lastIndex the end of the log at the election, all of which the leader commits first */
    LeaderProgress(long lastIndex, int configuredTimeoutTicks) {
        this.lastIndexAtElection = lastIndex;
        this.configuredTimeoutTicks = configuredTimeoutTicks;
        Arrays.fill(recentCommitIndexes, lastIndex);
    }

    synchronized void onTick(long newCommitIndex, long newAppliedIndex) {
        applyStallTicks = newAppliedIndex == appliedIndex && appliedIndex < commitIndex ? applyStallTicks + 1 : 0;
        tickCount++;
        commitIndex = newCommitIndex;
        appliedIndex = newAppliedIndex;
        recentCommitIndexes[oldestIndex] = Math.max(recentCommitIndexes[oldestIndex], commitIndex);
        oldestIndex = (oldestIndex + 1) % recentCommitIndexes.length;
    }

    /** Returns whether {@code follower} has applied all that was committed a second ago. */
    synchronized boolean hasAppliedLog(FollowerState follower) {
        return follower.getAppliedIndex() >= recentCommitIndexes[oldestIndex];
    }

    /** Returns whether the leader has had the time to commit the log of its election, and has not. */
    synchronized boolean hasFailedToCommit() {
        return tickCount >= 2L * configuredTimeoutTicks && commitIndex < lastIndexAtElection;
    }

    private int getStallTicks(int timeoutTicks) {
        return Math.max(
                Math.max(MIN_STALL_TICKS, STALL_TIMEOUT_FACTOR * configuredTimeoutTicks),
                GROWN_TIMEOUT_FACTOR * timeoutTicks);
    }

    /** Returns whether {@code follower} has long lacked entries without receiving one. */
    boolean isStalled(FollowerState follower, int timeoutTicks) {
        return follower.stalledTicks() >= getStallTicks(timeoutTicks);
    }

    /** Returns whether {@code follower} is stalled although it answers and has no reason to refuse entries. */
    synchronized boolean isStarved(FollowerState follower, int timeoutTicks) {
        boolean isApplying =
                follower.applyBacklog() && follower.getAppliedIndex() < Math.min(commitIndex, follower.lastLogIndex());
        return isStalled(follower, timeoutTicks)
                && follower.silentTicks() <= timeoutTicks
                && !follower.fenced()
                && !follower.diskLow()
                && !isApplying;
    }

    /** Returns whether the leader has long applied none of its committed entries. */
    synchronized boolean isApplyStalled(int timeoutTicks) {
        return applyStallTicks >= (long) APPLY_STALL_FACTOR * getStallTicks(timeoutTicks);
    }
}
