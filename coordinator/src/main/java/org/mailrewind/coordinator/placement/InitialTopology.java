package org.mailrewind.coordinator.placement;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;

/** Computes a new cluster's topology. Every node that has the same configuration gets the same result. */
public final class InitialTopology {
    private InitialTopology() {}

    /**
     * Places {@code shardCount} shards on {@code nodes}, and the coordinator on the first three nodes that are in
     * different zones.
     */
    public static Topology create(List<NodeDescription> nodes, int shardCount) {
        return create(nodes, shardCount, FeatureLevel.LATEST);
    }

    /** Returns exactly the topology that the release of {@code level} computes. */
    public static Topology create(List<NodeDescription> nodes, int shardCount, FeatureLevel level) {
        if (nodes.isEmpty() || shardCount < 1) {
            throw new IllegalArgumentException("a cluster needs at least one storage node and one shard, not "
                    + nodes.size() + " nodes and " + shardCount + " shards");
        }
        Topology.Builder topology = Topology.newBuilder()
                .setEpoch(Topologies.INITIAL_EPOCH)
                .setClusterId(computeClusterId(nodes, shardCount))
                .setLastNodeId(nodes.size());
        if (level != FeatureLevel.RELEASE_0_1) {
            topology.setFeatureLevel(level.getNumber());
        }
        for (NodeDescription node : nodes) {
            int id = topology.getNodesCount() + 1;
            topology.addNodes(Node.newBuilder().setId(id).setDescription(node));
        }
        for (int shard = 0; shard < shardCount; shard++) {
            topology.addShards(Placement.getDefaultInstance());
        }
        PlacementPlanner.placeNewGroups(topology.build())
                .forEach((group, replicas) -> Topologies.setPlacement(
                        topology,
                        group,
                        Placement.newBuilder()
                                .addAllReplicas(replicas)
                                .setChangedEpoch(Topologies.INITIAL_EPOCH)
                                .build()));
        return topology.build();
    }

    /** Returns a hash of every input of {@link #create}, so equal ids mean equal topologies. */
    public static String computeClusterId(List<NodeDescription> nodes, int shardCount) {
        String inputs = nodes.stream()
                .map(node -> String.join("\t", node.getName(), node.getRpcAddress(), node.getZone()))
                .collect(Collectors.joining("\n", shardCount + "\n", ""));
        return UUID.nameUUIDFromBytes(inputs.getBytes(UTF_8)).toString();
    }
}
