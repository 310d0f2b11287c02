package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.proto.NodeDelays;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Slowness;

class SlowNodeDetectorTest {
    private static final NodeDelays HEALTHY = createDelays(1, 1, 1);
    private static final NodeDelays SLOW = createDelays(60, 1, 1);

    private final SlowNodeDetector detector = new SlowNodeDetector();
    private int nodeCount = 5;
    private long nowMs;
    private int episodeCount;

    @ParameterizedTest
    @CsvSource({"60, 1, 1, network", "20, 33, 20, CPU", "1, 1, 40, disk"})
    void findsASlowNodeInTwoSecondsAndReleasesItAfterItsProbation(
            double roundTripMs, double stalledPercent, double syncMs, String cause) {
        runFor(2, node -> node == 3 ? createDelays(roundTripMs, stalledPercent, syncMs) : HEALTHY);
        assertThat(detector.findSlowness("3").orElseThrow().getCause()).contains(cause);
        runFor(9, _ -> HEALTHY);
        assertThat(detector.listSlowKeys()).containsExactly("3");
        runFor(1, _ -> HEALTHY);
        assertThat(detector.listSlowKeys()).isEmpty();
    }

    @Test
    void causeOfASlowNodeIsItsLatest() {
        runFor(2, node -> node == 3 ? createDelays(1, 1, 40) : HEALTHY);
        runFor(1, node -> node == 3 ? SLOW : HEALTHY);
        assertThat(detector.findSlowness("3").orElseThrow().getCause()).contains("network");
    }

    @Test
    void causeHasItsAgeDuringTheProbation() {
        runFor(2, node -> node == 3 ? SLOW : HEALTHY);
        runFor(8, _ -> HEALTHY);
        assertThat(detector.findSlowness("3").orElseThrow().getCauseAgeSeconds())
                .isEqualTo(8);
    }

    @Test
    void severeFaultIsFoundSoonAlsoWhereManyNodesHaveBeenSlow() {
        nodeCount = 40;
        runFor(60, node -> node < 8 ? SLOW : HEALTHY);
        runFor(20, _ -> HEALTHY);
        runFor(10, node -> node == 10 ? createDelays(150, 1, 1) : node == 11 ? createDelays(1, 25, 1) : HEALTHY);
        assertThat(detector.listSlowKeys()).containsExactly("10");
    }

    @Test
    void findsADiskThatOnlyReadsSlowly() {
        runFor(2, node -> node == 3 ? HEALTHY.toBuilder().setReadMs(40).build() : HEALTHY);
        assertThat(detector.findSlowness("3").orElseThrow().getCause()).contains("a read from its disk");
    }

    @ParameterizedTest
    @CsvSource({"14, 0", "18, 1"})
    void stallsOfASaturatedNodeAreBelowTheMargin(double stalledPercent, int expectedCount) {
        runFor(10, node -> node == 3 ? createDelays(1, stalledPercent, 1) : HEALTHY);
        assertThat(detector.listSlowKeys()).hasSize(expectedCount);
    }

    @Test
    void ignoresIsolatedPauses() {
        runFor(600, node -> node == 3 && nowMs % 10_000 < 1_000 ? createDelays(900, 90, 900) : HEALTHY);
        assertThat(episodeCount).isZero();
    }

    @Test
    void overloadOfAllNodesMarksNone() {
        nodeCount = 40;
        Random random = new Random(1);
        runFor(10, _ -> HEALTHY);
        runFor(
                600,
                _ -> createDelays(random.nextDouble(20, 100), random.nextDouble(20, 70), random.nextDouble(20, 100)));
        runFor(10, _ -> HEALTHY);
        assertThat(episodeCount).isZero();
    }

    @Test
    void nodeThatIsSlowWheneverItLeadsIsTriedEverLessOften() {
        runFor(3_600, node -> node == 3 && detector.listSlowKeys().isEmpty() ? SLOW : HEALTHY);
        // Probations of 10, 20, 40, 80 and 160 s, and then of 320 s.
        assertThat(episodeCount).isEqualTo(16);
    }

    @Test
    void flappingNodeStaysSlow() {
        runFor(3_600, node -> node == 3 && nowMs % 30_000 < 15_000 ? SLOW : HEALTHY);
        assertThat(episodeCount).isEqualTo(2);
    }

    @Test
    void marksAtMostAFifthOfALargeCluster() {
        nodeCount = 40;
        runFor(600, node -> node < 15 ? SLOW : HEALTHY);
        assertThat(episodeCount).isEqualTo(8);
    }

    @Test
    void releasesASlowNodeWhenNoOtherIsLeft() {
        nodeCount = 2;
        runFor(3, node -> node == 0 ? SLOW : HEALTHY);
        assertThat(detector.listSlowKeys()).containsExactly("0");
        nodeCount = 1;
        runFor(3, _ -> SLOW);
        assertThat(detector.listSlowKeys()).isEmpty();
    }

    @Test
    void adoptsTheVerdictOfThePreviousLeader() {
        Slowness slowness =
                Slowness.newBuilder().setCause("cause").setEpisodeCount(3).build();
        detector.onReport("3", NodeReport.newBuilder().setSlowness(slowness).build(), nowMs);
        runFor(39, _ -> HEALTHY);
        assertThat(detector.findSlowness("3"))
                .contains(slowness.toBuilder().setCauseAgeSeconds(39).build());
    }

    private void runFor(int seconds, IntFunction<NodeDelays> delaysByNode) {
        for (int step = 0; step < 2 * seconds; step++) {
            nowMs += 500;
            List<String> before = detector.listSlowKeys();
            for (int node = 0; node < nodeCount; node++) {
                detector.onReport(
                        String.valueOf(node),
                        NodeReport.newBuilder()
                                .setDelays(delaysByNode.apply(node))
                                .build(),
                        nowMs);
            }
            episodeCount += detector.listSlowKeys().size() - before.size();
            detector.releaseNodes(nowMs);
        }
    }

    private static NodeDelays createDelays(double roundTripMs, double stalledPercent, double syncMs) {
        return NodeDelays.newBuilder()
                .setRoundTripMs(roundTripMs)
                .setStalledPercent(stalledPercent)
                .setLogSyncMs(syncMs)
                .build();
    }
}
