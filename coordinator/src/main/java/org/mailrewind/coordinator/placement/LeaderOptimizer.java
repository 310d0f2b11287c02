package org.mailrewind.coordinator.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each shard to one of its candidates at the lowest total cost. This is a minimum-cost flow, solved by cancelling
 * negative cycles, so an initial assignment that is among the cheapest stays unchanged. Nodes are indexes from zero.
 */
public final class LeaderOptimizer {
    /** A node that may lead a shard, and the cost of that apart from the node's load. */
    public record Candidate(int node, long cost) {}

    /** The cost of the nodes' loads. */
    public interface LoadCost {
        /** Returns what a {@code leaderCount}th shard adds to the cost of {@code node}. It must not fall with the count. */
        long computeIncrement(int node, int leaderCount);
    }

    /** Moves {@code shard} from {@code source} to {@code candidate}. An edge from or to the hub has no shard. */
    private record Edge(int source, Candidate candidate, int shard) {}

    private static final int NO_SHARD = -1;

    private final List<List<Candidate>> candidatesByShard;
    private final LoadCost loadCost;
    private final Candidate[] assignment;
    /** The vertex after the nodes. A cycle through it lowers one node's leader count, and raises another's. */
    private final int hub;

    private LeaderOptimizer(List<List<Candidate>> candidatesByShard, int nodeCount, LoadCost loadCost) {
        this.candidatesByShard = candidatesByShard;
        this.loadCost = loadCost;
        assignment = candidatesByShard.stream().map(List::getFirst).toArray(Candidate[]::new);
        hub = nodeCount;
    }

    /** Returns the node of each shard. The initial assignment is each shard's first candidate. */
    public static int[] assignLeaders(List<List<Candidate>> candidatesByShard, int nodeCount, LoadCost loadCost) {
        LeaderOptimizer optimizer = new LeaderOptimizer(candidatesByShard, nodeCount, loadCost);
        for (List<Edge> cycle = optimizer.findNegativeCycle();
                !cycle.isEmpty();
                cycle = optimizer.findNegativeCycle()) {
            cycle.stream().filter(edge -> edge.shard() != NO_SHARD).forEach(optimizer::moveShard);
        }
        return Arrays.stream(optimizer.assignment).mapToInt(Candidate::node).toArray();
    }

    private void moveShard(Edge edge) {
        assignment[edge.shard()] = edge.candidate();
    }

    private List<Edge> listEdges() {
        List<Edge> edges = new ArrayList<>();
        int[] leaderCounts = new int[hub];
        for (int shard = 0; shard < assignment.length; shard++) {
            int source = assignment[shard].node();
            leaderCounts[source]++;
            for (Candidate candidate : candidatesByShard.get(shard)) {
                if (candidate.node() != source) {
                    edges.add(new Edge(source, candidate, shard));
                }
            }
        }
        for (int node = 0; node < hub; node++) {
            int count = leaderCounts[node];
            edges.add(new Edge(node, new Candidate(hub, loadCost.computeIncrement(node, count + 1)), NO_SHARD));
            if (count > 0) {
                edges.add(new Edge(hub, new Candidate(node, -loadCost.computeIncrement(node, count)), NO_SHARD));
            }
        }
        return edges;
    }

    /** Runs Bellman-Ford from all vertices, in which any cycle of predecessors is negative. */
    private List<Edge> findNegativeCycle() {
        List<Edge> edges = listEdges();
        long[] distances = new long[hub + 1];
        @Nullable Edge[] predecessors = new Edge[hub + 1];
        List<Edge> cycle = List.of();
        for (boolean changed = true; changed && cycle.isEmpty(); ) {
            changed = false;
            for (Edge edge : edges) {
                long savedCost = edge.shard() == NO_SHARD ? 0 : assignment[edge.shard()].cost();
                long distance = distances[edge.source()] + edge.candidate().cost() - savedCost;
                int destination = edge.candidate().node();
                if (distance < distances[destination]) {
                    distances[destination] = distance;
                    predecessors[destination] = edge;
                    changed = true;
                }
            }
            cycle = findCycle(predecessors);
        }
        return cycle;
    }

    private static List<Edge> findCycle(@Nullable Edge[] predecessors) {
        boolean[] visited = new boolean[predecessors.length];
        for (int start = 0; start < predecessors.length; start++) {
            List<Edge> path = new ArrayList<>();
            int vertex = start;
            for (Edge edge = predecessors[vertex]; edge != null && !visited[vertex]; edge = predecessors[vertex]) {
                visited[vertex] = true;
                path.add(edge);
                vertex = edge.source();
            }
            for (int index = 0; index < path.size(); index++) {
                if (path.get(index).candidate().node() == vertex) {
                    return path.subList(index, path.size());
                }
            }
        }
        return List.of();
    }
}
