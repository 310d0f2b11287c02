package org.mailrewind.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.replication.ElectionTimeouts;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException.PeerState;

/** One follower's failure detection in simulated time. The seed chooses the stalls and the delays of ticks and messages. */
class LeaderDetectorTest {
    private static final NodeAddress LEADER = new NodeAddress("leader", 1);
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(500);
    private static final long TICK_MS = Ticks.TICK.toMillis();
    private static final long MAX_JITTER_MS = 10;
    private static final long NANOS_PER_MS = 1_000_000;

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    private static final class Simulation {
        private record Event(long timeMs, long sequence, Runnable action) {}

        final Random random;
        final List<Long> lossTimesMs = new ArrayList<>();
        private final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::sequence));
        private final ElectionTimeouts timeouts;
        private final LeaderDetector detector;
        private long nowMs;
        private long sequence;
        private long leaderStallEndMs;
        private long followerStallEndMs;
        private PeerState stalledState = PeerState.SILENT;

        Simulation(long seed, Duration timeout) {
            random = new Random(seed);
            timeouts = new ElectionTimeouts(timeout);
            detector = new LeaderDetector(
                    timeouts,
                    () -> nowMs * NANOS_PER_MS,
                    (delayNanos, task) -> schedule(Math.max(0, delayNanos / NANOS_PER_MS), task),
                    _ -> lossTimesMs.add(nowMs));
            schedule(random.nextLong(TICK_MS), this::tickLeader);
            schedule(random.nextLong(TICK_MS), this::tickFollower);
            runFor(10_000);
        }

        private void schedule(long delayMs, Runnable action) {
            events.add(new Event(nowMs + delayMs, sequence++, action));
        }

        /** The leader wins each election that follows its loss, as if all nodes were equally overloaded. */
        private void tickLeader() {
            if (nowMs >= leaderStallEndMs && nowMs >= followerStallEndMs) {
                timeouts.recordHeartbeat(LEADER);
                detector.onHeartbeat(LEADER);
            }
            schedule(TICK_MS + random.nextLong(MAX_JITTER_MS), this::tickLeader);
        }

        private void tickFollower() {
            if (nowMs >= followerStallEndMs) {
                timeouts.onTick();
                detector.onTick();
                if (detector.isHeartbeatLate() && nowMs < leaderStallEndMs) {
                    detector.onProbeFailure(LEADER, nowMs * NANOS_PER_MS, stalledState);
                }
            }
            schedule(TICK_MS + random.nextLong(MAX_JITTER_MS), this::tickFollower);
        }

        void runFor(long durationMs) {
            long endMs = nowMs + durationMs;
            while (events.element().timeMs() <= endMs) {
                Event event = events.remove();
                nowMs = event.timeMs();
                event.action().run();
            }
            nowMs = endMs;
        }

        /** Returns after how many ms the follower gave up the leader, or -1. */
        long stallLeader(long durationMs, PeerState state) {
            long startMs = nowMs;
            int lossCount = lossTimesMs.size();
            stalledState = state;
            leaderStallEndMs = nowMs + durationMs;
            runFor(durationMs + 2 * TICK_MS + MAX_JITTER_MS);
            return lossTimesMs.size() > lossCount ? lossTimesMs.get(lossCount) - startMs : -1;
        }

        /** Stalls the leader for up to 3 s, every few seconds. */
        void overloadLeader(int stallCount) {
            for (int i = 0; i < stallCount; i++) {
                stallLeader(random.nextLong(500, 3000), PeerState.SILENT);
                runFor(random.nextLong(3000));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void silenceWithinTheConfiguredTimeoutKeepsTheLeader(long seed) {
        Simulation simulation = new Simulation(seed, Duration.ofSeconds(10));
        assertThat(simulation.stallLeader(7000, PeerState.SILENT)).isNegative();
        assertThat(simulation.stallLeader(7000, PeerState.UNKNOWN)).isNegative();
        assertThat(simulation.stallLeader(20_000, PeerState.SILENT)).isBetween(7800L, 11_200L);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void overloadEndsOnlyTheFirstTerms(long seed) {
        Simulation simulation = new Simulation(seed, DEFAULT_TIMEOUT);
        simulation.overloadLeader(200);
        assertThat(simulation.lossTimesMs).hasSizeBetween(1, 3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void grownTimeoutEndsOnceAnotherVoterHasLostTheLeader(long seed) {
        Simulation simulation = new Simulation(seed, DEFAULT_TIMEOUT);
        simulation.overloadLeader(20);
        simulation.detector.onLeaderlessVoter();
        simulation.leaderStallEndMs = Long.MAX_VALUE;
        simulation.runFor(600);
        assertThat(simulation.detector.getLeader()).isEqualTo(LEADER);

        simulation.detector.onLeaderlessVoter();

        assertThat(simulation.detector.getLeader()).isNull();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void refusedConnectionIsNotDelayedByOverload(long seed) {
        Simulation simulation = new Simulation(seed, DEFAULT_TIMEOUT);
        simulation.overloadLeader(20);
        assertThat(simulation.stallLeader(60_000, PeerState.STOPPED)).isBetween(0L, 3 * (TICK_MS + MAX_JITTER_MS));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void timeoutReturnsAfterTheOverloadAndIgnoresLongOutages(long seed) {
        Simulation simulation = new Simulation(seed, DEFAULT_TIMEOUT);
        simulation.overloadLeader(20);
        simulation.runFor(4 * ElectionTimeouts.STABLE_TICKS * TICK_MS);
        for (int i = 0; i < 3; i++) {
            assertThat(simulation.stallLeader(10_000, PeerState.SILENT)).isBetween(250L, 450L);
            simulation.runFor(10_000);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void stallOfTheFollowerKeepsTheLeader(long seed) {
        Simulation simulation = new Simulation(seed, DEFAULT_TIMEOUT);
        for (int i = 0; i < 50; i++) {
            long durationMs = simulation.random.nextLong(20_000);
            simulation.followerStallEndMs = simulation.nowMs + durationMs;
            simulation.runFor(durationMs + 10_000);
        }
        assertThat(simulation.lossTimesMs).isEmpty();
    }
}
