package org.mailrewind.admin.routes;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.mailrewind.admin.http.ApiException;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.DiscardHistoryRequest;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;

/**
 * The plan for one group of {@code cluster force-recover}: it continues from {@code survivor}, and the replicas in
 * {@code discarded} copy that anew.
 *
 * @param lossy false only if the recovery provably drops no acknowledged entry
 */
record Recovery(
        int group,
        ClusterSurvey.Replica survivor,
        boolean leaderless,
        boolean lossy,
        List<ClusterSurvey.Replica> discarded) {

    /** A group whose replicas all answer without a failure elects a leader by itself. */
    static boolean isNeeded(ClusterSurvey survey, int group, boolean acceptsSingleCopy) {
        return survey.findLeader(group)
                .map(leader -> !listConflictingReplicas(survey, group).isEmpty()
                        || (group == Topologies.COORDINATOR_GROUP
                                && !survey.listReportsOfLaterGeneration().isEmpty())
                        || (acceptsSingleCopy && leader.report().getDefersWrites()))
                .orElseGet(() -> !survey.listMissingNodes(group).isEmpty() || survey.hasFailedReplica(group));
    }

    /** {@code nodeName} is the operator's choice of the survivor. */
    static Recovery createPlan(ClusterSurvey survey, int group, Optional<String> nodeName, boolean acceptsSingleCopy) {
        Optional<ClusterSurvey.Replica> leader = survey.findLeader(group);
        if (leader.isEmpty()) {
            ClusterSurvey.Replica survivor = chooseSurvivor(survey, group, nodeName);
            List<ClusterSurvey.Replica> replicas = survey.listReplicas(group);
            return new Recovery(
                    group,
                    survivor,
                    true,
                    !hasEveryAcknowledgedEntry(
                            replicas, survey.listMissingNodes(group).size(), survivor),
                    replicas.stream()
                            .filter(replica -> !replica.equals(survivor))
                            .toList());
        }
        String name = Topologies.describeGroup(group);
        if (!isNeeded(survey, group, acceptsSingleCopy)) {
            throw new ApiException(ApiException.Code.CONFLICT, name + " has a leader and needs no forced recovery");
        }
        List<ClusterSurvey.Replica> conflicting = listConflictingReplicas(survey, group);
        if (conflicting.stream().anyMatch(replica -> nodeName.equals(Optional.of(replica.getNodeName())))) {
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    name + " has a leader with another history than " + nodeName.orElseThrow()
                            + "; stop the nodes that serve it first");
        }
        return new Recovery(group, leader.get(), false, true, conflicting);
    }

    /**
     * Unreachable nodes may have moved {@code shard} off the survivor, even if a majority of the known placement answers.
     * Unless the coordinator is recovered too, their topology wins when they return.
     */
    static void checkPlacementCurrent(ClusterSurvey survey, int shard) {
        if (survey.findLeader(Topologies.COORDINATOR_GROUP).isEmpty()) {
            String prerequisite = survey.listReplicas(Topologies.COORDINATOR_GROUP)
                            .isEmpty()
                    ? ". First start one of " + String.join(", ", survey.listMissingNodes(Topologies.COORDINATOR_GROUP))
                            + ", with an empty data directory if all their disks are lost"
                    : "";
            throw new ApiException(
                    ApiException.Code.CONFLICT,
                    "the coordinator has no leader, so unreachable nodes may have moved "
                            + Topologies.describeGroup(shard)
                            + ", and their return would displace its recovered replica. Nothing was changed; start the"
                            + " coordinator's nodes, run `cluster resume`, or add `--group coordinator`"
                            + prerequisite);
        }
    }

    /** The most current of the discarded replicas preserves its data until the survivor has been copied. */
    DiscardHistoryRequest.Safeguard chooseSafeguard(ClusterSurvey.Replica replica) {
        List<ClusterSurvey.Replica> placed = discarded.stream()
                .filter(other -> !other.report().getUnplaced())
                .toList();
        if (!findMostCurrentReplica(placed).equals(Optional.of(replica))) {
            return DiscardHistoryRequest.Safeguard.SAFEGUARD_NONE;
        }
        return placed.size() > 1
                ? DiscardHistoryRequest.Safeguard.SAFEGUARD_AWAIT_SECOND_COPY
                : DiscardHistoryRequest.Safeguard.SAFEGUARD_KEEP_BACKUP;
    }

    private static List<ClusterSurvey.Replica> listConflictingReplicas(ClusterSurvey survey, int group) {
        return survey.listReplicas(group).stream()
                .filter(replica -> replica.report().getConflicting())
                .toList();
    }

    /**
     * A majority proves nothing: any replica whose log is unknown may have survived an earlier forced recovery, and
     * acknowledged entries alone.
     */
    static boolean hasEveryAcknowledgedEntry(
            List<ClusterSurvey.Replica> replicas, int missingCount, ClusterSurvey.Replica survivor) {
        return missingCount == 0
                && replicas.stream()
                        .allMatch(replica -> !replica.isDamaged()
                                && !replica.report().getIncomplete()
                                && !replica.report().getConflicting()
                                && replica.report().getLastLogIndex() > 0
                                && includesLog(survivor, replica));
    }

    /** Returns whether {@code survivor} has every entry of {@code other} that can have been acknowledged. */
    static boolean includesLog(ClusterSurvey.Replica survivor, ClusterSurvey.Replica other) {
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
                        .filter(replica -> !replica.report().getUnplaced())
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
}
