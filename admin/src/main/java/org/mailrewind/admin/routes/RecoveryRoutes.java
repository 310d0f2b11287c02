package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.admin.http.Fields;
import org.mailrewind.admin.http.Json;
import org.mailrewind.admin.http.Request;
import org.mailrewind.admin.http.Router;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.DiscardedHistory;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.AcceptSingleCopyRequest;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.DiscardHistoryResponse;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.ForceRecoverResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.ResumeRequest;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.RpcClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two ways to restart groups without a leader: from an intact majority, or by force from one replica. */
public record RecoveryRoutes(Backend backend, RpcClient rpc, RpcClient idempotentRpc) {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryRoutes.class);
    private static final String COORDINATOR_NAME = "coordinator";
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String RISK =
            "Each group continues from the one replica named here. Every acknowledged write that only"
                    + " the unreachable and the discarded replicas hold is lost for good, and a damaged replica loses its unreadable data. Where"
                    + " that is possible (`lossy`), mail clients download the shard's mail again. A discarded replica first writes the mail"
                    + " that the group may lack to files, which `cluster status` names; if an unreachable node returns, repeat this"
                    + " command to get its mail that way. Old passwords and deleted mailboxes can return: afterwards, repeat the `account_changes` that this command lists."
                    + " Run `cluster resume` first: it restarts the groups that still have an intact majority.";
    private static final String UID_VALIDITY_RISK =
            " If the survivor is lost before it has been copied, keep the front-ends' data directories and run this command again, not"
                    + " `cluster resume`: UIDVALIDITY falls if the old replicas serve while every node that saw the new value is down or cut off.";
    private static final String DEFERRAL_RISK =
            " A recovered shard defers deliveries and other writes until a second replica has copied it.";
    private static final String SINGLE_COPY_RISK =
            " A recovered shard acknowledges mail that only one disk holds, until a second replica has copied it.";

    public void register(Router router) {
        router.addAction("POST", "/cluster/resume", this::resumeGroups);
        router.addAction("POST", "/cluster/force-recover", this::forceRecover);
    }

    private ClusterSurvey takeSurvey() {
        return ClusterSurvey.take(idempotentRpc, backend.getTopology(), backend::getTimeMs);
    }

    private static List<Integer> listLeaderlessGroups(ClusterSurvey survey) {
        return Arrays.stream(Topologies.listGroups(survey.getTopology()))
                .filter(group -> survey.findLeader(group).isEmpty())
                .boxed()
                .toList();
    }

    private JsonNode resumeGroups(Request request) throws InterruptedException {
        ClusterSurvey survey = takeSurvey();
        Map<Integer, List<String>> obstacles = new TreeMap<>();
        List<Integer> electingGroups = new ArrayList<>();
        for (int group : listLeaderlessGroups(survey)) {
            List<String> reasons = new ArrayList<>();
            survey.listReplicas(group)
                    .forEach(replica -> resumeReplica(replica)
                            .ifPresent(refusal -> reasons.add(replica.getNodeName() + ": " + refusal)));
            if (reasons.size() < survey.listReplicas(group).size()) {
                electingGroups.add(group);
            }
            survey.listMissingNodes(group).forEach(name -> reasons.add(name + " is down"));
            obstacles.put(group, reasons);
        }
        long deadlineNanos = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
        while (!Collections.disjoint(electingGroups, listLeaderlessGroups(survey))
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            survey = takeSurvey();
        }
        ObjectNode result = Json.createObject();
        ArrayNode resumed = result.putArray("resumed");
        ArrayNode refused = result.putArray("refused");
        for (Map.Entry<Integer, List<String>> group : obstacles.entrySet()) {
            String name = formatGroup(group.getKey());
            String reason =
                    group.getValue().isEmpty() ? "its election has not finished" : String.join("; ", group.getValue());
            survey.findLeader(group.getKey())
                    .ifPresentOrElse(
                            leader -> resumed.addObject().put("group", name).put("leader", leader.getNodeName()),
                            () -> refused.addObject().put("group", name).put("reason", reason));
        }
        if (!resumed.isEmpty()) {
            recordAction(request, "cluster resume", String.join(", ", resumed.findValuesAsText("group")));
        }
        return result;
    }

    /** Returns the replica's refusal, if any. */
    private Optional<String> resumeReplica(ClusterSurvey.Replica replica) {
        ResumeRequest request =
                ResumeRequest.newBuilder().setGroup(replica.report().getGroup()).build();
        String refusal = rpc.call(
                        Topologies.getAddress(replica.node()), NodeMethods.RESUME, request, Backend.SHARD_TIMEOUT)
                .handle((response, failure) ->
                        response != null ? response.getRefusal() : "the request failed: " + failure.getMessage())
                .join();
        return refusal.isEmpty() ? Optional.empty() : Optional.of(refusal);
    }

    private void recordAction(Request request, String action, String detail) throws InterruptedException {
        try {
            backend.recordAction(request, action, detail);
        } catch (UnavailableException e) {
            LOG.warn(
                    "The coordinator has no leader, so the audit log lacks `{}` by {}: {}",
                    action,
                    request.getActor(),
                    detail);
        }
    }

    private JsonNode forceRecover(Request request) throws InterruptedException {
        Fields fields = request.readFields("groups", "from", "accept_data_loss", "accept_single_copy");
        boolean acceptsSingleCopy = fields.getBoolean("accept_single_copy", false);
        ClusterSurvey survey = takeSurvey();
        List<Integer> groups = fields.getTexts("groups", backend.getShardCount() + 1).stream()
                .map(this::parseGroup)
                .distinct()
                .toList();
        if (groups.isEmpty()) {
            groups = Arrays.stream(Topologies.listGroups(survey.getTopology()))
                    .filter(group -> Recovery.isNeeded(survey, group, acceptsSingleCopy))
                    .boxed()
                    .toList();
        }
        List<Recovery> recoveries = groups.stream()
                .map(group -> Recovery.createPlan(survey, group, fields.findText("from"), acceptsSingleCopy))
                .toList();
        if (!groups.contains(Topologies.COORDINATOR_GROUP)) {
            recoveries.stream()
                    .filter(Recovery::leaderless)
                    .forEach(recovery -> Recovery.checkPlacementCurrent(survey, recovery.group()));
        }
        boolean apply = fields.getBoolean("accept_data_loss", false) && !recoveries.isEmpty();
        ObjectNode result = Json.createObject();
        if (apply) {
            addLostAccountChanges(result, recover(request, recoveries, acceptsSingleCopy));
            if (groups.contains(Topologies.COORDINATOR_GROUP)) {
                outrankAbandonedTopology(request, survey);
            }
        }
        return result.put("applied", apply)
                .put("risk", RISK + (acceptsSingleCopy ? SINGLE_COPY_RISK : DEFERRAL_RISK) + UID_VALIDITY_RISK)
                .set("groups", Json.toArray(recoveries, recovery -> describeRecovery(survey, recovery)));
    }

    /** A node keeps the highest epoch, so it would otherwise never take another topology of the coordinator that continues. */
    private void outrankAbandonedTopology(Request request, ClusterSurvey survey) throws InterruptedException {
        OptionalLong epoch = survey.listReportsOfLaterGeneration().stream()
                .mapToLong(NodeReport::getEpoch)
                .max();
        if (epoch.isPresent()
                && Topologies.getFeatureLevel(survey.getTopology()).isAtLeast(FeatureLevel.RELEASE_0_5)) {
            backend.submit(
                    request,
                    Command.newBuilder()
                            .setIdempotencyKey("outrank " + epoch.getAsLong())
                            .setOutrankTopology(epoch.getAsLong()));
        }
    }

    private static ObjectNode describeRecovery(ClusterSurvey survey, Recovery recovery) {
        ObjectNode result = Json.createObject()
                .put("group", formatGroup(recovery.group()))
                .put("survivor", recovery.survivor().getNodeName())
                .put("damaged", recovery.survivor().isDamaged())
                .put("lossy", recovery.lossy());
        result.set("unreachable", Json.toArray(survey.listMissingNodes(recovery.group())));
        return result.set(
                "discarded",
                Json.toArray(recovery.discarded().stream()
                        .map(ClusterSurvey.Replica::getNodeName)
                        .toList()));
    }

    private void addLostAccountChanges(ObjectNode result, Map<Integer, Long> stateTimesMs) throws InterruptedException {
        if (stateTimesMs.isEmpty()) {
            return;
        }
        try {
            List<LostAccountChanges.Change> changes = LostAccountChanges.listChanges(
                    backend.query(Backend.createQuery(Subject.SUBJECT_AUDIT)).getAuditEntriesList(),
                    stateTimesMs,
                    backend.getShardCount());
            result.set(
                    "account_changes",
                    Json.toArray(
                            changes,
                            change -> Json.createObject()
                                    .put("address", change.address())
                                    .put("change", change.change())
                                    .put("time", Names.formatTime(change.timeMs()))));
        } catch (UnavailableException e) {
            LOG.warn("The coordinator has no leader, so the lost account changes are not listed; see `audit list`");
        }
    }

    /** Returns the {@code state_time_ms} of each shard whose recovery may have lost writes. */
    private Map<Integer, Long> recover(Request request, List<Recovery> recoveries, boolean acceptsSingleCopy)
            throws InterruptedException {
        String detail = recoveries.stream()
                .map(recovery -> formatGroup(recovery.group()) + " from "
                        + recovery.survivor().getNodeName())
                .collect(Collectors.joining(", ", "", acceptsSingleCopy ? "; a single copy is accepted" : ""));
        long filterVersion = fetchFilterVersion(recoveries);
        Map<Integer, Long> stateTimesMs = new ConcurrentHashMap<>();
        LOG.warn("{} forces the recovery of: {}", request.getActor(), detail);
        CompletableFuture.allOf(recoveries.stream()
                        .map(recovery -> forceElection(recovery, filterVersion)
                                .thenApply(response -> {
                                    if (recovery.lossy() && recovery.group() != Topologies.COORDINATOR_GROUP) {
                                        stateTimesMs.put(recovery.group(), response.getStateTimeMs());
                                    }
                                    return response.getTerm();
                                })
                                .thenCompose(term -> CompletableFuture.allOf(
                                        discardHistories(recovery, term),
                                        acceptsSingleCopy
                                                ? acceptSingleCopy(recovery)
                                                : CompletableFuture.completedFuture(null))))
                        .toArray(CompletableFuture[]::new))
                .join();

        recordAction(request, "cluster force-recover", detail);
        return stateTimesMs;
    }

    /**
     * Returns the highest filter version, which orders the filters and a shard's gap without a clock. If the coordinator is
     * recovered too, its count of recoveries does that, and the result is zero.
     */
    private long fetchFilterVersion(List<Recovery> recoveries) throws InterruptedException {
        List<Integer> groups = recoveries.stream()
                .filter(Recovery::leaderless)
                .map(Recovery::group)
                .toList();
        if (groups.isEmpty() || groups.contains(Topologies.COORDINATOR_GROUP)) {
            return 0;
        }
        return backend.query(Backend.createQuery(Subject.SUBJECT_FILTERS)).getFiltersList().stream()
                .mapToLong(filter -> filter.getScript().getVersion())
                .max()
                .orElse(0);
    }

    private CompletableFuture<?> acceptSingleCopy(Recovery recovery) {
        if (recovery.group() == Topologies.COORDINATOR_GROUP
                || !(recovery.leaderless() || recovery.survivor().report().getDefersWrites())) {
            return CompletableFuture.completedFuture(null);
        }
        return rpc.call(
                Topologies.getAddress(recovery.survivor().node()),
                NodeMethods.ACCEPT_SINGLE_COPY,
                AcceptSingleCopyRequest.newBuilder().setShard(recovery.group()).build(),
                Backend.SHARD_TIMEOUT);
    }

    private CompletableFuture<ForceRecoverResponse> forceElection(Recovery recovery, long filterVersion) {
        if (!recovery.leaderless()) {
            return CompletableFuture.completedFuture(ForceRecoverResponse.newBuilder()
                    .setTerm(recovery.survivor().report().getTerm())
                    .build());
        }
        return rpc.call(
                Topologies.getAddress(recovery.survivor().node()),
                NodeMethods.FORCE_RECOVER,
                ForceRecoverRequest.newBuilder()
                        .setGroup(recovery.group())
                        .setIsComplete(!recovery.lossy())
                        .setPrecedingFilterVersion(filterVersion)
                        .build(),
                RECOVERY_TIMEOUT);
    }

    /** A replica that misses the request keeps its data, and {@code cluster status} then names its conflict. */
    private CompletableFuture<Void> discardHistories(Recovery recovery, long leaderTerm) {
        return CompletableFuture.allOf(recovery.discarded().stream()
                .filter(_ -> leaderTerm > 0)
                .map(replica -> prepareDiscard(recovery, replica)
                        .thenCompose(request -> rpc.call(
                                Topologies.getAddress(replica.node()),
                                NodeMethods.DISCARD_HISTORY,
                                request.setGroup(recovery.group())
                                        .setLeaderTerm(leaderTerm)
                                        .setLeaderAddress(Topologies.getAddress(
                                                        recovery.survivor().node())
                                                .toString())
                                        .build(),
                                Backend.SHARD_TIMEOUT))
                        .exceptionally(failure -> {
                            LOG.warn(
                                    "{} has not confirmed the discard of its replica of {}: {}",
                                    replica.getNodeName(),
                                    Topologies.describeGroup(recovery.group()),
                                    failure.toString());
                            return DiscardHistoryResponse.getDefaultInstance();
                        }))
                .toArray(CompletableFuture[]::new));
    }

    /** Tells the shard what it loses with {@code replica}, and learns what that replica must keep. */
    private CompletableFuture<DiscardHistoryRequest.Builder> prepareDiscard(
            Recovery recovery, ClusterSurvey.Replica replica) {
        DiscardHistoryRequest.Builder request = DiscardHistoryRequest.newBuilder()
                .setIsComplete(recovery.leaderless() && Recovery.includesLog(recovery.survivor(), replica))
                .setSafeguard(recovery.chooseSafeguard(replica));
        if (request.getIsComplete() || recovery.group() == Topologies.COORDINATOR_GROUP || !backend.hasServingLevel()) {
            return CompletableFuture.completedFuture(request);
        }
        DiscardedHistory.Builder history = DiscardedHistory.newBuilder()
                .setLastLogTerm(replica.report().getLastLogTerm())
                .setLastLogIndex(replica.report().getLastLogIndex());
        // A salvage can lose mail of any age.
        return backend.startCall(
                        recovery.group(),
                        ControlRequest.newBuilder().setDiscardedHistory(history),
                        Backend.SHARD_TIMEOUT)
                .thenApply(
                        response -> recovery.leaderless() && recovery.survivor().isDamaged()
                                ? request
                                : request.addAllLeaderGaps(response.getGapsList()));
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

    private static String formatGroup(int group) {
        return group == Topologies.COORDINATOR_GROUP ? COORDINATOR_NAME : Integer.toString(group);
    }
}
