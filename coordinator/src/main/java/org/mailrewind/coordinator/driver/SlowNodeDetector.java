package org.mailrewind.coordinator.driver;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.proto.NodeDelays;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Slowness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the nodes of one role against each other, so a load that delays all of them marks none
 * (journal/design/slow-nodes.md). A node is slow after repeated outliers, and recovers after a probation without them, which
 * doubles with each episode. Not thread-safe.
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
            startEpisode(
                    node, report.getSlowness().getCause(), report.getSlowness().getEpisodeCount(), nowMs);
        }
        boolean hasCause = false;
        for (Signal signal : Signal.values()) {
            String cause = describeOutlier(node, signal, nowMs);
            if (cause != null) {
                // The first signal explains the later ones: a node without CPU time also syncs slowly.
                node.cause = hasCause ? node.cause : cause;
                hasCause = true;
                onOutlier(node, cause, node.addOutlier(signal, nowMs), nowMs);
            }
        }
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

    Optional<Slowness> findSlowness(String key) {
        return Optional.ofNullable(slowNodes.get(key))
                .map(node -> Slowness.newBuilder()
                        .setCause(node.cause)
                        .setEpisodeCount(node.episodeCount)
                        .build());
    }

    private @Nullable String describeOutlier(NodeState node, Signal signal, long nowMs) {
        double value = signal.getter.applyAsDouble(node.report.getDelays());
        if (value <= signal.margin) {
            return null;
        }
        double[] otherValues = nodes.values().stream()
                .filter(other -> !other.equals(node) && other.isComparable(nowMs))
                .mapToDouble(other -> signal.getter.applyAsDouble(other.report.getDelays()))
                .sorted()
                .toArray();
        if (otherValues.length == 0) {
            return null;
        }
        double median = otherValues[otherValues.length / 2];
        return value > signal.factor * median + signal.margin
                ? signal.format.formatted(Math.round(value), Math.round(median)) + " on its peers"
                : null;
    }

    private void onOutlier(NodeState node, String cause, int outlierCount, long nowMs) {
        if (slowNodes.containsKey(node.key)) {
            // Healthy nodes have isolated outliers too.
            if (outlierCount > 1) {
                node.restartProbation(nowMs);
            }
        } else if (outlierCount >= MIN_OUTLIER_COUNT && slowNodes.size() < computeMaxSlowCount(nowMs)) {
            LOG.warn("Node {} is slow: {}", node.report.getDescription().getName(), cause);
            boolean relapse = nowMs - node.probationEndMs < EPISODE_MEMORY_MS;
            startEpisode(node, cause, relapse ? node.episodeCount + 1 : 1, nowMs);
        }
    }

    private void startEpisode(NodeState node, String cause, int episodeCount, long nowMs) {
        node.cause = cause;
        node.episodeCount = episodeCount;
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
