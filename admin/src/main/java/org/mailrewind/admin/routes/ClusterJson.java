package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.mailrewind.admin.http.Json;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.LatencySummary;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.Topology;

/** The JSON form of {@code cluster status}. */
final class ClusterJson {
    private static final long MAX_CLOCK_OFFSET_MS = 1_000;

    private final ClusterSurvey survey;
    private final Topology topology;
    private final List<Integer> leaderlessShards = new ArrayList<>();
    private final List<Integer> degradedShards = new ArrayList<>();
    private final Map<Integer, List<Integer>> shardsByLeader = new HashMap<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();

    ClusterJson(ClusterSurvey survey) {
        this.survey = survey;
        this.topology = survey.getTopology();
        for (int shard = 0; shard < topology.getShardsCount(); shard++) {
            Topologies.listHosts(topology.getShards(shard)).forEach(id -> replicaCounts.merge(id, 1, Integer::sum));
            Optional<ClusterSurvey.Replica> leader = survey.findLeader(shard);
            if (leader.isEmpty()) {
                leaderlessShards.add(shard);
                continue;
            }
            shardsByLeader
                    .computeIfAbsent(leader.get().node().getId(), _ -> new ArrayList<>())
                    .add(shard);
            if (!survey.isHealthy(shard)) {
                degradedShards.add(shard);
            }
        }
    }

    ObjectNode describeCluster() {
        Optional<ClusterSurvey.Replica> coordinator = survey.findLeader(Topologies.COORDINATOR_GROUP);
        ObjectNode json = Json.createObject()
                .put(
                        "healthy",
                        leaderlessShards.isEmpty()
                                && degradedShards.isEmpty()
                                && survey.isHealthy(Topologies.COORDINATOR_GROUP))
                .put("serving", leaderlessShards.isEmpty() && coordinator.isPresent())
                .put("cluster_id", topology.getClusterId())
                .put(
                        "coordinator_leader",
                        coordinator
                                .map(leader -> leader.node().getDescription().getName())
                                .orElse(null))
                .put("shard_count", topology.getShardsCount())
                .put(
                        "moving_shards",
                        topology.getShardsList().stream()
                                .filter(shard -> shard.getDepartingCount() > 0)
                                .count());
        json.set("leaderless_shards", Json.toArray(leaderlessShards));
        json.set("degraded_shards", Json.toArray(degradedShards));
        json.set("problems", Json.toArray(listProblems(coordinator.isPresent())));
        return json.set("nodes", Json.toArray(survey.listNodes(), this::describeNode));
    }

    private List<String> listProblems(boolean coordinatorHasLeader) {
        List<String> problems = new ArrayList<>();
        for (Node node : survey.listNodes()) {
            String name = node.getDescription().getName();
            if (survey.findReport(node).isEmpty()) {
                problems.add(name + " is down; start it"
                        + (holdsReplicas(node) ? "" : ", or run `cluster remove-node " + name + "`"));
            } else if (Math.abs(survey.getClockOffsetMs(node)) > MAX_CLOCK_OFFSET_MS) {
                problems.add("the clock of " + name + " differs by " + survey.getClockOffsetMs(node)
                        + " ms, which widens time points; check NTP");
            }
        }
        if (!coordinatorHasLeader) {
            problems.add("the coordinator has no leader, so operator commands wait"
                    + describeRemedy(List.of(Topologies.COORDINATOR_GROUP)));
        }
        if (!leaderlessShards.isEmpty()) {
            problems.add(leaderlessShards.size() + " shards have no leader, so their mailboxes are unavailable"
                    + describeRemedy(leaderlessShards));
        }
        if (!degradedShards.isEmpty()) {
            problems.add(degradedShards.size() + " shards have a replica that is down or catching up");
        }
        return problems;
    }

    private String describeRemedy(List<Integer> groups) {
        Set<String> missingNodes = new TreeSet<>();
        groups.forEach(group -> missingNodes.addAll(survey.listMissingNodes(group)));
        return missingNodes.isEmpty()
                ? "; an election is in progress"
                : "; start " + String.join(", ", missingNodes)
                        + ", or see `cluster force-recover` if they are lost for good";
    }

    private ObjectNode describeNode(Node node) {
        Optional<NodeReport> report = survey.findReport(node);
        NodeDescription stored = node.getDescription();
        NodeDescription description = report.map(NodeReport::getDescription).orElse(stored);
        boolean storage = description.getRole() == NodeRole.NODE_ROLE_STORAGE;
        ObjectNode json = Json.createObject()
                .put("name", stored.getName())
                .put("role", storage ? "storage" : "frontend")
                .put("state", report.isPresent() ? "up" : "down")
                .put("host", description.getHost())
                .put("zone", stored.getZone())
                .put("pid", report.isPresent() ? description.getPid() : null)
                .put("data_directory", Json.toNullIfEmpty(description.getDataDirectory()))
                .put("cores", description.getCores())
                .put("admin_port", description.getAdminPort());
        return storage ? addStorageFields(json, node) : addFrontendFields(json, description, report);
    }

    private ObjectNode addStorageFields(ObjectNode json, Node node) {
        List<Integer> leaderShards = shardsByLeader.getOrDefault(node.getId(), List.of());
        return json.put("membership", describeMembership(node))
                .put("rpc_address", node.getDescription().getRpcAddress())
                .put("rpc_port", Topologies.getAddress(node).port())
                .put("coordinator", isCoordinatorHost(node))
                .put("clock_offset_ms", survey.getClockOffsetMs(node))
                .put("replicas", replicaCounts.getOrDefault(node.getId(), 0))
                .put("leaders", leaderShards.size())
                .set("leader_shards", Json.toArray(leaderShards));
    }

    private static ObjectNode addFrontendFields(
            ObjectNode json, NodeDescription description, Optional<NodeReport> report) {
        LatencySummary latency = report.map(NodeReport::getClientLatency).orElse(LatencySummary.getDefaultInstance());
        json.put("imap_port", description.getImapPort())
                .put("imaps_port", description.getImapsPort())
                .put("smtp_port", description.getSmtpPort())
                .put("lmtp_port", description.getLmtpPort())
                .putObject("client_latency")
                .put("requests", latency.getRequests())
                .put("p50_ms", latency.getP50Ms())
                .put("p99_ms", latency.getP99Ms())
                .put("max_ms", latency.getMaxMs());
        return json;
    }

    private String describeMembership(Node node) {
        if (node.getDraining()) {
            return holdsReplicas(node) ? "draining" : "drained";
        }
        return node.getDead() ? "dead" : "active";
    }

    private boolean holdsReplicas(Node node) {
        return replicaCounts.containsKey(node.getId()) || isCoordinatorHost(node);
    }

    private boolean isCoordinatorHost(Node node) {
        return Topologies.listHosts(topology.getCoordinator()).contains(node.getId());
    }
}
