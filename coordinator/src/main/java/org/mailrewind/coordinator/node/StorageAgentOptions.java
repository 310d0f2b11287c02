package org.mailrewind.coordinator.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.rpc.NodeAddress;

/**
 * The settings of a {@link StorageAgent}.
 *
 * @param directory holds the node's copy of the topology
 * @param initialNodes the same list on each of them. Once the cluster exists, they are only the first nodes to ask for
 *     the topology. A node that is not among them waits for {@code cluster add-node}.
 * @param shardCount used only to create the cluster
 * @param rebuildDelay how long a storage node may be silent before its replicas are rebuilt on other nodes
 */
public record StorageAgentOptions(
        Path directory, List<InitialNode> initialNodes, int shardCount, Duration rebuildDelay) {
    public StorageAgentOptions {
        initialNodes = List.copyOf(initialNodes);
        long nameCount = initialNodes.stream().map(InitialNode::name).distinct().count();
        long addressCount =
                initialNodes.stream().map(InitialNode::rpcAddress).distinct().count();
        if (initialNodes.isEmpty() || Math.min(nameCount, addressCount) < initialNodes.size()) {
            throw new IllegalArgumentException(
                    "the initial nodes must be one or more, with distinct names and addresses");
        }
    }

    List<NodeAddress> listSeeds() {
        return initialNodes.stream().map(InitialNode::rpcAddress).toList();
    }

    List<NodeDescription> describeInitialNodes() {
        return initialNodes.stream().map(InitialNode::toDescription).toList();
    }
}
