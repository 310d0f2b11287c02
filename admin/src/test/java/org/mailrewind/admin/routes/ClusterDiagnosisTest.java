package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.OpenUndoReport;
import org.mailrewind.coordinator.proto.StateDigest;
import org.mailrewind.coordinator.proto.StatusResponse;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

class ClusterDiagnosisTest {
    /** The nodes are in racks 1, 1, 2 and 3. */
    private final Topology.Builder topology = InitialTopology.create(
                    IntStream.rangeClosed(1, 4)
                            .mapToObj(number -> NodeDescription.newBuilder()
                                    .setName("storage" + number)
                                    .setRpcAddress("host:" + number)
                                    .setZone("rack" + Math.max(1, number - 1))
                                    .build())
                            .toList(),
                    4)
            .toBuilder()
            .addNodes(Node.newBuilder()
                    .setId(5)
                    .setDescription(
                            NodeDescription.newBuilder().setName("frontend1").setRole(NodeRole.NODE_ROLE_FRONTEND)));

    private Map<Integer, String> diskShortagesByNodeId = Map.of();
    private Map<Integer, String> advertisedAddressesByNodeId = Map.of();
    private boolean areReplicasStarted = true;
    private Map<Integer, StateDigest> digestsByNodeId = Map.of();

    /** What every storage node answers beside its own report. */
    private final StatusResponse.Builder status =
            StatusResponse.newBuilder().addFrontends(createReport(topology.getNodes(4)));

    @Test
    void intactClusterHasNoFinding() {
        ClusterDiagnosis diagnosis = diagnoseCluster();

        assertThat(diagnosis.isHealthy()).isTrue();
        assertThat(diagnosis.getProblems()).isEmpty();
        assertThat(diagnosis.getWarnings()).isEmpty();
    }

    @Test
    void startingNodesNeedNoOperator() {
        areReplicasStarted = false;

        assertThat(diagnoseCluster().getProblems())
                .hasSize(2)
                .allSatisfy(problem -> assertThat(problem)
                        .contains("replicas are starting on storage1")
                        .doesNotContain("start storage", "resume", "force-recover"));
    }

    @Test
    void clusterIsUnhealthyWhileEveryFrontendIsDown() {
        status.clearFrontends();

        ClusterDiagnosis diagnosis = diagnoseCluster();

        assertThat(diagnosis.isHealthy()).isFalse();
        assertThat(diagnosis.getProblems()).anyMatch(problem -> problem.startsWith("every front-end is down"));
    }

    @Test
    void clusterIsUnhealthyWhileANodeIsBelowItsDiskReserve() {
        diskShortagesByNodeId = Map.of(3, "the shortage");

        ClusterDiagnosis diagnosis = diagnoseCluster();

        assertThat(diagnosis.isHealthy()).isFalse();
        assertThat(diagnosis.getProblems()).singleElement().asString().startsWith("storage3 has the shortage");
    }

    @Test
    void drainWithoutADestinationIsAProblem() {
        topology.getShardsBuilderList().forEach(shard -> shard.clearReplicas().addAllReplicas(List.of(1, 3, 4)));
        topology.getNodesBuilder(0).setDraining(true);
        assertThat(diagnoseCluster().getProblems()).isEmpty();

        diskShortagesByNodeId = Map.of(2, "the shortage");

        assertThat(diagnoseCluster().getProblems())
                .anyMatch(problem -> problem.startsWith("the drain of storage1 waits"));
    }

    @Test
    void coordinatorReplicasAreComparedAtTheSameIndex() {
        StateDigest first = StateDigest.newBuilder().setIndex(7).build();
        StateDigest second =
                first.toBuilder().setSha256(ByteString.copyFromUtf8("other")).build();

        digestsByNodeId = Map.of(1, first, 2, second.toBuilder().setIndex(8).build(), 3, first);
        assertThat(diagnoseCluster().getProblems()).isEmpty();

        digestsByNodeId = Map.of(1, first, 2, second, 3, first);
        assertThat(diagnoseCluster().getProblems())
                .singleElement()
                .asString()
                .contains("[storage1, storage3] and [storage2]");
    }

    @Test
    void fullSpoolIsAWarning() {
        status.getFrontendsBuilder(0).setDiskShortage("the shortage");
        assertOnlyWarning("frontend1 has the shortage, so it defers large emails");
    }

    @Test
    void slowNodeIsNamedInAWarning() {
        status.getFrontendsBuilder(0).getSlownessBuilder().setCause("the cause");
        assertOnlyWarning("frontend1 is slow: the cause; it fails /readyz");
    }

    @Test
    void otherAdvertisedAddressIsAWarning() {
        advertisedAddressesByNodeId = Map.of(4, "192.0.2.4:4");
        assertOnlyWarning("storage4 was added as host:4 but advertises 192.0.2.4:4");
    }

    @Test
    void sharedZoneIsAWarning() {
        topology.getShardsBuilder(2).clearReplicas().addAllReplicas(List.of(1, 2, 3));

        assertOnlyWarning("zone rack1 holds two or more replicas of shard 2,");
    }

    @Test
    void missingThirdReplicaIsAWarning() {
        topology.getCoordinatorBuilder().clearReplicas().addAllReplicas(List.of(1, 3));
        topology.getShardsBuilderList().forEach(shard -> shard.clearReplicas().addAllReplicas(List.of(1, 3)));

        assertOnlyWarning("fewer than 3 replicas of the coordinator and 4 shards");
    }

    @Test
    void oldNodeIsNamedInAWarning() {
        topology.setFeatureLevel(4);
        status.getFrontendsBuilder(0).setSupportedFeatureLevel(4).setVersion("0.4.0");

        assertOnlyWarning(": frontend1 (0.4.0)");
    }

    @Test
    void openUndoIsAWarningUnlessItRuns() {
        status.setOpenUndo(OpenUndoReport.newBuilder().setId(7).setState(UndoState.UNDO_STATE_REPLAYED));
        assertOnlyWarning("undo u7 has been open since 1970-01-01T00:00:00Z and waits in state replayed");

        status.getOpenUndoBuilder().setRunning(true);
        assertThat(diagnoseCluster().getWarnings()).isEmpty();
    }

    private void assertOnlyWarning(String expectedText) {
        ClusterDiagnosis diagnosis = diagnoseCluster();
        assertThat(diagnosis.isHealthy()).isTrue();
        assertThat(diagnosis.getWarnings()).singleElement().asString().contains(expectedText);
    }

    private ClusterDiagnosis diagnoseCluster() {
        InMemoryNetwork network = new InMemoryNetwork();
        for (Node node : Topologies.listStorageNodes(topology.build())) {
            StatusResponse.Builder response = status.clone().setReport(createReport(node));
            Optional.ofNullable(digestsByNodeId.get(node.getId())).ifPresent(response::setCoordinatorDigest);
            network.newServer(Topologies.getAddress(node)).register(NodeMethods.GET_STATUS, _ -> {
                response.getReportBuilder().setClockMs(System.currentTimeMillis());
                return CompletableFuture.completedFuture(response.build());
            });
        }
        try (RpcClient rpc = network.newClient(NodeAddress.parse("host:1"))) {
            return new ClusterDiagnosis(ClusterSurvey.take(rpc, topology.build(), System::currentTimeMillis));
        }
    }

    private NodeReport.Builder createReport(Node node) {
        NodeReport.Builder report = NodeReport.newBuilder()
                .setDescription(node.getDescription())
                .setDiskShortage(diskShortagesByNodeId.getOrDefault(node.getId(), ""))
                .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber());
        Optional.ofNullable(advertisedAddressesByNodeId.get(node.getId()))
                .ifPresent(report.getDescriptionBuilder()::setRpcAddress);
        Topology current = topology.build();
        for (int group : Topologies.listHostedGroups(current, node.getId())) {
            boolean leader = Topologies.getPlacement(current, group).getReplicas(0) == node.getId();
            report.addReplicasBuilder().setGroup(group).setLeader(leader).setFollowersCurrent(leader);
        }
        return areReplicasStarted ? report : report.clearReplicas();
    }
}
