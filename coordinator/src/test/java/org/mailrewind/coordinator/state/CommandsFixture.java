package org.mailrewind.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.StepSummary;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;

/** Applies commands to a coordinator state, 100 ms apart. */
abstract class CommandsFixture {
    static final Point START = Point.newBuilder().setTimeMs(1_000).build();
    static final Repair FILTER_REPAIR =
            Repair.newBuilder().setFilterSource("keep;").build();
    static final StepSummary BLOCKED = StepSummary.newBuilder()
            .addBlockedShards(1)
            .addErrors(MailboxError.newBuilder().setAddress("a@example.com").setMessage("unreadable"))
            .build();

    CoordinatorState state = CoordinatorState.getDefaultInstance();
    long timeMs = 10_000;
    String actor = "alice";

    /** Raises the state to the latest feature level. */
    void bootstrapCluster() {
        NodeDescription node = NodeDescription.newBuilder()
                .setName("n1")
                .setRpcAddress("host:1")
                .build();
        submit(Command.newBuilder().setBootstrap(InitialTopology.create(List.of(node), 1)));
    }

    /** Below level 4, one undo runs at a time. */
    void bootstrapClusterAtLevel(int level) {
        bootstrapCluster();
        state = state.toBuilder()
                .setTopology(state.getTopology().toBuilder().setFeatureLevel(level))
                .build();
    }

    CoordinatorResponse send(Command.Builder command) {
        timeMs += 100;
        command.getOriginBuilder().setTimeMs(timeMs).setActor(actor);
        Commands.Outcome outcome = Commands.apply(state, command.build());
        state = outcome.state();
        return outcome.response();
    }

    long submit(Command.Builder command) {
        CoordinatorResponse response = send(command);
        assertThat(response.getFailure().getMessage()).isEmpty();
        return response.getId();
    }

    String getRefusal(Command.Builder command) {
        CoordinatorState before = state;
        String message = send(command).getFailure().getMessage();
        assertThat(state).isEqualTo(before);
        return message;
    }

    void runUndo(Command.Builder opening) {
        submit(opening);
        endAllSteps();
        assertThat(getStateName()).isEqualTo("committed");
    }

    void endAllSteps() {
        while (getUndo().getStepPending()) {
            endStep();
        }
    }

    void endStep() {
        endStep(StepSummary.getDefaultInstance());
    }

    void endStep(StepSummary summary) {
        submit(Command.newBuilder()
                .setStepEnded(StepResult.newBuilder()
                        .setSequence(getUndo().getSequence())
                        .setSummary(summary)));
    }

    Undo getUndo() {
        return state.getUndosList().getLast();
    }

    String getStateName() {
        return Names.formatState(getUndo().getState());
    }

    UndoDirective createDirective() {
        return UndoDirectives.create(getUndo(), state);
    }

    static Command.Builder createOpening(UndoGoal goal, Point point, Repair repair) {
        return Command.newBuilder()
                .setOpenUndo(OpenUndo.newBuilder()
                        .setGoal(goal)
                        .setRewindPoint(point)
                        .setRepair(repair));
    }

    static Command.Builder createChange(UndoAction action) {
        return Command.newBuilder().setChangeUndo(ChangeUndo.newBuilder().setAction(action));
    }

    static UndoDirective.Builder createLostCommit(long undo) {
        return UndoDirective.newBuilder().setUndo(undo).setStep(UndoStep.UNDO_STEP_COMMIT);
    }

    void adoptDirectives(UndoDirective.Builder... directives) {
        CatchUpStatus.Builder status = CatchUpStatus.newBuilder();
        List.of(directives).forEach(status::addUndos);
        submit(Command.newBuilder().setAdoptFromShard(status));
    }
}
