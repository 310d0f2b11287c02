package org.mailrewind.admin.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest.Safeguard;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.StatusResponse;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

class RecoveryTest {
    private static ClusterSurvey.Replica createReplica(long lastTerm, long lastIndex, long stateIndex) {
        return new ClusterSurvey.Replica(
                Node.getDefaultInstance(),
                ReplicaReport.newBuilder()
                        .setLastLogTerm(lastTerm)
                        .setLastLogIndex(lastIndex)
                        .setStateIndex(stateIndex)
                        .build());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredReplicaMakesTheRecoveryLossy(boolean restored) {
        ClusterSurvey.Replica survivor = createReplica(2, 10, 10);
        ClusterSurvey.Replica other = new ClusterSurvey.Replica(
                survivor.node(),
                survivor.report().toBuilder().setIncomplete(restored).build());

        assertThat(Recovery.hasEveryAcknowledgedEntry(List.of(survivor, survivor, other), 0, survivor))
                .isEqualTo(!restored);
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, 0",
        "false, false, 1",
        "true, true, 1",
        "false, true, 1",
        "false, true, 0",
        "true, false, 0"
    })
    void anyConflictingOrUnreachableReplicaMakesTheRecoveryLossy(
            boolean isSurvivorConflicting, boolean isOtherConflicting, int missingCount) {
        ClusterSurvey.Replica intact = createReplica(2, 10, 10);
        ReplicaReport.Builder report = intact.report().toBuilder();
        ClusterSurvey.Replica survivor = new ClusterSurvey.Replica(
                intact.node(), report.setConflicting(isSurvivorConflicting).build());
        ClusterSurvey.Replica other = new ClusterSurvey.Replica(
                intact.node(), report.setConflicting(isOtherConflicting).build());
        List<ClusterSurvey.Replica> replicas = List.of(survivor, other, intact).subList(0, 3 - missingCount);

        assertThat(Recovery.hasEveryAcknowledgedEntry(replicas, missingCount, survivor))
                .isEqualTo(!isSurvivorConflicting && !isOtherConflicting && missingCount == 0);
    }

    /** Each of {@code lastLogIndexes} describes one reachable node of three, which has the coordinator and shard 0. */
    private static ClusterSurvey createSurvey(boolean hasCoordinatorLeader, long... lastLogIndexes) {
        Topology topology = InitialTopology.create(
                Stream.of(1, 2, 3)
                        .map(number -> NodeDescription.newBuilder()
                                .setName("storage" + number)
                                .setRpcAddress("host:" + number)
                                .build())
                        .toList(),
                1);
        InMemoryNetwork network = new InMemoryNetwork();
        for (int index = 0; index < lastLogIndexes.length; index++) {
            NodeReport.Builder report = NodeReport.newBuilder();
            report.addReplicasBuilder().setGroup(0).setLastLogIndex(lastLogIndexes[index]);
            report.addReplicasBuilder()
                    .setGroup(Topologies.COORDINATOR_GROUP)
                    .setLastLogIndex(lastLogIndexes[index])
                    .setLeader(hasCoordinatorLeader && index == 0);
            StatusResponse response =
                    StatusResponse.newBuilder().setReport(report).build();
            network.newServer(Topologies.getAddress(topology.getNodes(index)))
                    .register(NodeMethods.GET_STATUS, _ -> CompletableFuture.completedFuture(response));
        }
        try (RpcClient rpc = network.newClient(NodeAddress.parse("host:1"))) {
            return ClusterSurvey.take(rpc, topology, System::currentTimeMillis);
        }
    }

    @Test
    void shardThatMayHaveMovedIsRefusedWithoutTheCoordinator() {
        Recovery.checkPlacementCurrent(createSurvey(true, 10), 0);
        for (ClusterSurvey survey :
                List.of(createSurvey(false, 10), createSurvey(false, 10, 0), createSurvey(false, 10, 10))) {
            assertThatThrownBy(() -> Recovery.checkPlacementCurrent(survey, 0))
                    .hasMessageContaining("--group coordinator");
        }
    }

    @Test
    void mostCurrentDiscardedReplicaPreservesItsData() {
        ClusterSurvey.Replica survivor = createReplica(2, 30, 30);
        ClusterSurvey.Replica current = createReplica(2, 20, 20);
        ClusterSurvey.Replica stale = createReplica(2, 10, 10);
        Recovery recovery = new Recovery(0, survivor, true, true, List.of(stale, current));

        assertThat(recovery.chooseSafeguard(stale)).isEqualTo(Safeguard.SAFEGUARD_NONE);
        assertThat(recovery.chooseSafeguard(current)).isEqualTo(Safeguard.SAFEGUARD_AWAIT_SECOND_COPY);
        assertThat(new Recovery(0, survivor, true, true, List.of(stale)).chooseSafeguard(stale))
                .isEqualTo(Safeguard.SAFEGUARD_KEEP_BACKUP);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a later term beats a longer tail,        3,          20, 10, 2, 90, 10",
        "a state without a term beats a short log, 0,          30, 30, 2, 10, 10",
        "a log that reaches that state beats it,  2,          35, 10, 0, 30, 30",
        "a later epoch beats a longer history,    4294967297, 20, 20, 2, 90, 90"
    })
    void survivorIsTheMostCurrentReplica(
            String description,
            long term,
            long index,
            long stateIndex,
            long otherTerm,
            long otherIndex,
            long otherStateIndex) {
        ClusterSurvey.Replica expected = createReplica(term, index, stateIndex);
        List<ClusterSurvey.Replica> replicas = List.of(expected, createReplica(otherTerm, otherIndex, otherStateIndex));

        assertThat(Recovery.findMostCurrentReplica(replicas)).as(description).contains(expected);
        assertThat(Recovery.findMostCurrentReplica(replicas.reversed()))
                .as(description)
                .contains(expected);
    }
}
