package org.mailrewind.coordinator.placement;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.Topology;

/**
 * Lists a former host as departing again while its undeleted replica is the only reachable data of a shard. The replica then runs
 * behind its fence, where a forced recovery finds it. If the shard's own hosts return, it is deleted as after any move.
 */
public final class LastReplicas {
    private LastReplicas() {}

    /** {@code reportsByNodeId} has the storage nodes that are up. */
    public static Optional<PlacementUpdate> planUpdate(Topology topology, Map<Integer, NodeReport> reportsByNodeId) {
        if (reportsByNodeId.values().stream().allMatch(report -> report.getUndeletedShardsCount() == 0)) {
            return Optional.empty();
        }
        Set<Integer> groupsWithData = reportsByNodeId.values().stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getLastLogIndex() > 0)
                .map(ReplicaReport::getGroup)
                .collect(Collectors.toSet());
        PlacementUpdate.Builder update = PlacementUpdate.newBuilder().setEpoch(topology.getEpoch());
        topology.getNodesList().stream().filter(Node::getDead).forEach(node -> update.addDeadNodes(node.getId()));
        reportsByNodeId.forEach((nodeId, report) -> {
            for (int shard : report.getUndeletedShardsList()) {
                if (report.getEpoch() == topology.getEpoch()
                        && shard < topology.getShardsCount()
                        && !groupsWithData.contains(shard)) {
                    Placement placement = update.getPlacementsOrDefault(shard, topology.getShards(shard));
                    if (!Topologies.listHosts(placement).contains(nodeId)) {
                        update.putPlacements(
                                shard,
                                placement.toBuilder().addDeparting(nodeId).build());
                    }
                }
            }
        });
        return update.getPlacementsCount() == 0 ? Optional.empty() : Optional.of(update.build());
    }
}
