package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.rpc.NodeAddress;

/** The shard replicas of this node. Called from one thread at a time; the methods may block. */
public interface ShardReplicas {
    /** Starts a replica, from its data if it has any. See {@link RaftNode#startGroup} for {@code initialVoters}. */
    RaftGroup<?, ?> start(int shard, int shardCount, List<NodeAddress> initialVoters) throws IOException;

    /** See {@link RaftNode#setHosts}. */
    default void setHosts(int shard, List<NodeAddress> hosts) {}

    /** Precedes the forced recovery that {@code request} asks for. Any thread may call, and it does not block. */
    default void prepareRecovery(ForceRecoverRequest request) {}

    /** Returns the time of the last entry that a replica has applied, or zero. Any thread may call. */
    default long getStateTimeMs(int shard) {
        return 0;
    }

    /** Precedes the discard that {@code request} asks for. Any thread may call, and it does not block. */
    default void prepareDiscard(DiscardHistoryRequest request) {}

    /** Makes a shard refuse its clients' writes as retryable, or ends that. It holds for later starts of the replica too. */
    default void setWritesDeferred(int shard, boolean isDeferred) {}

    /** Makes each shard keep all of its history while {@code isPaused} holds for its number and its test of whether it has an undo. Any thread may test that. */
    default void setExpiryPause(BiPredicate<Integer, LongPredicate> isPaused) {}

    /** Stops a replica if it runs, and returns the term of its last log entry. */
    default long stop(int shard) throws IOException {
        return 0;
    }

    /** Stops a replica that has moved, and returns its last term if it has had more forced recoveries than the leader. */
    default OptionalLong findUnsharedRecoveryTerm(int shard) throws IOException {
        return OptionalLong.empty();
    }

    /** Precedes the deletion of a replica. The leader may lack some of its mail if either history has had a recovery. */
    default void keepUnsharedMail(int shard, List<Gap> leaderGaps) throws IOException {}

    /** Stops a replica if it runs, and deletes its data. */
    void delete(int shard) throws IOException;

    /** Returns the shards that have data on this node, running or not. */
    Set<Integer> list() throws IOException;

    /** Returns the longest time since a replica's last complete scrub, or nothing if a replica has had none. */
    default Optional<Duration> findScrubAge() {
        return Optional.empty();
    }

    /** Returns warnings for {@code cluster status}. Any thread may call, and it does not block. */
    default List<String> listWarnings() {
        return List.of();
    }

    /** Adds the outgoing mail of the led shards to {@code report}. */
    default void describeOutbox(NodeReport.Builder report) {}
}
