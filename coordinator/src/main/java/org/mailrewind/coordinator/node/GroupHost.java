package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DiscardedHistory;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.coordinator.driver.Coordinator;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.NodeAddress;

/** Adds the coordinator's group to a node's shard replicas, so that placement treats them alike. */
final class GroupHost implements ShardReplicas {
    private static final String COORDINATOR_GROUP_ID = "coordinator";
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

    private final ShardReplicas shards;
    private final RaftNode raft;
    private final Coordinator.Options options;
    private volatile @Nullable Coordinator coordinator;

    GroupHost(ShardReplicas shards, RaftNode raft, Coordinator.Options options) {
        this.shards = shards;
        this.raft = raft;
        this.options = options;
    }

    Optional<Coordinator> findCoordinator() {
        return Optional.ofNullable(coordinator);
    }

    @Override
    public RaftGroup<?, ?> start(int group, int shardCount, List<NodeAddress> initialVoters) throws IOException {
        if (group != Topologies.COORDINATOR_GROUP) {
            return shards.start(group, shardCount, initialVoters);
        }
        Coordinator replica = new Coordinator(options);
        RaftGroup<Command, CoordinatorResponse> started =
                raft.startGroup(COORDINATOR_GROUP_ID, initialVoters, replica.getStateMachine());
        replica.attach(started);
        coordinator = replica;
        return started;
    }

    @Override
    public void setHosts(int group, List<NodeAddress> hosts) {
        if (group == Topologies.COORDINATOR_GROUP) {
            raft.setHosts(COORDINATOR_GROUP_ID, hosts);
        } else {
            shards.setHosts(group, hosts);
        }
    }

    @Override
    public OptionalLong findUnsharedRecoveryTerm(int group) throws IOException {
        if (group == Topologies.COORDINATOR_GROUP) {
            return OptionalLong.empty();
        }
        List<Gap> leaderGaps = fetchGaps(group);
        long leaderRecoveryCount = Math.max(
                leaderGaps.stream()
                        .mapToLong(gap -> Epochs.countRecoveries(gap.getTerm()))
                        .max()
                        .orElse(0),
                leaderGaps.stream().mapToLong(Gap::getUnrecordedRecoveryCount).sum());
        long term = shards.stop(group);
        return Epochs.countRecoveries(term) > leaderRecoveryCount ? OptionalLong.of(term) : OptionalLong.empty();
    }

    @Override
    public void delete(int group) throws IOException {
        if (group == Topologies.COORDINATOR_GROUP) {
            stopCoordinator();
            raft.deleteGroup(COORDINATOR_GROUP_ID);
        } else {
            shards.keepUnsharedMail(group, fetchGaps(group));
            shards.delete(group);
        }
    }

    /**
     * Asks the shard's leader. Without its answer, a replica that has moved may hold the last copy of some mail. A leader of
     * an earlier release refuses the request.
     */
    private List<Gap> fetchGaps(int shard) throws IOException {
        ControlRequest request = ControlRequest.newBuilder()
                .setShard(shard)
                .setDiscardedHistory(DiscardedHistory.getDefaultInstance())
                .build();
        try {
            return options.shards().call(request, LEADER_TIMEOUT).join().getGapsList();
        } catch (CompletionException e) {
            throw new IOException("shard " + shard + " has no leader that answers", e.getCause());
        }
    }

    @Override
    public Set<Integer> list() throws IOException {
        Set<Integer> groups = new HashSet<>(shards.list());
        if (raft.listGroups().contains(COORDINATOR_GROUP_ID)) {
            groups.add(Topologies.COORDINATOR_GROUP);
        }
        return groups;
    }

    @Override
    public Optional<Duration> findScrubAge() {
        return shards.findScrubAge();
    }

    @Override
    public void describeOutbox(NodeReport.Builder report) {
        shards.describeOutbox(report);
    }

    @Override
    public List<String> listWarnings() {
        return shards.listWarnings();
    }

    /** Deletes all replicas of a node on which none has started. */
    void deleteStoppedGroups() throws IOException {
        for (int shard : shards.list()) {
            shards.delete(shard);
        }
        raft.deleteGroup(COORDINATOR_GROUP_ID);
    }

    /** Deletes one replica of a node on which none has started. */
    void deleteStoppedGroup(int group) throws IOException {
        if (group == Topologies.COORDINATOR_GROUP) {
            raft.deleteGroup(COORDINATOR_GROUP_ID);
        } else {
            shards.delete(group);
        }
    }

    void stopCoordinator() {
        raft.stopGroup(COORDINATOR_GROUP_ID);
        findCoordinator().ifPresent(Coordinator::detach);
        coordinator = null;
    }
}
