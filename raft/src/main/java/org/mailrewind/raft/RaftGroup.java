package org.mailrewind.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.rpc.NodeAddress;

/**
 * This node's replica of one Raft group. Thread-safe; no method blocks.
 *
 * <p>Futures fail only with {@link RaftException}. They complete on the apply thread or an I/O thread, so their
 * callbacks must not block.
 *
 * @param <A> the attachment of a proposal
 * @param <R> the result of applying a command
 */
public interface RaftGroup<A, R> {
    /** The largest command. Commands above 256 KiB delay their group and should be rare. */
    int MAX_COMMAND_BYTES = 8 << 20;

    /** Returns the identifier passed to {@link RaftNode#startGroup}. */
    String getId();

    /**
     * Appends a command. The future completes once the command is synced on a quorum and applied here. Proposals made
     * in order by one thread apply in that order, if they apply.
     *
     * @param attachment passed to {@link StateMachine#apply} on this replica only
     * @throws IllegalArgumentException if {@code command} is empty or exceeds {@link #MAX_COMMAND_BYTES}
     */
    CompletableFuture<R> propose(ByteString command, @Nullable A attachment);

    /** Like {@link #propose}, but may use half of the disk reserve: for commands that lead to freeing space. */
    CompletableFuture<R> proposeEssential(ByteString command, @Nullable A attachment);

    /** Like {@link #propose}, but may use most of the disk reserve: for small commands that serve a read or add a node. */
    default CompletableFuture<R> proposeCritical(ByteString command, @Nullable A attachment) {
        return proposeEssential(command, attachment);
    }

    /** Returns how many bytes the leader and a quorum can write before {@link #proposeEssential} fails; 0 on a follower. */
    default long getSpareDiskBytes() {
        return Long.MAX_VALUE;
    }

    /** Like {@link #getSpareDiskBytes}, above the whole reserve, and for the best quorum even if this leader is not in it. */
    default long getWritableDiskBytes() {
        return Long.MAX_VALUE;
    }

    /**
     * Completes once the local state contains every entry committed before this call, so that a read made afterwards
     * is linearizable. Only the leader serves it. It uses no lease: concurrent calls share one quorum round trip.
     */
    CompletableFuture<Void> readBarrier();

    /**
     * Like {@link #readBarrier}, but does not wait for entries of this term that are committed and not yet applied. The
     * local state then contains every entry whose proposal has completed, and all that any leader has shown to a read.
     * That is linearizable for clients that learn nothing from a follower's state.
     */
    default CompletableFuture<Void> confirmLeadership() {
        return readBarrier();
    }

    /**
     * Lets a follower apply its log up to {@code index} without waiting for the next heartbeat. It may do nothing, and never blocks.
     *
     * @param index an index that the leader of {@code term} has applied during its leadership
     */
    default void learnCommit(long term, long index) {}

    /** Returns whether this replica believes that it is the serving leader. Only {@link #readBarrier} proves it. */
    boolean isLeader();

    /** Returns the leader as far as this replica knows, which may be this node. */
    Optional<NodeAddress> getLeader();

    /** Returns the latest term that this replica has seen. */
    long getTerm();

    /** Returns the number of {@linkplain #forceRecover() forced recoveries} that preceded {@code term}. */
    static long getRecoveryEpoch(long term) {
        return Epochs.countRecoveries(term);
    }

    /** Returns a point-in-time description of this replica. */
    GroupStatus getStatus();

    /** Returns the voters and learners, or for a replica that is out of service those that it last knew in this process. */
    default List<NodeAddress> listLastKnownReplicas() {
        GroupStatus status = getStatus();
        return Stream.concat(status.voters().stream(), status.learners().stream())
                .toList();
    }

    /**
     * Hands leadership to the voter {@code target}. Leader only. Completes when {@code target} is the leader, and fails
     * with {@code OVERLOADED} while any replica on {@code target} is applying a backlog, if {@code target} could not win
     * the election, or for a growing time after a failed attempt.
     */
    CompletableFuture<Void> transferLeadership(NodeAddress target);

    /** Like {@link #transferLeadership}, but other groups' replicas on {@code target} may be applying a backlog. */
    default CompletableFuture<Void> transferLeadershipUrgently(NodeAddress target) {
        return transferLeadership(target);
    }

    /**
     * Changes the membership to {@code replicas}. Leader only, and idempotent: after a failure, repeat it on the
     * current leader.
     *
     * <p>Each new replica needs {@link RaftNode#startGroup} on its node. It joins as a learner and becomes a voter once
     * it has caught up, which takes as long as the data needs; only then are the other replicas removed. A leader that
     * is not in {@code replicas} hands over before that step, which fails its call. A call with another list supersedes this one.
     */
    CompletableFuture<Void> changeReplicas(List<NodeAddress> replicas);

    /**
     * Lets this replica's recovery fence do without the voters that do not answer, provided that it belongs to a majority
     * of the newest configuration whose members are not empty and know of no loss. Call it on each running replica; they
     * then elect the most up-to-date log. Nothing is erased, and nothing is lost unless one of their disks was restored.
     * If this replica is one of two voters and the other is down, an intact learner replaces that one.
     *
     * @return the reason for a refusal, or nothing if the replica now takes part in elections
     */
    Optional<String> resumeFromMajority();

    /**
     * Overrides the recovery fence and makes this replica the only voter, for a group whose other voters are lost for
     * good. <b>Acknowledged entries that this replica lacks are lost.</b> Call it on the survivor with the highest
     * (lastLogTerm, lastLogIndex), then {@link #changeReplicas}. Completes when this replica leads. The
     * other replicas then have a {@linkplain #hasConflictingHistory conflicting history}. If the group has a leader, nothing changes, and the call
     * acts as a {@link #readBarrier}.
     *
     * <p>A damaged replica keeps what is {@linkplain StateMachine#salvage readable}. If that fails, so does the call,
     * and the replica's status shows an empty log from then on.
     */
    CompletableFuture<Void> forceRecover();

    /** Returns whether this replica is out of service, with its data, because its history differs from the group's. */
    default boolean hasConflictingHistory() {
        return false;
    }

    /**
     * Discards this replica's data if its history conflicts with that of the leader of {@code leaderTerm}, from which it
     * then copies the group. <b>Acknowledged entries that the leader lacks are lost.</b>
     */
    default void discardConflictingHistory(long leaderTerm) {}

    /**
     * Like {@link #discardConflictingHistory}, but the replica only leaves service until {@code leader} has read its whole
     * copy. If that copy is damaged, or no longer has the history of {@code leaderTerm}, the call fails and discards nothing.
     */
    default CompletableFuture<Void> discardAfterVerification(
            NodeAddress leader, long leaderTerm, DiscardSafeguard safeguard) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the last entry of the {@linkplain DiscardSafeguard#KEEP_BACKUP backup} that a forced recovery would use. */
    default Optional<LogPosition> findBackupEntry() {
        return Optional.empty();
    }

    /** Returns a reader of this replica's files. */
    default CommittedData getCommittedData() {
        throw new UnsupportedOperationException("group " + getId() + " stores no log");
    }

    /** Writes a checkpoint now and cuts the log. Checkpoints also happen by themselves as the log grows. */
    CompletableFuture<Void> writeCheckpoint();

    /** Takes this replica out of service at once and rebuilds its state: see {@link StateMachine#reset()}. */
    void reportCorruption(Throwable cause);

    /**
     * Takes this replica out of service at once, and replaces its state, checkpoint and log by a peer's. Nothing is
     * discarded until a peer has verified a copy that is at least as current. The request survives a restart.
     */
    void rebuildFromPeers(String reason);

    /** Takes this replica out of service until the process restarts, and erases nothing. */
    void halt(String reason);

    /** Returns whether the leader last said that this replica has no vote, needs a checkpoint or lacks many entries. */
    default boolean isCatchingUp() {
        return false;
    }

    /** Returns the index of the last command that the state of a running replica contains, or else 0. */
    default long getStateIndex() {
        return 0;
    }

    /** Returns whether this replica is out of service, or has lost log entries and not yet regained them. */
    default boolean isDamaged() {
        return false;
    }

    /** Returns whether this replica may lack entries that it has acknowledged: it started empty, restored or damaged. */
    default boolean isIncomplete() {
        return false;
    }

    /** Returns why this replica is out of service or cannot make progress, in words for an operator. */
    Optional<String> findFailure();
}
