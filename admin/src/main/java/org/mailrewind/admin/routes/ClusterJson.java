package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mailrewind.admin.http.Json;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.LatencySummary;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;

/** The JSON form of {@code cluster status}. */
final class ClusterJson {
    private final ClusterSurvey survey;
    private final Topology topology;
    private final Map<Integer, List<Integer>> shardsByLeader = new HashMap<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();

    ClusterJson(ClusterSurvey survey) {
        this.survey = survey;
        this.topology = survey.getTopology();
        for (int shard = 0; shard < topology.getShardsCount(); shard++) {
            Topologies.listHosts(topology.getShards(shard)).forEach(id -> replicaCounts.merge(id, 1, Integer::sum));
            survey.findLeader(shard)
                    .ifPresent(leader -> shardsByLeader
                            .computeIfAbsent(leader.node().getId(), _ -> new ArrayList<>())
                            .add(leader.report().getGroup()));
        }
    }

    ObjectNode describeCluster() {
        ClusterDiagnosis diagnosis = new ClusterDiagnosis(survey);
        List<Integer> leaderlessShards = survey.listLeaderlessShards();
        Optional<ClusterSurvey.Replica> coordinator = survey.findLeader(Topologies.COORDINATOR_GROUP);
        ObjectNode json = Json.createObject()
                .put("healthy", diagnosis.isHealthy())
                .put("serving", leaderlessShards.isEmpty() && coordinator.isPresent())
                .put("cluster_id", topology.getClusterId())
                .put("installation_id", Json.toNullIfEmpty(topology.getInstallationId()))
                .put("feature_level", Topologies.getFeatureLevel(topology).getNumber())
                .put("supported_feature_level", FeatureLevel.LATEST.getNumber())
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
        List<NodeReport> reports = survey.listNodes().stream()
                .flatMap(node -> survey.findReport(node).stream())
                .toList();
        json.put(
                "outbox_entries",
                reports.stream().mapToLong(NodeReport::getOutboxEntries).sum());
        json.put(
                "outbox_age_seconds",
                reports.stream()
                        .mapToLong(NodeReport::getOutboxAgeSeconds)
                        .max()
                        .orElse(0));
        json.set("leaderless_shards", Json.toArray(leaderlessShards));
        json.set("degraded_shards", Json.toArray(survey.listDegradedShards()));
        json.set("problems", Json.toArray(diagnosis.getProblems()));
        json.set("warnings", Json.toArray(diagnosis.getWarnings()));
        return json.set("nodes", Json.toArray(survey.listNodes(), this::describeNode));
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
                .put("version", survey.findVersion(node).orElse(null))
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
                .put(
                        "scrub_age_seconds",
                        survey.findReport(node)
                                .filter(NodeReport::hasScrubAgeSeconds)
                                .map(NodeReport::getScrubAgeSeconds)
                                .orElse(null))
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
                .put("sieve_port", description.getSievePort())
                .put("socketmap_port", description.getSocketmapPort())
                .putObject("client_latency")
                .put("requests", latency.getRequests())
                .put("p50_ms", latency.getP50Ms())
                .put("p99_ms", latency.getP99Ms())
                .put("max_ms", latency.getMaxMs());
        return json;
    }

    private String describeMembership(Node node) {
        if (node.getDraining()) {
            return survey.holdsReplicas(node) ? "draining" : "drained";
        }
        return node.getDead() ? "dead" : "active";
    }

    private boolean isCoordinatorHost(Node node) {
        return Topologies.listHosts(topology.getCoordinator()).contains(node.getId());
    }
}
