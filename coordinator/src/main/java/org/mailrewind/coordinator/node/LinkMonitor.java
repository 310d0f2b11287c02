package org.mailrewind.coordinator.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.client.ShardClient;
import org.mailrewind.rpc.NodeAddress;

/** Tests a storage node's links to its peers in turn, since no other traffic shows that two followers cannot reach each other. */
final class LinkMonitor {
    static final long INTERVAL_MS = 500;

    /** An overloaded peer can miss a direct ping and answer a relayed one, but not for long. */
    private static final int MIN_FAILED_INTERVAL_COUNT = 6;

    private final ShardClient shardClient;
    private final Map<NodeAddress, Integer> failedIntervalCounts = new HashMap<>();
    private List<NodeAddress> peers = List.of();
    private int checkCount;

    LinkMonitor(ShardClient shardClient) {
        this.shardClient = shardClient;
    }

    synchronized void setPeers(List<NodeAddress> addresses) {
        peers = addresses;
    }

    /** Call it once per {@link #INTERVAL_MS}. */
    synchronized void checkNextLink() {
        List<NodeAddress> relayed = shardClient.listRelayedNodes();
        failedIntervalCounts.keySet().retainAll(relayed);
        relayed.forEach(node -> failedIntervalCounts.merge(node, 1, Integer::sum));
        if (!peers.isEmpty()) {
            shardClient.checkLink(peers.get(Math.floorMod(checkCount++, peers.size())));
        }
    }

    /** Returns the addresses of the running nodes that this node has long reached only through others. */
    synchronized List<String> listUnreachableNodes() {
        return failedIntervalCounts.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_FAILED_INTERVAL_COUNT)
                .map(entry -> entry.getKey().toString())
                .sorted()
                .toList();
    }
}
