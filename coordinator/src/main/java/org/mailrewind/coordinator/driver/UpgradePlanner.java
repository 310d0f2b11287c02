package org.mailrewind.coordinator.driver;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;

/**
 * Takes a cluster to {@link FeatureLevel#LATEST} in two steps (journal/design/feature-level.md). First the topology makes the
 * nodes refuse older peers. The level rises only when every node has reported that topology, so a node that is
 * downgraded at any moment either holds the level back or never receives a record of the new level. A node that has long been silent is not awaited; its peers refuse it until it runs the new release.
 */
final class UpgradePlanner {
    static final Duration FRONTEND_ABSENCE_TIMEOUT = Duration.ofSeconds(10);
    static final Duration STORAGE_ABSENCE_TIMEOUT = Duration.ofMinutes(1);

    private UpgradePlanner() {}

    /**
     * Returns the command to log next, if any.
     *
     * @param reports returns the latest heartbeat of a node that is up
     * @param silenceMs returns for how long this leader has had no heartbeat of a node
     */
    static Optional<Command.Builder> planNextStep(
            CoordinatorState state, Function<Node, Optional<NodeReport>> reports, ToLongFunction<Node> silenceMs) {
        Topology topology = state.getTopology();
        FeatureLevel level = Topologies.getFeatureLevel(topology);
        if (level == FeatureLevel.LATEST) {
            return Optional.empty();
        }
        Set<String> connectedFrontends = topology.getNodesList().stream()
                .flatMap(node -> reports.apply(node).stream())
                .flatMap(report -> report.getConnectedFrontendsList().stream())
                .collect(Collectors.toSet());
        List<Node> awaited = topology.getNodesList().stream()
                .filter(node -> silenceMs.applyAsLong(node)
                                < getAbsenceTimeout(node).toMillis()
                        || connectedFrontends.contains(node.getDescription().getName()))
                .toList();
        List<NodeReport> upgraded = awaited.stream()
                .flatMap(node -> reports.apply(node).stream())
                .filter(report -> FeatureLevel.LATEST.isSupportedBy(report.getSupportedFeatureLevel()))
                .toList();
        boolean ready = upgraded.size() == awaited.size() && isQuorumUpgraded(topology, awaited, upgraded);
        FeatureLevel peerLevel = ready ? FeatureLevel.LATEST : level;
        if (Topologies.getRequiredPeerLevel(topology) != peerLevel) {
            // A replica of release 0.1.0 may still apply this step. It stores a bootstrap topology with its unknown
            // fields.
            return Optional.of(Command.newBuilder()
                    .setBootstrap(topology.toBuilder()
                            .setEpoch(topology.getEpoch() + 1)
                            .setRequiredPeerLevel(peerLevel.getFieldValue())));
        }
        return ready && upgraded.stream().allMatch(report -> report.getEpoch() == topology.getEpoch())
                ? Optional.of(Command.newBuilder().setRaiseFeatureLevel(topology.getEpoch()))
                : Optional.empty();
    }

    /** A returning front-end of the old release is merely refused. A storage node leaves its shards with two replicas. */
    private static Duration getAbsenceTimeout(Node node) {
        return node.getDescription().getRole() == NodeRole.NODE_ROLE_STORAGE
                ? STORAGE_ABSENCE_TIMEOUT
                : FRONTEND_ABSENCE_TIMEOUT;
    }

    /**
     * A group that needs an absent node must be able to take it back in either release. One that has a leader after a forced
     * recovery needs none, whatever its placement lists.
     */
    private static boolean isQuorumUpgraded(
            Topology topology, List<Node> upgradedNodes, List<NodeReport> upgradedReports) {
        Set<Integer> recoveredGroups = upgradedReports.stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getLeader() && Epochs.countRecoveries(replica.getTerm()) > 0)
                .map(ReplicaReport::getGroup)
                .collect(Collectors.toSet());
        Set<Integer> ids = upgradedNodes.stream().map(Node::getId).collect(Collectors.toSet());
        return Arrays.stream(Topologies.listGroups(topology))
                .filter(group -> !recoveredGroups.contains(group))
                .mapToObj(group -> Topologies.getPlacement(topology, group).getReplicasList())
                .allMatch(
                        replicas -> 2 * replicas.stream().filter(ids::contains).count() > replicas.size());
    }

    /** Returns the retryable refusal of a command that must wait for the end of the upgrade. It is not logged. */
    static Optional<Failure> findRefusal(CoordinatorState state, Command command) {
        boolean isCommit = command.getChangeUndo().getAction() == UndoAction.UNDO_ACTION_COMMIT;
        if ((!command.hasOpenUndo() && !isCommit)
                || Topologies.getFeatureLevel(state.getTopology()) == FeatureLevel.LATEST
                || state.getStoredResultsList().stream()
                        .anyMatch(result -> result.getIdempotencyKey().equals(command.getIdempotencyKey()))) {
            return Optional.empty();
        }
        return Optional.of(Failure.newBuilder()
                .setCode(FailureCode.FAILURE_CODE_OVERLOADED)
                .setMessage(FeatureLevel.describeUpgradeRefusal(isCommit ? "commit" : "undo"))
                .build());
    }
}
