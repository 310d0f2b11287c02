package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.StatusRequest;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.rpc.NodeAddress;

/** Cluster status and membership changes. */
public record ClusterRoutes(Backend backend, StorageAgent agent) {
    public void register(Router router) {
        router.addQuery("/cluster", this::getCluster);
        router.addAction("POST", "/cluster/init", this::initializeCluster);
        router.addAction("POST", "/cluster/nodes", this::addNode);
        router.addAction("POST", "/cluster/nodes/{name}/drain", this::drainNode);
        router.addAction("DELETE", "/cluster/nodes/{name}", this::removeNode);
    }

    private JsonNode getCluster(Request request) {
        return switch (request.findParameter("survey").orElse("true")) {
            case "true" -> describeCluster();
            case "false" ->
                Json.createObject()
                        .put("feature_level", backend.getFeatureLevel().getNumber());
            default -> throw ApiException.invalid("the query parameter 'survey' must be true or false");
        };
    }

    private JsonNode describeCluster() {
        return new ClusterJson(takeSurvey())
                .describeCluster()
                .put("time", Instant.ofEpochMilli(backend.getTimeMs()).toString());
    }

    private ClusterSurvey takeSurvey() {
        return ClusterSurvey.take(agent.getIdempotentClient(), backend.getTopology(), backend::getTimeMs);
    }

    private JsonNode initializeCluster(Request request) throws InterruptedException {
        request.readFields();
        return Json.createObject()
                .put("created", agent.initializeCluster())
                .put(
                        "storage_node_count",
                        Topologies.listStorageNodes(backend.getTopology()).size())
                .put("shard_count", backend.getShardCount());
    }

    private JsonNode addNode(Request request) throws InterruptedException {
        Fields fields = request.readFields("name", "rpc_address", "zone");
        NodeDescription.Builder node = NodeDescription.newBuilder()
                .setName(fields.getText("name"))
                .setRpcAddress(NodeAddress.parse(fields.getText("rpc_address")).toString())
                .setZone(fields.findText("zone").orElse(""));
        backend.checkPrecondition(request, () -> {
            checkNodeAgrees(node.build());
            checkSoleNodeKnows(node.build());
        });
        return changeMembership(request, Command.newBuilder().setAddNode(node));
    }

    /** Heartbeats identify a node by the text of its advertised address, and restore its configured zone. */
    private void checkNodeAgrees(NodeDescription added) {
        NodeDescription reported = agent.getRpcClient()
                .call(
                        NodeAddress.parse(added.getRpcAddress()),
                        NodeMethods.GET_STATUS,
                        StatusRequest.getDefaultInstance(),
                        ClusterSurvey.PROBE_TIMEOUT)
                .thenApply(response -> response.getReport().getDescription())
                // A node may be added before it starts.
                .exceptionally(_ -> added.toBuilder().clearZone().build())
                .join();
        if (!reported.getRpcAddress().equals(added.getRpcAddress())) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED,
                    added.getName() + " was not added: the node at " + added.getRpcAddress() + " advertises "
                            + reported.getRpcAddress() + "; give that as --address");
        }
        String zone = reported.getZone().isEmpty()
                ? Topologies.findByAddress(backend.getTopology(), added.getRpcAddress())
                        .map(member -> member.getDescription().getZone())
                        .orElse(added.getZone())
                : reported.getZone();
        if (!added.getZone().isEmpty() && !added.getZone().equals(zone)) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED,
                    added.getName() + " cannot join zone " + added.getZone() + ", because its zone is '" + zone
                            + "'; set the zone in its entry of cluster.storage_nodes, and restart it");
        }
    }

    /**
     * A node whose configuration lists only itself asks no other node whether its disk is empty or outdated. Once other
     * nodes hold the data, that could fork it, so the second storage node must be in the first one's list before it joins.
     */
    private void checkSoleNodeKnows(NodeDescription added) {
        List<Node> members = Topologies.listStorageNodes(backend.getTopology());
        if (members.size() != 1) {
            return;
        }
        String name = members.getFirst().getDescription().getName();
        TopologyRequest request =
                TopologyRequest.newBuilder().setKnownEpoch(Long.MAX_VALUE).build();
        List<String> seeds = agent.getRpcClient()
                .call(
                        Topologies.getAddress(members.getFirst()),
                        NodeMethods.GET_TOPOLOGY,
                        request,
                        Backend.SHARD_TIMEOUT)
                .exceptionally(_ -> {
                    throw new UnavailableException(name + " does not answer; start it", false);
                })
                .join()
                .getSeedsList();
        if (!seeds.contains(added.getRpcAddress())) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED,
                    name + " is the only storage node, and could not find its cluster if it lost its disk. Start "
                            + added.getName() + ", append "
                            + added.getName() + " at " + added.getRpcAddress() + " to cluster.storage_nodes on " + name
                            + ", restart " + name + ", and add the node again.");
        }
    }

    private JsonNode drainNode(Request request) throws InterruptedException {
        request.readFields();
        return changeMembership(request, Command.newBuilder().setDrainNode(request.getPathParameter("name")));
    }

    private JsonNode removeNode(Request request) throws InterruptedException {
        request.readFields();
        return changeMembership(request, Command.newBuilder().setRemoveNode(request.getPathParameter("name")));
    }

    private JsonNode changeMembership(Request request, Command.Builder command) throws InterruptedException {
        backend.submit(request, command);
        agent.adoptTopology(
                backend.query(Backend.createQuery(Subject.SUBJECT_TOPOLOGY)).getTopology());
        return describeCluster();
    }
}
