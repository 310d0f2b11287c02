package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.NodeAddress;

class TopologyStoreTest {
    @Test
    void recoveredTopologyIsAdoptedOnceItHasTheLostMovesOfLeaderlessShards(@TempDir Path directory) throws IOException {
        Topology.Builder common = InitialTopology.create(
                        Stream.of(1, 2, 3)
                                .map(number -> describeNode("storage" + number, number))
                                .toList(),
                        2)
                .toBuilder()
                .setEpoch(2)
                .setInstallationId("installation")
                .setLastNodeId(4);
        common.getShardsBuilderList().forEach(shard -> shard.setChangedEpoch(2));
        Topology.Builder lost = common.clone()
                .setEpoch(9)
                .addNodes(Node.newBuilder().setId(4).setDescription(describeNode("added", 4)));
        lost.getShardsBuilderList()
                .forEach(shard -> shard.setChangedEpoch(9).clearReplicas().addAllReplicas(List.of(2, 3, 4)));
        Topology.Builder recovered = LostPlacements.raiseEpoch(common.build(), 1, 0).toBuilder()
                .addNodes(Node.newBuilder().setId(4).setDescription(describeNode("added", 5)));
        LostPlacements.planConfirmation(recovered.build(), shard -> shard == 0)
                .orElseThrow()
                .getPlacementsMap()
                .forEach(recovered::setShards);
        TopologyStore store = new TopologyStore(directory, NodeAddress.parse("host:2"), _ -> {});
        store.adopt(lost.build());

        store.adopt(recovered.build());
        assertThat(store.get()).isEqualTo(lost.build());
        assertThat(store.findDeferred()).contains(recovered.build());

        Topology merged =
                LostPlacements.mergePlacements(recovered.build(), lost.build()).orElseThrow();
        store.adopt(merged);
        assertThat(store.get()).isEqualTo(merged);
        assertThat(store.findDeferred()).isEmpty();
        assertThat(merged.getShards(0).getReplicasList()).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(Topologies.listAddresses(merged, merged.getShards(1).getReplicasList()))
                .extracting(NodeAddress::port)
                .containsExactly(2, 3, 4);
        assertThat(merged.getNodesList())
                .extracting(node -> node.getDescription().getName())
                .doesNotHaveDuplicates();
    }

    @Test
    void laterOfTwoRecoveriesFromTheSameStateHasTheHigherGeneration() {
        Topology common = Topology.newBuilder().setEpoch(2).build();
        assertThat(LostPlacements.getGeneration(
                        LostPlacements.raiseEpoch(common, 1, 60_000).getEpoch()))
                .isGreaterThan(LostPlacements.getGeneration(
                        LostPlacements.raiseEpoch(common, 1, 30_000).getEpoch()));
    }

    private static NodeDescription describeNode(String name, int port) {
        return NodeDescription.newBuilder()
                .setName(name)
                .setRpcAddress("host:" + port)
                .build();
    }
}
