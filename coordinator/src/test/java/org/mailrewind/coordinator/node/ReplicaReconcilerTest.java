package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.node.ReplicaReconciler.Confirmation;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.NodeAddress;

/** A node that holds two replicas, of which the topology places none on it. */
class ReplicaReconcilerTest implements ShardReplicas {
    private static final Topology TOPOLOGY = InitialTopology.create(
            List.of(new InitialNode("other", new NodeAddress("node", 2), "").toDescription()), 2);

    private final Set<Integer> storedShards = new TreeSet<>(Set.of(0, 1));
    private long nowMs = 10_000;
    private long deletionMs;
    private int recoveredShard = -1;
    private final ReplicaReconciler reconciler =
            new ReplicaReconciler(new NodeAddress("node", 1), this, new SlowNodes(() -> 0), () -> nowMs);

    @Test
    void deletesNothingWithoutARecentConfirmationOfItsEpoch() {
        reconcile(new Confirmation(TOPOLOGY.getEpoch() + 1, nowMs, false, Map.of()));
        reconcile(new Confirmation(TOPOLOGY.getEpoch(), nowMs - 3_001, false, Map.of()));
        assertThat(storedShards).containsExactly(0, 1);
        reconcile(new Confirmation(TOPOLOGY.getEpoch(), nowMs, false, Map.of()));
        assertThat(storedShards).isEmpty();
    }

    @Test
    void slowDeletionMakesTheNextOneWaitForANewConfirmation() {
        deletionMs = 60_000;
        reconcile(new Confirmation(TOPOLOGY.getEpoch(), nowMs, false, Map.of()));
        assertThat(storedShards).containsExactly(1);
        reconcile(new Confirmation(TOPOLOGY.getEpoch(), nowMs, false, Map.of()));
        assertThat(storedShards).isEmpty();
    }

    @Test
    void replicaWithAnUnsharedRecoveryStaysUntilItIsDiscarded() {
        recoveredShard = 1;
        reconcile(new Confirmation(TOPOLOGY.getEpoch(), nowMs, false, Map.of()));
        assertThat(storedShards).containsExactly(1);
        assertThat(reconciler.createReports(TOPOLOGY))
                .singleElement()
                .matches(report -> report.getGroup() == 1 && report.getConflicting());

        assertThat(reconciler.discardUnplacedReplica(1)).isTrue();
        reconcile(new Confirmation(TOPOLOGY.getEpoch(), nowMs, false, Map.of()));
        assertThat(storedShards).isEmpty();
        assertThat(reconciler.createReports(TOPOLOGY)).isEmpty();
    }

    @Override
    public OptionalLong findUnsharedRecoveryTerm(int shard) {
        return shard == recoveredShard ? OptionalLong.of(Epochs.createFirstTerm(0)) : OptionalLong.empty();
    }

    private void reconcile(Confirmation confirmation) {
        reconciler.confirm(confirmation);
        reconciler.reconcile(TOPOLOGY, List.of());
    }

    @Override
    public RaftGroup<?, ?> start(int shard, int shardCount, List<NodeAddress> initialVoters) {
        throw new AssertionError("shard " + shard + " is not placed on this node");
    }

    @Override
    public void delete(int shard) {
        storedShards.remove(shard);
        nowMs += deletionMs;
    }

    @Override
    public Set<Integer> list() {
        return storedShards;
    }
}
