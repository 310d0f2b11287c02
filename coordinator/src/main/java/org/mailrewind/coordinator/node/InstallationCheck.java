package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyResponse;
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
            "its data directory belongs to another installation than those of its peers;"
                    + " stop it, and give it the right directory or an empty one";

    private static final Logger LOG = LoggerFactory.getLogger(InstallationCheck.class);
    private static final int MAX_PEER_COUNT = 7;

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

    Verdict getVerdict() {
        return verdict;
    }

    /** Asks the peers, unless the verdict is final. Blocks. Call it repeatedly, from one thread. */
    void checkTopology(Topology topology) {
        if (verdict == Verdict.CURRENT || verdict == Verdict.FOREIGN) {
            return;
        }
        String ownId = topology.getInstallationId();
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
