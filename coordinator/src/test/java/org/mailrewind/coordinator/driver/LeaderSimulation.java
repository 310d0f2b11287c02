package org.mailrewind.coordinator.driver;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.NodeDelays;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.Topology;

/** Runs the leader policy on 40 nodes in four zones with 320 shards. A node's address is its index. */
final class LeaderSimulation {
    static final int NODE_COUNT = 40;
    static final int ZONE_COUNT = 4;
    static final int SHARD_COUNT = 320;
    static final NodeDelays HEALTHY = createDelays(1, 1, 4);

    private static final long STEP_MS = LeaderBalancer.PLANNING_INTERVAL_MS;
    private static final long RETURN_DELAY_MS = 3_000;
    /** A new leader's pause in a commit. */
    private static final long HAND_OVER_MS = 250;

    private static final double SINGLE_SHARD_RATE_SHARE = 0.4;
    private static final Topology TOPOLOGY = InitialTopology.create(
            IntStream.range(0, NODE_COUNT)
                    .mapToObj(node -> NodeDescription.newBuilder()
                            .setName("storage" + (node + 1))
                            .setRole(NodeRole.NODE_ROLE_STORAGE)
                            .setRpcAddress(String.valueOf(node))
                            .setZone("zone" + node % ZONE_COUNT)
                            .build())
                    .toList(),
            SHARD_COUNT);

    final Set<Integer> downNodes = new HashSet<>();
    /** The nodes to which every hand-over fails. */
    final Set<Integer> refusingNodes = new HashSet<>();

    IntFunction<NodeDelays> delays = _ -> HEALTHY;
    boolean isUndoRunning;
    /** The time from a leader's receipt of an assignment to its successor's term. */
    long handOverDelayMs;

    long nowMs;
    int handOverCount;
    int verdictCount;

    private final SlowNodeDetector detector = new SlowNodeDetector();
    private final CapacityTracker capacityTracker = new CapacityTracker();
    private final LeaderBalancer balancer = new LeaderBalancer(this::getLeaderShare, 0);
    private final int[] leaders = new int[SHARD_COUNT];
    private final long[] terms = new long[SHARD_COUNT];
    private final long[] leaderSinceMs = new long[SHARD_COUNT];
    private final long[] returnDueMs = new long[SHARD_COUNT];
    private final Map<Integer, Long> uncommittedCounts = new HashMap<>();
    private final Map<Integer, HandOver> delayedHandOvers = new HashMap<>();

    private record HandOver(int successor, long endMs) {}

    LeaderSimulation() {
        Arrays.setAll(leaders, shard -> listReplicas(shard).getFirst());
        Arrays.fill(terms, 1);
        runFor(15_000);
    }

    static NodeDelays createDelays(double roundTripMs, double stalledPercent, double spareCores) {
        return NodeDelays.newBuilder()
                .setRoundTripMs(roundTripMs)
                .setStalledPercent(stalledPercent)
                .setSpareCores(spareCores)
                .build();
    }

    private LeaderShare getLeaderShare(String node) {
        return detector.getLeaderShare(node).min(capacityTracker.getLeaderShare(node));
    }

    private static List<Integer> listReplicas(int shard) {
        return TOPOLOGY.getShards(shard).getReplicasList().stream()
                .map(id -> id - 1)
                .toList();
    }

    int countLeaders(int node) {
        return (int) Arrays.stream(leaders).filter(leader -> leader == node).count();
    }

    /** Returns the leader counts of the nodes that are up. */
    List<Integer> listLeaderCounts() {
        return IntStream.range(0, NODE_COUNT)
                .filter(node -> !downNodes.contains(node))
                .mapToObj(this::countLeaders)
                .toList();
    }

    long getMaxTerm() {
        return Arrays.stream(terms).max().orElseThrow();
    }

    boolean hasPreferredLeaders() {
        return IntStream.range(0, SHARD_COUNT)
                .allMatch(shard -> leaders[shard] == listReplicas(shard).getFirst());
    }

    void runFor(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
            runStep();
        }
    }

    /** Returns the commit's duration. A node of speed 1 commits its 8 shards in 5 s. */
    long runCommit(IntToDoubleFunction speeds) {
        long startMs = nowMs;
        isUndoRunning = true;
        IntStream.range(0, SHARD_COUNT).forEach(shard -> uncommittedCounts.put(shard, 6_250L));
        while (uncommittedCounts.values().stream().anyMatch(count -> count > 0)) {
            for (int node = 0; node < NODE_COUNT; node++) {
                commitMailboxes(node, speeds.applyAsDouble(node) * 10 * STEP_MS);
            }
            runStep();
        }
        uncommittedCounts.clear();
        isUndoRunning = false;
        return nowMs - startMs;
    }

    private void commitMailboxes(int node, double capacity) {
        List<Integer> shards = uncommittedCounts.entrySet().stream()
                .filter(entry -> leaders[entry.getKey()] == node
                        && entry.getValue() > 0
                        && nowMs - leaderSinceMs[entry.getKey()] >= HAND_OVER_MS)
                .map(Map.Entry::getKey)
                .toList();
        long countPerShard = Math.round(capacity * Math.min(SINGLE_SHARD_RATE_SHARE, 1.0 / Math.max(1, shards.size())));
        shards.forEach(shard -> uncommittedCounts.merge(shard, 0L, (count, _) -> Math.max(0, count - countPerShard)));
    }

    private void runStep() {
        nowMs += STEP_MS;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            if (downNodes.contains(leaders[shard])) {
                List<Integer> survivors = new ArrayList<>(listReplicas(shard));
                survivors.removeAll(downNodes);
                startTerm(shard, survivors.getFirst());
            }
        }
        delayedHandOvers.forEach((shard, handOver) -> {
            if (nowMs >= handOver.endMs()) {
                startTerm(shard, handOver.successor());
            }
        });
        delayedHandOvers.values().removeIf(handOver -> nowMs >= handOver.endMs());
        int slowCount = detector.listSlowKeys().size();
        for (int node = (int) (nowMs / STEP_MS % 2); node < NODE_COUNT; node += 2) {
            if (!downNodes.contains(node)) {
                exchangeHeartbeat(node);
            }
        }
        verdictCount += detector.listSlowKeys().size() - slowCount;
        detector.releaseNodes(nowMs);
        capacityTracker.updateShares(isUndoRunning, nowMs);
        balancer.planLeaders(TOPOLOGY, isUndoRunning, uncommittedCounts, nowMs);
    }

    private void exchangeHeartbeat(int node) {
        NodeReport.Builder builder = NodeReport.newBuilder().setDelays(delays.apply(node));
        int[] ledShards = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> leaders[shard] == node)
                .toArray();
        for (int shard : ledShards) {
            builder.addReplicasBuilder()
                    .setGroup(shard)
                    .setLeader(true)
                    .setTerm(terms[shard])
                    .setMembershipSettled(true);
        }
        NodeReport report = builder.build();
        detector.onReport(String.valueOf(node), report, nowMs);
        capacityTracker.onReport(String.valueOf(node), report.getDelays(), nowMs);
        balancer.onReport(String.valueOf(node), report, nowMs);
        Map<Integer, String> assignments = balancer.listAssignments(report);
        for (int shard : ledShards) {
            String assigned = assignments.get(shard);
            int successor = assigned == null ? listReplicas(shard).getFirst() : Integer.parseInt(assigned);
            if (assigned != null || isUndoRunning || downNodes.contains(successor)) {
                returnDueMs[shard] = nowMs + RETURN_DELAY_MS;
            }
            if ((assigned != null || nowMs >= returnDueMs[shard])
                    && successor != node
                    && !downNodes.contains(successor)
                    && !refusingNodes.contains(successor)
                    && !delayedHandOvers.containsKey(shard)) {
                handOverCount++;
                if (handOverDelayMs == 0) {
                    startTerm(shard, successor);
                } else {
                    delayedHandOvers.put(shard, new HandOver(successor, nowMs + handOverDelayMs));
                }
            }
        }
    }

    private void startTerm(int shard, int leader) {
        leaders[shard] = leader;
        terms[shard]++;
        leaderSinceMs[shard] = nowMs;
        returnDueMs[shard] = nowMs + RETURN_DELAY_MS;
    }
}
