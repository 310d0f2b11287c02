package org.mailrewind.admin.routes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.OpenUndoReport;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.StateDigest;
import org.mailrewind.coordinator.proto.StatusRequest;
import org.mailrewind.coordinator.proto.StatusResponse;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.RpcClient;

/** What the nodes of a topology say about themselves at one moment. It does not depend on the coordinator. */
final class ClusterSurvey {
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /** One running replica. */
    record Replica(Node node, ReplicaReport report) {
        String getNodeName() {
            return node.getDescription().getName();
        }

        boolean isDamaged() {
            return (report.getDamaged() || report.getOutOfService()) && !report.getConflicting();
        }
    }

    private record Probe(Optional<StatusResponse> response, long answeredMs) {}

    private final Topology topology;
    private final List<String> nodeWarnings = new ArrayList<>();
    private final List<String> disputedNodeNames = new ArrayList<>();
    private final Map<String, NodeReport> reportsByName = new TreeMap<>();
    private final Map<String, StateDigest> coordinatorDigestsByName = new TreeMap<>();
    private final Map<String, Long> clockOffsetsMs = new HashMap<>();
    private final Map<Integer, List<Replica>> replicasByGroup = new HashMap<>();

    private Optional<OpenUndoReport> openUndo = Optional.empty();

    private ClusterSurvey(Topology topology) {
        this.topology = topology;
    }

    /**
     * Asks every storage node in parallel, and compares its system clock with {@code clock}, in epoch milliseconds.
     * Blocks for two seconds at most.
     */
    static ClusterSurvey take(RpcClient rpc, Topology topology, LongSupplier clock) {
        long sentMs = clock.getAsLong();
        Map<Node, CompletableFuture<Probe>> probes = new LinkedHashMap<>();
        for (Node node : Topologies.listStorageNodes(topology)) {
            probes.put(
                    node,
                    rpc.call(
                                    Topologies.getAddress(node),
                                    NodeMethods.GET_STATUS,
                                    StatusRequest.getDefaultInstance(),
                                    PROBE_TIMEOUT)
                            .handle((response, _) -> new Probe(Optional.ofNullable(response), clock.getAsLong())));
        }
        ClusterSurvey survey = new ClusterSurvey(topology);
        probes.forEach((node, probe) -> probe.join()
                .response()
                .ifPresent(response ->
                        survey.addResponse(node, response, sentMs, probe.join().answeredMs())));
        return survey;
    }

    Topology getTopology() {
        return topology;
    }

    /** Returns the topology's nodes, and the front-ends that the coordinator has yet to record. */
    List<Node> listNodes() {
        Set<String> knownNames = topology.getNodesList().stream()
                .map(node -> node.getDescription().getName())
                .collect(Collectors.toSet());
        Stream<Node> newFrontends = reportsByName.entrySet().stream()
                .filter(entry -> !knownNames.contains(entry.getKey()))
                .map(entry -> Node.newBuilder()
                        .setDescription(entry.getValue().getDescription())
                        .build());
        return Stream.concat(topology.getNodesList().stream(), newFrontends)
                .sorted(Comparator.comparing(
                                (Node node) -> node.getDescription().getRole())
                        .thenComparingInt(
                                node -> node.getDescription().getName().length())
                        .thenComparing(node -> node.getDescription().getName()))
                .toList();
    }

    boolean isUp(String nodeName) {
        return reportsByName.containsKey(nodeName);
    }

    /** Returns nothing for a node that is down. */
    Optional<NodeReport> findReport(Node node) {
        return Optional.ofNullable(reportsByName.get(node.getDescription().getName()));
    }

    /** Returns nothing while the coordinator has no leader. */
    Optional<OpenUndoReport> findOpenUndo() {
        return openUndo;
    }

    /** Returns the release of a node that is up. */
    Optional<String> findVersion(Node node) {
        return findReport(node).map(NodeReport::getVersion);
    }

    List<Integer> listLeaderlessShards() {
        return IntStream.range(0, topology.getShardsCount())
                .filter(shard -> findLeader(shard).isEmpty())
                .boxed()
                .toList();
    }

    /** Returns the shards that have a leader and are not {@linkplain #isHealthy healthy}. */
    List<Integer> listDegradedShards() {
        return IntStream.range(0, topology.getShardsCount())
                .filter(shard -> findLeader(shard).isPresent() && !isHealthy(shard))
                .boxed()
                .toList();
    }

    boolean holdsReplicas(Node node) {
        return !Topologies.listHostedGroups(topology, node.getId()).isEmpty();
    }

    Map<String, StateDigest> getCoordinatorDigestsByName() {
        return coordinatorDigestsByName;
    }

    List<String> getNodeWarnings() {
        return nodeWarnings;
    }

    /** Returns the nodes that refuse writes because they cannot tell the time. */
    List<String> getDisputedNodeNames() {
        return disputedNodeNames;
    }

    long getClockOffsetMs(Node node) {
        return clockOffsetsMs.getOrDefault(node.getDescription().getName(), 0L);
    }

    List<Replica> listReplicas(int group) {
        return replicasByGroup.getOrDefault(group, List.of());
    }

    boolean hasFailedReplica(int group) {
        return listReplicas(group).stream()
                .anyMatch(replica -> !replica.report().getFailure().isEmpty());
    }

    /** Ignores a replica that claims to lead a term that another replica has already left. */
    Optional<Replica> findLeader(int group) {
        long latestTerm = listReplicas(group).stream()
                .mapToLong(replica -> replica.report().getTerm())
                .max()
                .orElse(0);
        return listReplicas(group).stream()
                .filter(replica ->
                        replica.report().getLeader() && replica.report().getTerm() == latestTerm)
                .findFirst();
    }

    /** Returns the reports of the nodes whose topology is of a later generation than that of the coordinator's leader. */
    List<NodeReport> listReportsOfLaterGeneration() {
        long generation = findLeader(Topologies.COORDINATOR_GROUP)
                .flatMap(leader -> findReport(leader.node()))
                .map(report -> LostPlacements.getGeneration(report.getEpoch()))
                .orElse(Long.MAX_VALUE);
        return reportsByName.values().stream()
                .filter(report -> LostPlacements.getGeneration(report.getEpoch()) > generation)
                .toList();
    }

    /** Returns whether a group has a leader, and every required replica is up, votes and has caught up. */
    boolean isHealthy(int group) {
        Set<Integer> currentNodes = listReplicas(group).stream()
                .filter(replica -> !replica.report().getRecovering())
                .map(replica -> replica.node().getId())
                .collect(Collectors.toSet());
        return currentNodes.containsAll(Topologies.getPlacement(topology, group).getReplicasList())
                && findLeader(group)
                        .filter(leader -> leader.report().getFollowersCurrent())
                        .isPresent();
    }

    /** Returns the names of the nodes that should run a replica of {@code group} and do not. */
    List<String> listMissingNodes(int group) {
        List<Integer> hosts = Topologies.listHosts(Topologies.getPlacement(topology, group));
        return topology.getNodesList().stream()
                .filter(node -> hosts.contains(node.getId()))
                .filter(node -> listReplicas(group).stream()
                        .noneMatch(replica -> replica.node().getId() == node.getId()))
                .map(node -> node.getDescription().getName())
                .toList();
    }

    private void addResponse(Node node, StatusResponse response, long sentMs, long answeredMs) {
        String name = node.getDescription().getName();
        NodeReport report = response.getReport();
        reportsByName.put(name, report);
        String advertisedAddress = report.getDescription().getRpcAddress();
        if (!advertisedAddress.isEmpty()
                && !advertisedAddress.equals(node.getDescription().getRpcAddress())) {
            nodeWarnings.add(name + " was added as " + node.getDescription().getRpcAddress() + " but advertises "
                    + advertisedAddress + ", so it gets no replica; remove it, and add it with that address");
        }
        if (response.getTimeDisputed()) {
            disputedNodeNames.add(name);
        }
        response.getWarningsList().forEach(warning -> nodeWarnings.add(name + ": " + warning));
        if (response.hasCoordinatorDigest()) {
            coordinatorDigestsByName.put(name, response.getCoordinatorDigest());
        }
        if (response.hasOpenUndo()) {
            openUndo = Optional.of(response.getOpenUndo());
        }
        clockOffsetsMs.put(
                name, Math.max(0, report.getClockMs() - answeredMs) + Math.min(0, report.getClockMs() - sentMs));
        response.getFrontendsList()
                .forEach(frontend -> reportsByName.merge(
                        frontend.getDescription().getName(),
                        frontend,
                        (first, second) -> first.getClockMs() > second.getClockMs() ? first : second));
        for (ReplicaReport replica : report.getReplicasList()) {
            replicasByGroup
                    .computeIfAbsent(replica.getGroup(), _ -> new ArrayList<>())
                    .add(new Replica(node, replica));
        }
    }
}
