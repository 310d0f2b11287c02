package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.coordinator.driver.LeaderSimulation.HEALTHY;
import static org.mailrewind.coordinator.driver.LeaderSimulation.NODE_COUNT;
import static org.mailrewind.coordinator.driver.LeaderSimulation.ZONE_COUNT;
import static org.mailrewind.coordinator.driver.LeaderSimulation.createDelays;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderBalancerTest {
    private static final int SLOW_NODE = 5;

    private final LeaderSimulation cluster = new LeaderSimulation();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowNodesShardsSpreadOverItsPeersAndReturnAfterItsRecovery(boolean isUndoRunning) {
        cluster.isUndoRunning = isUndoRunning;
        cluster.delays = node -> node == SLOW_NODE ? createDelays(60, 1, 4) : HEALTHY;
        cluster.runFor(3_000);
        assertThat(cluster.countLeaders(SLOW_NODE)).isZero();
        assertThat(cluster.listLeaderCounts()).allMatch(count -> count <= 10);
        cluster.runFor(60_000);
        assertThat(cluster.handOverCount).isBetween(8, 12);

        cluster.isUndoRunning = false;
        cluster.delays = _ -> HEALTHY;
        cluster.runFor(20_000);
        assertThat(cluster.hasPreferredLeaders()).isTrue();
    }

    @Test
    void nodeThatItsOwnLoadStallsKeepsHalfOfItsShards() {
        cluster.delays = node -> node == SLOW_NODE && cluster.countLeaders(node) > 5 ? createDelays(1, 30, 4) : HEALTHY;
        cluster.runFor(10_000);
        assertThat(cluster.countLeaders(SLOW_NODE)).isEqualTo(4);
    }

    @Test
    void nodeThatStallsWithAnyLoadGivesUpAllShards() {
        cluster.delays = node -> node == SLOW_NODE ? createDelays(1, 33, 4) : HEALTHY;
        cluster.runFor(5_000);
        assertThat(cluster.countLeaders(SLOW_NODE)).isZero();
    }

    @Test
    void nodesWithFewSpareCoresLeadHalfAsManyShardsWithoutAVerdict() {
        cluster.delays = node -> node % 11 == 0 ? createDelays(1, 1, 1) : HEALTHY;
        cluster.runFor(15_000);
        assertThat(IntStream.of(0, 11, 22, 33).map(cluster::countLeaders)).containsOnly(4);
        cluster.runFor(60_000);
        assertThat(cluster.listLeaderCounts()).allMatch(count -> count <= 9);
        assertThat(cluster.handOverCount).isBetween(16, 24);
        assertThat(cluster.verdictCount).isZero();
    }

    @Test
    void successorThatDoesNotTakeOverIsReplaced() {
        IntStream.range(0, NODE_COUNT).filter(node -> node % ZONE_COUNT == 0).forEach(cluster.refusingNodes::add);
        cluster.delays = node -> node == SLOW_NODE ? createDelays(60, 1, 4) : HEALTHY;
        cluster.runFor(7_000);
        assertThat(cluster.countLeaders(SLOW_NODE)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorsOfAZoneLeadEvenly(boolean isUndoRunning) {
        cluster.isUndoRunning = isUndoRunning;
        IntStream.range(0, NODE_COUNT).filter(node -> node % ZONE_COUNT == 1).forEach(cluster.downNodes::add);
        cluster.runFor(250);
        assertThat(cluster.listLeaderCounts()).filteredOn(count -> count > 11).hasSize(7);
        cluster.runFor(isUndoRunning ? 2_000 : 4_000);
        // During an undo, only the shards that have just been elected move.
        assertThat(cluster.listLeaderCounts())
                .filteredOn(count -> count > 11)
                .hasSizeLessThanOrEqualTo(isUndoRunning ? 1 : 0);

        cluster.isUndoRunning = false;
        cluster.downNodes.clear();
        cluster.runFor(10_000);
        assertThat(cluster.hasPreferredLeaders()).isTrue();
    }

    @Test
    void restartedNodeGetsItsShardsOnlyAfterTheUndo() {
        cluster.downNodes.add(SLOW_NODE);
        cluster.runFor(10_000);
        cluster.isUndoRunning = true;
        cluster.downNodes.clear();
        cluster.runFor(30_000);
        assertThat(cluster.countLeaders(SLOW_NODE)).isZero();
        cluster.isUndoRunning = false;
        cluster.runFor(7_000);
        assertThat(cluster.hasPreferredLeaders()).isTrue();
    }

    @Test
    void undoThatSlowsEachLeaderInTurnMovesAShardOncePerMinuteAtMost() {
        cluster.isUndoRunning = true;
        cluster.delays = node -> node == SLOW_NODE ? createDelays(60, 1, 4) : HEALTHY;
        cluster.runFor(4_000);
        int successor = cluster.listLeaderCounts().indexOf(9);
        cluster.delays = node -> node == successor ? createDelays(60, 1, 4) : HEALTHY;
        cluster.runFor(50_000);
        assertThat(cluster.countLeaders(successor)).isOne();
        cluster.runFor(15_000);
        assertThat(cluster.countLeaders(successor)).isZero();
    }

    /** Other tenants take 3 to 5 cores of each node a tenth of the time, for 2 s to 2 minutes. */
    @Test
    void sharedHostsCauseFewVerdicts() {
        Random random = new Random(1);
        double[] stolenCores = new double[NODE_COUNT];
        long[] changeMs = new long[NODE_COUNT];
        cluster.delays = node -> {
            if (cluster.nowMs >= changeMs[node]) {
                stolenCores[node] = random.nextInt(10) == 0 ? random.nextDouble(3, 5) : random.nextDouble(0.3, 1.5);
                changeMs[node] = cluster.nowMs + (long) (2_000 * Math.pow(60, random.nextDouble()));
            }
            double stolen = stolenCores[node];
            return createDelays(
                    1, 2 * stolen * stolen * random.nextDouble(0.5, 1.5), (5.4 - stolen) * 3.4 / (3.4 + stolen));
        };
        cluster.runFor(17 * 60_000);
        assertThat(cluster.verdictCount).isBetween(1, 15);
        assertThat(cluster.handOverCount).isLessThan(300);
    }

    @Test
    void lateCommitAlsoMovesToANodeWithoutShards() {
        cluster.downNodes.add(SLOW_NODE);
        cluster.runFor(10_000);
        cluster.downNodes.clear();
        cluster.runCommit(node -> node % ZONE_COUNT == 0 ? 0.1 : 1);
        assertThat(cluster.countLeaders(SLOW_NODE)).isPositive();
    }

    @Test
    void slowHandOversMoveEachShardOfACommitOnce() {
        cluster.handOverDelayMs = 3_000;

        cluster.runCommit(node -> node % 11 == 0 ? 0.05 : 0.2);

        assertThat(cluster.getMaxTerm()).isEqualTo(2);
    }

    @Test
    void commitWithErraticRatesMovesASixthOfTheShardsAtMost() {
        Random random = new Random(1);

        cluster.runCommit(_ -> random.nextInt(3) == 0 ? 0.7 : 0.02);

        assertThat(cluster.handOverCount).isLessThanOrEqualTo(LeaderSimulation.SHARD_COUNT / 6);
    }

    @Test
    void commitOfEqualNodesWithVaryingRatesMovesAlmostNothing() {
        Random random = new Random(1);
        assertThat(cluster.runCommit(_ -> random.nextDouble(0.6, 1.4))).isLessThanOrEqualTo(5_750);
        assertThat(cluster.handOverCount).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.7, 0.5, 0.2})
    void commitLeavesLateNodes(double speed) {
        long durationMs = cluster.runCommit(node -> node % 11 == 0 ? speed : 1);
        assertThat(durationMs).isLessThanOrEqualTo(6_750);
        assertThat(cluster.handOverCount).isLessThanOrEqualTo(48);
    }
}
