package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.Topology;

/** When {@link LeaderBalancer} moves the only shard of three nodes away from a slow leader. */
class LeaderEvacuationTest {
    private static final List<String> NODES = List.of("storage1", "storage2", "storage3");
    private static final Topology TOPOLOGY = InitialTopology.create(
            NODES.stream()
                    .map(node -> NodeDescription.newBuilder()
                            .setName(node)
                            .setRole(NodeRole.NODE_ROLE_STORAGE)
                            .setRpcAddress(node)
                            .setZone(node)
                            .build())
                    .toList(),
            1);
    private static final long STEP_MS = LeaderBalancer.PLANNING_INTERVAL_MS;
    private static final long TIMEOUT_MS = 600_000;

    private Set<String> slowNodes = Set.of();
    private final LeaderBalancer balancer =
            new LeaderBalancer(node -> slowNodes.contains(node) ? LeaderShare.NONE : LeaderShare.FULL, 0);
    private String leader = getReplica(0);
    private String assignedLeader = leader;
    private long term = 1;
    private boolean isUndoRunning;
    private long nowMs;

    @BeforeEach
    void skipStartup() {
        runUntil(() -> nowMs >= 15_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowLeaderStaysIfAllVotersAreSlow(boolean hasUndo) {
        isUndoRunning = hasUndo;
        slowNodes = Set.copyOf(NODES);
        startTerm(getReplica(1));
        long endMs = nowMs + 60_000;

        runUntil(() -> isHandOverAssigned() || nowMs >= endMs);

        assertThat(assignedLeader).isEqualTo(leader);
        slowNodes = Set.of(getReplica(0), leader);
        assertThat(runUntil(this::isHandOverAssigned)).isEqualTo(STEP_MS);
        assertThat(assignedLeader).isEqualTo(getReplica(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backOffAfterFailedHandOversDoublesUpToItsLimit(boolean hasUndo) {
        isUndoRunning = hasUndo;
        slowNodes = Set.of(leader, getReplica(1));
        assertThat(runUntil(this::isHandOverAssigned)).isEqualTo(STEP_MS);

        List<Long> backOffsMs = new ArrayList<>();
        for (int attempt = 0; attempt < 8; attempt++) {
            assertThat(runUntil(() -> !isHandOverAssigned())).isEqualTo(2_500);
            backOffsMs.add(runUntil(this::isHandOverAssigned));
        }

        assertThat(backOffsMs).containsExactly(2_000L, 4_000L, 8_000L, 16_000L, 32_000L, 64_000L, 128_000L, 128_000L);
    }

    @Test
    void stayOfASuccessorDoublesDuringAnUndoAndEndsWithIt() {
        isUndoRunning = true;
        for (long expectedStayMs : List.of(STEP_MS, 60_000L, 120_000L, 240_000L)) {
            assertThat(evacuateLeader()).isEqualTo(expectedStayMs);
        }

        isUndoRunning = false;
        assertThat(evacuateLeader()).as("the longest gap between undo steps").isLessThanOrEqualTo(3_000);
        assertThat(evacuateLeader()).isEqualTo(STEP_MS);
    }

    /** Makes only the leader slow, completes its hand-over, and returns the milliseconds that it stayed. */
    private long evacuateLeader() {
        slowNodes = Set.of(leader);
        long stayMs = runUntil(this::isHandOverAssigned);
        startTerm(assignedLeader);
        return stayMs;
    }

    private void startTerm(String node) {
        leader = node;
        term++;
        balancer.onReport(leader, createReport(leader), nowMs);
    }

    private boolean isHandOverAssigned() {
        return !assignedLeader.equals(leader);
    }

    /** Plans until {@code condition} holds, at least once, and returns the elapsed milliseconds. */
    private long runUntil(BooleanSupplier condition) {
        long startMs = nowMs;
        do {
            assertThat(nowMs - startMs).as("the wait for the condition").isLessThan(TIMEOUT_MS);
            nowMs += STEP_MS;
            NODES.forEach(node -> balancer.onReport(node, createReport(node), nowMs));
            balancer.planLeaders(TOPOLOGY, isUndoRunning, Map.of(), nowMs);
            // Without an assignment, a leader returns the shard to its preferred leader.
            assignedLeader = balancer.listAssignments(createReport(leader)).getOrDefault(0, getReplica(0));
        } while (!condition.getAsBoolean());
        return nowMs - startMs;
    }

    private NodeReport createReport(String node) {
        NodeReport.Builder report = NodeReport.newBuilder();
        report.addReplicasBuilder()
                .setGroup(0)
                .setLeader(node.equals(leader))
                .setTerm(term)
                .setMembershipSettled(true);
        return report.build();
    }

    /** The replica with {@code index} 0 is the preferred leader. */
    private static String getReplica(int index) {
        return NODES.get(TOPOLOGY.getShards(0).getReplicas(index) - 1);
    }
}
