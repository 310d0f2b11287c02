package org.mailrewind.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.placement.PlacementPlanner.GroupCondition;
import org.mailrewind.coordinator.placement.PlacementPlanner.Observations;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.Topology;

class FullNodePlacementTest {
    private static Topology createTopology() {
        List<NodeDescription> nodes = IntStream.rangeClosed(1, 5)
                .mapToObj(number -> NodeDescription.newBuilder()
                        .setName("storage" + number)
                        .setRpcAddress("host:" + number)
                        .build())
                .toList();
        return InitialTopology.create(nodes.subList(0, 3), 4).toBuilder()
                .addNodes(Node.newBuilder().setId(4).setDescription(nodes.get(3)))
                .addNodes(Node.newBuilder().setId(5).setDescription(nodes.get(4)))
                .build();
    }

    @Test
    void deadNodesReplicasGoToTheNodeWithSpace() {
        Topology topology = createTopology();
        Observations observations =
                new Observations(Set.of(1, 2, 4, 5), Set.of(3), Set.of(4), _ -> GroupCondition.SETTLED);

        assertThat(PlacementPlanner.plan(topology, observations)
                        .orElseThrow()
                        .getPlacementsMap()
                        .values())
                .flatMap(Placement::getReplicasList)
                .contains(5)
                .doesNotContain(4);
    }

    @Test
    void moveIsRedirectedWhenItsDestinationFillsUp() {
        Topology topology = createTopology().toBuilder()
                .setShards(
                        0,
                        Placement.newBuilder().addAllReplicas(List.of(1, 2, 4)).addDeparting(3))
                .build();
        Observations observations =
                new Observations(Set.of(1, 2, 4, 5), Set.of(3), Set.of(4), _ -> GroupCondition.CHANGING);

        Placement placement =
                PlacementPlanner.plan(topology, observations).orElseThrow().getPlacementsOrThrow(0);

        assertThat(placement.getReplicasList()).containsExactly(1, 2, 5);
        assertThat(placement.getDepartingList()).containsExactlyInAnyOrder(3, 4);
    }

    @Test
    void fullMemberThatCannotConfirmAMoveIsReplaced() {
        Topology topology = createTopology().toBuilder()
                .setShards(
                        0,
                        Placement.newBuilder().addAllReplicas(List.of(1, 2, 4)).addDeparting(3))
                .build();
        Observations observations =
                new Observations(Set.of(1, 2, 3, 4, 5), Set.of(), Set.of(1), _ -> GroupCondition.UNCONFIRMED);

        Placement placement =
                PlacementPlanner.plan(topology, observations).orElseThrow().getPlacementsOrThrow(0);

        assertThat(placement.getReplicasList()).containsExactlyInAnyOrder(2, 4, 5);
        assertThat(placement.getDepartingList()).containsExactlyInAnyOrder(1, 3);
    }
}
