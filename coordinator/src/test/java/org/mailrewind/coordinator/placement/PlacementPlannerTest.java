package org.mailrewind.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.placement.PlacementPlanner.GroupCondition;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.state.Commands;
import org.mailrewind.model.FeatureLevel;

class PlacementPlannerTest {
    private final Set<Integer> downNodes = new HashSet<>();
    private final Set<Integer> deadNodes = new HashSet<>();
    private Topology topology;
    private int moveCount;

    @ParameterizedTest
    @CsvSource({"3, 0, 12", "4, 0, 32", "5, 0, 7", "6, 3, 48", "40, 4, 320", "400, 5, 3200"})
    void initialPlacementIsBalancedAndFinal(int nodeCount, int zoneCount, int shardCount) {
        createCluster(nodeCount, zoneCount, shardCount);
        assertBalanced();
        assertZonesDiffer();
        assertThat(topology.getCoordinator().getReplicasList()).containsExactly(1, 2, 3);
        assertThat(plan(GroupCondition.SETTLED)).isEmpty();
    }

    @Test
    void addedNodeReceivesOnlyItsShareAFewReplicasAtATime() {
        createCluster(10, 0, 110);
        addNode("");
        apply(plan(GroupCondition.SETTLED).orElseThrow());
        assertThat(moveCount).isEqualTo(PlacementPlanner.MAX_INCOMING_REPLICA_COUNT);
        plan(GroupCondition.CHANGING).ifPresent(this::apply);
        assertThat(moveCount).isEqualTo(PlacementPlanner.MAX_INCOMING_REPLICA_COUNT);
        converge();
        assertBalanced();
        assertThat(moveCount).isEqualTo(30);
    }

    @Test
    void departingReplicaStaysUntilTheLeaderReportsTheNewMembership() {
        createCluster(4, 0, 4);
        drainNode(1);
        apply(plan(GroupCondition.SETTLED).orElseThrow());
        for (GroupCondition condition :
                List.of(GroupCondition.CHANGING, GroupCondition.LEADERLESS, GroupCondition.UNCONFIRMED)) {
            plan(condition).ifPresent(this::apply);
            assertThat(topology.getCoordinator().getDepartingList()).containsExactly(1);
        }
        converge();
        assertThat(Topologies.listHostedGroups(topology, 1)).isEmpty();
    }

    @Test
    void unconfirmedGroupsHoldBackNeitherADeadNodeNorOtherMoves() {
        createCluster(5, 0, 40);
        downNodes.add(1);
        deadNodes.add(1);
        for (int round = 0; round < 40; round++) {
            plan(GroupCondition.UNCONFIRMED).ifPresent(this::apply);
        }
        assertThat(Topologies.listHostedGroups(topology, 1)).isEmpty();
    }

    @Test
    void downNodeKeepsItsReplicasUntilItIsDead() {
        createCluster(9, 3, 72);
        downNodes.add(2);
        assertThat(plan(GroupCondition.SETTLED)).isEmpty();
        deadNodes.add(2);
        assertThat(plan(GroupCondition.LEADERLESS)
                        .orElseThrow()
                        .getPlacementsMap()
                        .values())
                .allMatch(placement -> placement.getDepartingList().isEmpty());
        converge();
        assertThat(Topologies.listHostedGroups(topology, 2)).isEmpty();
        assertZonesDiffer();
    }

    @Test
    void deadNodeKeepsItsReplicasIfThereIsNoOtherNode() {
        createCluster(3, 0, 6);
        downNodes.add(3);
        deadNodes.add(3);
        converge();
        assertThat(moveCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"40, 0", "40, 4", "42, 3", "240, 0"})
    void replicaSetsAreFewAndADeadNodeIsRebuiltByManyNodesAtOnce(int nodeCount, int zoneCount) {
        createCluster(nodeCount, zoneCount, 8 * nodeCount);
        assertThat(countReplicaSets()).isLessThanOrEqualTo(2L * nodeCount);
        downNodes.add(9);
        deadNodes.add(9);

        apply(plan(GroupCondition.SETTLED).orElseThrow());

        List<Placement> moves = topology.getShardsList().stream()
                .filter(shard -> shard.getDepartingList().contains(9))
                .toList();
        assertThat(moves).hasSize(24);
        assertThat(moves.stream().map(shard -> shard.getReplicas(2)).distinct())
                .as("destinations")
                .hasSizeGreaterThanOrEqualTo(12);
        assertThat(moves.stream().map(shard -> shard.getReplicas(0)).distinct())
                .as("sources")
                .hasSizeGreaterThanOrEqualTo(6);

        converge();
        addNode(topology.getNodes(8).getDescription().getZone());
        converge();
        assertThat(countReplicaSets()).isLessThanOrEqualTo(2L * nodeCount);
    }

    @Test
    void upgradeMovesNoReplica() {
        createCluster(40, 4, 320);
        topology = InitialTopology.create(
                        topology.getNodesList().stream()
                                .map(Node::getDescription)
                                .toList(),
                        320,
                        FeatureLevel.RELEASE_0_1)
                .toBuilder()
                .setFeatureLevel(FeatureLevel.LATEST.getNumber())
                .build();
        assertThat(countReplicaSets()).isGreaterThan(300);
        assertThat(plan(GroupCondition.SETTLED)).isEmpty();
    }

    @Test
    void newZoneSeparatesReplicas() {
        createCluster(4, 2, 16);
        addNode("zone2");
        converge();
        assertZonesDiffer();
    }

    @Test
    void singleNodeGrowsToThreeReplicas() {
        createCluster(1, 0, 8);
        addNode("");
        addNode("");
        converge();
        assertThat(topology.getShardsList()).allMatch(shard -> shard.getReplicasCount() == 3);
        assertBalanced();
    }

    @Test
    void convergesAfterRandomChangesInTheMiddleOfMoves() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            downNodes.clear();
            deadNodes.clear();
            createCluster(9, 0, 40);
            for (int step = 0; step < 6; step++) {
                int nodeId = 1 + random.nextInt(topology.getNodesCount());
                switch (random.nextInt(3)) {
                    case 0 -> addNode("");
                    case 1 -> drainNode(nodeId);
                    default -> {
                        downNodes.add(nodeId);
                        deadNodes.add(nodeId);
                    }
                }
                plan(List.of(GroupCondition.values()).get(random.nextInt(3))).ifPresent(this::apply);
            }
            converge();
            assertThat(topology.getShardsList())
                    .as("seed %d", seed)
                    .allMatch(shard -> Set.copyOf(Topologies.listHosts(shard)).size() == 3);
            assertBalanced();
        }
    }

    private long countReplicaSets() {
        return topology.getShardsList().stream()
                .map(shard -> Set.copyOf(shard.getReplicasList()))
                .distinct()
                .count();
    }

    private void createCluster(int nodeCount, int zoneCount, int shardCount) {
        topology = InitialTopology.create(
                IntStream.range(0, nodeCount)
                        .mapToObj(index -> describeNode(index + 1, zoneCount == 0 ? "" : "zone" + index % zoneCount))
                        .toList(),
                shardCount);
    }

    private static NodeDescription describeNode(int id, String zone) {
        return NodeDescription.newBuilder()
                .setName("n" + id)
                .setRpcAddress("host:" + id)
                .setZone(zone)
                .build();
    }

    private void addNode(String zone) {
        int id = topology.getNodesCount() + 1;
        topology = topology.toBuilder()
                .addNodes(Node.newBuilder().setId(id).setDescription(describeNode(id, zone)))
                .build();
    }

    private void drainNode(int id) {
        topology = topology.toBuilder()
                .setNodes(id - 1, topology.getNodes(id - 1).toBuilder().setDraining(true))
                .build();
    }

    private Optional<PlacementUpdate> plan(GroupCondition condition) {
        Set<Integer> upNodes = topology.getNodesList().stream()
                .map(Node::getId)
                .filter(id -> !downNodes.contains(id))
                .collect(Collectors.toSet());
        return PlacementPlanner.plan(topology, new PlacementPlanner.Observations(upNodes, deadNodes, _ -> condition));
    }

    private void apply(PlacementUpdate update) {
        update.getPlacementsMap()
                .forEach((group, placement) -> moveCount += (int) placement.getReplicasList().stream()
                        .filter(id -> !Topologies.getPlacement(topology, group)
                                .getReplicasList()
                                .contains(id))
                        .count());
        topology = Commands.apply(
                        CoordinatorState.newBuilder().setTopology(topology).build(),
                        Command.newBuilder().setUpdatePlacement(update).build())
                .state()
                .getTopology();
    }

    private void converge() {
        for (int round = 0; round < 100; round++) {
            plan(GroupCondition.SETTLED).ifPresent(this::apply);
        }
        assertThat(plan(GroupCondition.SETTLED)).isEmpty();
    }

    private void assertBalanced() {
        assertThat(measureSpread(Placement::getReplicasList)).as("replicas").isLessThanOrEqualTo(1);
        assertThat(measureSpread(shard -> shard.getReplicasList().subList(0, 1)))
                .as("leaders")
                .isLessThanOrEqualTo(1);
    }

    private int measureSpread(Function<Placement, List<Integer>> nodeIds) {
        IntSummaryStatistics counts = topology.getNodesList().stream()
                .filter(node -> !node.getDraining() && !node.getDead())
                .mapToInt(node -> (int) topology.getShardsList().stream()
                        .filter(shard -> nodeIds.apply(shard).contains(node.getId()))
                        .count())
                .summaryStatistics();
        return counts.getMax() - counts.getMin();
    }

    private void assertZonesDiffer() {
        for (int group : Topologies.listGroups(topology)) {
            assertThat(Topologies.getPlacement(topology, group).getReplicasList())
                    .hasSize(3)
                    .map(id -> topology.getNodes(id - 1).getDescription().getZone())
                    .filteredOn(zone -> !zone.isEmpty())
                    .doesNotHaveDuplicates();
        }
    }
}
