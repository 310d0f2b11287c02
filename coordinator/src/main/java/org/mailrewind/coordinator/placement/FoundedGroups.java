package org.mailrewind.coordinator.placement;

import java.util.Optional;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.Topology;

/**
 * Takes a group's placement out of the initial epoch once the group has had a leader. Empty replicas found a group only
 * in that epoch, so the loss of all of its disks then stops it instead of replacing it by an empty one.
 */
public final class FoundedGroups {
    private FoundedGroups() {}

    /** Returns the update to apply, or nothing if no group of the initial epoch has a leader. */
    public static Optional<PlacementUpdate> planUpdate(Topology topology, PlacementPlanner.Observations observations) {
        PlacementUpdate.Builder update = PlacementUpdate.newBuilder().setEpoch(topology.getEpoch());
        topology.getNodesList().stream().filter(Node::getDead).forEach(node -> update.addDeadNodes(node.getId()));
        for (int group : Topologies.listGroups(topology)) {
            Placement placement = Topologies.getPlacement(topology, group);
            if (placement.getChangedEpoch() == Topologies.INITIAL_EPOCH
                    && observations.conditions().apply(group) != PlacementPlanner.GroupCondition.LEADERLESS) {
                update.putPlacements(
                        group,
                        placement.toBuilder()
                                .setChangedEpoch(topology.getEpoch() + 1)
                                .build());
            }
        }
        return update.getPlacementsCount() > 0 ? Optional.of(update.build()) : Optional.empty();
    }
}
