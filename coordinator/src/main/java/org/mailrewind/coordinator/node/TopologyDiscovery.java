package org.mailrewind.coordinator.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** Obtains the topology from other nodes, without the coordinator. The methods block. */
final class TopologyDiscovery {
    /** Several intervals of {@link #offerTopology}. */
    static final Duration OFFER_TIMEOUT = Duration.ofSeconds(3);

    private final RpcClient rpc;
    private final List<NodeAddress> seeds;
    private final String initialClusterId;
    private final List<NodeAddress> silentSeeds;
    private final AtomicBoolean offerQueried = new AtomicBoolean();
    private volatile @Nullable NodeAddress offeringNode;

    TopologyDiscovery(RpcClient rpc, StorageAgentOptions options) {
        this.rpc = rpc;
        this.seeds = options.listSeeds();
        this.silentSeeds = new CopyOnWriteArrayList<>(seeds);
        this.initialClusterId = InitialTopology.computeClusterId(options.describeInitialNodes(), options.shardCount());
    }

    /** Returns a response that describes this node's configuration, and has no topology yet. */
    TopologyResponse.Builder describeConfiguration() {
        return TopologyResponse.newBuilder()
                .setInitialClusterId(initialClusterId)
                .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber())
                .addAllSeeds(seeds.stream().map(NodeAddress::toString).toList());
    }

    /** The answers of the seeds and of the latest offering node. A node that has not answered has no entry. */
    record Answers(Map<NodeAddress, TopologyResponse> responsesByNode, Optional<NodeAddress> offeringNode) {
        Optional<Topology> findNewestTopology() {
            return responsesByNode.values().stream()
                    .filter(TopologyResponse::hasTopology)
                    .map(TopologyResponse::getTopology)
                    .max(Comparator.comparingLong(Topology::getEpoch));
        }
    }

    /** For a node without a topology: asks every node that it knows, in parallel. */
    Answers queryKnownNodes() {
        Map<NodeAddress, TopologyResponse> responses = new ConcurrentHashMap<>();
        Stream.concat(seeds.stream(), Stream.ofNullable(offeringNode))
                .map(node -> request(rpc, node, 0)
                        .thenAccept(response -> response.ifPresent(answer -> responses.put(node, answer))))
                .toList()
                .forEach(CompletableFuture::join);
        return new Answers(responses, Optional.ofNullable(offeringNode));
    }

    /** Notes the offer in {@code request}, if it has one. Does not block. */
    void recordOffer(TopologyRequest request) {
        if (request.getOfferingNode().isEmpty()) {
            return;
        }
        NodeAddress node = NodeAddress.parse(request.getOfferingNode());
        offeringNode = node;
        if (!seeds.contains(node) && offerQueried.compareAndSet(false, true)) {
            silentSeeds.add(node);
        }
    }

    /**
     * Tells a random member that {@code self} has a topology, since all its seeds may have been removed. The
     * coordinator's hosts also tell the removed seeds, so that they refuse {@code cluster init}, and the oldest
     * member, which may have been restored to the time when it was alone. Does not block.
     */
    void offerTopology(NodeAddress self, Topology topology) {
        List<NodeAddress> members = Topologies.listStorageNodes(topology).stream()
                .map(Topologies::getAddress)
                .toList();
        if (!members.contains(self)) {
            return;
        }
        List<NodeAddress> receivers = new ArrayList<>();
        receivers.add(members.get(ThreadLocalRandom.current().nextInt(members.size())));
        if (Topologies.listAddresses(topology, Topologies.listHosts(topology.getCoordinator()))
                .contains(self)) {
            seeds.stream().filter(seed -> !members.contains(seed)).forEach(receivers::add);
            receivers.add(members.getFirst());
        }
        receivers.forEach(receiver -> sendOffer(self, topology, receiver));
    }

    /** Answers an offer from a lost history, whose sender may not be a member of {@code topology}. Does not block. */
    void answerLostOffer(TopologyRequest offer, NodeAddress self, Topology topology) {
        if (offer.getOfferedEpoch() > 0
                && LostPlacements.getGeneration(offer.getOfferedEpoch())
                        < LostPlacements.getGeneration(topology.getEpoch())) {
            sendOffer(self, topology, NodeAddress.parse(offer.getOfferingNode()));
        }
    }

    private void sendOffer(NodeAddress self, Topology topology, NodeAddress receiver) {
        TopologyRequest offer = TopologyRequest.newBuilder()
                .setKnownEpoch(Long.MAX_VALUE)
                .setOfferingNode(self.toString())
                .setOfferedEpoch(topology.getEpoch())
                .build();
        var _ = rpc.call(receiver, NodeMethods.GET_TOPOLOGY, offer, NodeMethods.PROBE_TIMEOUT);
    }

    /** Fetches a newer offered topology, which no node that this one knows may have. Does not block. */
    void fetchOfferedTopology(TopologyRequest offer, TopologyStore store) {
        long epoch = store.get().getEpoch();
        if (epoch != 0 && offer.getOfferedEpoch() > epoch) {
            request(rpc, NodeAddress.parse(offer.getOfferingNode()), epoch)
                    .thenAcceptAsync(
                            response -> response.ifPresent(answer -> store.adopt(answer.getTopology())),
                            Thread::startVirtualThread);
        }
    }

    /** Returns the seeds, and the first other offering node, that have not answered {@link #querySilentSeeds}. */
    List<NodeAddress> listSilentSeeds() {
        return List.copyOf(silentSeeds);
    }

    /** Passes each silent seed's topology to {@code store}, before that seed counts as answered. Does not block. */
    void querySilentSeeds(TopologyStore store) {
        for (NodeAddress seed : silentSeeds) {
            request(rpc, seed, store.get().getEpoch())
                    .thenAcceptAsync(
                            response -> response.ifPresent(answer -> {
                                store.adopt(answer.getTopology());
                                silentSeeds.remove(seed);
                            }),
                            Thread::startVirtualThread);
        }
    }

    /** Asks a random storage node or seed for a topology that is newer than {@code known}. */
    static Optional<Topology> fetchNewer(RpcClient rpc, List<NodeAddress> seeds, Topology known) {
        List<NodeAddress> candidates = Stream.concat(
                        seeds.stream(),
                        Topologies.listStorageNodes(known).stream().map(Topologies::getAddress))
                .toList();
        NodeAddress node = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
        return request(rpc, node, known.getEpoch())
                .join()
                .filter(TopologyResponse::hasTopology)
                .map(TopologyResponse::getTopology);
    }

    Optional<Topology> fetchNewer(Topology known) {
        return fetchNewer(rpc, seeds, known);
    }

    static CompletableFuture<Optional<TopologyResponse>> request(RpcClient rpc, NodeAddress node, long knownEpoch) {
        TopologyRequest request =
                TopologyRequest.newBuilder().setKnownEpoch(knownEpoch).build();
        return rpc.call(node, NodeMethods.GET_TOPOLOGY, request, NodeMethods.PROBE_TIMEOUT)
                .handle((response, _) -> Optional.ofNullable(response));
    }
}
