package org.mailrewind.coordinator.driver;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.mailrewind.coordinator.proto.NodeDelays;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Slowness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the nodes of one role against each other, so a load that delays all of them marks none
 * (journal/design/slow-nodes.md). A node is slow after repeated outliers, and recovers after a probation without them, which
 * doubles with each episode. Where many nodes are slow in turn, as on shared hosts, a verdict needs more evidence. Not
 * thread-safe.
 */
final class SlowNodeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

    /** A single pause, however long, affects at most two reports. */
    private static final int MIN_OUTLIER_COUNT = 4;

    private static final long OUTLIER_WINDOW_MS = 10_000;
    private static final long FIRST_PROBATION_MS = 10_000;
    private static final int MAX_PROBATION_DOUBLINGS = 5;
    /** After this long without an episode, a node's next one counts as its first. */
    private static final long EPISODE_MEMORY_MS = 900_000;

    /** The evidence for a verdict if one other node has had a recent episode. It doubles with each further node. */
    private static final int FIRST_REQUIRED_EVIDENCE = 8;

    private static final int MAX_EVIDENCE_DOUBLINGS = 7;
    private static final double MAX_EVIDENCE_PER_REPORT = 64;
    private static final double EVIDENCE_DECAY = 0.9;
    /** The hand-overs of a reduced share have ended by then. */
    private static final long REDUCTION_DELAY_MS = 1_500;

    /** @param ratio the value divided by the limit for its signal */
    private record Outlier(Signal signal, String cause, double ratio) {}

    private enum Signal {
        // First, because a stalled process also measures long round trips and syncs.
        CPU(NodeDelays::getStalledPercent, 2, 15, "it is paused or waits for a CPU %d%% of the time, against %d%%"),
        NETWORK(NodeDelays::getRoundTripMs, 3, 15, "its network round trip takes %d ms, against %d ms"),
        DISK(NodeDelays::getLogSyncMs, 3, 15, "a sync of its disk takes %d ms, against %d ms"),
        READ(NodeDelays::getReadMs, 3, 15, "a read from its disk takes %d ms, against %d ms");

        @SuppressWarnings("ImmutableEnumChecker") // The getters have no state.
        private final ToDoubleFunction<NodeDelays> getter;

        private final double factor;
        private final double margin;
        private final String format;

        /** A value is an outlier above {@code factor} times the other nodes' median, plus {@code margin}. */
        Signal(ToDoubleFunction<NodeDelays> getter, double factor, double margin, String format) {
            this.getter = getter;
            this.factor = factor;
            this.margin = margin;
            this.format = format;
        }
    }

    private static final class NodeState {
        final String key;
        final Map<Signal, Deque<Long>> outlierTimesMs = new EnumMap<>(Signal.class);
        NodeReport report = NodeReport.getDefaultInstance();
        long reportedMs;
        long probationEndMs;
        int episodeCount;
        String cause = "";
        long causeMs;
        long episodeStartMs;
        /** Rises by the squared ratio of each report's largest outlier, and decays with each other report. */
        double evidence;

        LeaderShare share = LeaderShare.NONE;

        NodeState(String key) {
            this.key = key;
        }

        boolean isComparable(long nowMs) {
            return report.hasDelays() && nowMs - reportedMs < NodeMonitor.DOWN_TIMEOUT_MS;
        }

        /** Returns the number of recent outliers of {@code signal}, including the new one. */
        int addOutlier(Signal signal, long nowMs) {
            Deque<Long> timesMs = outlierTimesMs.computeIfAbsent(signal, _ -> new ArrayDeque<>());
            timesMs.removeIf(timeMs -> nowMs - timeMs >= OUTLIER_WINDOW_MS);
            timesMs.add(nowMs);
            return timesMs.size();
        }

        void restartProbation(long nowMs) {
            probationEndMs = nowMs + (FIRST_PROBATION_MS << Math.clamp(episodeCount - 1L, 0, MAX_PROBATION_DOUBLINGS));
        }
    }

    private final Map<String, NodeState> nodes = new TreeMap<>();
    private final Map<String, NodeState> slowNodes = new TreeMap<>();

    void onReport(String key, NodeReport report, long nowMs) {
        boolean known = nodes.containsKey(key);
        NodeState node = nodes.computeIfAbsent(key, NodeState::new);
        node.report = report;
        node.reportedMs = nowMs;
        if (!known && report.hasSlowness()) {
            // The verdict of the coordinator's previous leader.
            node.cause = report.getSlowness().getCause();
            node.causeMs = nowMs - 1000 * report.getSlowness().getCauseAgeSeconds();
            startEpisode(node, report.getSlowness().getEpisodeCount(), nowMs);
        }
        List<Outlier> outliers = Arrays.stream(Signal.values())
                .flatMap(signal -> findOutlier(node, signal, nowMs).stream())
                .toList();
        if (outliers.isEmpty()) {
            node.evidence = EVIDENCE_DECAY * node.evidence;
            return;
        }
        double ratio = outliers.stream().mapToDouble(Outlier::ratio).max().orElseThrow();
        node.evidence = Math.min(
                node.evidence + Math.min(ratio * ratio, MAX_EVIDENCE_PER_REPORT),
                FIRST_REQUIRED_EVIDENCE << MAX_EVIDENCE_DOUBLINGS);
        // The first signal explains the later ones: a node without CPU time also syncs slowly.
        node.cause = outliers.getFirst().cause();
        node.causeMs = nowMs;
        outliers.forEach(outlier ->
                onOutlier(node, outliers.getFirst().signal(), node.addOutlier(outlier.signal(), nowMs), nowMs));
    }

    /** Ends the episodes of nodes that have recovered or are down, and those that the remaining nodes cannot cover. */
    void releaseNodes(long nowMs) {
        List<NodeState> stillSlow = slowNodes.values().stream()
                .filter(node -> node.isComparable(nowMs) && nowMs < node.probationEndMs)
                .sorted(Comparator.comparingLong(node -> -node.probationEndMs))
                .limit(computeMaxSlowCount(nowMs))
                .toList();
        if (slowNodes.values().retainAll(stillSlow)) {
            LOG.info("A node no longer counts as slow; the slow nodes of its role are {}", slowNodes.keySet());
        }
        nodes.values().removeIf(node -> nowMs - node.reportedMs > EPISODE_MEMORY_MS);
    }

    List<String> listSlowKeys() {
        return List.copyOf(slowNodes.keySet());
    }

    LeaderShare getLeaderShare(String key) {
        NodeState node = slowNodes.get(key);
        return node == null ? LeaderShare.FULL : node.share;
    }

    Optional<Slowness> findSlowness(String key) {
        return Optional.ofNullable(slowNodes.get(key))
                .map(node -> Slowness.newBuilder()
                        .setCause(node.cause)
                        .setCauseAgeSeconds((node.reportedMs - node.causeMs) / 1000)
                        .setEpisodeCount(node.episodeCount)
                        .build());
    }

    private Optional<Outlier> findOutlier(NodeState node, Signal signal, long nowMs) {
        double value = signal.getter.applyAsDouble(node.report.getDelays());
        if (value <= signal.margin) {
            return Optional.empty();
        }
        double[] otherValues = nodes.values().stream()
                .filter(other -> !other.equals(node) && other.isComparable(nowMs))
                .mapToDouble(other -> signal.getter.applyAsDouble(other.report.getDelays()))
                .sorted()
                .toArray();
        if (otherValues.length == 0) {
            return Optional.empty();
        }
        double median = otherValues[otherValues.length / 2];
        double ratio = value / (signal.factor * median + signal.margin);
        String cause = signal.format.formatted(Math.round(value), Math.round(median)) + " on its peers";
        return ratio > 1 ? Optional.of(new Outlier(signal, cause, ratio)) : Optional.empty();
    }

    /**
     * A node that lacks CPU time may only have too much work, so it first gives up about half of its leaderships. Any other
     * delay affects each shard that it leads.
     */
    private void onOutlier(NodeState node, Signal firstSignal, int outlierCount, long nowMs) {
        if (slowNodes.containsKey(node.key)) {
            // Healthy nodes have isolated outliers too.
            if (outlierCount > 1) {
                node.restartProbation(nowMs);
            }
            if (nowMs - node.episodeStartMs < REDUCTION_DELAY_MS) {
                node.evidence = 0;
            } else if (node.evidence >= Math.max(MIN_OUTLIER_COUNT, computeRequiredEvidence(node, nowMs))) {
                node.share = LeaderShare.NONE;
            }
        } else if (outlierCount >= MIN_OUTLIER_COUNT
                && node.evidence >= computeRequiredEvidence(node, nowMs)
                && slowNodes.size() < computeMaxSlowCount(nowMs)) {
            LOG.warn("Node {} is slow: {}", node.report.getDescription().getName(), node.cause);
            boolean relapse = nowMs - node.probationEndMs < EPISODE_MEMORY_MS;
            startEpisode(node, relapse ? node.episodeCount + 1 : 1, nowMs);
            node.share = firstSignal == Signal.CPU ? LeaderShare.REDUCED : LeaderShare.NONE;
        }
    }

    private long computeRequiredEvidence(NodeState node, long nowMs) {
        long otherCount = nodes.values().stream()
                .filter(other -> !other.equals(node)
                        && other.episodeCount > 0
                        && nowMs - other.episodeStartMs < EPISODE_MEMORY_MS)
                .count();
        return otherCount == 0 ? 0 : FIRST_REQUIRED_EVIDENCE << Math.min(otherCount - 1, MAX_EVIDENCE_DOUBLINGS);
    }

    private void startEpisode(NodeState node, int episodeCount, long nowMs) {
        node.episodeCount = episodeCount;
        node.episodeStartMs = nowMs;
        node.restartProbation(nowMs);
        slowNodes.put(node.key, node);
    }

    /** The others take over a slow node's work, so there is at most one among two to four, then two, then a fifth. */
    private long computeMaxSlowCount(long nowMs) {
        long nodeCount =
                nodes.values().stream().filter(node -> node.isComparable(nowMs)).count();
        return nodeCount < 5 ? Math.min(1, nodeCount / 2) : Math.max(2, nodeCount / 5);
    }
}
