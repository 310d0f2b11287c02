package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a starting node's data directory comes from another installation with the same configuration, whose
 * logs reuse the terms and indexes of this one. The recovery fence keeps the two apart; this decides which side stops.
 */
final class InstallationCheck {
    static final String FOREIGN_DESCRIPTION =
            "its data directory belongs to another installation than those of its peers,"
                    + " or was copied before their upgrade to release 0.3.0;"
                    + " stop it, and give it the right directory or an empty one";

    private static final Logger LOG = LoggerFactory.getLogger(InstallationCheck.class);
    private static final int MAX_PEER_COUNT = 7;

    private static final String UNASSIGNED_ID = "unassigned";

    enum Verdict {
        UNCHECKED,
        /** Too few peers have answered. */
        UNDECIDED,
        CURRENT,
        FOREIGN
    }

    private final RpcClient rpc;
    private final NodeAddress self;
    private volatile Verdict verdict = Verdict.UNCHECKED;

    InstallationCheck(RpcClient rpc, NodeAddress self) {
        this.rpc = rpc;
        this.self = self;
    }

    /**
     * Returns the id that the data of {@code self} belongs to, or the empty string if it fits any. An id is assigned only
     * after every member has reported a topology that requires level 3, so a member without one fits no assigned id.
     */
    static String getEffectiveId(Topology topology, NodeAddress self) {
        return !Topologies.getRequiredPeerLevel(topology).isAtLeast(FeatureLevel.RELEASE_0_3)
                        && Topologies.findByAddress(topology, self.toString()).isPresent()
                ? UNASSIGNED_ID
                : topology.getInstallationId();
    }

    /** Returns whether a node whose {@linkplain #getEffectiveId effective id} is {@code ownId} may adopt {@code topology}. */
    static boolean fitsTopology(String ownId, Topology topology) {
        return ownId.isEmpty() || ownId.equals(interpretPeerId(ownId, topology.getInstallationId()));
    }

    private static String interpretPeerId(String ownId, String peerId) {
        return peerId.isEmpty() && ownId.equals(UNASSIGNED_ID) ? ownId : peerId;
    }

    Verdict getVerdict() {
        return verdict;
    }

    /** Asks the peers, unless the verdict is final. Blocks. Call it repeatedly, from one thread. */
    void checkTopology(Topology topology) {
        if (verdict == Verdict.CURRENT || verdict == Verdict.FOREIGN) {
            return;
        }
        String ownId = getEffectiveId(topology, self);
        if (ownId.isEmpty()) {
            verdict = Verdict.CURRENT;
            return;
        }
        List<NodeAddress> peers = Topologies.listStorageNodes(topology).stream()
                .filter(node -> !node.getDead())
                .map(Topologies::getAddress)
                .filter(address -> !address.equals(self))
                .limit(MAX_PEER_COUNT)
                .toList();
        Map<String, Long> peerCountsById =
                peers.stream().map(peer -> TopologyDiscovery.request(rpc, peer, Long.MAX_VALUE)).toList().stream()
                        .map(CompletableFuture::join)
                        .flatMap(response -> response.map(TopologyResponse::getInstallationId).stream())
                        .map(id -> interpretPeerId(ownId, id))
                        .filter(id -> !id.isEmpty())
                        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
        long ownCount = 1 + peerCountsById.getOrDefault(ownId, 0L);
        if (peerCountsById.values().stream().anyMatch(count -> count > ownCount)) {
            LOG.error("This node stops its replicas: {}", FOREIGN_DESCRIPTION);
            verdict = Verdict.FOREIGN;
        } else {
            verdict = 2 * ownCount > peers.size() + 1 ? Verdict.CURRENT : Verdict.UNDECIDED;
        }
    }
}
