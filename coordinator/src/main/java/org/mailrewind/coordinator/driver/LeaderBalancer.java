package org.mailrewind.coordinator.driver;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.mailrewind.coordinator.placement.LeaderOptimizer;
import org.mailrewind.coordinator.placement.LeaderOptimizer.Candidate;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.Topology;

/**
 * Assigns each shard's leadership: to its preferred leader, unless nodes are down, slow or late in a commit
 * (journal/design/leader-balancing.md). Nothing is logged, and the leaders hand over by themselves. Nodes are identified
 * by their RPC address. Not thread-safe.
 */
final class LeaderBalancer {
    static final long PLANNING_INTERVAL_MS = 250;

    /** Three heartbeats. A new leader listens as long before it plans, and an undo does not wait longer for a node. */
    private static final long SILENCE_TIMEOUT_MS = 1_500;
    /** Covers the time between an undo's steps. */
    private static final long UNDO_HOLD_MS = 3_000;
    /** For this long after an election, a hand-over costs an undo little work. */
    private static final long NEW_LEADER_MS = 5_000;

    private static final long HAND_OVER_TIMEOUT_MS = 2_500;
    private static final long FIRST_EXCLUSION_MS = 2_000;
    private static final long MIN_REPEATED_LEADERSHIP_MS = 60_000;
    private static final int MAX_DOUBLINGS = 6;

    // Two equal nodes whose leader counts differ by 2 are worth LOAD_COST, which pays for two moves.
    private static final long LOAD_COST = 8;
    private static final long REDUCED_LOAD_COST = 20;
    private static final long UNPREFERRED_COST = 2;
    private static final long MOVE_COST = 1;
    private static final long NEW_LEADER_MOVE_COST = 3;
    private static final long UNDO_MOVE_COST = 10_000;
    private static final long EVACUATION_COST = 1_000_000;

    private record Heartbeat(NodeReport report, long receivedMs) {}

    private record Exclusion(int failureCount, long endMs) {}

    private static final class Shard {
        /** The successors that have not taken over in this term. */
        final Map<String, Exclusion> exclusions = new HashMap<>();

        ReplicaReport leaderReport = ReplicaReport.getDefaultInstance();
        String leader = "";
        String assignedLeader = "";
        /** If false, the leader returns the shard to its preferred leader at its own pace. */
        boolean isAssignmentSent;

        /** It has no known leader or changes its members, and counts for its preferred leader meanwhile. */
        boolean isFixed;

        long assignedMs;
        long newLeaderEndMs = Long.MIN_VALUE;
        long leaderSinceMs;
        /** The evacuations since an undo last began to run. */
        int undoEvacuationCount;

        boolean isMoving() {
            return !assignedLeader.equals(leader);
        }

        void assignLeader(String node, long nowMs) {
            assignedMs = node.equals(assignedLeader) && isAssignmentSent ? assignedMs : nowMs;
            assignedLeader = node;
        }
    }

    private final Function<String, LeaderShare> shares;
    private final long startedMs;
    private final Map<String, Heartbeat> heartbeats = new HashMap<>();
    private final Map<Integer, Shard> shards = new HashMap<>();
    private CommitBalancer commitBalancer = new CommitBalancer();
    private Topology topology = Topology.getDefaultInstance();
    private List<Node> nodes = List.of();
    private List<List<String>> replicasByShard = List.of();
    private final Map<String, Integer> nodeIndexes = new HashMap<>();
    private long undoEndMs = Long.MIN_VALUE;

    LeaderBalancer(Function<String, LeaderShare> shares, long nowMs) {
        this.shares = shares;
        startedMs = nowMs;
    }

    void onReport(String node, NodeReport report, long nowMs) {
        heartbeats.put(node, new Heartbeat(report, nowMs));
        for (ReplicaReport replica : report.getReplicasList()) {
            if (replica.getLeader() && replica.getGroup() != Topologies.COORDINATOR_GROUP) {
                Shard shard = getShard(replica.getGroup());
                if (replica.getTerm() > shard.leaderReport.getTerm()) {
                    startTerm(shard, node, nowMs);
                }
                if (replica.getTerm() >= shard.leaderReport.getTerm()) {
                    shard.leaderReport = replica;
                }
            }
        }
    }

    private void startTerm(Shard shard, String leader, long nowMs) {
        // An excluded successor has finished its hand-over after the timeout.
        boolean isHandOver =
                (shard.isMoving() && leader.equals(shard.assignedLeader)) || shard.exclusions.containsKey(leader);
        if (isHandOver && shares.apply(shard.leader) == LeaderShare.NONE) {
            shard.undoEvacuationCount++;
        }
        shard.newLeaderEndMs = isHandOver ? nowMs : nowMs + NEW_LEADER_MS;
        shard.leaderSinceMs = nowMs;
        shard.leader = leader;
        shard.assignedLeader = leader;
        shard.isAssignmentSent = false;
        shard.exclusions.clear();
    }

    /** Returns {@code HeartbeatResponse.assigned_leaders} for the sender of {@code report}. */
    Map<Integer, String> listAssignments(NodeReport report) {
        Map<Integer, String> assignments = new HashMap<>();
        for (ReplicaReport replica : report.getReplicasList()) {
            Shard shard = shards.get(replica.getGroup());
            if (replica.getLeader()
                    && shard != null
                    && shard.isAssignmentSent
                    && shard.leaderReport.getTerm() == replica.getTerm()) {
                assignments.put(replica.getGroup(), shard.assignedLeader);
            }
        }
        return assignments;
    }

    /**
     * Updates the assignments. Call it once per {@link #PLANNING_INTERVAL_MS}.
     *
     * @param uncommittedCounts the mailboxes that the running commits have left on each shard that has reported
     */
    void planLeaders(Topology latest, boolean isUndoRunning, Map<Integer, Long> uncommittedCounts, long nowMs) {
        undoEndMs = isUndoRunning ? nowMs + UNDO_HOLD_MS : undoEndMs;
        if (nowMs - startedMs < SILENCE_TIMEOUT_MS) {
            return;
        }
        indexTopology(latest);
        List<List<Candidate>> candidates = IntStream.range(0, replicasByShard.size())
                .mapToObj(number -> listCandidates(number, nowMs))
                .toList();
        List<LeaderShare> nodeShares =
                nodes.stream().map(node -> shares.apply(getAddress(node))).toList();
        int[] leaders = LeaderOptimizer.assignLeaders(
                candidates, nodes.size(), (node, count) -> computeLoadIncrement(nodeShares.get(node), count));
        List<String> assignedLeaders = new ArrayList<>(IntStream.of(leaders)
                .mapToObj(nodes::get)
                .map(LeaderBalancer::getAddress)
                .toList());
        if (uncommittedCounts.isEmpty()) {
            commitBalancer = new CommitBalancer();
        } else {
            commitBalancer
                    .planMoves(describeCommits(uncommittedCounts, candidates, assignedLeaders), nowMs)
                    .forEach(assignedLeaders::set);
        }
        for (int number = 0; number < leaders.length; number++) {
            Shard shard = getShard(number);
            String assignedLeader = assignedLeaders.get(number);
            shard.assignLeader(assignedLeader, nowMs);
            boolean isUrgent = nowMs < undoEndMs || !hasFullShare(shard.leader) || !hasFullShare(assignedLeader);
            shard.isAssignmentSent = !shard.isFixed && (isUrgent || !assignedLeader.equals(getPreferredLeader(number)));
        }
    }

    private void indexTopology(Topology latest) {
        if (latest.getEpoch() == topology.getEpoch()) {
            return;
        }
        topology = latest;
        nodes = Topologies.listStorageNodes(latest);
        nodeIndexes.clear();
        Map<Integer, String> addresses = new HashMap<>();
        for (Node node : nodes) {
            nodeIndexes.put(getAddress(node), addresses.size());
            addresses.put(node.getId(), getAddress(node));
        }
        replicasByShard = latest.getShardsList().stream()
                .map(placement -> placement.getReplicasList().stream()
                        .map(id -> requireNonNull(addresses.get(id)))
                        .toList())
                .toList();
        heartbeats.keySet().retainAll(nodeIndexes.keySet());
    }

    /** A node with a reduced share keeps a single shard, since a hot one would otherwise reduce each leader in turn. */
    private static long computeLoadIncrement(LeaderShare share, int leaderCount) {
        return switch (share) {
            case FULL -> LOAD_COST * (leaderCount - 1);
            case REDUCED -> REDUCED_LOAD_COST * (leaderCount - 1);
            case NONE -> EVACUATION_COST + LOAD_COST * (leaderCount - 1);
        };
    }

    /** The first candidate is the previous assignment, if that is still possible. */
    private List<Candidate> listCandidates(int number, long nowMs) {
        Shard shard = getShard(number);
        String preferredLeader = getPreferredLeader(number);
        shard.undoEvacuationCount = nowMs < undoEndMs ? shard.undoEvacuationCount : 0;
        // A hand-over would restart the download of a new replica.
        boolean isSettled = shard.leaderReport.getMembershipSettled() || shares.apply(shard.leader) == LeaderShare.NONE;
        if (!isSettled || !nodeIndexes.containsKey(shard.leader)) {
            shard.isFixed = true;
            return List.of(new Candidate(getIndex(preferredLeader), 0));
        }
        shard.isFixed = false;
        if (shard.isMoving() && shard.isAssignmentSent && nowMs - shard.assignedMs >= HAND_OVER_TIMEOUT_MS) {
            Exclusion previous = shard.exclusions.getOrDefault(shard.assignedLeader, new Exclusion(0, 0));
            long endMs = nowMs + (FIRST_EXCLUSION_MS << Math.min(previous.failureCount(), MAX_DOUBLINGS));
            shard.exclusions.put(shard.assignedLeader, new Exclusion(previous.failureCount() + 1, endMs));
        }
        List<String> candidates = new ArrayList<>(List.of(shard.leader));
        if (isReporting(shard.leader, nowMs) && !isHeld(shard, nowMs)) {
            replicasByShard.get(number).stream()
                    .filter(node -> !node.equals(shard.leader) && canTakeOver(node, shard, nowMs))
                    .forEach(candidates::add);
        }
        candidates.sort(Comparator.comparing(node -> !node.equals(shard.assignedLeader)));
        return candidates.stream()
                .map(node -> new Candidate(getIndex(node), computeCost(shard, node, preferredLeader, nowMs)))
                .toList();
    }

    /**
     * An undo's work can make each leader slow in turn. So a shard that has been evacuated during an undo stays with its
     * leader for a time that doubles.
     */
    private static boolean isHeld(Shard shard, long nowMs) {
        return shard.undoEvacuationCount > 0
                && nowMs - shard.leaderSinceMs
                        < MIN_REPEATED_LEADERSHIP_MS << Math.min(shard.undoEvacuationCount - 1, MAX_DOUBLINGS);
    }

    private boolean canTakeOver(String node, Shard shard, long nowMs) {
        Exclusion exclusion = shard.exclusions.get(node);
        return isReporting(node, nowMs)
                && requireNonNull(heartbeats.get(node))
                        .report()
                        .getDiskShortage()
                        .isEmpty()
                && shares.apply(node) != LeaderShare.NONE
                && (exclusion == null || nowMs >= exclusion.endMs());
    }

    private boolean isReporting(String node, long nowMs) {
        Heartbeat heartbeat = heartbeats.get(node);
        return heartbeat != null
                && nowMs - heartbeat.receivedMs()
                        < (nowMs < undoEndMs ? SILENCE_TIMEOUT_MS : NodeMonitor.DOWN_TIMEOUT_MS);
    }

    private long computeCost(Shard shard, String node, String preferredLeader, long nowMs) {
        boolean isMove = !node.equals(shard.leader);
        if (nowMs >= undoEndMs) {
            return (isMove ? MOVE_COST : 0) + (node.equals(preferredLeader) ? 0 : UNPREFERRED_COST);
        }
        boolean hasNewLeader = nowMs < shard.newLeaderEndMs && !shard.leader.equals(preferredLeader);
        return !isMove ? 0 : hasNewLeader ? NEW_LEADER_MOVE_COST : UNDO_MOVE_COST;
    }

    private List<CommitBalancer.ShardCommit> describeCommits(
            Map<Integer, Long> uncommittedCounts, List<List<Candidate>> candidates, List<String> assignedLeaders) {
        List<CommitBalancer.ShardCommit> commits = new ArrayList<>();
        uncommittedCounts.forEach((number, uncommittedCount) -> {
            Shard shard = getShard(number);
            String leader = assignedLeaders.get(number);
            List<String> successors = candidates.get(number).stream()
                    .map(candidate -> getAddress(nodes.get(candidate.node())))
                    .filter(node -> leader.equals(shard.leader) && !node.equals(leader))
                    .toList();
            commits.add(new CommitBalancer.ShardCommit(number, leader, successors, uncommittedCount));
        });
        return commits;
    }

    private boolean hasFullShare(String node) {
        return shares.apply(node) == LeaderShare.FULL;
    }

    private Shard getShard(int number) {
        return shards.computeIfAbsent(number, _ -> new Shard());
    }

    private String getPreferredLeader(int number) {
        return replicasByShard.get(number).getFirst();
    }

    private int getIndex(String node) {
        return requireNonNull(nodeIndexes.get(node));
    }

    private static String getAddress(Node node) {
        return node.getDescription().getRpcAddress();
    }
}
