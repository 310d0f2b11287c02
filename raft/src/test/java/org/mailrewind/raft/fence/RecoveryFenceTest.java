package org.mailrewind.raft.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.raft.fence.RaftModel.Rule;
import org.mailrewind.raft.fence.RaftModel.Scenario;
import org.mailrewind.raft.fence.RaftModel.State;
import org.mailrewind.rpc.NodeAddress;

@Timeout(value = 20, unit = TimeUnit.MINUTES) // The searches are finite, and take minutes of CPU time.
class RecoveryFenceTest {
    private static final int MAX_TERM = Integer.getInteger("model.terms", 3);
    private static final int MAX_RESTART_COUNT = Integer.getInteger("model.restarts", 1);
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 5)
            .mapToObj(port -> new NodeAddress("node", port))
            .toList();

    private record Exploration(int stateCount, String violation) {}

    /** Visits every reachable state, breadth first, until one violates an invariant. */
    private static Exploration explore(RaftModel model) {
        return explore(model, new HashSet<>());
    }

    private static Exploration explore(RaftModel model, Set<State> visited) {
        visited.add(model.createInitialState());
        Queue<State> frontier = new ArrayDeque<>(visited);
        while (!frontier.isEmpty()) {
            for (State next : model.listSuccessors(frontier.remove())) {
                if (!next.violation().isEmpty()) {
                    return new Exploration(visited.size(), next.violation());
                }
                if (visited.add(next)) {
                    frontier.add(next);
                }
            }
        }
        return new Exploration(visited.size(), "");
    }

    @Test
    void noInterleavingViolatesSafety() {
        Exploration exploration =
                explore(new RaftModel(Scenario.RESTORED_DISK, Rule.COMPLETE, MAX_TERM, MAX_RESTART_COUNT));
        System.out.println(exploration);
        assertThat(exploration.violation()).isEmpty();
        assertThat(exploration.stateCount()).isGreaterThan(10_000);
    }

    /** Two further terms let a follower depose a leader that then campaigns again. */
    @Test
    void everyReachableStateCanRecoverWithoutAnOperator() {
        Set<State> states = new HashSet<>();
        assertThat(explore(new RaftModel(Scenario.RESTORED_DISK, Rule.COMPLETE, 2, 1), states)
                        .violation())
                .isEmpty();
        RaftModel faultless = new RaftModel(Scenario.RESTORED_DISK, Rule.COMPLETE, 4, 0);
        Set<State> recoverable = new HashSet<>();

        assertThat(states.stream()
                        .filter(state -> !canRecover(faultless, state, recoverable))
                        .findAny())
                .isEmpty();
        System.out.println(states.size() + " states can recover");
    }

    /** Searches breadth first, and adds the states on the path that it finds to {@code recoverable}. */
    private static boolean canRecover(RaftModel model, State start, Set<State> recoverable) {
        Map<State, State> predecessors = new HashMap<>();
        for (Queue<State> frontier = new ArrayDeque<>(List.of(start)); !frontier.isEmpty(); ) {
            State state = frontier.remove();
            if (RaftModel.isRecovered(state) || recoverable.contains(state)) {
                for (State step = state; step != null; step = predecessors.get(step)) {
                    recoverable.add(step);
                }
                return true;
            }
            for (State next : model.listSuccessors(state)) {
                if (!next.equals(start) && predecessors.putIfAbsent(next, state) == null) {
                    frontier.add(next);
                }
            }
        }
        return false;
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_FENCE", "ONE_REPORT_SUFFICES", "NO_LOG_FLOOR", "NO_TERM_FLOOR"})
    void everyPartOfTheRuleIsNecessary(Rule weakenedRule) {
        Exploration exploration = explore(new RaftModel(Scenario.RESTORED_DISK, weakenedRule, 3, 1));
        System.out.println(weakenedRule + " " + exploration);
        assertThat(exploration.violation()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "COMPLETE, ''",
        "DISCARD_FOR_ANY_PEER, the last copy of a committed entry is discarded",
        "NO_DISCARDED_POSITION, a leader lacks a committed entry"
    })
    void damageWithDemotionIsSafeOnlyUnderTheCompleteRule(Rule rule, String expectedViolation) {
        Exploration exploration = explore(new RaftModel(
                Scenario.DAMAGE_AND_DEMOTION,
                rule,
                Integer.getInteger("model.terms", 2),
                Integer.getInteger("model.restarts", 2)));
        System.out.println(rule + " with damage " + exploration);
        assertThat(exploration.violation()).isEqualTo(expectedViolation);
    }

    @ParameterizedTest
    @CsvSource({"COMPLETE, ''", "NO_COMMITTED_POSITION, a leader lacks a committed entry"})
    void cutLogBesideAnEmptiedDiskIsSafeOnlyWithTheCommittedPosition(Rule rule, String expectedViolation) {
        Exploration exploration = explore(new RaftModel(Scenario.CUT_LOG, rule, 2, 2));
        System.out.println(rule + " with a cut log " + exploration);
        assertThat(exploration.violation()).isEqualTo(expectedViolation);
    }

    @ParameterizedTest
    @CsvSource({"true, true, true, true", "false, false, false, false", "false, true, true, false"})
    void recreatedReplicasAreSafeOnlyIfTheyReportTheirHosts(
            boolean reportsHosts, boolean reportsEmptyStart, boolean losesDisk, boolean expectedSafe) {
        MoveModel model = new MoveModel(reportsHosts, reportsEmptyStart, losesDisk);
        Set<MoveModel.State> states = model.listReachableStates();
        System.out.println(model + " has " + states.size() + " states");
        assertThat(states).hasSizeGreaterThan(100);
        assertThat(states.stream().filter(model::allowsOutdatedLeader).findFirst())
                .matches(violation -> violation.isEmpty() == expectedSafe);
    }

    @ParameterizedTest
    @CsvSource({
        "RESTORED_DISK, COMPLETE, true",
        "RESTORED_DISK, ANY_DISK_IS_CONTINUOUS, false",
        "DAMAGE_AND_DEMOTION, COMPLETE, true",
        "DAMAGE_AND_DEMOTION, NO_DISCARDED_POSITION, false"
    })
    void continuousReplicaNeedsOnlyAMajority(Scenario scenario, Rule rule, boolean expectedSafe) {
        Exploration exploration = explore(new RaftModel(scenario, rule, 2, MAX_RESTART_COUNT, true));
        System.out.println(rule + " with continuity in " + scenario + " " + exploration);
        assertThat(exploration.violation().isEmpty()).as("%s", exploration).isEqualTo(expectedSafe);
    }

    @ParameterizedTest
    @CsvSource({"COMPLETE, true", "ANY_DISK_IS_CONTINUOUS, false"})
    void onlyContinuousReplicasMayIgnoreTheEntriesThatAPeerLost(Rule rule, boolean expectedSafe) {
        Exploration exploration = explore(new RaftModel(Scenario.DAMAGED_LOG, rule, 2, MAX_RESTART_COUNT, true));
        System.out.println(rule + " with a damaged log " + exploration);
        assertThat(exploration.violation().isEmpty()).as("%s", exploration).isEqualTo(expectedSafe);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, true", "2, 0, false", "3, 2, true", "3, 1, false", "1, 0, false"})
    void damagedReplicaVotesBelowItsDiscardedEntryOnlyIfAllOtherVotersAreUnfenced(
            int voterCount, int unfencedCount, boolean expectedVote) {
        List<NodeAddress> voters = NODES.subList(0, voterCount);
        LogPosition entry = new LogPosition(7, 40);
        ReplicaReport own = new ReplicaReport(
                7, new LogPosition(7, 30), voters, true, new LogPosition(7, 43), entry, false, List.of());
        RecoveryFence fence = RecoveryFence.raise(NODES.getFirst()).withOwnState(own);
        for (int index = 1; index < voterCount; index++) {
            ReplicaReport report = new ReplicaReport(
                    7, entry, voters, false, LogPosition.EMPTY, entry, false, voters, index <= unfencedCount, Map.of());
            fence = fence.withReport(NODES.get(index), report, own);
        }
        assertThat(fence.allowsVote(8, entry)).isEqualTo(expectedVote);
    }

    /** {@code safeTermCount} is the highest number of terms without a violation. Two terms have 3.6 million states. */
    @ParameterizedTest
    @CsvSource({"COMPLETE, 2147483647", "ANY_PEER_IS_UNFENCED, 1", "ANY_QUORUM_SIZE_PROVES, 0"})
    void damagedReplicaMayRelyOnlyOnUnfencedVoters(Rule rule, int safeTermCount) {
        int termCount = Integer.getInteger("model.terms", 1);
        boolean expectedSafe = termCount <= safeTermCount;
        Exploration exploration = explore(new RaftModel(Scenario.DAMAGE_AT_RESTART, rule, termCount, 1, true));
        System.out.println(rule + " with damage at a restart " + exploration);
        assertThat(exploration.violation().isEmpty()).as("%s", exploration).isEqualTo(expectedSafe);
    }

    @Test
    void resumingFromAnIntactMajorityIsSafe() {
        Exploration exploration = explore(new RaftModel(
                Scenario.RESUMED_MAJORITY, Rule.COMPLETE, Integer.getInteger("model.terms", 2), MAX_RESTART_COUNT));
        assertThat(exploration.violation()).isEmpty();
        assertThat(exploration.stateCount()).isGreaterThan(10_000);
    }

    @Test
    void followsTheConfigurationOfTheMostUpToDateLog() {
        ReplicaReport own = new ReplicaReport(0, LogPosition.EMPTY, NODES.subList(0, 3));
        List<NodeAddress> newVoters = List.of(NODES.get(0), NODES.get(1), NODES.get(4));
        ReplicaReport current = new ReplicaReport(7, new LogPosition(7, 40), newVoters);

        RecoveryFence fence = RecoveryFence.raise(NODES.get(0)).withReport(NODES.get(1), current, own);
        assertThat(fence.listAwaitedVoters(own)).containsExactly(NODES.get(4));
        assertThat(fence.allowsAcknowledgement(7)).isFalse();

        fence = fence.withReport(NODES.get(4), current, own);
        assertThat(fence.allowsAcknowledgement(6)).isFalse();
        assertThat(fence.allowsAcknowledgement(7)).isTrue();
        assertThat(fence.allowsCampaign(8)).isFalse();
        assertThat(fence.withOwnState(current).allowsCampaign(8)).isTrue();
    }

    @Test
    void stateWithoutATermStillRaisesTheLogFloor() {
        List<NodeAddress> voters = NODES.subList(0, 3);
        LogPosition staleEntry = new LogPosition(2, 10);
        ReplicaReport stale =
                new ReplicaReport(2, staleEntry, voters, false, LogPosition.EMPTY, staleEntry, false, voters);
        ReplicaReport stateOnly = new ReplicaReport(
                0, LogPosition.EMPTY, List.of(), true, LogPosition.EMPTY, new LogPosition(0, 30), true, voters);

        RecoveryFence fence = RecoveryFence.raise(NODES.get(0))
                .withReport(NODES.get(1), stale, stale)
                .withReport(NODES.get(2), stateOnly, stale);
        assertThat(fence.allowsVote(3, staleEntry)).isFalse();
        assertThat(fence.allowsVote(3, new LogPosition(2, 30))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"8, true", "65544, false"})
    void continuousReplicaWaitsForEveryVoterAfterAResumption(long peerTerm, boolean expectedLifted) {
        List<NodeAddress> voters = NODES.subList(0, 3);
        LogPosition entry = new LogPosition(7, 40);
        ReplicaReport peer = new ReplicaReport(
                peerTerm, entry, voters, false, LogPosition.EMPTY, entry, false, voters, true, Map.of());
        RecoveryFence fence = RecoveryFence.raise(NODES.get(0), true)
                .withReport(NODES.get(1), peer, new ReplicaReport(7, entry, voters));
        assertThat(fence.lifted()).isEqualTo(expectedLifted);
    }

    @ParameterizedTest
    @CsvSource({"true, 30, 40, true", "true, 41, 40, true", "true, 30, 41, false", "false, 30, 40, false"})
    void uncommittedEntriesOfADamagedLogDoNotFenceAContinuousReplica(
            boolean continuous, long remainingIndex, long committedIndex, boolean expectedLifted) {
        List<NodeAddress> voters = NODES.subList(0, 3);
        ReplicaReport intact = new ReplicaReport(7, new LogPosition(7, 40), voters);
        ReplicaReport damaged = new ReplicaReport(
                7,
                new LogPosition(7, remainingIndex),
                voters,
                true,
                new LogPosition(7, 43),
                new LogPosition(7, committedIndex),
                false,
                voters);
        RecoveryFence fence = RecoveryFence.raise(NODES.get(0), continuous)
                .withReport(NODES.get(1), intact, intact)
                .withReport(NODES.get(2), damaged, intact);
        assertThat(fence.lifted()).isEqualTo(expectedLifted);
    }

    @Test
    void replicaThatKnowsNoVotersStaysFenced() {
        ReplicaReport empty = new ReplicaReport(0, LogPosition.EMPTY, List.of());
        RecoveryFence fence = RecoveryFence.raise(NODES.get(0)).withReport(NODES.get(1), empty, empty);
        assertThat(fence.allowsVote(1, LogPosition.EMPTY)).isFalse();
    }
}
