package org.mailrewind.coordinator.driver;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves shards, during a commit, from nodes that would finish far later than their peers. It judges by the measured
 * progress, whatever delays a node, and moves each shard at most once. Not thread-safe.
 */
final class CommitBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(CommitBalancer.class);

    /** Rates are averaged over this time, or over a quarter of the commit so far. Nothing moves before it has passed. */
    private static final long MIN_AVERAGING_MS = 1_000;
    /** From the decision until the successor commits at its full rate. */
    private static final double HAND_OVER_MS = 750;
    /** A successor may repeat part of the replay. */
    private static final double MOVED_WORK_FACTOR = 1.25;
    /** One thread applies a shard's cutovers, so a single shard reaches only this share of its node's rate. */
    private static final double SINGLE_SHARD_RATE_SHARE = 0.4;
    /** A node that has led no shard, as after its restart, is assumed to reach this share of the median rate. */
    private static final double UNMEASURED_RATE_SHARE = 0.5;
    /** A node is late if it needs this many times as long as the median node, and as the successor would. */
    private static final double MIN_DELAY_FACTOR = 1.25;
    /** The last mailboxes may be large ones, whose work a hand-over would discard. */
    private static final long MIN_MOVED_MAILBOX_COUNT = 256;

    /** Each move pauses its shard's clients, and erratic rates make most nodes look late in turn. */
    private static final int SHARDS_PER_MOVE = 6;

    private static final int MIN_MOVE_LIMIT = 8;

    /** @param successors the nodes that could take over now */
    record ShardCommit(int shard, String leader, List<String> successors, long uncommittedCount) {}

    private record Move(ShardCommit commit, NodeState destination, double destinationMs, double longerMs) {}

    /** Rates are in mailboxes per millisecond. */
    private static final class NodeState {
        final String address;
        final List<ShardCommit> movableShards = new ArrayList<>();
        long newlyCommittedCount;
        long uncommittedCount;
        double rate;
        double peakRate;
        boolean isDestination;

        NodeState(String address) {
            this.address = address;
        }

        /** A destination's own rate has decayed while it was idle. */
        double estimateRemainingMs() {
            double expectedRate = isDestination ? Math.max(rate, SINGLE_SHARD_RATE_SHARE * peakRate) : rate;
            return uncommittedCount == 0 ? 0 : uncommittedCount / expectedRate;
        }
    }

    private final Map<String, NodeState> nodes = new TreeMap<>();
    private final Map<Integer, Long> uncommittedCounts = new HashMap<>();
    private final Map<Integer, String> destinationsByShard = new HashMap<>();
    private long lastUpdateMs;
    /** The time since the first progress. */
    private long elapsedMs;

    /** Returns the destinations of the shards that are to move, including those of earlier calls that have yet to. */
    Map<Integer, String> planMoves(List<ShardCommit> commits, long nowMs) {
        Map<Integer, String> moves = new HashMap<>();
        for (NodeState node : nodes.values()) {
            node.movableShards.clear();
            node.uncommittedCount = 0;
        }
        commits.forEach(commit -> recordCommit(commit, moves));
        updateRates(nowMs);
        if (elapsedMs < MIN_AVERAGING_MS) {
            return moves;
        }
        double lateMs = MIN_DELAY_FACTOR * computeMedian(NodeState::estimateRemainingMs) + HAND_OVER_MS;
        double assumedRate = UNMEASURED_RATE_SHARE * computeMedian(node -> node.peakRate);
        nodes.values().stream()
                .filter(node -> node.peakRate == 0 && node.uncommittedCount == 0)
                .forEach(node -> node.peakRate = assumedRate);
        // A node without any progress is frozen or about to be replaced, which an election handles.
        List<NodeState> sources = new ArrayList<>(
                nodes.values().stream().filter(node -> node.rate > 0).toList());
        int maxMoveCount = Math.max(MIN_MOVE_LIMIT, commits.size() / SHARDS_PER_MOVE);
        while (!sources.isEmpty() && destinationsByShard.size() < maxMoveCount) {
            NodeState source = Collections.max(sources, Comparator.comparingDouble(NodeState::estimateRemainingMs));
            if (source.estimateRemainingMs() <= lateMs) {
                break;
            }
            findBestMove(source).ifPresentOrElse(move -> startMove(source, move, moves), () -> sources.remove(source));
        }
        return moves;
    }

    private double computeMedian(ToDoubleFunction<NodeState> getter) {
        double[] values = nodes.values().stream().mapToDouble(getter).sorted().toArray();
        return values[(values.length - 1) / 2];
    }

    private void recordCommit(ShardCommit commit, Map<Integer, String> moves) {
        commit.successors().forEach(this::getNode);
        NodeState leader = getNode(commit.leader());
        Long previousCount = uncommittedCounts.put(commit.shard(), commit.uncommittedCount());
        leader.newlyCommittedCount +=
                previousCount == null ? 0 : Math.max(0, previousCount - commit.uncommittedCount());
        String destination = destinationsByShard.get(commit.shard());
        if (destination != null
                && commit.uncommittedCount() > 0
                && commit.successors().contains(destination)) {
            moves.put(commit.shard(), destination);
            getNode(destination).uncommittedCount += commit.uncommittedCount();
            return;
        }
        leader.uncommittedCount += commit.uncommittedCount();
        // A hand-over that has timed out can still succeed, so no other successor is tried.
        if (destination == null && commit.uncommittedCount() >= MIN_MOVED_MAILBOX_COUNT) {
            leader.movableShards.add(commit);
        }
    }

    private void updateRates(long nowMs) {
        long intervalMs = Math.max(1, nowMs - lastUpdateMs);
        lastUpdateMs = nowMs;
        if (elapsedMs == 0 && nodes.values().stream().allMatch(node -> node.newlyCommittedCount == 0)) {
            return;
        }
        elapsedMs += intervalMs;
        double gain = Math.min(1, (double) intervalMs / Math.min(elapsedMs, Math.max(MIN_AVERAGING_MS, elapsedMs / 4)));
        for (NodeState node : nodes.values()) {
            node.rate += gain * ((double) node.newlyCommittedCount / intervalMs - node.rate);
            node.peakRate = elapsedMs <= MIN_AVERAGING_MS ? node.rate : Math.max(node.peakRate, node.rate);
            node.newlyCommittedCount = 0;
        }
    }

    private Optional<Move> findBestMove(NodeState source) {
        return source.movableShards.stream()
                .flatMap(commit -> commit.successors().stream()
                        .map(this::getNode)
                        .filter(destination -> destination.peakRate > 0)
                        .map(destination -> estimateMove(source, commit, destination)))
                .filter(move -> MIN_DELAY_FACTOR * move.destinationMs() < source.estimateRemainingMs())
                .min(Comparator.comparingDouble(Move::longerMs).thenComparingDouble(Move::destinationMs));
    }

    private static Move estimateMove(NodeState source, ShardCommit commit, NodeState destination) {
        double workMs = MOVED_WORK_FACTOR * commit.uncommittedCount() / destination.peakRate;
        double destinationMs =
                Math.max(destination.estimateRemainingMs() + workMs, HAND_OVER_MS + workMs / SINGLE_SHARD_RATE_SHARE);
        double sourceMs = (source.uncommittedCount - commit.uncommittedCount()) / source.rate;
        return new Move(commit, destination, destinationMs, Math.max(sourceMs, destinationMs));
    }

    private void startMove(NodeState source, Move move, Map<Integer, String> moves) {
        ShardCommit commit = move.commit();
        NodeState destination = move.destination();
        LOG.info(
                "Moving the commit of shard {} from {}, which would need {} ms, to {}, which should need {} ms",
                commit.shard(),
                source.address,
                Math.round(source.estimateRemainingMs()),
                destination.address,
                Math.round(move.destinationMs()));
        source.movableShards.remove(commit);
        source.uncommittedCount -= commit.uncommittedCount();
        destination.uncommittedCount += Math.round(MOVED_WORK_FACTOR * commit.uncommittedCount());
        destination.isDestination = true;
        destinationsByShard.put(commit.shard(), destination.address);
        moves.put(commit.shard(), destination.address);
    }

    private NodeState getNode(String address) {
        return nodes.computeIfAbsent(address, NodeState::new);
    }
}
