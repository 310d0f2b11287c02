package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.TopologyRequest;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cluster status, membership changes and forced recovery. */
public record ClusterRoutes(Backend backend, StorageAgent agent) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRoutes.class);
    private static final String COORDINATOR_NAME = "coordinator";
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final String RISK =
            "Each group restarts from the one replica named here. Every acknowledged write that only"
                    + " the unreachable replicas hold is lost for good, and an undo in progress may be affected. Empty the data"
                    + " directories of the unreachable nodes before you start them again.";

    public void register(Router router) {
        router.addQuery("/cluster", _ -> describeCluster());
        router.addAction("POST", "/cluster/nodes", this::addNode);
        router.addAction(
                "POST",
                "/cluster/nodes/{name}/drain",
                request ->
                        changeMembership(request, Command.newBuilder().setDrainNode(request.getPathParameter("name"))));
        router.addAction(
                "DELETE",
                "/cluster/nodes/{name}",
                request -> changeMembership(
                        request, Command.newBuilder().setRemoveNode(request.getPathParameter("name"))));
        router.addAction("POST", "/cluster/force-recover", this::forceRecover);
    }

    private JsonNode describeCluster() {
        return new ClusterJson(takeSurvey()).describeCluster();
    }

    private ClusterSurvey takeSurvey() {
        return ClusterSurvey.take(agent.getRpcClient(), backend.getTopology());
    }

    private JsonNode addNode(Request request) throws InterruptedException {
        Fields fields = request.readFields("name", "rpc_address", "zone");
        NodeDescription.Builder node = NodeDescription.newBuilder()
                .setName(fields.getText("name"))
                .setRpcAddress(NodeAddress.parse(fields.getText("rpc_address")).toString())
                .setZone(fields.findText("zone").orElse(""));
        checkSoleNodeKnows(node.build());
        return changeMembership(request, Command.newBuilder().setAddNode(node));
    }

    /**
     * A node whose configuration lists only itself creates a cluster whenever its disk is empty. Once other nodes hold
     * the data, that would fork it, so the second storage node must be in the first one's list before it joins.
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
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    name + " is the only storage node, and would create a second cluster if it lost its disk. Append "
                            + added.getName() + " at " + added.getRpcAddress() + " to cluster.storage_nodes on " + name
                            + ", restart it, and add the node again.");
        }
    }

    private JsonNode changeMembership(Request request, Command.Builder command) throws InterruptedException {
        backend.submit(request, command);
        agent.adoptTopology(
                backend.query(Backend.createQuery(Subject.SUBJECT_TOPOLOGY)).getTopology());
        return describeCluster();
    }

    private JsonNode forceRecover(Request request) throws InterruptedException {
        Fields fields = request.readFields("groups", "accept_data_loss");
        ClusterSurvey survey = takeSurvey();
        List<Integer> groups = fields.getTexts("groups", backend.getShardCount() + 1).stream()
                .map(this::parseGroup)
                .distinct()
                .toList();
        if (groups.isEmpty()) {
            // A group whose replicas all answer elects a leader by itself.
            groups = Arrays.stream(Topologies.listGroups(survey.getTopology()))
                    .filter(group -> survey.findLeader(group).isEmpty()
                            && !survey.listMissingNodes(group).isEmpty())
                    .boxed()
                    .toList();
        }
        List<ClusterSurvey.Replica> survivors =
                groups.stream().map(group -> chooseSurvivor(survey, group)).toList();
        boolean apply = fields.getBoolean("accept_data_loss", false) && !survivors.isEmpty();
        if (apply) {
            recover(request, survivors);
        }
        return Json.createObject()
                .put("applied", apply)
                .put("risk", RISK)
                .set(
                        "groups",
                        Json.toArray(
                                survivors,
                                survivor -> Json.createObject()
                                        .put("group", formatGroup(survivor))
                                        .put(
                                                "survivor",
                                                survivor.node().getDescription().getName())
                                        .set(
                                                "unreachable",
                                                Json.toArray(survey.listMissingNodes(
                                                        survivor.report().getGroup())))));
    }

    private void recover(Request request, List<ClusterSurvey.Replica> survivors) throws InterruptedException {
        String detail = survivors.stream()
                .map(survivor -> formatGroup(survivor) + " from "
                        + survivor.node().getDescription().getName())
                .collect(Collectors.joining(", "));
        LOG.warn("{} forces the recovery of: {}", request.getActor(), detail);
        CompletableFuture.allOf(survivors.stream()
                        .map(survivor -> agent.getRpcClient()
                                .call(
                                        Topologies.getAddress(survivor.node()),
                                        NodeMethods.FORCE_RECOVER,
                                        ForceRecoverRequest.newBuilder()
                                                .setGroup(survivor.report().getGroup())
                                                .build(),
                                        RECOVERY_TIMEOUT))
                        .toArray(CompletableFuture[]::new))
                .join();

        try {
            backend.recordAction(request, "cluster force-recover", detail);
        } catch (UnavailableException e) {
            LOG.warn("The forced recovery is missing from the audit log, because the coordinator has no leader");
        }
    }

    private static ClusterSurvey.Replica chooseSurvivor(ClusterSurvey survey, int group) {
        String name = Topologies.describeGroup(group);
        if (survey.findLeader(group).isPresent()) {
            throw new ApiException(ApiException.Code.CONFLICT, name + " has a leader and needs no forced recovery");
        }
        return survey.listReplicas(group).stream()
                .max(Comparator.comparingLong((ClusterSurvey.Replica replica) ->
                                replica.report().getLastLogTerm())
                        .thenComparingLong(replica -> replica.report().getLastLogIndex()))
                .orElseThrow(() -> new ApiException(
                        ApiException.Code.CONFLICT,
                        name + " has no reachable replica; start one of "
                                + String.join(", ", survey.listMissingNodes(group))));
    }

    private int parseGroup(String text) {
        if (text.equalsIgnoreCase(COORDINATOR_NAME)) {
            return Topologies.COORDINATOR_GROUP;
        }
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) >= backend.getShardCount()) {
            throw ApiException.invalid(
                    "group '" + text + "' must be `coordinator` or a shard number below " + backend.getShardCount());
        }
        return Integer.parseInt(text);
    }

    private static String formatGroup(ClusterSurvey.Replica replica) {
        int group = replica.report().getGroup();
        return group == Topologies.COORDINATOR_GROUP ? COORDINATOR_NAME : Integer.toString(group);
    }
}
