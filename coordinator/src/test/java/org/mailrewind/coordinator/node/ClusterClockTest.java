package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;

class ClusterClockTest {
    private static final long HOUR_MS = 3_600_000;

    private final InMemoryNetwork network = new InMemoryNetwork(Runnable::run);
    private final List<NodeAddress> sources = IntStream.rangeClosed(1, 3)
            .mapToObj(port -> new NodeAddress("node", port))
            .toList();
    private final long[] errorsMs = new long[3];
    private final List<ClusterClock> clocks = new ArrayList<>();
    private long trueTimeMs = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {-720 * HOUR_MS, -HOUR_MS, -300, 300, HOUR_MS, 744 * HOUR_MS})
    void ignoresOneClockThatIsWrongFromTheStartOrJumps(long errorMs) {
        errorsMs[0] = errorMs;
        startNodes(3);
        assertClusterTime(0);

        errorsMs[0] = 0;
        errorsMs[1] = errorMs;
        assertThat(clocks.get(1).millis()).as("before the next sample").isEqualTo(trueTimeMs);
        assertClusterTime(0);
        assertThat(clocks).extracting(ClusterClock::getSystemClockErrorMs).containsExactly(0L, errorMs, 0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void keepsTheAgreedTimeWhileOneNodeIsDownAndAnotherIsWrong(long errorMs) {
        startNodes(2);
        assertClusterTime(0);
        errorsMs[0] = errorMs;
        assertClusterTime(0);
    }

    @Test
    void nodeThatStartsWithAWrongClockAdoptsTheTimeOfItsOnlyPeer() {
        startNodes(1);
        clocks.getFirst().synchronize(sources.subList(0, 1));
        errorsMs[1] = HOUR_MS;
        startNodes(1);
        assertClusterTime(0);
    }

    @Test
    void twoStartingNodesThatDisagreeNeedTheThird() {
        errorsMs[0] = HOUR_MS;
        startNodes(2);
        clocks.forEach(clock -> clock.synchronize(sources));
        assertThat(clocks).allMatch(ClusterClock::isDisputed).noneMatch(ClusterClock::isSynchronized);

        startNodes(1);
        assertClusterTime(0);
    }

    @Test
    void disputeEndsOnceTheOtherClockHasStoppedAnswering() {
        errorsMs[1] = HOUR_MS;
        startNodes(2);
        ClusterClock survivor = clocks.getFirst();
        survivor.synchronize(sources);
        List<NodeAddress> remainingSources = List.of(sources.get(0), sources.get(2));

        survivor.synchronize(remainingSources);
        assertThat(survivor.isDisputed()).isTrue();

        trueTimeMs += ClusterClock.DISPUTE_TIMEOUT.toMillis();
        survivor.synchronize(remainingSources);
        assertThat(survivor.isDisputed()).isFalse();
        assertThat(survivor.isSynchronized()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void followsAStepOfTheMajority(long stepMs) {
        startNodes(3);
        assertClusterTime(0);
        errorsMs[0] = stepMs;
        errorsMs[2] = stepMs;
        assertClusterTime(stepMs);
    }

    private void startNodes(int nodeCount) {
        for (int started = 0; started < nodeCount; started++) {
            int index = clocks.size();
            clocks.add(new ClusterClock(
                    network.newServer(sources.get(index)),
                    network.newClient(sources.get(index)),
                    () -> Instant.ofEpochMilli(trueTimeMs + errorsMs[index]),
                    () -> TimeUnit.MILLISECONDS.toNanos(trueTimeMs - index * HOUR_MS)));
        }
    }

    private void assertClusterTime(long expectedErrorMs) {
        clocks.forEach(clock -> clock.synchronize(sources));
        trueTimeMs += 200;
        assertThat(clocks).extracting(ClusterClock::millis).containsOnly(trueTimeMs + expectedErrorMs);
        assertThat(clocks).allMatch(ClusterClock::isSynchronized).noneMatch(ClusterClock::isDisputed);
    }
}
