package org.mailrewind.admin.routes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.OpenUndoReport;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.StateDigest;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.FeatureLevel;

/**
 * Turns a survey into the findings of {@code cluster status}. Each names its cause and the next step. A problem is a
 * fault that exists now. A warning is a risk, and never makes the cluster unhealthy: a rolling restart waits for that.
 */
final class ClusterDiagnosis {
    private static final long MAX_CURRENT_CAUSE_AGE_SECONDS = 10;
    static final String BELOW_SERVING_LEVEL =
            "the cluster has the data of release 0.3.0 or earlier, and serves only once"
                    + " its feature level has risen; start every node on this release";

    private static final long MAX_CLOCK_OFFSET_MS = 1_000;

    private final ClusterSurvey survey;
    private final Topology topology;
    private final List<String> problems = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private boolean healthy = true;

    ClusterDiagnosis(ClusterSurvey survey) {
        this.survey = survey;
        this.topology = survey.getTopology();
        checkNodes();
        checkFrontends();
        checkServingLevel();
        checkDeferringShards();
        checkGroups();
        survey.listNodes().forEach(this::checkReplicas);
        survey.listNodes().forEach(this::checkDiskSpace);
        survey.listNodes().forEach(this::checkSlowness);
        survey.listNodes().forEach(this::checkLinks);
        compareCoordinatorReplicas();
        checkPlacement();
        checkUpgrade();
        warnings.addAll(survey.getNodeWarnings());
        survey.findOpenUndo().ifPresent(this::checkOpenUndo);
    }

    boolean isHealthy() {
        return healthy;
    }

    List<String> getProblems() {
        return problems;
    }

    List<String> getWarnings() {
        return warnings;
    }

    /** Adds a problem that makes the cluster unhealthy. */
    private void addHealthProblem(String problem) {
        healthy = false;
        problems.add(problem);
    }

    private void checkNodes() {
        if (!survey.getDisputedNodeNames().isEmpty()) {
            addHealthProblem("writes are refused on " + String.join(", ", survey.getDisputedNodeNames())
                    + ", because no majority of the running storage nodes' clocks agrees on the time;"
                    + " correct the wrong clock, or start another storage node");
        }
        for (Node node : survey.listNodes()) {
            String name = node.getDescription().getName();
            if (survey.findReport(node).isEmpty()) {
                problems.add(name + " is down; start it"
                        + (survey.holdsReplicas(node) ? "" : ", or run `cluster remove-node " + name + "`"));
            } else if (Math.abs(survey.getClockOffsetMs(node)) > MAX_CLOCK_OFFSET_MS) {
                problems.add("the clock of " + name + " differs by " + survey.getClockOffsetMs(node)
                        + " ms from the cluster's time; check NTP");
            }
        }
    }

    private void checkServingLevel() {
        if (!Topologies.hasServingLevel(topology)) {
            addHealthProblem(BELOW_SERVING_LEVEL);
        }
    }

    private void checkDeferringShards() {
        List<Integer> shards = listShardsWhoseLeader(ReplicaReport::getDefersWrites);
        if (!shards.isEmpty()) {
            addHealthProblem(
                    "writes to " + describeGroups(shards) + " are deferred until a second replica has copied the"
                            + " survivor of the forced recovery; start the lost nodes with empty disks or replace them, or run"
                            + " `cluster force-recover --accept-data-loss --accept-single-copy`");
        }
    }

    private List<Integer> listShardsWhoseLeader(Predicate<ReplicaReport> condition) {
        return IntStream.range(0, topology.getShardsCount())
                .filter(shard -> survey.findLeader(shard)
                        .map(ClusterSurvey.Replica::report)
                        .filter(condition)
                        .isPresent())
                .boxed()
                .toList();
    }

    private void compareCoordinatorReplicas() {
        Map<StateDigest, Map<StateDigest, List<String>>> namesByCommand = new LinkedHashMap<>();
        survey.getCoordinatorDigestsByName()
                .forEach((name, digest) -> namesByCommand
                        .computeIfAbsent(digest.toBuilder().clearSha256().build(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(digest, _ -> new ArrayList<>())
                        .add(name));
        for (Map<StateDigest, List<String>> namesByDigest : namesByCommand.values()) {
            if (namesByDigest.size() > 1) {
                problems.add("the coordinator's state differs between the nodes "
                        + namesByDigest.values().stream().map(List::toString).collect(Collectors.joining(" and "))
                        + "; stop the node that differs from the others, and start it with an empty data directory");
            }
        }
    }

    private void checkFrontends() {
        List<Node> frontends = survey.listNodes().stream()
                .filter(node -> node.getDescription().getRole() == NodeRole.NODE_ROLE_FRONTEND)
                .toList();
        if (frontends.isEmpty()) {
            warnings.add("the cluster has no front-end, so no mail client can connect; start one");
        } else if (frontends.stream().allMatch(node -> survey.findReport(node).isEmpty())) {
            addHealthProblem("every front-end is down, so no mail can be delivered or read; start one");
        }
    }

    private void checkGroups() {
        if (survey.findLeader(Topologies.COORDINATOR_GROUP).isEmpty()) {
            addHealthProblem("the coordinator has no leader, so operator commands wait"
                    + describeRemedy(List.of(Topologies.COORDINATOR_GROUP)));
        } else if (!survey.isHealthy(Topologies.COORDINATOR_GROUP)) {
            addHealthProblem("the coordinator has a replica that is down or catching up");
        }
        List<Integer> leaderlessShards = survey.listLeaderlessShards();
        if (!leaderlessShards.isEmpty()) {
            addHealthProblem(leaderlessShards.size() + " shards have no leader, so their mailboxes are unavailable"
                    + describeRemedy(leaderlessShards));
        }
        List<Integer> degradedShards = survey.listDegradedShards();
        if (!degradedShards.isEmpty()) {
            addHealthProblem((degradedShards.size() == 1 ? "1 shard has" : degradedShards.size() + " shards have")
                    + " a replica that is down or catching up");
        }
    }

    private String describeRemedy(List<Integer> groups) {
        Set<String> missingNodes = new TreeSet<>();
        groups.forEach(group -> missingNodes.addAll(survey.listMissingNodes(group)));
        // A running node starts its replicas by itself, once it has the topology and the cluster's time.
        List<String> startingNodes = missingNodes.stream().filter(survey::isUp).toList();
        startingNodes.forEach(missingNodes::remove);
        if (missingNodes.isEmpty() && groups.stream().noneMatch(survey::hasFailedReplica)) {
            return startingNodes.isEmpty()
                    ? "; an election is in progress"
                    : "; replicas are starting on " + String.join(", ", startingNodes)
                            + "; if that lasts, read their logs";
        }
        boolean fenced = groups.stream()
                .flatMap(group -> survey.listReplicas(group).stream())
                .anyMatch(replica ->
                        replica.report().getRecovering() && !replica.report().getOutOfService());
        String repair =
                missingNodes.isEmpty() ? "repair the failed replicas" : "start " + String.join(", ", missingNodes);
        return fenced
                ? "; restarted replicas wait behind the recovery fence until every voter is back; " + repair
                        + ", or run `cluster resume` to continue with an intact majority; see `cluster force-recover` for what it refuses"
                : "; " + repair + ", or see `cluster force-recover` if they are lost for good";
    }

    private void checkReplicas(Node node) {
        Map<String, List<Integer>> groupsByFailure = survey.findReport(node).stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> !replica.getFailure().isEmpty())
                .sorted(Comparator.comparingInt(ReplicaReport::getGroup))
                .collect(Collectors.groupingBy(
                        ReplicaReport::getFailure,
                        TreeMap::new,
                        Collectors.mapping(ReplicaReport::getGroup, Collectors.toList())));
        groupsByFailure.forEach((failure, groups) -> addHealthProblem(
                node.getDescription().getName() + " cannot serve " + describeGroups(groups) + ": " + failure));
    }

    /** A shard may need this node to accept mail while another one restarts. */
    private void checkDiskSpace(Node node) {
        survey.findReport(node)
                .map(NodeReport::getDiskShortage)
                .filter(shortage -> !shortage.isEmpty())
                .ifPresent(shortage -> {
                    String finding = node.getDescription().getName() + " has " + shortage;
                    if (node.getDescription().getRole() == NodeRole.NODE_ROLE_FRONTEND) {
                        warnings.add(finding + ", so it defers large emails; free some space on its disk");
                    } else {
                        healthy &= !survey.holdsReplicas(node);
                        problems.add(finding + "; free some space, purge mail or add a node");
                    }
                });
    }

    private void checkLinks(Node node) {
        survey.findReport(node).stream()
                .flatMap(report -> report.getRelayedNodesList().stream())
                .flatMap(address -> Topologies.findByAddress(topology, address).stream())
                .forEach(target -> problems.add(node.getDescription().getName() + " cannot reach "
                        + target.getDescription().getName()
                        + ", so its requests go through another storage node; check the network between the two"));
    }

    private void checkSlowness(Node node) {
        String consequence = node.getDescription().getRole() == NodeRole.NODE_ROLE_FRONTEND
                ? "it fails /readyz"
                : "its shard leaderships and undo work go to other nodes";
        survey.findReport(node)
                .filter(NodeReport::hasSlowness)
                .map(NodeReport::getSlowness)
                .ifPresent(slowness -> warnings.add(node.getDescription().getName()
                        + (slowness.getCauseAgeSeconds() < MAX_CURRENT_CAUSE_AGE_SECONDS
                                ? " is slow: "
                                : " is on probation; " + slowness.getCauseAgeSeconds() + " s ago it was slow: ")
                        + slowness.getCause() + "; " + consequence + " until it recovers; check its machine"));
    }

    private void checkGenerations() {
        List<String> names = survey.listReportsOfLaterGeneration().stream()
                .map(report -> report.getDescription().getName())
                .toList();
        if (!names.isEmpty()) {
            problems.add(
                    "the topology on " + String.join(", ", names) + " follows a forced recovery that the coordinator"
                            + " lacks; if that lasts, see `cluster force-recover`");
        }
    }

    /** A drain neither reduces a group's replicas nor copies one to a full disk. */
    private void checkDrain(Node node) {
        List<Integer> destinations = Topologies.listStorageNodes(topology).stream()
                .filter(other -> !other.getDraining())
                .filter(other -> survey.findReport(other)
                        .filter(report -> report.getDiskShortage().isEmpty() && !report.getLacksDownloadSpace())
                        .isPresent())
                .map(Node::getId)
                .toList();
        List<Integer> groups = Topologies.listHostedGroups(topology, node.getId()).stream()
                .filter(group -> {
                    List<Integer> replicas =
                            Topologies.getPlacement(topology, group).getReplicasList();
                    return replicas.contains(node.getId()) && replicas.containsAll(destinations);
                })
                .toList();
        if (!groups.isEmpty()) {
            problems.add("the drain of " + node.getDescription().getName() + " waits, because no running node with disk"
                    + " space can take " + describeGroups(groups) + "; free some space, or start or add a node");
        }
    }

    private void checkPlacement() {
        checkGenerations();
        topology.getNodesList().stream().filter(Node::getDraining).forEach(this::checkDrain);
        Topologies.findGroupsSharingZones(topology)
                .forEach((zone, groups) -> warnings.add("zone " + zone + " holds two or more replicas of "
                        + describeGroups(groups) + ", which its loss would stop; run storage nodes in "
                        + Topologies.REPLICA_COUNT + " zones"));
        List<Integer> smallGroups = Arrays.stream(Topologies.listGroups(topology))
                .filter(group -> Topologies.getPlacement(topology, group).getReplicasCount() < Topologies.REPLICA_COUNT)
                .boxed()
                .toList();
        if (!smallGroups.isEmpty()) {
            warnings.add("there are fewer than " + Topologies.REPLICA_COUNT + " replicas of "
                    + describeGroups(smallGroups) + "; add storage nodes with `cluster add-node`");
        }
    }

    private static String describeGroups(List<Integer> groups) {
        if (groups.size() == 1) {
            return Topologies.describeGroup(groups.getFirst());
        }
        return groups.getFirst() == Topologies.COORDINATOR_GROUP
                ? "the coordinator and " + describeGroups(groups.subList(1, groups.size()))
                : groups.size() + " shards";
    }

    private void checkUpgrade() {
        FeatureLevel level = Topologies.getFeatureLevel(topology);
        if (level == FeatureLevel.LATEST) {
            return;
        }
        List<String> obstacles = new ArrayList<>();
        for (Node node : survey.listNodes()) {
            if (survey.findReport(node)
                    .filter(report -> FeatureLevel.LATEST.isSupportedBy(report.getSupportedFeatureLevel()))
                    .isEmpty()) {
                obstacles.add(node.getDescription().getName() + " ("
                        + survey.findVersion(node).orElse("down") + ")");
            }
        }
        String nextStep = obstacles.isEmpty()
                ? "it finishes by itself"
                : "run the new release on, or remove: " + String.join(", ", obstacles);
        warnings.add("an upgrade is in progress, so the cluster stays at feature level " + level.getNumber()
                + " and no undo can start; " + nextStep);
    }

    private void checkOpenUndo(OpenUndoReport undo) {
        if (!undo.getRunning()) {
            warnings.add("undo " + Names.formatUndo(undo.getId()) + " has been open since "
                    + Names.formatTime(undo.getOpenedMs())
                    + " and waits in state " + Names.formatState(undo.getState())
                    + ", which keeps history from expiring; see `undo status`, then finish or abort it");
        }
    }
}
