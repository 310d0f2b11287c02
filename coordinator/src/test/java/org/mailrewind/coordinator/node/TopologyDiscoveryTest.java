package org.mailrewind.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;

class TopologyDiscoveryTest {
    private static final List<InitialNode> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(index -> new InitialNode("n" + index, new NodeAddress("node", index), ""))
            .toList();

    private final InMemoryNetwork network = new InMemoryNetwork();

    @TempDir
    Path directory;

    @Test
    void storedTopologyStopsAReleaseBelowItsLevel() throws IOException {
        Path file = directory.resolve("topology.pb");
        loadStore().adopt(createTopology(1));
        assertThat(Topology.parseFrom(ChecksummedFiles.readContent(file).orElseThrow()))
                .isEqualTo(createTopology(1));

        Topology raised = createTopology(2).toBuilder().setFeatureLevel(2).build();
        loadStore().adopt(raised);
        assertThat(loadStore().get()).isEqualTo(raised);
        assertThatThrownBy(() ->
                        Topology.parseFrom(ChecksummedFiles.readContent(file).orElseThrow()))
                .isInstanceOf(InvalidProtocolBufferException.class);

        ChecksummedFiles.writeContent(
                file, raised.toBuilder().setFeatureLevel(99).build().toByteArray());
        assertThatThrownBy(this::loadStore).isInstanceOf(IOException.class).hasMessageContaining("feature level 99");
    }

    @Test
    void emptiedNodeTakesTheNewestTopologyWhileAPeerIsDown() {
        serve(0, TopologyResponse.newBuilder().setTopology(createTopology(5)).build());
        serve(1, TopologyResponse.newBuilder().setTopology(createTopology(9)).build());
        assertThat(createDiscovery(4).queryKnownNodes().findNewestTopology()).contains(createTopology(9));
    }

    @Test
    void soleNodeAdoptsTheTopologyOfAnOfferingNode() throws Exception {
        NodeAddress member = new NodeAddress("node", 4);
        network.newServer(member)
                .register(
                        NodeMethods.GET_TOPOLOGY,
                        _ -> completedFuture(TopologyResponse.newBuilder()
                                .setTopology(createTopology(9))
                                .build()));
        TopologyStore store = loadStore();
        store.adopt(createTopology(1));
        TopologyDiscovery discovery = createDiscovery(4);
        discovery.recordOffer(
                TopologyRequest.newBuilder().setOfferingNode(member.toString()).build());
        assertThat(discovery.listSilentSeeds()).contains(member);

        discovery.querySilentSeeds(store);
        while (discovery.listSilentSeeds().contains(member)) {
            Thread.sleep(10);
        }
        assertThat(store.get().getEpoch()).isEqualTo(9);
    }

    @Test
    void outdatedNodeFetchesTheTopologyThatAnUnknownMemberOffers() throws Exception {
        NodeAddress member = new NodeAddress("node", 4);
        TopologyResponse response =
                TopologyResponse.newBuilder().setTopology(createTopology(9)).build();
        network.newServer(member).register(NodeMethods.GET_TOPOLOGY, _ -> completedFuture(response));
        CompletableFuture<Topology> adopted = new CompletableFuture<>();
        TopologyStore store = new TopologyStore(directory, NODES.getFirst().rpcAddress(), topology -> {
            if (topology.getEpoch() > 2) {
                adopted.complete(topology);
            }
        });
        store.adopt(createTopology(2));
        TopologyRequest offer = TopologyRequest.newBuilder()
                .setOfferingNode(member.toString())
                .setOfferedEpoch(9)
                .build();

        createDiscovery(4).fetchOfferedTopology(offer, store);

        assertThat(adopted.get(20, TimeUnit.SECONDS)).isEqualTo(createTopology(9));
    }

    @Test
    void unknownNodeOfALostHistoryIsOfferedTheRecoveredTopology() throws Exception {
        NodeAddress lostNode = new NodeAddress("node", 4);
        CompletableFuture<Long> offeredEpoch = new CompletableFuture<>();
        network.newServer(lostNode).register(NodeMethods.GET_TOPOLOGY, request -> {
            offeredEpoch.complete(request.getOfferedEpoch());
            return completedFuture(TopologyResponse.getDefaultInstance());
        });
        Topology recovered = LostPlacements.raiseEpoch(createTopology(2), 1, 0);
        TopologyRequest offer = TopologyRequest.newBuilder()
                .setOfferingNode(lostNode.toString())
                .setOfferedEpoch(9)
                .build();

        createDiscovery(4).answerLostOffer(offer, NODES.getFirst().rpcAddress(), recovered);

        assertThat(offeredEpoch.get(20, TimeUnit.SECONDS)).isEqualTo(recovered.getEpoch());
    }

    @Test
    void removedInitialNodesTakeTheOfferedTopology() throws Exception {
        NodeAddress member = new NodeAddress("node", 4);
        Topology topology = InitialTopology.create(List.of(new InitialNode("n4", member, "").toDescription()), 4);
        network.newServer(member)
                .register(
                        NodeMethods.GET_TOPOLOGY,
                        _ -> completedFuture(TopologyResponse.newBuilder()
                                .setTopology(topology)
                                .build()));
        TopologyDiscovery discovery = createDiscovery(4);
        CompletableFuture<Void> offered = new CompletableFuture<>();
        TopologyResponse emptyResponse = TopologyResponse.getDefaultInstance();
        network.newServer(NODES.getFirst().rpcAddress()).register(NodeMethods.GET_TOPOLOGY, request -> {
            discovery.recordOffer(request);
            if (!request.getOfferingNode().isEmpty()) {
                offered.complete(null);
            }
            return completedFuture(emptyResponse);
        });
        serve(1, emptyResponse);
        serve(2, emptyResponse);
        assertThat(discovery.queryKnownNodes().findNewestTopology()).isEmpty();

        new TopologyDiscovery(
                        network.newClient(member), new StorageAgentOptions(directory, NODES, 4, Duration.ofMinutes(1)))
                .offerTopology(member, topology);
        offered.get(30, TimeUnit.SECONDS);
        assertThat(discovery.queryKnownNodes().findNewestTopology()).contains(topology);
    }

    @Test
    void storeKeepsTheNewestTopologyAndIgnoresADamagedFile() throws IOException {
        TopologyStore store = loadStore();
        store.adopt(createTopology(7));
        store.adopt(createTopology(6));
        store.adopt(createTopology(8).toBuilder().setClusterId("another").build());
        assertThat(loadStore().get()).isEqualTo(createTopology(7));

        Path file = directory.resolve("topology.pb");
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);
        assertThat(loadStore().get().getEpoch()).isZero();
    }

    private TopologyStore loadStore() throws IOException {
        TopologyStore store = new TopologyStore(directory, NODES.getFirst().rpcAddress(), _ -> {});
        store.load();
        return store;
    }

    private static Topology createTopology(long epoch) {
        return Topology.newBuilder().setClusterId("cluster").setEpoch(epoch).build();
    }

    private TopologyDiscovery createDiscovery(int shardCount) {
        return new TopologyDiscovery(
                network.newClient(NODES.getFirst().rpcAddress()),
                new StorageAgentOptions(directory, NODES, shardCount, Duration.ofMinutes(1)));
    }

    private void serve(int nodeIndex, TopologyResponse response) {
        network.newServer(NODES.get(nodeIndex).rpcAddress())
                .register(NodeMethods.GET_TOPOLOGY, _ -> completedFuture(response));
    }
}
