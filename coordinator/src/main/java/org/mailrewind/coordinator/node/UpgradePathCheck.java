package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/**
 * Refuses a rolling upgrade of a cluster below {@link FeatureLevel#MIN_SERVING}. A node runs it before it writes any
 * data, and before its transport refuses older peers. The methods block until the peers answer or time out.
 */
public final class UpgradePathCheck {
    private final RpcClient rpc;
    private final Set<NodeAddress> queriedPeers = ConcurrentHashMap.newKeySet();
    private final Map<NodeAddress, TopologyResponse> responsesByPeer = new ConcurrentHashMap<>();
    private final CompletableFuture<Topology> servingTopology = new CompletableFuture<>();

    private UpgradePathCheck(RpcClient rpc) {
        this.rpc = rpc;
    }

    public static void checkStorageNode(RpcClient rpc, StorageAgentOptions options) throws IOException {
        new UpgradePathCheck(rpc).checkPeers(options.listSeeds(), TopologyStore.readTopology(options.directory()));
    }

    public static void checkFrontend(RpcClient rpc, List<NodeAddress> seeds) throws IOException {
        new UpgradePathCheck(rpc).checkPeers(seeds, Topology.getDefaultInstance());
    }

    private void checkPeers(List<NodeAddress> seeds, Topology stored) throws IOException {
        if (Topologies.hasServingLevel(stored)) {
            return;
        }
        CompletableFuture.anyOf(servingTopology, queryPeers(Stream.concat(seeds.stream(), streamMembers(stored))))
                .join();
        List<String> outdatedPeers = responsesByPeer.entrySet().stream()
                .filter(entry -> isOutdated(entry.getValue()))
                .map(entry -> entry.getKey().toString())
                .sorted()
                .toList();
        if (!servingTopology.isDone() && !outdatedPeers.isEmpty()) {
            throw new IOException("a cluster of release 0.3.0 or earlier cannot upgrade to this release one node at a"
                    + " time, and an earlier release is running at " + String.join(", ", outdatedPeers)
                    + ". This node's data is unchanged. " + FeatureLevel.UPGRADE_PATHS);
        }
    }

    /** Release 0.4.0 serves below {@code MIN_SERVING} beside its predecessors, but may join a new cluster. */
    private static boolean isOutdated(TopologyResponse response) {
        FeatureLevel requiredLevel = response.hasTopology() ? FeatureLevel.RELEASE_0_5 : FeatureLevel.MIN_SERVING;
        return !requiredLevel.isSupportedBy(response.getSupportedFeatureLevel());
    }

    /** Also queries the members that the responses name. */
    private CompletableFuture<Void> queryPeers(Stream<NodeAddress> peers) {
        return CompletableFuture.allOf(peers.filter(queriedPeers::add)
                .map(peer -> TopologyDiscovery.request(rpc, peer, 0).thenCompose(response -> {
                    response.ifPresent(answer -> recordResponse(peer, answer));
                    return queryPeers(response.stream().flatMap(answer -> streamMembers(answer.getTopology())));
                }))
                .toArray(CompletableFuture[]::new));
    }

    private void recordResponse(NodeAddress peer, TopologyResponse response) {
        if (Topologies.hasServingLevel(response.getTopology())) {
            servingTopology.complete(response.getTopology());
        }
        responsesByPeer.put(peer, response);
    }

    /** Returns no member once the check has passed. */
    private Stream<NodeAddress> streamMembers(Topology topology) {
        return servingTopology.isDone()
                ? Stream.empty()
                : Topologies.listStorageNodes(topology).stream().map(Topologies::getAddress);
    }
}
