package org.mailrewind.coordinator.driver;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.placement.FoundedGroups;
import org.mailrewind.coordinator.placement.LastReplicas;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.PlacementPlanner;
import org.mailrewind.coordinator.placement.PlacementPlanner.GroupCondition;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.NodeSilences;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.state.Commands;
import org.mailrewind.model.FeatureLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's failure detector. It turns heartbeats into topology changes, one logged update at a time. */
final class NodeMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);
    /** A node is down after this long without a heartbeat. A new leader listens as long before it plans. */
    static final long DOWN_TIMEOUT_MS = 3_000;

    private record Heartbeat(NodeReport report, long receivedMs) {}

    private record LeaderReport(ReplicaReport replica, long epoch) {}

    private final Environment environment;
    private final long rebuildDelayMs;
    private final long startedMs;
    private final Map<Integer, Heartbeat> heartbeats = new HashMap<>();
    /** By node id, the last heartbeat with the description that the topology has. */
    private final Map<Integer, Long> confirmationTimesMs = new HashMap<>();

    private final SilenceTracker silenceTracker;
    private final SlowNodeDetector storageDetector = new SlowNodeDetector();
    private final SlowNodeDetector frontendDetector = new SlowNodeDetector();
    private final CapacityTracker capacityTracker = new CapacityTracker();
    private final LeaderBalancer leaderBalancer;
    private Topology indexedTopology = Topology.getDefaultInstance();
    private Map<String, Node> nodesByKey = Map.of();
    private Topology lostTopology = Topology.getDefaultInstance();
    private @Nullable NodeSilences silences;
    private boolean updateInFlight;

    NodeMonitor(Environment environment, Duration rebuildDelay) {
        this.environment = environment;
        this.rebuildDelayMs = Math.max(rebuildDelay.toMillis(), DOWN_TIMEOUT_MS);
        this.startedMs = environment.scheduler().getMonotonicMs();
        this.silenceTracker = new SilenceTracker(startedMs);
        this.leaderBalancer = new LeaderBalancer(this::getLeaderShare, startedMs);
    }

    void onHeartbeat(NodeReport report) {
        if (report.hasLostTopology()) {
            lostTopology = report.getLostTopology();
            return;
        }
        NodeDescription.Builder description =
                report.getDescription().toBuilder().clearPid();
        if (!Topologies.getFeatureLevel(environment.state().get().getTopology()).isAtLeast(FeatureLevel.RELEASE_0_4)) {
            // A replica of an earlier release would halt on these fields.
            description.clearSievePort().clearSocketmapPort();
        }
        Node node = indexNodes().get(getKey(report.getDescription()));
        long nowMs = environment.scheduler().getMonotonicMs();
        if (node != null) {
            if (report.hasSilences()) {
                silenceTracker.mergeSilences(node.getId(), report.getSilences());
            }
            silenceTracker.recordHeartbeat(node.getId(), nowMs);
            heartbeats.put(node.getId(), new Heartbeat(report, nowMs));
            getDetector(report.getDescription()).onReport(getKey(report.getDescription()), report, nowMs);
            if (description.getRole() == NodeRole.NODE_ROLE_STORAGE) {
                capacityTracker.onReport(description.getRpcAddress(), report.getDelays(), nowMs);
                leaderBalancer.onReport(description.getRpcAddress(), report, nowMs);
            }
        }
        if (description.getRole() == NodeRole.NODE_ROLE_STORAGE) {
            if (node == null) {
                return;
            }

            description.setName(node.getDescription().getName());
            if (description.getZone().isEmpty()) {
                description.setZone(node.getDescription().getZone());
            }
        }
        if (node != null && node.getDescription().equals(description.build())) {
            confirmationTimesMs.put(node.getId(), nowMs);
        } else if (node == null || !isFrontendRunning(node, nowMs)) {
            // If this is lost, the next heartbeat repeats it.
            var _ = environment.log().apply(Command.newBuilder().setDescribeNode(description));
        }
    }

    /** Two front-ends with one name would otherwise replace each other's description, and so the topology, at each heartbeat. */
    private boolean isFrontendRunning(Node node, long nowMs) {
        Long confirmedMs = confirmationTimesMs.get(node.getId());
        return node.getDescription().getRole() == NodeRole.NODE_ROLE_FRONTEND
                && confirmedMs != null
                && nowMs - confirmedMs < DOWN_TIMEOUT_MS;
    }

    /** Adds the verdicts on slow and silent nodes, and the assigned leaders, to the response to {@code report}. */
    void addVerdicts(NodeReport report, HeartbeatResponse.Builder response) {
        NodeDescription sender = report.getDescription();
        response.putAllAssignedLeaders(leaderBalancer.listAssignments(report));
        Optional.ofNullable(silences).ifPresent(response::setSilences);
        storageDetector.listSlowKeys().stream()
                .filter(node -> storageDetector.getLeaderShare(node) == LeaderShare.NONE)
                .forEach(response::addSlowNodes);
        getDetector(sender).findSlowness(getKey(sender)).ifPresent(response::setSlowness);
    }

    /** See {@link LeaderBalancer#planLeaders}. */
    void planLeaders(boolean isUndoRunning, Map<Integer, Long> uncommittedCounts) {
        long nowMs = environment.scheduler().getMonotonicMs();
        capacityTracker.updateShares(isUndoRunning, nowMs);
        leaderBalancer.planLeaders(environment.state().get().getTopology(), isUndoRunning, uncommittedCounts, nowMs);
    }

    private LeaderShare getLeaderShare(String node) {
        return storageDetector.getLeaderShare(node).min(capacityTracker.getLeaderShare(node));
    }

    private SlowNodeDetector getDetector(NodeDescription node) {
        return node.getRole() == NodeRole.NODE_ROLE_STORAGE ? storageDetector : frontendDetector;
    }

    /**
     * Returns whether each storage node has reported {@code topology} to this leader. One that was absent during an upgrade
     * has none of feature level 3, and would not fit an installation id that is assigned without it.
     */
    boolean haveAllStorageNodesReported(Topology topology) {
        return Topologies.listStorageNodes(topology).stream()
                .map(node -> heartbeats.get(node.getId()))
                .allMatch(heartbeat -> heartbeat != null && heartbeat.report().getEpoch() >= topology.getEpoch());
    }

    /** Returns whether {@link #getClockSkewMs} covers every storage node that is up. */
    boolean hasClockOffsets() {
        return environment.scheduler().getMonotonicMs() - startedMs >= DOWN_TIMEOUT_MS
                || environment.state().get().getTopology().getNodesList().stream()
                        .filter(node ->
                                node.getDescription().getRole() == NodeRole.NODE_ROLE_STORAGE && !node.getDead())
                        .allMatch(node -> heartbeats.containsKey(node.getId()));
    }

    /** Returns the largest difference between the cluster's time on this node and on a storage node that is up. */
    long getClockSkewMs() {
        long oldestMs = environment.scheduler().getMonotonicMs() - DOWN_TIMEOUT_MS;
        return heartbeats.values().stream()
                .filter(heartbeat -> heartbeat.receivedMs() > oldestMs)
                .mapToLong(heartbeat -> Math.abs(heartbeat.report().getClockOffsetMs()))
                .filter(offsetMs -> offsetMs <= Commands.MAX_CLOCK_SKEW_MS)
                .max()
                .orElse(0);
    }

    void updateTopology() {
        long nowMs = environment.scheduler().getMonotonicMs();
        Topology topology = environment.state().get().getTopology();
        if (updateInFlight || nowMs - startedMs < DOWN_TIMEOUT_MS || topology.getEpoch() == 0) {
            return;
        }
        storageDetector.releaseNodes(nowMs);
        frontendDetector.releaseNodes(nowMs);
        silences = measureSilences(topology, nowMs);
        planRecovery(topology)
                .or(() -> planPlacement(topology, nowMs))
                .or(() -> planLastReplicas(topology, nowMs))
                .or(() -> planUpgrade(nowMs))
                .or(() -> planFounding(topology, nowMs))
                .ifPresent(command -> {
                    updateInFlight = true;
                    environment
                            .log()
                            .apply(command)
                            .whenComplete((_, _) -> environment.scheduler().execute(() -> updateInFlight = false));
                });
    }

    private NodeSilences measureSilences(Topology topology, long nowMs) {
        NodeSilences.Builder result = NodeSilences.newBuilder();
        for (Node node : Topologies.listStorageNodes(topology)) {
            long silentMs = silenceTracker.getSilentMs(node.getId(), nowMs);
            if (silentMs >= DOWN_TIMEOUT_MS && !node.getDead()) {
                result.putSilentMsByNodeId(node.getId(), silentMs);
            }
        }
        return result.build();
    }

    /** The shards that serve keep their placement before any other takes that of a lost topology. */
    private Optional<Command.Builder> planRecovery(Topology topology) {
        long generation = LostPlacements.getGeneration(topology.getEpoch());
        if (generation == 0) {
            return Optional.empty();
        }
        Map<Integer, LeaderReport> leaders = new HashMap<>();
        heartbeats.values().stream()
                .map(Heartbeat::report)
                .filter(report -> LostPlacements.getGeneration(report.getEpoch()) == generation)
                .forEach(report -> collectLeaders(report, leaders));
        return LostPlacements.planConfirmation(topology, leaders::containsKey)
                .map(Command.newBuilder()::setUpdatePlacement)
                .or(() ->
                        LostPlacements.mergePlacements(topology, lostTopology).map(Command.newBuilder()::setBootstrap));
    }

    private Optional<Command.Builder> planPlacement(Topology topology, long nowMs) {
        return PlacementPlanner.plan(topology, observeNodes(topology, nowMs)).map(update -> {
            LOG.info(
                    "Changing the placement of {} groups; dead node ids: {}",
                    update.getPlacementsCount(),
                    update.getDeadNodesList());
            return Command.newBuilder().setUpdatePlacement(update);
        });
    }

    private Optional<Command.Builder> planLastReplicas(Topology topology, long nowMs) {
        Map<Integer, NodeReport> reports = heartbeats.entrySet().stream()
                .filter(entry -> nowMs - entry.getValue().receivedMs() < DOWN_TIMEOUT_MS)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().report()));
        return LastReplicas.planUpdate(topology, reports).map(Command.newBuilder()::setUpdatePlacement);
    }

    private Optional<Command.Builder> planFounding(Topology topology, long nowMs) {
        return FoundedGroups.planUpdate(topology, observeNodes(topology, nowMs))
                .map(Command.newBuilder()::setUpdatePlacement);
    }

    private Optional<Command.Builder> planUpgrade(long nowMs) {
        return UpgradePlanner.planNextStep(
                environment.state().get(),
                node -> Optional.ofNullable(heartbeats.get(node.getId()))
                        .filter(heartbeat -> nowMs - heartbeat.receivedMs() < DOWN_TIMEOUT_MS)
                        .map(Heartbeat::report),
                node -> nowMs
                        - Optional.ofNullable(heartbeats.get(node.getId()))
                                .map(Heartbeat::receivedMs)
                                .orElse(startedMs));
    }

    private PlacementPlanner.Observations observeNodes(Topology topology, long nowMs) {
        Set<Integer> upNodes = new HashSet<>();
        Set<Integer> deadNodes = new HashSet<>();
        Set<Integer> fullNodes = new HashSet<>();
        Map<Integer, LeaderReport> leaders = new HashMap<>();
        heartbeats
                .keySet()
                .retainAll(topology.getNodesList().stream().map(Node::getId).collect(Collectors.toSet()));
        confirmationTimesMs.keySet().retainAll(heartbeats.keySet());
        for (Node node : Topologies.listStorageNodes(topology)) {
            Heartbeat heartbeat = heartbeats.get(node.getId());
            long silentMs = silenceTracker.getSilentMs(node.getId(), nowMs);
            if (heartbeat != null && silentMs < DOWN_TIMEOUT_MS) {
                upNodes.add(node.getId());
                if (!heartbeat.report().getDiskShortage().isEmpty()
                        || heartbeat.report().getLacksDownloadSpace()) {
                    fullNodes.add(node.getId());
                }
                collectLeaders(heartbeat.report(), leaders);
            } else if (node.getDead() || silentMs >= rebuildDelayMs) {
                deadNodes.add(node.getId());
            }
        }
        return new PlacementPlanner.Observations(
                upNodes,
                deadNodes,
                fullNodes,
                group -> classify(leaders.get(group), Topologies.getPlacement(topology, group)));
    }

    private static void collectLeaders(NodeReport report, Map<Integer, LeaderReport> leaders) {
        for (ReplicaReport replica : report.getReplicasList()) {
            if (replica.getLeader()) {
                leaders.merge(
                        replica.getGroup(),
                        new LeaderReport(replica, report.getEpoch()),
                        (first, second) ->
                                first.replica().getTerm() > second.replica().getTerm() ? first : second);
            }
        }
    }

    private static GroupCondition classify(@Nullable LeaderReport leader, Placement placement) {
        if (leader == null) {
            return GroupCondition.LEADERLESS;
        }
        // A report from before the last change is about another membership.
        boolean settled = leader.replica().getMembershipSettled() && leader.epoch() >= placement.getChangedEpoch();
        if (!settled) {
            return GroupCondition.CHANGING;
        }
        return leader.replica().getMemberLacksConfiguration() ? GroupCondition.UNCONFIRMED : GroupCondition.SETTLED;
    }

    private Map<String, Node> indexNodes() {
        Topology topology = environment.state().get().getTopology();
        if (topology.getEpoch() != indexedTopology.getEpoch()) {
            indexedTopology = topology;
            nodesByKey = topology.getNodesList().stream()
                    .collect(
                            Collectors.toMap(node -> getKey(node.getDescription()), node -> node, (first, _) -> first));
        }
        return nodesByKey;
    }

    private static String getKey(NodeDescription node) {
        return node.getRole() == NodeRole.NODE_ROLE_STORAGE ? node.getRpcAddress() : node.getName();
    }
}
