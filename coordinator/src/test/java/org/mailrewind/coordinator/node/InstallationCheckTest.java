package org.mailrewind.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;

class InstallationCheckTest {
    private static final List<InitialNode> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(index -> new InitialNode("n" + index, new NodeAddress("node", index), ""))
            .toList();
    private static final Topology TOPOLOGY =
            InitialTopology.create(
                            NODES.stream().map(InitialNode::toDescription).toList(), 1)
                    .toBuilder()
                    .setFeatureLevel(3)
                    .setInstallationId("own")
                    .build();
    private static final Topology RELEASED_TOPOLOGY =
            TOPOLOGY.toBuilder().setFeatureLevel(2).clearInstallationId().build();

    @ParameterizedTest
    @CsvSource({"own, own, CURRENT", "own, other, CURRENT", "'', other, UNDECIDED", "other, other, FOREIGN"})
    void nodeIsForeignOnlyIfItIsOutvoted(String secondId, String thirdId, InstallationCheck.Verdict expectedVerdict) {
        assertThat(checkTopology(TOPOLOGY, secondId, thirdId)).isEqualTo(expectedVerdict);
    }

    @ParameterizedTest
    @CsvSource({"'', '', CURRENT", "other, other, FOREIGN"})
    void dataOfAnEarlierReleaseIsForeignToAnUpgradedCluster(
            String secondId, String thirdId, InstallationCheck.Verdict expectedVerdict) {
        assertThat(checkTopology(RELEASED_TOPOLOGY, secondId, thirdId)).isEqualTo(expectedVerdict);
    }

    private static InstallationCheck.Verdict checkTopology(Topology topology, String secondId, String thirdId) {
        InMemoryNetwork network = new InMemoryNetwork();
        List<String> peerIds = List.of(secondId, thirdId);
        for (int index = 0; index < peerIds.size(); index++) {
            TopologyResponse response = TopologyResponse.newBuilder()
                    .setInstallationId(peerIds.get(index))
                    .build();
            network.newServer(NODES.get(index + 1).rpcAddress())
                    .register(NodeMethods.GET_TOPOLOGY, _ -> completedFuture(response));
        }
        NodeAddress self = NODES.getFirst().rpcAddress();
        InstallationCheck check = new InstallationCheck(network.newClient(self), self);
        check.checkTopology(topology);
        return check.getVerdict();
    }

    @Test
    void storeAdoptsAnIdOnlyAfterTheFirstStepOfTheUpgrade(@TempDir Path directory) throws IOException {
        TopologyStore store = new TopologyStore(directory, NODES.getFirst().rpcAddress(), _ -> {});
        Topology upgraded = TOPOLOGY.toBuilder().setEpoch(9).build();
        store.adopt(RELEASED_TOPOLOGY);
        store.adopt(upgraded);
        assertThat(store.get()).isEqualTo(RELEASED_TOPOLOGY);

        store.adopt(RELEASED_TOPOLOGY.toBuilder()
                .setEpoch(7)
                .setRequiredPeerLevel(3)
                .build());
        store.adopt(upgraded);
        assertThat(store.get()).isEqualTo(upgraded);
    }

    @Test
    void storeIgnoresTheTopologyOfAnotherInstallation(@TempDir Path directory) throws IOException {
        TopologyStore store = new TopologyStore(directory, NODES.getFirst().rpcAddress(), _ -> {});
        store.adopt(TOPOLOGY);
        store.adopt(TOPOLOGY.toBuilder().setEpoch(9).setInstallationId("other").build());
        store.adopt(TOPOLOGY.toBuilder().setEpoch(9).clearInstallationId().build());
        assertThat(store.get()).isEqualTo(TOPOLOGY);
    }
}
