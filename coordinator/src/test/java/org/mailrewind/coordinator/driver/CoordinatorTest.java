package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Point;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.DegradedUndo;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.NodeAddress;

class CoordinatorTest {
    private static final List<NodeDescription> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(number -> NodeDescription.newBuilder()
                    .setName("storage" + number)
                    .setRpcAddress("host:" + number)
                    .build())
            .toList();

    @AutoClose
    private final ThreadScheduler scheduler = new ThreadScheduler("coordinator");

    private final CompletableFuture<ControlRequest> firstShardRequest = new CompletableFuture<>();

    private final CompletableFuture<ControlResponse> shardResponse = new CompletableFuture<>();

    private final OffsetScheduler clock = new OffsetScheduler(scheduler);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewindPointIsWidenedByTheLargestReportedClockOffset(boolean opensBeforeHeartbeats) {
        Coordinator coordinator = startLeader();
        CompletableFuture<CoordinatorResponse> earlyResponse = opensBeforeHeartbeats ? openUndo(coordinator) : null;
        sendHeartbeats(coordinator);

        CoordinatorResponse response = (earlyResponse != null ? earlyResponse : openUndo(coordinator)).join();

        assertThat(response.getId()).isEqualTo(1);
        assertThat(firstShardRequest.join().getDirectUndo().getRewindPoint().getTimeMs())
                .isEqualTo(9_300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void heartbeatNamesTheShardsThatAnUndoMayOmit(boolean allowsUnavailable) {
        Coordinator coordinator = startLeader();
        sendHeartbeats(coordinator);
        OpenUndo.Builder undo = OpenUndo.newBuilder()
                .setRewindPoint(Point.newBuilder().setTimeMs(10_000))
                .setAllowsUnavailable(allowsUnavailable);
        coordinator
                .handle(CoordinatorRequest.newBuilder()
                        .setCommand(Command.newBuilder().setOpenUndo(undo))
                        .build())
                .join();

        NodeReport report =
                NodeReport.newBuilder().setDescription(NODES.getFirst()).build();

        assertThat(coordinator.handleHeartbeat(report).join().getDegradedUndosList())
                .isEqualTo(
                        allowsUnavailable
                                ? List.of(DegradedUndo.newBuilder()
                                        .setUndo(1)
                                        .addShards(0)
                                        .build())
                                : List.of());
    }

    @Test
    @Timeout(60)
    void unavailableShardCountsAsBlockedBeforeTheStepEnds() throws InterruptedException {
        Coordinator coordinator = startLeader();
        sendHeartbeats(coordinator);
        openUndo(coordinator).join();
        assertThat(coordinator.countBlockedShards().join()).isZero();

        shardResponse.completeExceptionally(new UnavailableException("no leader", false));
        while (coordinator.countBlockedShards().join() == 0) {
            Thread.sleep(10);
        }

        assertThat(coordinator.getStateMachine().getState().getUndos(0).getStepPending())
                .isTrue();
    }

    @Test
    void stepWithoutProgressIsInactiveAfterAnHour() {
        Coordinator coordinator = startLeader();
        sendHeartbeats(coordinator);
        openUndo(coordinator).join();
        NodeReport report =
                NodeReport.newBuilder().setDescription(NODES.getFirst()).build();
        assertThat(coordinator.handleHeartbeat(report).join().getUndoActive()).isTrue();

        clock.setOffset(Duration.ofMinutes(61));

        assertThat(coordinator.handleHeartbeat(report).join().getUndoActive()).isFalse();
    }

    @Test
    @Timeout(60)
    void installationIdWaitsForAStorageNodeThatMissedTheUpgrade() throws InterruptedException {
        Topology upgraded = InitialTopology.create(NODES, 1).toBuilder()
                .setEpoch(5)
                .clearInstallationId()
                .setFeatureLevel(FeatureLevel.RELEASE_0_3.getNumber())
                .build();
        Semaphore planningCount = new Semaphore(0);
        Coordinator coordinator = startLeader(() -> {
            planningCount.release();
            return upgraded;
        });

        for (NodeDescription node : NODES) {
            coordinator
                    .handleHeartbeat(NodeReport.newBuilder()
                            .setDescription(node)
                            .setEpoch(Long.MAX_VALUE)
                            .build())
                    .join();
            if (!node.equals(NODES.getFirst())) {
                // The command of one planning round applies before the next round.
                planningCount.drainPermits();
                planningCount.acquire(2);
                assertThat(coordinator
                                .getStateMachine()
                                .getState()
                                .getTopology()
                                .getInstallationId()
                                .isEmpty())
                        .isEqualTo(!node.equals(NODES.getLast()));
            }
        }
    }

    @Test
    @Timeout(20)
    void recoveredCoordinatorOutranksALostTopologyAndKeepsItsMoves() throws InterruptedException {
        Topology stored = InitialTopology.create(NODES, 1);
        Topology.Builder lost = stored.toBuilder().setEpoch(1_000);
        lost.getShardsBuilder(0).setChangedEpoch(1_000).clearReplicas().addReplicas(2);
        Coordinator coordinator = startLeader(() -> stored, Epochs.createFirstTerm(1));

        coordinator
                .handleHeartbeat(NodeReport.newBuilder().setLostTopology(lost).build())
                .join();
        while (!coordinator
                .getStateMachine()
                .getState()
                .getTopology()
                .getShards(0)
                .equals(lost.getShards(0))) {
            Thread.sleep(50);
        }

        assertThat(coordinator.getStateMachine().getState().getTopology().getEpoch())
                .isGreaterThan(lost.getEpoch());
    }

    /** A replica of release 0.3.0 halts on a logged field that it does not know. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    @Timeout(20)
    void portsOfLaterListenersAreLoggedOnlyAtLevel4(int level) throws InterruptedException {
        Topology topology = InitialTopology.create(NODES, 1, FeatureLevel.fromNumber(level));
        Coordinator coordinator = startLeader(() -> topology);
        NodeDescription released = NodeDescription.newBuilder()
                .setName("frontend1")
                .setRole(NodeRole.NODE_ROLE_FRONTEND)
                .setImapPort(143)
                .build();
        NodeDescription reported =
                released.toBuilder().setSievePort(4190).setSocketmapPort(2525).build();

        coordinator
                .handleHeartbeat(
                        NodeReport.newBuilder().setDescription(reported).build())
                .join();
        while (coordinator.getStateMachine().getState().getTopology().getNodesCount() == NODES.size()) {
            Thread.sleep(10);
        }

        assertThat(coordinator
                        .getStateMachine()
                        .getState()
                        .getTopology()
                        .getNodes(NODES.size())
                        .getDescription())
                .isEqualTo(level == 4 ? reported : released);
    }

    private static void sendHeartbeats(Coordinator coordinator) {
        List<Long> offsetsMs = List.of(0L, -700L, 300L);
        for (int index = 0; index < NODES.size(); index++) {
            NodeReport.Builder report =
                    NodeReport.newBuilder().setDescription(NODES.get(index)).setClockOffsetMs(offsetsMs.get(index));
            assertThat(coordinator.handleHeartbeat(report.build()).join().getFromLeader())
                    .isTrue();
        }
    }

    private static CompletableFuture<CoordinatorResponse> openUndo(Coordinator coordinator) {
        OpenUndo.Builder undo =
                OpenUndo.newBuilder().setRewindPoint(Point.newBuilder().setTimeMs(10_000));
        return coordinator.handle(CoordinatorRequest.newBuilder()
                .setCommand(Command.newBuilder().setOpenUndo(undo))
                .build());
    }

    private Coordinator startLeader() {
        Topology topology = InitialTopology.create(NODES, 1);
        return startLeader(() -> topology);
    }

    private Coordinator startLeader(Supplier<Topology> storedTopology) {
        return startLeader(storedTopology, 1);
    }

    private Coordinator startLeader(Supplier<Topology> storedTopology, long term) {
        Coordinator coordinator = new Coordinator(new Coordinator.Options(
                clock,
                (request, _) -> {
                    firstShardRequest.complete(request);
                    return shardResponse;
                },
                storedTopology,
                Duration.ofHours(1)));
        LocalRaftGroup<Command, CoordinatorResponse> group = new LocalRaftGroup<>(
                "coordinator", NodeAddress.parse("host:1"), coordinator.getStateMachine(), scheduler);
        coordinator.attach(group);
        group.startLeadership(term).join();
        Command bootstrap =
                Command.newBuilder().setBootstrap(storedTopology.get()).build();
        group.propose(bootstrap.toByteString(), bootstrap).join();
        return coordinator;
    }
}
