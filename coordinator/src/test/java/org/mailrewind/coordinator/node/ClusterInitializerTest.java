package org.mailrewind.coordinator.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;

class ClusterInitializerTest {
    private final InMemoryNetwork network = new InMemoryNetwork();

    @TempDir
    Path directory;

    @Test
    void emptyNodesWaitForTheRequestWhichMayBeRepeated() throws Exception {
        List<TestNode> nodes = List.of(new TestNode(1), new TestNode(2), new TestNode(3));
        nodes.forEach(node -> node.initializer.joinExistingCluster());
        assertThat(nodes).allMatch(node -> node.store.get().getEpoch() == 0);

        assertThat(nodes.get(0).initializer.initializeCluster()).isTrue();
        assertThat(nodes.get(0).initializer.initializeCluster()).isFalse();
        assertThat(nodes.get(1).initializer.initializeCluster()).isFalse();
        nodes.get(2).initializer.joinExistingCluster();

        assertThat(nodes.get(0).store.get().getShardsCount()).isEqualTo(4);
        assertThat(nodes)
                .extracting(node -> node.store.get())
                .containsOnly(nodes.get(0).store.get());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void newClusterStartsAtTheLevelOfItsOldestNode(int oldestLevel) throws Exception {
        List<TestNode> nodes = List.of(new TestNode(1), new TestNode(2), new TestNode(3));
        nodes.get(1).response.setSupportedFeatureLevel(oldestLevel);

        assertThat(nodes.getFirst().initializer.initializeCluster()).isTrue();

        assertThat(nodes.getFirst().store.get().getFeatureLevel()).isEqualTo(oldestLevel);
    }

    @Test
    void refusesWhileAnInitialNodeDoesNotAnswer() throws IOException {
        List<TestNode> nodes = List.of(new TestNode(1), new TestNode(2));
        nodes.getFirst().assertRefusal(UnavailableException.class, "n3 does not answer");
    }

    @Test
    void refusesIfTheConfigurationsDiffer() throws IOException {
        List<TestNode> nodes = List.of(new TestNode(1), new TestNode(2), new TestNode(3, 3, 8));
        nodes.getFirst().assertRefusal(RefusedException.class, "differs between n3");
    }

    @Test
    void refusesIfANodeHasReplicasWithoutATopology() throws IOException {
        List<TestNode> nodes = List.of(new TestNode(1), new TestNode(2), new TestNode(3));
        nodes.get(1).response.setHoldsReplicas(true);
        nodes.getFirst().assertRefusal(RefusedException.class, "n2 holds replicas");
    }

    @Test
    void refusesOnANodeThatIsNotListed() throws Exception {
        List<TestNode> nodes = List.of(new TestNode(1), new TestNode(2), new TestNode(3), new TestNode(4));
        nodes.getLast().assertRefusal(UnavailableException.class, "does not list node:4");

        nodes.getFirst().initializer.initializeCluster();
        assertThatThrownBy(nodes.getLast().initializer::initializeCluster).hasMessageContaining("is not a member");
    }

    @Test
    void startingNodeWaitsForOffersAndRefusesAfterOne() throws Exception {
        TestNode node =
                List.of(new TestNode(1), new TestNode(2), new TestNode(3)).getFirst();
        node.uptime = Duration.ZERO;
        FutureTask<Boolean> request = new FutureTask<>(node.initializer::initializeCluster);
        Thread.startVirtualThread(request).join(Duration.ofMillis(300));

        node.discovery.recordOffer(
                TopologyRequest.newBuilder().setOfferingNode("node:9").build());

        assertThatThrownBy(request::get).hasMessageContaining("node:9 belongs to an existing one");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soleNodeReplacesALostTopologyOnlyIfItHasReplicas(boolean holdsReplicas) throws IOException {
        TestNode node = new TestNode(1, 1, 4);
        node.response.setHoldsReplicas(holdsReplicas);

        node.initializer.joinExistingCluster();

        assertThat(node.store.get().getEpoch()).isEqualTo(holdsReplicas ? 1 : 0);
    }

    private final class TestNode {
        final TopologyStore store;
        final TopologyDiscovery discovery;
        final ClusterInitializer initializer;
        final TopologyResponse.Builder response;
        Duration uptime = TopologyDiscovery.OFFER_TIMEOUT;

        TestNode(int number) throws IOException {
            this(number, 3, 4);
        }

        TestNode(int number, int initialNodeCount, int shardCount) throws IOException {
            NodeAddress address = new NodeAddress("node", number);
            List<InitialNode> initialNodes = IntStream.rangeClosed(1, initialNodeCount)
                    .mapToObj(index -> new InitialNode("n" + index, new NodeAddress("node", index), ""))
                    .toList();
            StorageAgentOptions options = new StorageAgentOptions(
                    directory.resolve("n" + number), initialNodes, shardCount, Duration.ofMinutes(1));
            store = new TopologyStore(options.directory(), address, _ -> {});
            discovery = new TopologyDiscovery(network.newClient(address), options);
            initializer = new ClusterInitializer(address, options, discovery, store, () -> uptime);
            response = discovery.describeConfiguration();
            network.newServer(address).register(NodeMethods.GET_TOPOLOGY, _ -> completedFuture(createResponse()));
        }

        private TopologyResponse createResponse() {
            return (store.get().getEpoch() == 0 ? response : response.clone().setTopology(store.get())).build();
        }

        void assertRefusal(Class<? extends Exception> expectedType, String expectedText) {
            assertThatThrownBy(initializer::initializeCluster)
                    .isInstanceOf(expectedType)
                    .hasMessageContaining(expectedText);
            assertThat(store.get().getEpoch()).isZero();
        }
    }
}
