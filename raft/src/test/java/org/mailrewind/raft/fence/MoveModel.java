package org.mailrewind.raft.fence;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.mailrewind.rpc.NodeAddress;

/**
 * A group that moves from nodes 0, 1, 2 to 3, 4, 5, after which its former replicas are deleted and created again. Any
 * replica may lag. In each reachable state all nodes restart, and the production {@link RecoveryFence} gets any reports in
 * any order. No node that lacks a committed entry may then be able to win the votes of its own configuration.
 *
 * @param reportsHosts whether reports carry the placement's hosts
 * @param reportsEmptyStart whether reports say that their replica started empty
 * @param losesDisk whether one disk may also go back to any earlier log, or to none
 */
record MoveModel(boolean reportsHosts, boolean reportsEmptyStart, boolean losesDisk) {
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 6)
            .mapToObj(port -> new NodeAddress("node", port))
            .toList();
    /** The voters as of each entry. The last entry is a command. */
    private static final List<List<Integer>> LOG = List.of(
            List.of(0, 1, 2),
            List.of(0, 1, 2, 3),
            List.of(1, 2, 3),
            List.of(1, 2, 3, 4),
            List.of(2, 3, 4),
            List.of(2, 3, 4, 5),
            List.of(3, 4, 5),
            List.of(3, 4, 5));

    private static final int MOVED_INDEX = 7;
    private static final long TERM = 1;

    /** {@code lastIndexes} has one element per node; 0 is an empty replica. */
    record State(List<Integer> lastIndexes, int commitIndex, Set<Integer> recreatedIds, boolean diskLost) {
        State withLastIndex(int id, int index) {
            List<Integer> indexes = new ArrayList<>(lastIndexes);
            indexes.set(id, index);
            return new State(List.copyOf(indexes), commitIndex, recreatedIds, diskLost);
        }
    }

    private static <T> Set<T> collectReachable(T initial, Function<T, List<T>> successors) {
        Set<T> visited = new HashSet<>(Set.of(initial));
        for (Queue<T> frontier = new ArrayDeque<>(visited); !frontier.isEmpty(); ) {
            successors.apply(frontier.remove()).stream().filter(visited::add).forEach(frontier::add);
        }
        return visited;
    }

    private static boolean hasMajority(List<Integer> voters, Predicate<Integer> agrees) {
        return voters.stream().filter(agrees).count() > voters.size() / 2;
    }

    Set<State> listReachableStates() {
        return collectReachable(new State(List.of(1, 1, 1, 0, 0, 0), 1, Set.of(), false), this::listSuccessors);
    }

    private List<State> listSuccessors(State state) {
        List<State> successors = new ArrayList<>();
        if (state.diskLost()) {
            return successors;
        }
        List<Integer> indexes = state.lastIndexes();
        int nextIndex = Math.min(state.commitIndex() + 1, LOG.size());
        List<Integer> voters = LOG.get(nextIndex - 1);
        voters.forEach(id -> successors.add(state.withLastIndex(id, nextIndex)));
        if (hasMajority(voters, id -> indexes.get(id) == nextIndex)) {
            successors.add(new State(indexes, nextIndex, state.recreatedIds(), false));
        }
        // A former replica is deleted only after all members have reached the new configuration.
        boolean settled = LOG.getLast().stream().allMatch(id -> indexes.get(id) >= MOVED_INDEX);
        for (int id = 0; id < NODES.size(); id++) {
            if (settled && !LOG.getLast().contains(id)) {
                Set<Integer> recreatedIds = new HashSet<>(state.recreatedIds());
                recreatedIds.add(id);
                successors.add(
                        new State(indexes, state.commitIndex(), Set.copyOf(recreatedIds), false).withLastIndex(id, 0));
            }
            for (int index = 0; losesDisk && index < indexes.get(id); index++) {
                successors.add(
                        new State(indexes, state.commitIndex(), state.recreatedIds(), true).withLastIndex(id, index));
            }
        }
        return successors;
    }

    boolean allowsOutdatedLeader(State state) {
        return IntStream.range(0, NODES.size()).anyMatch(id -> isOutdatedAndElectable(state, id));
    }

    private boolean isOutdatedAndElectable(State state, int candidateId) {
        int lastIndex = state.lastIndexes().get(candidateId);
        if (lastIndex == 0 || lastIndex >= state.commitIndex()) {
            return false;
        }
        List<Integer> voters = LOG.get(lastIndex - 1);
        Predicate<Integer> logAllowsVote = id -> state.lastIndexes().get(id) <= lastIndex;
        LogPosition lastEntry = new LogPosition(TERM, lastIndex);
        return hasMajority(voters, logAllowsVote)
                && canReachFence(state, candidateId, fence -> fence.allowsCampaign(TERM + 1))
                && hasMajority(
                        voters,
                        logAllowsVote.and(
                                id -> canReachFence(state, id, fence -> fence.allowsVote(TERM + 1, lastEntry))));
    }

    private boolean canReachFence(State state, int id, Predicate<RecoveryFence> condition) {
        List<ReplicaReport> reports = IntStream.range(0, NODES.size())
                .mapToObj(peer -> createReport(state, peer))
                .toList();
        return collectReachable(
                        RecoveryFence.raise(NODES.get(id)),
                        fence -> IntStream.range(0, NODES.size())
                                .filter(peer -> peer != id && !fence.reports().containsKey(NODES.get(peer)))
                                .mapToObj(peer -> fence.withReport(NODES.get(peer), reports.get(peer), reports.get(id)))
                                .toList())
                .stream()
                .anyMatch(condition);
    }

    private ReplicaReport createReport(State state, int id) {
        int lastIndex = state.lastIndexes().get(id);
        if (lastIndex > 0) {
            // Every replica has applied a command before the move.
            return new ReplicaReport(
                    TERM,
                    new LogPosition(TERM, lastIndex),
                    LOG.get(lastIndex - 1).stream().map(NODES::get).toList(),
                    false,
                    LogPosition.EMPTY,
                    new LogPosition(TERM, 1),
                    false,
                    List.of());
        }
        List<NodeAddress> hosts = IntStream.range(0, NODES.size())
                .filter(host -> state.recreatedIds().isEmpty()
                        || host == id
                        || LOG.getLast().contains(host))
                .mapToObj(NODES::get)
                .toList();
        return new ReplicaReport(
                0,
                LogPosition.EMPTY,
                List.of(),
                true,
                LogPosition.EMPTY,
                LogPosition.EMPTY,
                reportsEmptyStart,
                reportsHosts ? hosts : List.of());
    }
}
