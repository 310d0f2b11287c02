package org.mailrewind.raft;

import java.util.List;
import java.util.Optional;
import org.mailrewind.rpc.NodeAddress;

/**
 * One replica's view of its group.
 *
 * @param fenced whether the replica has yet to prove that it is current; a fenced replica does not vote or serve
 * @param awaitedVoters the voters whose answer the fence still needs; if one is lost for good and the group has no
 *     leader, only {@link RaftGroup#forceRecover()} helps
 * @param learners replicas without a vote: new ones that are catching up, and voters demoted for silence
 * @param lastLogIndex with {@code lastLogTerm}, the last entry that the log or the state holds
 * @param followers the progress of every other replica; empty except on the leader
 */
public record GroupStatus(
        String groupId,
        Role role,
        long term,
        Optional<NodeAddress> leader,
        boolean fenced,
        List<NodeAddress> awaitedVoters,
        List<NodeAddress> voters,
        List<NodeAddress> learners,
        long lastLogTerm,
        long lastLogIndex,
        long committedIndex,
        long appliedIndex,
        List<Follower> followers) {

    /** What the replica is doing. */
    public enum Role {
        LEADER,
        CANDIDATE,
        FOLLOWER,
        /** Out of service after a storage error or corruption; it restarts by itself. */
        RECOVERING,
        STOPPED
    }

    /**
     * The leader's view of another replica.
     *
     * @param lagEntries the number of entries in the leader's log that the replica has not stored and applied
     * @param silentMillis the time since its last response
     * @param stalled whether it has lacked entries for seconds without receiving one
     * @param recentlySilent whether its node has missed an election timeout within the last minute, and then answered
     * @param hasConfiguration whether its log is known to reach the leader's latest configuration
     */
    public record Follower(
            NodeAddress address,
            long lagEntries,
            long silentMillis,
            boolean stalled,
            boolean recentlySilent,
            boolean hasConfiguration) {}
}
