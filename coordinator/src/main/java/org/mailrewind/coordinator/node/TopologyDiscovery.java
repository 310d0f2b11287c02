package org.mailrewind.coordinator.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains the topology without the coordinator: from other nodes, or by creating the cluster. The methods block. */
final class TopologyDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyDiscovery.class);
    private static final int ATTEMPTS_PER_WARNING = 100;
    /** Several intervals of {@link #offerTopology}. */
    static final Duration OFFER_TIMEOUT = Duration.ofSeconds(3);

    private final RpcClient rpc;
    private final List<NodeAddress> seeds;
    private final List<NodeDescription> initialNodes;
    private final int shardCount;
    private final String initialClusterId;
    private final List<NodeAddress> silentSeeds;
    private final AtomicBoolean offerQueried = new AtomicBoolean();
    private volatile @Nullable NodeAddress offeringNode;
    private int attemptCount;

    TopologyDiscovery(RpcClient rpc, StorageAgentOptions options) {
        this.rpc = rpc;
        this.seeds =
                options.initialNodes().stream().map(InitialNode::rpcAddress).toList();
        this.initialNodes =
                options.initialNodes().stream().map(InitialNode::toDescription).toList();
        this.shardCount = options.shardCount();
        this.silentSeeds = new CopyOnWriteArrayList<>(seeds);
        this.initialClusterId = InitialTopology.computeClusterId(initialNodes, shardCount);
    }

    /** Returns a response that describes this node's configuration, and has no topology yet. */
    TopologyResponse.Builder describeConfiguration() {
        return TopologyResponse.newBuilder()
                .setInitialClusterId(initialClusterId)
                .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber())
                .addAllSeeds(seeds.stream().map(NodeAddress::toString).toList());
    }

    /**
     * For a node without a topology: returns the newest one that an initial node or an offering node has. It creates the
     * cluster only if every initial node answers that it has none and has the same configuration, so a node whose disk
     * was emptied cannot start a second cluster.
     *
     * @param uptime how long this node has been able to receive offers
     */
    Optional<Topology> findOrCreate(Duration uptime) {
        List<NodeAddress> sources =
                Stream.concat(seeds.stream(), Stream.ofNullable(offeringNode)).toList();
        List<Optional<TopologyResponse>> responses =
                sources.stream().map(source -> request(rpc, source, 0)).toList().stream()
                        .map(CompletableFuture::join)
                        .toList();
        Optional<Topology> newest = responses.stream()
                .flatMap(Optional::stream)
                .filter(TopologyResponse::hasTopology)
                .map(TopologyResponse::getTopology)
                .max(Comparator.comparingLong(Topology::getEpoch));
        if (newest.isPresent()) {
            return newest;
        }
        List<String> obstacles = new ArrayList<>();
        for (int index = 0; index < seeds.size(); index++) {
            Optional<TopologyResponse> response = responses.get(index);
            if (response.isEmpty()) {
                obstacles.add(seeds.get(index) + " does not answer");
            } else if (!response.get().getInitialClusterId().equals(initialClusterId)) {
                obstacles.add(seeds.get(index) + " is configured with other initial nodes or another shard count");
            }
        }
        if (offeringNode != null) {
            obstacles.add(offeringNode + " belongs to an existing cluster");
        } else if (seeds.size() > 1 && uptime.compareTo(OFFER_TIMEOUT) < 0) {
            obstacles.add("an existing cluster may yet offer its topology");
        }
        if (obstacles.isEmpty()) {
            LOG.info(
                    "Creating cluster {} with {} storage nodes and {} shards",
                    initialClusterId,
                    seeds.size(),
                    shardCount);
            // All nodes must compute the same topology, so each takes the level of the oldest release among them.
            int commonLevel = responses.stream()
                    .flatMap(Optional::stream)
                    .mapToInt(TopologyResponse::getSupportedFeatureLevel)
                    .reduce(FeatureLevel.LATEST.getNumber(), Math::min);
            return Optional.of(InitialTopology.create(initialNodes, shardCount, FeatureLevel.fromNumber(commonLevel)));
        }
        if (++attemptCount % ATTEMPTS_PER_WARNING == 0) {
            LOG.warn("Cannot create the cluster yet: {}", String.join("; ", obstacles));
        }
        return Optional.empty();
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
     * coordinator's hosts also tell the removed seeds, which would otherwise create the cluster again, and the oldest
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
