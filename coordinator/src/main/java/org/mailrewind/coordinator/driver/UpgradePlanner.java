package org.mailrewind.coordinator.driver;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;

/**
 * Takes a cluster to {@link FeatureLevel#LATEST} in two steps (journal/feature-level.md). First the topology makes the
 * nodes refuse older peers. The level rises only when every node has reported that topology, so a node that is
 * downgraded at any moment either holds the level back or never receives a record of the new level.
 */
final class UpgradePlanner {
    private UpgradePlanner() {}

    /**
     * Returns the command to log next, if any.
     *
     * @param reports returns the latest heartbeat of a node that is up
     */
    static Optional<Command.Builder> planNextStep(
            CoordinatorState state, Function<Node, Optional<NodeReport>> reports) {
        Topology topology = state.getTopology();
        FeatureLevel level = Topologies.getFeatureLevel(topology);
        if (level == FeatureLevel.LATEST) {
            return Optional.empty();
        }
        List<NodeReport> upgraded = topology.getNodesList().stream()
                .flatMap(node -> reports.apply(node).stream())
                .filter(report -> FeatureLevel.LATEST.isSupportedBy(report.getSupportedFeatureLevel()))
                .toList();
        boolean ready = upgraded.size() == topology.getNodesCount();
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

    /** Returns the retryable refusal of a command that must wait for the end of the upgrade. It is not logged. */
    static Optional<Failure> findRefusal(CoordinatorState state, Command command) {
        if (!command.hasOpenUndo()
                || Topologies.getFeatureLevel(state.getTopology()) == FeatureLevel.LATEST
                || state.getStoredResultsList().stream()
                        .anyMatch(result -> result.getIdempotencyKey().equals(command.getIdempotencyKey()))) {
            return Optional.empty();
        }
        return Optional.of(Failure.newBuilder()
                .setCode(FailureCode.FAILURE_CODE_OVERLOADED)
                .setMessage(FeatureLevel.describeUpgradeRefusal("undo"))
                .build());
    }
}
