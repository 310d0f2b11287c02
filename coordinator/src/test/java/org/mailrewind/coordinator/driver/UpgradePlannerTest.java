package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.StoredResult;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.Commands;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;

class UpgradePlannerTest {
    private static final int LATEST_NUMBER = FeatureLevel.LATEST.getNumber();
    private static final Command OPEN_UNDO = Command.newBuilder()
            .setIdempotencyKey("key")
            .setOpenUndo(OpenUndo.getDefaultInstance())
            .build();

    /** The supported level that each node that is up reports, by name. */
    private final Map<String, Integer> levels =
            new HashMap<>(Map.of("storage", LATEST_NUMBER, "frontend", LATEST_NUMBER));

    private final List<String> connectedFrontends = new ArrayList<>();
    private final List<ReplicaReport> replicas = new ArrayList<>();
    private CoordinatorState state = CoordinatorState.getDefaultInstance();
    private long reportedEpoch;
    private long silenceMs;

    @BeforeEach
    void createClusterAtFirstLevel() {
        NodeDescription storage = NodeDescription.newBuilder()
                .setName("storage")
                .setRpcAddress("host:1")
                .build();
        applyCommand(Command.newBuilder()
                .setBootstrap(
                        InitialTopology.create(List.of(storage), 1).toBuilder().clearFeatureLevel()));
        addFrontend("frontend");
    }

    @Test
    void levelRisesOnlyAfterEveryNodeHasTheTopologyThatRefusesOldPeers() {
        applyCommand(planStep().orElseThrow());
        assertLevels(FeatureLevel.RELEASE_0_1, FeatureLevel.LATEST);
        assertThat(planStep()).isEmpty();

        runSteps();
        assertLevels(FeatureLevel.LATEST, FeatureLevel.LATEST);

        levels.clear();
        assertThat(planStep()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage", "frontend"})
    void oldNodeHoldsTheLevelBack(String name) {
        levels.put(name, 0);

        assertThat(planStep()).isEmpty();
    }

    @Test
    void frontendThatIsDownHoldsTheLevelBackUntilItIsRemoved() {
        levels.remove("frontend");
        assertThat(planStep()).isEmpty();

        applyCommand(Command.newBuilder().setRemoveNode("frontend"));
        runSteps();
        assertLevels(FeatureLevel.LATEST, FeatureLevel.LATEST);
    }

    @Test
    void absentFrontendIsNotAwaited() {
        levels.remove("frontend");
        silenceMs = UpgradePlanner.FRONTEND_ABSENCE_TIMEOUT.toMillis();
        runSteps();
        assertLevels(FeatureLevel.LATEST, FeatureLevel.LATEST);
    }

    @Test
    void frontendThatOnlyAnotherNodeHearsIsAwaited() {
        addFrontend("partitioned");
        connectedFrontends.add("partitioned");
        silenceMs = UpgradePlanner.STORAGE_ABSENCE_TIMEOUT.toMillis();
        runSteps();
        assertLevels(FeatureLevel.RELEASE_0_1, FeatureLevel.RELEASE_0_1);

        connectedFrontends.clear();
        runSteps();
        assertLevels(FeatureLevel.LATEST, FeatureLevel.LATEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void absentStorageNodeIsAwaitedOnlyIfAGroupNeedsIt(boolean isRecovered) {
        List<NodeDescription> nodes = Stream.of("storage", "second", "third")
                .map(name -> NodeDescription.newBuilder()
                        .setName(name)
                        .setRpcAddress(name + ":1")
                        .build())
                .toList();
        state = CoordinatorState.getDefaultInstance();
        applyCommand(Command.newBuilder()
                .setBootstrap(InitialTopology.create(nodes, 1).toBuilder().clearFeatureLevel()));
        silenceMs = UpgradePlanner.STORAGE_ABSENCE_TIMEOUT.toMillis();
        assertThat(planStep()).isEmpty();

        if (isRecovered) {
            for (int group : Topologies.listGroups(state.getTopology())) {
                assertThat(planStep()).isEmpty();
                replicas.add(ReplicaReport.newBuilder()
                        .setGroup(group)
                        .setLeader(true)
                        .setTerm(Epochs.createFirstTerm(1))
                        .build());
            }
        } else {
            levels.put("second", LATEST_NUMBER);
        }
        runSteps();
        assertLevels(FeatureLevel.LATEST, FeatureLevel.LATEST);
    }

    @Test
    void nodeThatIsDowngradedBetweenTheStepsIsAdmittedAgain() {
        applyCommand(planStep().orElseThrow());
        levels.remove("storage");

        runSteps();
        assertLevels(FeatureLevel.RELEASE_0_1, FeatureLevel.RELEASE_0_1);
    }

    @Test
    void frontendThatJoinsJustBeforeTheRiseCancelsIt() {
        Command.Builder rise = planRise();
        addFrontend("late");
        applyCommand(rise);

        runSteps();
        assertLevels(FeatureLevel.RELEASE_0_1, FeatureLevel.RELEASE_0_1);
    }

    @Test
    void levelRisesDuringACommitWhoseLargeMailboxesWaitForIt() {
        setUndoState(UndoState.UNDO_STATE_COMMITTING);
        runSteps();
        assertLevels(FeatureLevel.LATEST, FeatureLevel.LATEST);
    }

    @Test
    void newUndoIsRefusedUntilTheRiseUnlessItRepeatsAnAcceptedRequest() {
        assertThat(UpgradePlanner.findRefusal(state, OPEN_UNDO).orElseThrow().getMessage())
                .contains("upgrade");
        assertThat(UpgradePlanner.findRefusal(
                        state, OPEN_UNDO.toBuilder().setSetFilter("keep;").build()))
                .isEmpty();
        CoordinatorState accepted = state.toBuilder()
                .addStoredResults(StoredResult.newBuilder().setIdempotencyKey("key"))
                .build();
        assertThat(UpgradePlanner.findRefusal(accepted, OPEN_UNDO)).isEmpty();

        runSteps();
        assertThat(UpgradePlanner.findRefusal(state, OPEN_UNDO)).isEmpty();
    }

    @Test
    void commitIsRefusedUntilTheRise() {
        Command commit = Command.newBuilder()
                .setChangeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_COMMIT))
                .build();
        assertThat(UpgradePlanner.findRefusal(state, commit).orElseThrow().getMessage())
                .contains("no commit can start");

        runSteps();
        assertThat(UpgradePlanner.findRefusal(state, commit)).isEmpty();
    }

    private Optional<Command.Builder> planStep() {
        return UpgradePlanner.planNextStep(
                state,
                node -> Optional.ofNullable(levels.get(node.getDescription().getName()))
                        .map(level -> NodeReport.newBuilder()
                                .setEpoch(reportedEpoch)
                                .addAllReplicas(replicas)
                                .addAllConnectedFrontends(connectedFrontends)
                                .setSupportedFeatureLevel(level)
                                .build()),
                node -> levels.containsKey(node.getDescription().getName()) ? 0 : silenceMs);
    }

    private Optional<Command.Builder> planStepAfterHeartbeats() {
        reportedEpoch = state.getTopology().getEpoch();
        return planStep();
    }

    private Command.Builder planRise() {
        applyCommand(planStep().orElseThrow());
        return planStepAfterHeartbeats()
                .filter(Command.Builder::hasRaiseFeatureLevel)
                .orElseThrow();
    }

    private void runSteps() {
        planStepAfterHeartbeats().ifPresent(command -> {
            applyCommand(command);
            runSteps();
        });
    }

    private void addFrontend(String name) {
        applyCommand(Command.newBuilder()
                .setDescribeNode(NodeDescription.newBuilder().setName(name).setRole(NodeRole.NODE_ROLE_FRONTEND)));
    }

    private void setUndoState(UndoState undoState) {
        state = state.toBuilder()
                .clearUndos()
                .addUndos(Undo.newBuilder().setId(1).setState(undoState))
                .build();
    }

    private void applyCommand(Command.Builder command) {
        state = Commands.apply(state, command.build()).state();
    }

    private void assertLevels(FeatureLevel expectedLevel, FeatureLevel expectedPeerLevel) {
        assertThat(Topologies.getFeatureLevel(state.getTopology())).isEqualTo(expectedLevel);
        assertThat(Topologies.getRequiredPeerLevel(state.getTopology())).isEqualTo(expectedPeerLevel);
    }
}
