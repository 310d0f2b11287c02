package org.mailrewind.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.rpc.NodeAddress;

/**
 * The Raft replicas of one process, which share a write-ahead log and an RPC port. Thread-safe. The lifecycle methods
 * block on disk I/O, so they must not be called from an I/O thread or an apply thread.
 */
public interface RaftNode extends AutoCloseable {
    /** Returns this node's identity in every group. */
    NodeAddress getAddress();

    /**
     * Starts this node's replica of a group, from its data on disk if there is any. Does not wait for a leader.
     *
     * @param groupId a letter followed by up to 63 letters, digits, hyphens or underscores
     * @param initialVoters the voters with which the group was first created, the same list on each of them; the first
     *     is the preferred first leader. Ignored if the replica has data. Empty for a replica that joins an existing
     *     group through {@link RaftGroup#changeReplicas}. Passing the original list on an emptied disk is safe,
     *     unless this node is its only element: it then has nobody to ask, and founds the group again.
     * @throws IllegalStateException if the group is already running on this node
     */
    <A, R> RaftGroup<A, R> startGroup(String groupId, List<NodeAddress> initialVoters, StateMachine<A, R> stateMachine)
            throws IOException;

    /**
     * Names the nodes that may run a replica of a group, from which the recovery fence learns the configuration when the
     * voters cannot know it. Call it before {@link #startGroup}, and whenever the placement changes. Does not block.
     */
    default void setHosts(String groupId, List<NodeAddress> hosts) {}

    /** Keeps the group from electing a log that lacks {@code entry}, which the backup or a front-end knows as committed. Does not block. */
    default void addWitnessedCommit(String groupId, LogPosition entry) {}

    /** Returns the last applied command of each group that this node leads. Does not block. */
    default Map<String, LogPosition> listLedCommits() {
        return Map.of();
    }

    /**
     * Names the installation that this node's data belongs to, or with the empty string none. The recovery fence ignores
     * the replicas of any other. Call it before {@link #startGroup}. Does not block.
     */
    default void setInstallationId(String installationId) {}

    /**
     * Stops a replica, after handing over leadership if it leads. On return the state machine receives no more calls.
     * Does nothing if the group is not running.
     */
    void stopGroup(String groupId);

    /** Stops a replica and deletes its log, vote and checkpoints. The state machine's storage is the caller's. */
    void deleteGroup(String groupId) throws IOException;

    /** Returns whether the log is known to be the one with which this node last ran, so no copy has replaced it. */
    default boolean isDiskCurrent() {
        return false;
    }

    /** Returns the groups that have data on this node, running or not. */
    Set<String> listGroups();

    /** Returns the mean time that writing and syncing the log has taken since the previous call. */
    default Duration takeLogSyncDelay() {
        return Duration.ZERO;
    }

    /** Returns, for an operator, what this node refuses for lack of disk space. */
    default Optional<String> findDiskShortage() {
        return Optional.empty();
    }

    /** Returns whether the last checkpoint that did not fit on this node's disk, within the past hour, still would not. */
    default boolean lacksDownloadSpace() {
        return false;
    }

    /**
     * Makes this node refuse proposals as {@code OVERLOADED} while {@code guard} returns a reason. Its argument tells
     * whether the proposing replica is its group's only voter.
     */
    default void setProposalGuard(Function<BooleanSupplier, Optional<String>> guard) {}

    /** Returns the term of the last entry of a stopped replica, or zero if it has none. */
    default long getLastLogTerm(String groupId) throws IOException {
        return 0;
    }

    /** Applies the whole log of a stopped group to its state, and calls {@link StateMachine#keepDiscardedState}. Blocks. */
    default void keepDiscardedState(String groupId, StateMachine<?, ?> stateMachine) throws IOException {}

    /**
     * Gives a group without data a checkpoint of {@code stateMachine}, as if {@code voters} had committed {@code entry}. Call it
     * with the same state on each of them, before any starts the group. It throws unless that checkpoint loads. Blocks.
     */
    default void seedGroup(String groupId, List<NodeAddress> voters, StateMachine<?, ?> stateMachine, LogPosition entry)
            throws IOException {
        throw new UnsupportedOperationException("this node stores no log");
    }

    /** Makes the bytes that the state machines have yet to write to their files count against the disk reserve. */
    default void setUnflushedBytesProbe(LongSupplier probe) {}

    /**
     * While {@code isDeferred}, a checkpoint that is due waits until the log has twice its size limit. Low disk space
     * ends the deferral.
     */
    default void setCheckpointsDeferred(boolean isDeferred) {}

    /** From now on, low disk space removes no entry that a backup would normally have yet to upload. */
    default void holdEntriesForBackup() {}

    /** Returns the free disk space above the reserve, which is negative on a low disk. Blocks. */
    default long measureAvailableBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns the free disk space below which this node refuses {@link RaftGroup#proposeEssential}. */
    default long getMinFreeBytes() {
        return 0;
    }

    /** Stops all groups as {@link #stopGroup} does. Close the RPC server and client afterwards. */
    @Override
    void close();
}
