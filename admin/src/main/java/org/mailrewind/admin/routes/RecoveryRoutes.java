package org.mailrewind.admin.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.DiscardHistoryResponse;
import org.mailrewind.coordinator.proto.ForceRecoverRequest;
import org.mailrewind.coordinator.proto.ForceRecoverResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.ResumeRequest;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.rpc.RpcClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two ways to restart groups without a leader: from an intact majority, or by force from one replica. */
public record RecoveryRoutes(Backend backend, RpcClient rpc) {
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
                    + " command to get its mail that way. Run `cluster resume` first: it restarts the groups that still have an intact majority.";
    private static final String UPGRADE_RISK =
            " A recovered shard serves only once the upgrade has ended, so restart every running node on the new release first.";

    /** A group continues from {@code survivor}, and the replicas in {@code discarded} copy it anew. It is {@code lossy} unless the survivor provably has every acknowledged entry. */
    private record Recovery(
            int group,
            ClusterSurvey.Replica survivor,
            boolean leaderless,
            boolean lossy,
            List<ClusterSurvey.Replica> discarded) {}

    public void register(Router router) {
        router.addAction("POST", "/cluster/resume", this::resumeGroups);
        router.addAction("POST", "/cluster/force-recover", this::forceRecover);
    }

    private ClusterSurvey takeSurvey() {
        return ClusterSurvey.take(rpc, backend.getTopology(), backend::getTimeMs);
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
        Fields fields = request.readFields("groups", "from", "accept_data_loss");
        ClusterSurvey survey = takeSurvey();
        List<Integer> groups = fields.getTexts("groups", backend.getShardCount() + 1).stream()
                .map(this::parseGroup)
                .distinct()
                .toList();
        if (groups.isEmpty()) {
            // A group whose replicas all answer without a failure elects a leader by itself.
            groups = Arrays.stream(Topologies.listGroups(survey.getTopology()))
                    .filter(group -> survey.findLeader(group).isPresent()
                            ? !listConflictingReplicas(survey, group).isEmpty()
                            : !survey.listMissingNodes(group).isEmpty() || survey.hasFailedReplica(group))
                    .boxed()
                    .toList();
        }
        List<Recovery> recoveries = groups.stream()
                .map(group -> planRecovery(survey, group, fields.findText("from")))
                .toList();
        if (!groups.contains(Topologies.COORDINATOR_GROUP)) {
            recoveries.stream()
                    .filter(Recovery::leaderless)
                    .forEach(recovery -> checkPlacementCurrent(survey, recovery.group()));
        }
        boolean apply = fields.getBoolean("accept_data_loss", false) && !recoveries.isEmpty();
        if (apply) {
            recoveries.stream()
                    .filter(recovery -> recovery.leaderless() && recovery.lossy())
                    .forEach(recovery -> survey.findReport(recovery.survivor().node())
                            .ifPresent(report -> checkSurvivorUpgraded(recovery.group(), report)));
            recover(request, recoveries);
        }
        return Json.createObject()
                .put("applied", apply)
                .put("risk", backend.hasReachedLevel3() ? RISK : RISK + UPGRADE_RISK)
                .set("groups", Json.toArray(recoveries, recovery -> describeRecovery(survey, recovery)));
    }

    /**
     * Unreachable nodes may have moved {@code shard} off the survivor. Unless the coordinator is recovered too, their topology
     * wins when they return, and the survivor's replica is deleted.
     */
    static void checkPlacementCurrent(ClusterSurvey survey, int shard) {
        if (survey.findLeader(Topologies.COORDINATOR_GROUP).isEmpty()
                && !hasMajorityWithData(survey, Topologies.COORDINATOR_GROUP)
                && !hasMajorityWithData(survey, shard)) {
            String prerequisite = survey.listReplicas(Topologies.COORDINATOR_GROUP)
                            .isEmpty()
                    ? ". First start one of " + String.join(", ", survey.listMissingNodes(Topologies.COORDINATOR_GROUP))
                            + ", with an empty data directory if all their disks are lost"
                    : "";
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    "unreachable nodes may have moved " + Topologies.describeGroup(shard)
                            + ", and their return would discard its recovered replica. Nothing was changed; start a majority"
                            + " of the coordinator's nodes, or add `--group coordinator`" + prerequisite);
        }
    }

    private static boolean hasMajorityWithData(ClusterSurvey survey, int group) {
        List<ClusterSurvey.Replica> replicas = survey.listReplicas(group);
        long nonEmptyCount = replicas.stream()
                .map(ClusterSurvey.Replica::report)
                .filter(report -> report.getLastLogIndex() > 0 || report.getStateIndex() > 0)
                .count();
        return 2 * nonEmptyCount
                > replicas.size() + survey.listMissingNodes(group).size();
    }

    /** A shard leader of an earlier release serves without a gap. */
    static void checkSurvivorUpgraded(int group, NodeReport survivor) {
        if (group != Topologies.COORDINATOR_GROUP
                && survivor.getSupportedFeatureLevel() < FeatureLevel.RELEASE_0_3.getNumber()) {
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    survivor.getDescription().getName()
                            + " runs an earlier release, which would reuse the UIDs of the mail that "
                            + Topologies.describeGroup(group)
                            + " loses. Nothing was changed; restart that node on this release first");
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

    private static List<ClusterSurvey.Replica> listConflictingReplicas(ClusterSurvey survey, int group) {
        return survey.listReplicas(group).stream()
                .filter(replica -> replica.report().getConflicting())
                .toList();
    }

    private static Recovery planRecovery(ClusterSurvey survey, int group, Optional<String> nodeName) {
        Optional<ClusterSurvey.Replica> leader = survey.findLeader(group);
        if (leader.isEmpty()) {
            ClusterSurvey.Replica survivor = chooseSurvivor(survey, group, nodeName);
            return new Recovery(
                    group,
                    survivor,
                    true,
                    !isMostCurrentOfIntactMajority(
                            survey.listReplicas(group),
                            survey.listMissingNodes(group).size(),
                            survivor),
                    survey.listReplicas(group).stream()
                            .filter(replica -> !replica.equals(survivor))
                            .toList());
        }
        String name = Topologies.describeGroup(group);
        List<ClusterSurvey.Replica> conflicting = listConflictingReplicas(survey, group);
        if (conflicting.isEmpty()) {
            throw new ApiException(ApiException.Code.CONFLICT, name + " has a leader and needs no forced recovery");
        }
        if (conflicting.stream().anyMatch(replica -> nodeName.equals(Optional.of(replica.getNodeName())))) {
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    name + " has a leader with another history than " + nodeName.orElseThrow()
                            + "; stop the nodes that serve it first");
        }
        return new Recovery(group, leader.get(), false, true, conflicting);
    }

    static boolean isMostCurrentOfIntactMajority(
            List<ClusterSurvey.Replica> replicas, int missingCount, ClusterSurvey.Replica survivor) {
        long intactCount = replicas.stream()
                .filter(replica -> !replica.isDamaged()
                        && !replica.report().getIncomplete()
                        && replica.report().getLastLogIndex() > 0)
                .count();
        // A conflict proves that another history had a leader, which may have acknowledged entries without a majority.
        return 2 * intactCount > replicas.size() + missingCount
                && replicas.stream().noneMatch(replica -> replica.report().getConflicting())
                && replicas.stream().allMatch(replica -> includesLog(survivor, replica));
    }

    /** Returns whether {@code survivor} has every entry of {@code other} that can have been acknowledged. */
    private static boolean includesLog(ClusterSurvey.Replica survivor, ClusterSurvey.Replica other) {
        ReplicaReport own = survivor.report();
        ReplicaReport report = other.report();
        return !survivor.isDamaged()
                && (report.getLastLogIndex() == 0
                        || (!Epochs.isGapBetween(report.getLastLogTerm(), own.getLastLogTerm())
                                && own.getLastLogIndex() >= report.getStateIndex()
                                && new LogPosition(own.getLastLogTerm(), own.getLastLogIndex())
                                        .isAtLeast(
                                                new LogPosition(report.getLastLogTerm(), report.getLastLogIndex()))));
    }

    private void recover(Request request, List<Recovery> recoveries) throws InterruptedException {
        String detail = recoveries.stream()
                .map(recovery -> formatGroup(recovery.group()) + " from "
                        + recovery.survivor().getNodeName())
                .collect(Collectors.joining(", "));
        LOG.warn("{} forces the recovery of: {}", request.getActor(), detail);
        CompletableFuture.allOf(recoveries.stream()
                        .map(recovery -> forceElection(recovery).thenCompose(term -> discardHistories(recovery, term)))
                        .toArray(CompletableFuture[]::new))
                .join();

        recordAction(request, "cluster force-recover", detail);
    }

    /** Completes with the term that the survivor leads. */
    private CompletableFuture<Long> forceElection(Recovery recovery) {
        if (!recovery.leaderless()) {
            return CompletableFuture.completedFuture(
                    recovery.survivor().report().getTerm());
        }
        return rpc.call(
                        Topologies.getAddress(recovery.survivor().node()),
                        NodeMethods.FORCE_RECOVER,
                        ForceRecoverRequest.newBuilder()
                                .setGroup(recovery.group())
                                .setIsComplete(!recovery.lossy())
                                .build(),
                        RECOVERY_TIMEOUT)
                .thenApply(ForceRecoverResponse::getTerm);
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
                .setIsComplete(recovery.leaderless() && includesLog(recovery.survivor(), replica));
        if (request.getIsComplete()
                || recovery.group() == Topologies.COORDINATOR_GROUP
                || !backend.hasReachedLevel3()) {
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

    /**
     * Returns the replica of the latest epoch with the most current log, and among equals one without damage. A log that
     * ends before another replica's state lacks committed entries, whatever its term. A term of 0 is unknown.
     */
    static Optional<ClusterSurvey.Replica> findMostCurrentReplica(List<ClusterSurvey.Replica> replicas) {
        long latestTerm = replicas.stream()
                .mapToLong(replica -> replica.report().getLastLogTerm())
                .max()
                .orElse(0);
        List<ClusterSurvey.Replica> candidates = replicas.stream()
                .filter(replica -> replica.report().getLastLogTerm() == 0
                        || Epochs.isSameEpoch(replica.report().getLastLogTerm(), latestTerm))
                .toList();
        long committedIndex = candidates.stream()
                .mapToLong(replica -> replica.report().getStateIndex())
                .max()
                .orElse(0);
        return candidates.stream()
                .max(Comparator.comparing((ClusterSurvey.Replica replica) ->
                                replica.report().getLastLogIndex() >= committedIndex)
                        .thenComparingLong(replica -> replica.report().getLastLogTerm())
                        .thenComparingLong(replica -> replica.report().getLastLogIndex())
                        .thenComparing(replica -> !replica.isDamaged()));
    }

    private static ClusterSurvey.Replica chooseSurvivor(ClusterSurvey survey, int group, Optional<String> nodeName) {
        String name = Topologies.describeGroup(group);
        return findMostCurrentReplica(survey.listReplicas(group).stream()
                        .filter(replica ->
                                nodeName.map(replica.getNodeName()::equals).orElse(true))
                        .toList())
                .orElseThrow(() -> new ApiException(
                        ApiException.Code.CONFLICT,
                        nodeName.isPresent()
                                ? name + " has no reachable replica on " + nodeName.get()
                                : name + " has no reachable replica; start one of "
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

    private static String formatGroup(int group) {
        return group == Topologies.COORDINATOR_GROUP ? COORDINATOR_NAME : Integer.toString(group);
    }
}
