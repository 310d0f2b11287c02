package org.mailrewind.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_ABORT;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_COMMIT;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_PAUSE;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_REPAIR;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_REPLAY;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_RESUME;
import static org.mailrewind.coordinator.proto.UndoAction.UNDO_ACTION_VERIFY;
import static org.mailrewind.coordinator.proto.UndoGoal.UNDO_GOAL_COMMIT;
import static org.mailrewind.coordinator.proto.UndoGoal.UNDO_GOAL_MANUAL;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.PurgeRequest;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.ShardOperation;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.FilterForecast;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.OperationResult;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.SetNotice;
import org.mailrewind.coordinator.proto.StepResult;
import org.mailrewind.coordinator.proto.StepSummary;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.proto.NoticeWording;
import org.mailrewind.model.proto.RepairKind;
import org.mailrewind.raft.fence.Epochs;

class CommandsTest extends CommandsFixture {
    private static final StepSummary OVERSIZED = BLOCKED.toBuilder()
            .setErrors(0, BLOCKED.getErrors(0).toBuilder().setOversized(true))
            .build();

    @ParameterizedTest
    @CsvSource({
        "rewound, REPAIR REPLAY ABORT PAUSE RESUME",
        "replaying, REPAIR REPLAY ABORT PAUSE RESUME",
        "replayed, REPAIR REPLAY COMMIT ABORT PAUSE RESUME",
        "committing, COMMIT PAUSE RESUME",
        "committed, COMMIT VERIFY",
        "aborted, ABORT"
    })
    void acceptsOnlyTheLegalActions(String stateName, String expectedActions) {
        Undo undo = Undo.newBuilder()
                .setId(1)
                .setRewindPoint(START)
                .setRepairOrigin(Origin.newBuilder().setActor(actor))
                .setState(UndoState.valueOf("UNDO_STATE_" + stateName.toUpperCase(Locale.ROOT)))
                .build();
        List<String> accepted = new ArrayList<>();
        for (UndoAction action : EnumSet.complementOf(EnumSet.of(UndoAction.UNRECOGNIZED))) {
            state = CoordinatorState.newBuilder().addUndos(undo).build();
            if (!send(createChange(action)).hasFailure()) {
                accepted.add(action.name().substring("UNDO_ACTION_".length()));
            }
        }
        assertThat(String.join(" ", accepted)).isEqualTo(expectedActions);
    }

    @Test
    void runAdvancesByItselfAndActivatesItsFilterAtCommit() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        assertThat(getStateName()).isEqualTo("replaying");
        assertThat(States.getActiveFilter(state).getVersion()).isZero();
        endStep();
        assertThat(getStateName()).isEqualTo("committing");
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("keep;");
        endStep();
        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getUndo().getStepPending()).isFalse();
    }

    @Test
    void commitIsRefusedUnlessItsSenderHasSeenTheRepair() {
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        long reviewedRevision = getUndo().getRepairRevision();
        actor = "bob";
        submit(createChange(UndoAction.UNDO_ACTION_REPAIR));
        submit(createChange(UndoAction.UNDO_ACTION_REPLAY));
        endAllSteps();
        assertThat(getRefusal(createCommit(reviewedRevision))).contains("--revision 2");

        actor = "alice";
        assertThat(getRefusal(createCommit(0))).contains("which bob set");
        submit(createChange(UndoAction.UNDO_ACTION_ABORT));
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        assertThat(getRefusal(createCommit(reviewedRevision))).contains("--revision 3");

        actor = "bob";
        submit(createCommit(3));
        assertThat(getStateName()).isEqualTo("committing");
    }

    @Test
    void timeAbsorbsSkewButReturnsFromTheFuture() {
        submit(Command.newBuilder().setCreateSnapshot("first"));
        long firstTimeMs = timeMs;
        timeMs -= 500;
        submit(Command.newBuilder().setCreateSnapshot("skewed"));
        assertThat(state.getTimeMs()).isEqualTo(firstTimeMs);

        timeMs += 3_600_000;
        submit(Command.newBuilder().setCreateSnapshot("ahead"));
        timeMs = firstTimeMs + 60_000;
        submit(Command.newBuilder().setCreateSnapshot("corrected"));
        assertThat(state.getSnapshotsList().getLast().getOrigin().getTimeMs()).isEqualTo(timeMs);
    }

    @Test
    void boundedOrScopedRepairLeavesTheActiveFilter() {
        runUndo(createOpening(
                UNDO_GOAL_COMMIT,
                START,
                FILTER_REPAIR.toBuilder().setUntil(START).build()));
        Command.Builder scoped = createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR);
        scoped.getOpenUndoBuilder().getScopeBuilder().addDomains("example.com");
        runUndo(scoped);
        assertThat(state.getFiltersList()).isEmpty();
    }

    @Test
    void laterFilterEndsTheRepairRangeAndStaysActive() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        long firstVersion = submit(Command.newBuilder().setSetFilter("discard;"));
        submit(Command.newBuilder().setSetFilter("stop;"));
        endAllSteps();
        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getUndo().getRepair().getSupersedingFilterVersion()).isEqualTo(firstVersion);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("stop;");
    }

    @Test
    void ignoresTheResultOfAnEarlierDirective() {
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        submit(createChange(UNDO_ACTION_REPLAY));
        long earlierSequence = getUndo().getSequence();
        submit(createChange(UNDO_ACTION_REPAIR));
        submit(createChange(UNDO_ACTION_REPLAY));
        submit(Command.newBuilder().setStepEnded(StepResult.newBuilder().setSequence(earlierSequence)));
        assertThat(getStateName()).isEqualTo("replaying");
    }

    @Test
    void pausedRunDoesNotPassThePointOfNoReturn() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        submit(createChange(UNDO_ACTION_PAUSE));
        endAllSteps();
        assertThat(getStateName()).isEqualTo("replayed");
        submit(createChange(UNDO_ACTION_RESUME));
        assertThat(getStateName()).isEqualTo("committing");
    }

    @Test
    void revisedRepairIsNotCommittedAutomatically() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        submit(createChange(UNDO_ACTION_REPAIR));
        endAllSteps();
        assertThat(getStateName()).isEqualTo("rewound");
    }

    @Test
    void replayErrorAbortsRun() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        endStep(BLOCKED);
        endAllSteps();
        assertThat(getStateName()).isEqualTo("aborted");
        assertThat(getUndo().getError()).contains("a@example.com: unreadable");
        assertThat(state.getFiltersList()).isEmpty();
    }

    @Test
    void runCommitsWithoutAnOversizedMailbox() {
        raiseFeatureLevel();
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();

        endStep(OVERSIZED);

        assertThat(createDirective().getStep()).isEqualTo(UndoStep.UNDO_STEP_REPLAY);
        assertThat(createDirective().getSkippedAddressesList()).containsExactly("a@example.com");
        endAllSteps();
        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getUndo().getOversizedMailboxesList()).isEqualTo(OVERSIZED.getErrorsList());
    }

    @Test
    void revisedRepairIncludesAnOversizedMailboxAgain() {
        raiseFeatureLevel();
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        endStep(OVERSIZED);

        Command.Builder revision = createChange(UndoAction.UNDO_ACTION_REPAIR);
        revision.getChangeUndoBuilder().setRepair(FILTER_REPAIR);
        submit(revision);

        assertThat(createDirective().getSkippedAddressesList()).isEmpty();
        assertThat(getUndo().getOversizedMailboxesList()).isEmpty();
    }

    @Test
    void openUndoIsActiveUntilItHasBeenIdleForAnHour() {
        long laterMs = timeMs + Duration.ofMinutes(61).toMillis();
        assertThat(UndoDirectives.isAnyActive(state, 0, timeMs)).isFalse();
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        assertThat(UndoDirectives.isAnyActive(state, laterMs, laterMs)).isTrue();

        endStep();

        assertThat(UndoDirectives.isAnyActive(state, 0, timeMs)).isTrue();
        assertThat(UndoDirectives.isAnyActive(state, laterMs, laterMs)).isFalse();
    }

    @Test
    void commitErrorWaitsForTheOperatorToSkip() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        endStep();
        endStep(BLOCKED);
        assertThat(getStateName()).isEqualTo("committing");
        assertThat(UndoDirectives.isRunning(getUndo())).isFalse();

        Command.Builder retry = createChange(UNDO_ACTION_COMMIT);
        retry.getChangeUndoBuilder().addSkippedAddresses("a@example.com");
        submit(retry);
        assertThat(createDirective().getSkippedAddressesList()).containsExactly("a@example.com");
        endStep();
        assertThat(getStateName()).isEqualTo("committed");
        assertThat(getUndo().getError()).isEmpty();
        assertThat(state.getFiltersList()).hasSize(1);
    }

    @Test
    void newUndoReplacesAnUnfinishedVerificationWithAHigherSequence() {
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        submit(createChange(UNDO_ACTION_VERIFY));
        UndoDirective verification = createDirective();
        assertThat(verification.getStep()).isEqualTo(UndoStep.UNDO_STEP_VERIFY);
        timeMs = START.getTimeMs();
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        assertThat(createDirective().getSequence()).isGreaterThan(verification.getSequence());
        assertThat(state.getUndos(0).getStepPending()).isFalse();
    }

    @Test
    void committedUndoIsVerifiedAfterALaterAbortHasFinished() {
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        submit(createChange(UNDO_ACTION_ABORT));
        assertThat(getRefusal(createChange(UNDO_ACTION_VERIFY)))
                .as("at the level of release 0.1.0")
                .contains("u2 is aborted");

        state = state.toBuilder()
                .setTopology(state.getTopology().toBuilder().setFeatureLevel(FeatureLevel.RELEASE_0_2.getNumber()))
                .build();
        assertThat(submit(createChange(UNDO_ACTION_VERIFY))).isEqualTo(1);
        assertThat(States.listPendingUndos(state)).containsExactly(getUndo());
        endStep();
        Undo verified = States.listPendingUndos(state).getFirst();
        assertThat(verified.getId()).isEqualTo(1);
        assertThat(UndoDirectives.getStep(verified)).isEqualTo(UndoStep.UNDO_STEP_VERIFY);
        assertThat(verified.getSequence()).isGreaterThan(getUndo().getSequence());

        timeMs = START.getTimeMs();
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        assertThat(States.listPendingUndos(state)).containsExactly(getUndo());
        assertThat(getUndo().getSequence()).isGreaterThan(verified.getSequence());
        assertThat(getRefusal(createChange(UNDO_ACTION_VERIFY))).contains("u3 is rewound");
    }

    @Test
    void refusesASecondOpenUndo() {
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        assertThat(getRefusal(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR)))
                .contains("u1 is rewound");
        submit(createChange(UNDO_ACTION_ABORT));
        assertThat(submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR)))
                .isEqualTo(2);
    }

    @Test
    void widensTimePointsByTheClockSkew() {
        Repair bounded =
                FILTER_REPAIR.toBuilder().setSince(START).setUntil(START).build();
        submit(createOpening(UNDO_GOAL_MANUAL, START, bounded).setClockSkewMs(40));
        UndoDirective directive = createDirective();
        assertThat(directive.getRewindPoint().getTimeMs()).isEqualTo(960);
        assertThat(directive.getRepair().getSince().getTimeMs()).isEqualTo(960);
        assertThat(directive.getRepair().getUntil().getTimeMs()).isEqualTo(1_040);
    }

    @Test
    void refusesUnknownAndFuturePoints() {
        Map<Point.Builder, String> expectedMessages = Map.of(
                Point.newBuilder().setSnapshot("missing"), "names no snapshot",
                Point.newBuilder().setFilterVersion(3), "names no filter activation",
                Point.newBuilder().setTimeMs(timeMs + 60_000), "is in the future");
        expectedMessages.forEach((point, expected) -> assertThat(
                        getRefusal(createOpening(UNDO_GOAL_MANUAL, point.build(), FILTER_REPAIR)))
                .contains(expected));
    }

    @Test
    void cancellingAnOperationNamesARewindPointThatWorks() {
        Repair cancel = Repair.newBuilder().addCancelledOperations(1).build();
        assertThat(getRefusal(createOpening(UNDO_GOAL_MANUAL, START, cancel))).contains("no operation op1");
        submit(Command.newBuilder().setPurge(PurgeRequest.newBuilder().setFolder("Junk")));
        assertThat(getRefusal(createOpening(UNDO_GOAL_MANUAL, START, cancel))).contains("still running");
        submit(Command.newBuilder()
                .setOperationFinished(OperationResult.newBuilder().setId(1)));
        submit(Command.newBuilder().setCreateSnapshot("after"));
        submit(Command.newBuilder().setSnapshotRecorded("after"));

        String message = getRefusal(createOpening(
                UNDO_GOAL_MANUAL, Point.newBuilder().setSnapshot("after").build(), cancel));
        Instant suggestion = Instant.parse(message.replaceAll(".*--to (\\S+) .*", "$1"));
        Point point = Point.newBuilder().setTimeMs(suggestion.toEpochMilli()).build();
        assertThat(submit(createOpening(UNDO_GOAL_MANUAL, point, cancel))).isEqualTo(1);
    }

    @Test
    void revertsOnlyACommittedUndoAfterTheRewindPoint() {
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        submit(createChange(UNDO_ACTION_ABORT));
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        Repair revertAborted = Repair.newBuilder().addRevertedUndos(1).build();
        Repair revertCommitted = Repair.newBuilder().addRevertedUndos(2).build();
        assertThat(getRefusal(createOpening(UNDO_GOAL_MANUAL, START, revertAborted)))
                .contains("u1 is aborted");
        assertThat(getRefusal(createOpening(
                        UNDO_GOAL_MANUAL, Point.newBuilder().setTimeMs(timeMs).build(), revertCommitted)))
                .contains("--to 1970-01-01T00:00:01Z");
        Point activation = Point.newBuilder()
                .setFilterVersion(getUndo().getActivatedFilterVersion())
                .build();
        assertThat(submit(createOpening(UNDO_GOAL_MANUAL, activation, revertCommitted)))
                .isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"P30D, PT1M", "PT1H, PT1M", "PT1H, PT2H", "PT-1H, PT1M"})
    void repairsFollowTheRealOrderOfRecordsThatAWrongClockStamped(Duration clockError, Duration elapsed) {
        timeMs = Duration.ofDays(100).toMillis();
        Point before = activateFilter("stop;");
        timeMs += 10_000 + clockError.toMillis();
        Point wrong = activateFilter("discard;");
        timeMs += 10_000 - clockError.toMillis();
        Point between = Point.newBuilder().setTimeMs(timeMs).build();
        Point after = activateFilter("stop;");
        runUndo(createOpening(UNDO_GOAL_COMMIT, before, FILTER_REPAIR));
        timeMs += elapsed.toMillis();
        bootstrapCluster();

        assertThat(validateRepair(wrong, Repair.newBuilder().addRevertedUndos(1)))
                .isEmpty();
        assertThat(validateRepair(wrong, Repair.newBuilder().setUntil(after))).isEmpty();
        assertThat(validateRepair(wrong, Repair.newBuilder().setUntil(between))).isEmpty();
        assertThat(validateRepair(wrong, Repair.newBuilder().setSince(between))).isEmpty();
        assertThat(validateRepair(before, Repair.newBuilder().setUntil(wrong))).isEmpty();
        assertThat(validateRepair(after, Repair.newBuilder().setUntil(wrong))).contains("precedes the start");
        assertThat(validateRepair(wrong, Repair.newBuilder().setSince(before))).contains("precedes the rewind point");
    }

    @ParameterizedTest
    @CsvSource({"P30D", "PT0S"})
    void eventsWithFutureTimesAreCancelledOnlyFromAnEarlierPoint(Duration measuredSkew) {
        long clockErrorMs = Duration.ofDays(30).toMillis();
        timeMs += clockErrorMs;
        Point wrong = activateFilter("discard;");
        submit(Command.newBuilder()
                .setPurge(PurgeRequest.newBuilder().setFolder("Junk"))
                .setClockSkewMs(measuredSkew.toMillis()));
        submit(Command.newBuilder()
                .setOperationFinished(OperationResult.newBuilder().setId(1)));
        runUndo(createOpening(UNDO_GOAL_COMMIT, wrong, FILTER_REPAIR).setClockSkewMs(measuredSkew.toMillis()));
        timeMs -= clockErrorMs;
        Point between = Point.newBuilder().setTimeMs(timeMs).build();
        Point after = activateFilter("stop;");
        bootstrapCluster();
        Point suggested = Point.newBuilder()
                .setTimeMs(new EventOrder(state, timeMs).getRewindTimeMs(state.getOperations(0)))
                .build();

        for (Repair.Builder repair : List.of(
                Repair.newBuilder().addRevertedUndos(1), Repair.newBuilder().addCancelledOperations(1))) {
            assertThat(List.of(START, wrong, suggested))
                    .allMatch(point -> validateRepair(point, repair).isEmpty());
            assertThat(validateRepair(measuredSkew.isZero() ? after : between, repair))
                    .contains("precedes the rewind point");
        }
    }

    private Point activateFilter(String source) {
        long version = submit(Command.newBuilder().setSetFilter(source));
        submit(Command.newBuilder().setFilterActivated(version));
        return Point.newBuilder().setFilterVersion(version).build();
    }

    /** Returns the refusal of an undo, or an empty string. The state does not change. */
    private String validateRepair(Point rewindPoint, Repair.Builder repair) {
        CoordinatorState before = state;
        String refusal = send(createOpening(UNDO_GOAL_MANUAL, rewindPoint, repair.build()))
                .getFailure()
                .getMessage();
        state = before;
        return refusal;
    }

    @Test
    void revertRestoresTheFilterThatTheUndoReplaced() {
        submit(Command.newBuilder().setSetFilter("stop;"));
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));

        revertUndo(1);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("stop;");
        assertThat(getUndo().getActivatedFilterVersion()).isEqualTo(3);

        revertUndo(2);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("keep;");
    }

    @ParameterizedTest
    @CsvSource({"2, 1, discard;", "1, 2, keep;"})
    void successiveRevertsRestoreTheOperatorsFilter(long firstId, long secondId, String intermediateSource) {
        raiseFeatureLevel();
        submit(Command.newBuilder().setSetFilter("stop;"));
        runUndo(createOpening(
                UNDO_GOAL_COMMIT,
                START,
                Repair.newBuilder().setFilterSource("discard;").build()));
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));

        revertUndo(firstId);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo(intermediateSource);
        revertUndo(secondId);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("stop;");
        revertUndo(4);
        assertThat(States.getActiveFilter(state).getSource()).isEqualTo(intermediateSource);
    }

    @Test
    void replayFromBeforeTheUpgradeMustBeRepeatedBeforeTheCommit() {
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        raiseFeatureLevel();
        assertThat(getRefusal(createCommit(0))).contains("run `undo replay`");

        submit(createChange(UNDO_ACTION_REPLAY));
        endAllSteps();
        submit(createCommit(0));

        assertThat(getStateName()).isEqualTo("committing");
    }

    @ParameterizedTest
    @CsvSource({"RELEASE_0_4, false", "RELEASE_0_5, true"})
    void restoredReplayStaysValidOnlyAtItsFeatureLevel(FeatureLevel level, boolean isValid, @TempDir Path checkpoint)
            throws IOException {
        Topology.Builder topology = state.getTopology().toBuilder();
        state = state.toBuilder()
                .setTopology(topology.setFeatureLevel(level.getNumber()))
                .build();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        Files.write(checkpoint.resolve(CoordinatorStateMachine.CHECKPOINT_FILE), state.toByteArray());
        CoordinatorStateMachine machine = CoordinatorStateMachine.createStopped();
        machine.installCheckpoint(checkpoint);

        machine.moveToCluster(
                topology.setFeatureLevel(FeatureLevel.RELEASE_0_5.getNumber()).build(),
                Origin.newBuilder().setTimeMs(state.getTimeMs()).build(),
                "from a backup");
        state = machine.getState();

        if (!isValid) {
            assertThat(getRefusal(createCommit(0))).contains("run `undo replay`");
            submit(createChange(UNDO_ACTION_REPLAY));
            endAllSteps();
        }
        submit(createCommit(0));
        assertThat(getStateName()).isEqualTo("committing");
    }

    @Test
    void replayAtLevel3MustBeRepeatedAfterTheRise() {
        state = state.toBuilder()
                .setTopology(state.getTopology().toBuilder()
                        .setFeatureLevel(FeatureLevel.RELEASE_0_3.getNumber())
                        .setRequiredPeerLevel(FeatureLevel.RELEASE_0_4.getNumber()))
                .build();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();

        submit(Command.newBuilder().setRaiseFeatureLevel(state.getTopology().getEpoch()));
        assertThat(getRefusal(createCommit(0))).contains("run `undo replay`");

        submit(createChange(UNDO_ACTION_REPLAY));
        endAllSteps();
        submit(createCommit(0));
        assertThat(getStateName()).isEqualTo("committing");
    }

    @Test
    void runRepeatsAReplayFromBeforeTheUpgradeByItself() {
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        endStep();
        raiseFeatureLevel();

        endStep();
        assertThat(getStateName()).isEqualTo("replaying");
        endStep();
        assertThat(getStateName()).isEqualTo("committing");
    }

    @Test
    void refusedRevisionLeavesTheUndoOpen() {
        raiseFeatureLevel();
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        endStep();
        submit(createChange(UNDO_ACTION_REPAIR));

        submit(Command.newBuilder()
                .setStepEnded(StepResult.newBuilder()
                        .setSequence(getUndo().getSequence())
                        .setRefusal("reclaimed")));

        assertThat(getStateName()).isEqualTo("rewound");
        assertThat(getUndo().getError()).isEqualTo("reclaimed");
    }

    @Test
    void onlyANewReplayRestartsTheShardsReplays() {
        raiseFeatureLevel();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endStep();
        long firstSequence = createDirective().getSequence();
        submit(createChange(UNDO_ACTION_PAUSE));
        assertThat(createDirective().getReplaySequence()).isEqualTo(firstSequence);

        submit(createChange(UNDO_ACTION_REPLAY));

        assertThat(createDirective().getReplaySequence()).isEqualTo(getUndo().getSequence());
    }

    @Test
    void revertRestoresTheBuiltInFilter() {
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));

        revertUndo(1);

        assertThat(getUndo().getActivatedFilterVersion()).isEqualTo(2);
        assertThat(States.getActiveFilter(state).getSource()).isEmpty();
    }

    @Test
    void revertLeavesAFilterThatWasSetAfterTheUndo() {
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        long version = submit(Command.newBuilder().setSetFilter("stop;"));

        revertUndo(1);

        assertThat(States.getActiveFilter(state).getVersion()).isEqualTo(version);
    }

    @Test
    void repeatedKeyAppliesAndIsAuditedOnce() {
        Command.Builder command = Command.newBuilder().setSetFilter("keep;").setIdempotencyKey("key");
        assertThat(List.of(submit(command), submit(command))).containsExactly(1L, 1L);
        assertThat(state.getFiltersList()).hasSize(1);
        assertThat(state.getAuditEntriesList())
                .extracting(entry -> entry.getOrigin().getActor() + ": " + entry.getAction())
                .containsExactly("alice: filter set");
        assertThat(Commands.describeOutcome(command.build(), Commands.apply(state, command.build())))
                .isEmpty();
    }

    @Test
    void forcedRecoverySkipsTheNumbersThatLostCommandsMayHaveUsed() {
        submit(Command.newBuilder().setSetFilter("keep;"));

        assertThat(List.of(
                        submit(Command.newBuilder().setSetFilter("keep;").setRecoveryEpoch(1)),
                        submit(Command.newBuilder()
                                .setPurge(PurgeRequest.getDefaultInstance())
                                .setRecoveryEpoch(1)),
                        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR)
                                .setRecoveryEpoch(1))))
                .containsOnly(10_002L);
        assertThat(submit(Command.newBuilder().setSetFilter("keep;").setRecoveryEpoch(3)))
                .isEqualTo(30_003);
    }

    @Test
    void drainsOnlyWithASpareNodeAndRemovesOnlyAnEmptyOne() {
        List<NodeDescription> nodes = IntStream.rangeClosed(1, 4)
                .mapToObj(index -> NodeDescription.newBuilder()
                        .setName("n" + index)
                        .setRpcAddress("host:" + index)
                        .build())
                .toList();
        submit(Command.newBuilder().setBootstrap(InitialTopology.create(nodes.subList(0, 3), 6)));
        assertThat(getRefusal(Command.newBuilder().setDrainNode("n1"))).contains("add-node");
        assertThat(getRefusal(
                        Command.newBuilder().setAddNode(nodes.get(3).toBuilder().setRpcAddress("host:1"))))
                .contains("already has node n1");
        submit(Command.newBuilder().setAddNode(nodes.get(3)));
        submit(Command.newBuilder().setDrainNode("n1"));
        assertThat(getRefusal(Command.newBuilder().setRemoveNode("n1"))).contains("still holds 7 replicas");

        submit(Command.newBuilder().setAddNode(nodes.getFirst()));
        submit(Command.newBuilder().setRemoveNode("n4"));
        assertThat(state.getTopology().getNodesList()).hasSize(3).noneMatch(Node::getDraining);
    }

    @Test
    void refusedCommandStaysRefusedFromTheSecondFeatureLevelOn() {
        assertThat(repeatRefusedOpening().hasFailure())
                .as("when the log of release 0.1.0 is applied")
                .isFalse();
        state = CoordinatorState.getDefaultInstance();
        bootstrapCluster();
        assertThat(repeatRefusedOpening().getFailure().getMessage()).contains("u1 is rewound");
        assertThat(state.getUndosList()).hasSize(1);
    }

    private CoordinatorResponse repeatRefusedOpening() {
        submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        Command.Builder opening =
                createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR).setIdempotencyKey("key");
        assertThat(send(opening).hasFailure()).isTrue();
        submit(createChange(UNDO_ACTION_ABORT));
        recordQuotaChanges(Commands.MAX_STORED_RESULT_COUNT);
        return send(opening);
    }

    @Test
    void idempotencyKeyOutlastsAnyNumberOfCommandsForADay() {
        bootstrapCluster();
        Command.Builder first = Command.newBuilder().setIdempotencyKey("first").setSetFilter("discard;");
        long version = submit(first);
        for (int index = 0; index <= Commands.MAX_STORED_RESULT_COUNT; index++) {
            submit(Command.newBuilder().setIdempotencyKey("later " + index).setSetFilter("keep;"));
        }
        assertThat(submit(first)).isEqualTo(version);

        timeMs += Commands.RESULT_RETENTION.toMillis();
        submit(Command.newBuilder().setIdempotencyKey("next day").setSetFilter("keep;"));
        assertThat(state.getStoredResultsCount()).isEqualTo(Commands.MAX_STORED_RESULT_COUNT + 1);
    }

    @ParameterizedTest
    @CsvSource({"false, '', ''", "false, a, b", "false, a, ''", "true, '', ''", "true, a, b"})
    void commitWithoutRevisionOfAReplacingRepairNeedsItsAuthorsSession(boolean aborts, String author, String sender) {
        bootstrapCluster();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        Repair other = Repair.newBuilder().setFilterSource("discard;").build();
        Command.Builder replacement = createOpening(UNDO_GOAL_MANUAL, START, other);
        if (aborts) {
            submit(createChange(UNDO_ACTION_ABORT));
        } else {
            replacement.setChangeUndo(ChangeUndo.newBuilder().setRepair(other));
        }
        submit(replacement.setOrigin(Origin.newBuilder().setClientSession(author)));
        submit(createChange(UndoAction.UNDO_ACTION_REPLAY));
        endAllSteps();

        Command.Builder commit = createCommit(0).setOrigin(Origin.newBuilder().setClientSession(sender));
        assertThat(send(commit).getFailure().getMessage()).contains("Nothing was committed");
        submit(
                author.isEmpty()
                        ? createCommit(getUndo().getRepairRevision())
                        : commit.setOrigin(Origin.newBuilder().setClientSession(author)));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void abortRequiresARevisionDespiteAnInterveningUndo(boolean aborts, boolean interveningUndoFails) {
        bootstrapCluster();
        if (aborts) {
            submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
            endAllSteps();
            submit(createChange(UNDO_ACTION_ABORT));
        }
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        if (interveningUndoFails) {
            submit(Command.newBuilder()
                    .setStepEnded(StepResult.newBuilder()
                            .setSequence(getUndo().getSequence())
                            .setRefusal("reclaimed")));
        }
        endAllSteps();
        assertThat(getStateName()).isEqualTo(interveningUndoFails ? "aborted" : "committed");
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();

        if (aborts) {
            assertThat(getRefusal(createCommit(0))).contains("Nothing was committed");
        }
        submit(createCommit(aborts ? getUndo().getRepairRevision() : 0));
    }

    @ParameterizedTest
    @CsvSource({"false, second", "true, second", "true, ''"})
    void authorOfACommittedUndoNeedsARevisionForTheRepairOfAnotherSession(boolean revised, String secondSession) {
        bootstrapCluster();
        Origin first = Origin.newBuilder().setClientSession("first").build();
        Origin second = Origin.newBuilder().setClientSession(secondSession).build();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR).setOrigin(first));
        endAllSteps();
        if (revised) {
            Command.Builder revision = createChange(UNDO_ACTION_REPAIR).setOrigin(second);
            revision.getChangeUndoBuilder().setRepair(FILTER_REPAIR);
            submit(revision);
            endAllSteps();
            submit(createChange(UNDO_ACTION_REPLAY));
            endAllSteps();
        }
        submit(createCommit(0).setOrigin(second));
        endAllSteps();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR).setOrigin(second));
        endAllSteps();

        assertThat(getRefusal(createCommit(0).setOrigin(first))).contains("Nothing was committed");
        submit(createCommit(0).setOrigin(second));
    }

    @Test
    void commitIsRefusedIfAnotherFilterHasBecomeActive() {
        bootstrapCluster();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        long version = submit(Command.newBuilder().setSetFilter("discard;"));
        endAllSteps();
        Command.Builder commit = createCommit(getUndo().getRepairRevision());
        commit.getChangeUndoBuilder().setActiveFilterVersion(version - 1);
        assertThat(send(commit).getFailure().getMessage()).contains("another filter has become active");
        commit.getChangeUndoBuilder().setActiveFilterVersion(version);
        submit(commit);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 1, REPLAY, rewound",
        "3, 1, ABORT, aborted",
        "3, 1, COMMIT, committing",
        "3, 2, REPLAY, aborted aborted",
        "3, 2, COMMIT, aborted committing",
        "4, 1, REPLAY, rewound",
        "4, 1, ABORT, aborted",
        "4, 1, COMMIT, committing",
        "4, 2, REPLAY, replayed aborted",
        "4, 2, COMMIT, aborted committing"
    })
    void recoveredCoordinatorAdoptsTheLaterStepOfAShard(int level, long id, String step, String expectedStates) {
        bootstrapClusterAtLevel(level);
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        UndoDirective lost = UndoDirective.newBuilder()
                .setUndo(id)
                .setSequence(timeMs + 1_000_000)
                .setStep(UndoStep.valueOf("UNDO_STEP_" + step))
                .setRepair(Repair.newBuilder().setFilterSource("stop;"))
                .build();
        submit(Command.newBuilder().setAdoptFromShard(CatchUpStatus.newBuilder().addUndos(lost)));

        assertThat(state.getUndosList().stream().map(undo -> Names.formatState(undo.getState())))
                .containsExactly(expectedStates.split(" "));
        assertThat(getUndo().getStepPending()).isTrue();
        assertThat(createDirective().getSequence()).isGreaterThan(lost.getSequence());
        assertThat(LostUndos.isLost(state, lost)).isFalse();
        if (step.equals("COMMIT")) {
            assertThat(createDirective().getRepair()).isEqualTo(lost.getRepair());
        }
    }

    @Test
    void adoptedCommitsAreRepeatedInOrder() {
        bootstrapClusterAtLevel(3);
        UndoDirective.Builder commit = UndoDirective.newBuilder().setStep(UndoStep.UNDO_STEP_COMMIT);
        CatchUpStatus status = CatchUpStatus.newBuilder()
                .addUndos(commit.setUndo(1))
                .addUndos(commit.setUndo(2))
                .addUndos(UndoDirective.newBuilder().setUndo(1).setSequence(1).setStep(UndoStep.UNDO_STEP_VERIFY))
                .build();
        submit(Command.newBuilder().setAdoptFromShard(status));
        submit(Command.newBuilder().setAdoptFromShard(status));

        assertThat(States.listPendingUndos(state)).containsExactly(state.getUndos(0));
        assertThat(state.getUndos(1).getStepPending()).isTrue();
        assertThat(state.getUndos(1).getSequence())
                .isGreaterThan(state.getUndos(0).getSequence() + 1);
    }

    @Test
    void laterAdoptedCommitWaitsForTheRetryOfAFailedOne() {
        bootstrapClusterAtLevel(3);
        adoptDirectives(createLostCommit(1), createLostCommit(2));
        endPendingStep(BLOCKED);

        assertThat(States.listPendingUndos(state)).isEmpty();
        assertThat(send(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR))
                        .getFailure()
                        .getMessage())
                .contains("u1 is committing");
        assertThat(submit(createChange(UNDO_ACTION_COMMIT))).isOne();
        endPendingStep(StepSummary.getDefaultInstance());

        assertThat(States.listPendingUndos(state)).containsExactly(getUndo());
        assertThat(getUndo().getSequence()).isGreaterThan(state.getUndos(0).getSequence() + 1);
    }

    @Test
    void catchUpEndsWithTheFirstUnfinishedCommit() {
        bootstrapCluster();
        adoptDirectives(createLostCommit(1), createLostCommit(2));
        assertThat(LostDirectives.listLegacySteps(state, 0))
                .extracting(step -> step.directive().getUndo())
                .containsExactly(1L, 1L);
    }

    @Test
    void catchUpKeepsItsOrderAfterAnInterruptedVerification() {
        bootstrapCluster();
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        revertUndo(1);
        submit(Command.newBuilder()
                .setChangeUndo(ChangeUndo.newBuilder().setUndo(1).setAction(UNDO_ACTION_VERIFY)));
        submit(createOpening(UNDO_GOAL_MANUAL, START, Repair.getDefaultInstance()));

        assertThat(LostDirectives.listLegacySteps(state, 0))
                .extracting(step -> step.directive().getSequence())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void adoptedCommitReplacesAnUnfinishedVerification() {
        bootstrapClusterAtLevel(3);
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        submit(createChange(UNDO_ACTION_VERIFY));
        adoptDirectives(createLostCommit(2).setSequence(timeMs + 50));
        assertThat(States.listPendingUndos(state)).containsExactly(getUndo());
    }

    @Test
    void secondShardAddsItsSkipsAndItsOpenUndo() {
        bootstrapCluster();
        adoptDirectives(createLostCommit(1));
        adoptDirectives(
                createLostCommit(1).addSkippedAddresses("a@example.com"),
                UndoDirective.newBuilder().setUndo(2).setSequence(5).setStep(UndoStep.UNDO_STEP_REPLAY));

        assertThat(state.getUndos(0).getSkippedAddressesList()).containsExactly("a@example.com");
        assertThat(getStateName()).isEqualTo("aborted");
        assertThat(States.findOpenUndo(state)).contains(state.getUndos(0));
    }

    @ParameterizedTest
    @CsvSource({"1", "20000"})
    void abortByAnAdoptionIsSentAfterTheAdoptedCommit(long adoptedId) {
        bootstrapClusterAtLevel(3);
        state = state.toBuilder().setNumberFloor(10_000).build();
        long abortedId = submit(createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR));
        adoptDirectives(createLostCommit(adoptedId));
        Undo adopted = States.listPendingUndos(state).getFirst();
        assertThat(adopted.getId()).isEqualTo(adoptedId);
        adoptDirectives(createLostCommit(adoptedId).setSequence(adopted.getSequence()));

        endPendingStep(StepSummary.getDefaultInstance());

        UndoDirective next =
                UndoDirectives.create(States.listPendingUndos(state).getFirst(), state);
        assertThat(next.getUndo()).isEqualTo(abortedId);
        assertThat(next.getStep()).isEqualTo(UndoStep.UNDO_STEP_ABORT);
        assertThat(next.getSequence()).isGreaterThan(adopted.getSequence());
    }

    @ParameterizedTest
    @CsvSource({"4000, false", "7000, true"})
    void adoptedSnapshotHasTheLatestTimeOfAnyShard(long secondShardTimeMs, boolean isRefused) {
        bootstrapCluster();
        submit(Command.newBuilder()
                .setAdoptFromShard(CatchUpStatus.newBuilder()
                        .putSnapshotTimesMs("lost", 5_000)
                        .addOperations(ShardOperation.newBuilder().setId(1).setRewindTimeMs(6_000))));
        submit(Command.newBuilder().setSnapshotRecorded("lost"));
        submit(Command.newBuilder()
                .setAdoptFromShard(CatchUpStatus.newBuilder().putSnapshotTimesMs("lost", secondShardTimeMs)));

        CoordinatorResponse response = send(createOpening(
                UNDO_GOAL_COMMIT,
                Point.newBuilder().setSnapshot("lost").build(),
                Repair.newBuilder().addCancelledOperations(1).build()));

        assertThat(response.hasFailure()).isEqualTo(isRefused);
    }

    @Test
    void adoptedSnapshotKeepsTheRecoveryEpochOfItsCreation() {
        bootstrapCluster();

        submit(Command.newBuilder()
                .setRecoveryEpoch(3)
                .setAdoptFromShard(CatchUpStatus.newBuilder()
                        .putSnapshotTimesMs("lost", 5_000)
                        .putSnapshotRecoveryEpochs("lost", 1)));

        assertThat(States.findCreationEpoch(state, state.getSnapshots(0))).hasValue(1);
    }

    @Test
    void topologyOutranksAnAbandonedOneAndYieldsToTheNextRecovery() {
        bootstrapCluster();
        Topology.Builder founded = state.getTopology().toBuilder().setEpoch(2);
        founded.getShardsBuilder(0).setChangedEpoch(2);
        submit(Command.newBuilder().setBootstrap(founded));
        Topology.Builder abandoned = LostPlacements.raiseEpoch(state.getTopology(), 1, timeMs).toBuilder();
        abandoned.getShardsBuilder(0).setChangedEpoch(abandoned.getEpoch());

        submit(Command.newBuilder().setOutrankTopology(abandoned.getEpoch()));

        Topology raised = state.getTopology();
        assertThat(raised.getEpoch()).isGreaterThan(abandoned.getEpoch());
        assertThat(LostPlacements.listShards(raised, abandoned.build())).isEmpty();
        assertThat(LostPlacements.precedesRecovery(raised, raised.getAbandonedRecoveryCount()))
                .isFalse();
        assertThat(LostPlacements.precedesRecovery(raised, 1 + raised.getAbandonedRecoveryCount()))
                .isTrue();
    }

    @Test
    void secondRecoverySkipsNumbersAfterAnEarlierReleaseLoggedTheFirst() {
        bootstrapCluster();
        CoordinatorState.Builder recovered = state.toBuilder().setRecoveryEpoch((1 << 16) + 7);
        new Catalog(recovered, Origin.getDefaultInstance(), 0).skipLostNumbers(2);
        assertThat(recovered.getNumberFloor()).isEqualTo(10_000);
    }

    @Test
    void secondRecoveryDuringAnUpgradeSkipsNumbersOnce() {
        long firstTerm = Epochs.createFirstTerm(1);
        long secondTerm = Epochs.createFirstTerm(firstTerm);
        CoordinatorState.Builder recovered = CoordinatorState.newBuilder().setRecoveryEpoch(Epochs.getEpoch(firstTerm));
        Catalog catalog = new Catalog(recovered, Origin.getDefaultInstance(), 0);

        catalog.skipLostNumbers(States.chooseRecoveryEpoch(recovered, secondTerm));
        long numberFloor = recovered.getNumberFloor();
        assertThat(numberFloor).isGreaterThanOrEqualTo(10_000);

        bootstrapCluster();
        recovered.setTopology(state.getTopology());
        catalog.skipLostNumbers(States.chooseRecoveryEpoch(recovered, secondTerm));
        catalog.skipLostNumbers(States.chooseRecoveryEpoch(recovered, Epochs.createFirstTerm(secondTerm)));
        assertThat(recovered.getNumberFloor()).isEqualTo(numberFloor + 10_000);
    }

    @Test
    void recoveryFromAReplicaThatMissedAnotherRecoveryUsesHigherNumbers() {
        bootstrapCluster();
        timeMs = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
        CoordinatorState survivor = state;

        for (Command.Builder command : List.of(
                Command.newBuilder().setSetFilter("keep;"),
                Command.newBuilder().setPurge(PurgeRequest.getDefaultInstance()),
                createOpening(UNDO_GOAL_MANUAL, START, FILTER_REPAIR))) {
            state = survivor;
            long lostNumber = submit(command.setRecoveryEpoch(1));
            state = survivor;
            assertThat(submit(command)).isGreaterThan(lostNumber);
        }
    }

    @Test
    void directiveCarriesTheAcceptanceOfEachFilterPoint() {
        bootstrapCluster();
        adoptFilter(1, 1, 2);
        Point point = Point.newBuilder().setFilterVersion(1).build();
        submit(createOpening(
                UNDO_GOAL_MANUAL,
                point,
                FILTER_REPAIR.toBuilder().setSince(point).setUntil(point).build()));

        UndoDirective directive = createDirective();

        assertThat(List.of(
                        directive.getRewindPoint(),
                        directive.getRepair().getSince(),
                        directive.getRepair().getUntil()))
                .containsOnly(point.toBuilder()
                        .setFilterAcceptedMs(5_000)
                        .setFilterRecoveryEpoch(1)
                        .build());
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 1, 0", "1, 0, 2, 0", "1, 1, 1, 0", "0, 0, 1, 1", "1, 1, 2, 1"})
    void adoptedFilterSupersedesOnlyAnEarlierRepair(
            long repairEpoch, long filterEpoch, long adoptionEpoch, long expectedVersion) {
        bootstrapCluster();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR).setRecoveryEpoch(repairEpoch));
        endAllSteps();

        adoptFilter(1, filterEpoch, adoptionEpoch);

        assertThat(createDirective().getRepair().getSupersedingFilterVersion()).isEqualTo(expectedVersion);
        assertThat(createDirective().getRepairRecoveryEpoch()).isEqualTo(repairEpoch);
        assertThat(getUndo().getStepPending()).isTrue();
    }

    @Test
    void filterAdoptedBelowTheActiveOneEndsTheRangeOfAnEarlierRepair() {
        bootstrapCluster();
        submit(createOpening(UndoGoal.UNDO_GOAL_REPLAY, START, FILTER_REPAIR));
        endAllSteps();
        submit(Command.newBuilder().setSetFilter("stop;").setRecoveryEpoch(1));

        List.of(2, 1, 3).forEach(version -> adoptFilter(version, 0, 1));

        assertThat(createDirective().getRepair().getSupersedingFilterVersion()).isOne();
    }

    private void adoptFilter(long version, long filterEpoch, long adoptionEpoch) {
        submit(Command.newBuilder()
                .setRecoveryEpoch(adoptionEpoch)
                .setAdoptFromShard(CatchUpStatus.newBuilder()
                        .addLaterFilters(FilterScript.newBuilder()
                                .setVersion(version)
                                .setAcceptedMs(5_000)
                                .setRecoveryEpoch(filterEpoch))));
    }

    private void endPendingStep(StepSummary summary) {
        long sequence = States.listPendingUndos(state).getFirst().getSequence();
        submit(Command.newBuilder()
                .setStepEnded(StepResult.newBuilder().setSequence(sequence).setSummary(summary)));
    }

    @Test
    void revertOfAnAdoptedCommitRestoresTheEarlierFilter() {
        bootstrapCluster();
        CoordinatorState survivor = state;
        activateFilter("stop;");
        FilterScript earlierFilter = States.getActiveFilter(state);
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        UndoDirective commit = createDirective();
        state = survivor;

        submit(Command.newBuilder()
                .setAdoptFromShard(CatchUpStatus.newBuilder()
                        .addUndos(commit)
                        .addLaterFilters(earlierFilter)
                        .addLaterFilters(commit.getActiveFilter())));
        endAllSteps();
        assertThat(getUndo().getActivatedFilterVersion()).isEqualTo(2);
        runUndo(createOpening(
                UNDO_GOAL_COMMIT, START, Repair.newBuilder().addRevertedUndos(1).build()));

        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("stop;");
    }

    @ParameterizedTest
    @CsvSource({"6000, false", "4000, true"})
    void adoptedFilterPrecedesTheOperationsAndCommitsAfterItsAcceptance(long eventTimeMs, boolean isRefused) {
        bootstrapCluster();
        submit(Command.newBuilder()
                .setRecoveryEpoch(1)
                .setAdoptFromShard(CatchUpStatus.newBuilder()
                        .addLaterFilters(FilterScript.newBuilder().setVersion(1).setAcceptedMs(5_000))
                        .addUndos(createLostCommit(1).setRewindPoint(START).setCommitStartedMs(eventTimeMs))
                        .addOperations(ShardOperation.newBuilder().setId(1).setRewindTimeMs(eventTimeMs))));
        submit(Command.newBuilder().setFilterActivated(1));
        endAllSteps();
        Point point = Point.newBuilder().setFilterVersion(1).build();
        CoordinatorState adopted = state;

        for (Repair.Builder repair : List.of(
                Repair.newBuilder().addRevertedUndos(1), Repair.newBuilder().addCancelledOperations(1))) {
            state = adopted;
            assertThat(send(createOpening(UNDO_GOAL_COMMIT, point, repair.build()))
                            .hasFailure())
                    .isEqualTo(isRefused);
        }
        assertThat(createDirective().getAdoptedOperationsList()).isEqualTo(isRefused ? List.of() : List.of(1L));
    }

    @Test
    void revertRestoresAFilterThatOnlyTheSecondShardReports() {
        bootstrapCluster();
        CoordinatorState survivor = state;
        activateFilter("stop;");
        FilterScript earlierFilter = States.getActiveFilter(state);
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        UndoDirective commit = createDirective();
        state = survivor;

        submit(Command.newBuilder()
                .setAdoptFromShard(
                        CatchUpStatus.newBuilder().addUndos(commit).addLaterFilters(commit.getActiveFilter())));
        submit(Command.newBuilder().setAdoptFromShard(CatchUpStatus.newBuilder().addLaterFilters(earlierFilter)));
        endAllSteps();
        assertThat(States.getActiveFilter(state)).isEqualTo(commit.getActiveFilter());
        revertUndo(1);

        assertThat(States.getActiveFilter(state).getSource()).isEqualTo("stop;");
    }

    @Test
    void adoptedCommitKeepsTheRecoveryEpochOfItsStart() {
        bootstrapCluster();
        CoordinatorState survivor = state;
        runUndo(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR).setRecoveryEpoch(1));
        UndoDirective commit = createDirective();
        state = survivor;

        submit(Command.newBuilder()
                .setRecoveryEpoch(2)
                .setAdoptFromShard(CatchUpStatus.newBuilder().addUndos(commit)));

        assertThat(commit.getActiveFilter().getRecoveryEpoch()).isOne();
        assertThat(createDirective().getCommitRecoveryEpoch()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 1, true", "3, 0, 2, false", "4, 1, 1, true", "4, 1, 2, false"})
    void repeatedAdoptionKeepsSkipsAndEndsOnlyAPauseFromBeforeTheRecovery(
            int level, long requestedId, long recoveryEpoch, boolean isPaused) {
        bootstrapClusterAtLevel(level);
        Command.Builder adoption = Command.newBuilder()
                .setAdoptFromShard(
                        CatchUpStatus.newBuilder().addUndos(createLostCommit(1)).addUndos(createLostCommit(2)));
        submit(adoption.setRecoveryEpoch(1));
        submit(Command.newBuilder()
                .setChangeUndo(ChangeUndo.newBuilder()
                        .setUndo(requestedId)
                        .setAction(UNDO_ACTION_COMMIT)
                        .addSkippedAddresses("a@example.com")));
        submit(Command.newBuilder()
                .setChangeUndo(ChangeUndo.newBuilder().setUndo(requestedId).setAction(UNDO_ACTION_PAUSE)));

        submit(adoption.setRecoveryEpoch(recoveryEpoch));

        assertThat(state.getUndos(0).getPaused()).isEqualTo(isPaused);
        assertThat(state.getUndos(0).getSkippedAddressesList()).containsExactly("a@example.com");
    }

    @Test
    void adoptedPurgeCountsEachShardOnceAndCanBeCancelled() {
        bootstrapCluster();
        long laterId = submit(Command.newBuilder().setRecoveryEpoch(1).setPurge(PurgeRequest.getDefaultInstance()));
        ShardOperation.Builder part = ShardOperation.newBuilder()
                .setId(1)
                .setPurge(PurgeRequest.newBuilder().setFolder("INBOX"))
                .setMessagesRemoved(3)
                .setIsFinished(true);
        for (int shard : List.of(0, 1, 1)) {
            submit(Command.newBuilder()
                    .setAdoptFromShard(CatchUpStatus.newBuilder()
                            .setShard(shard)
                            .addOperations(part.setRewindTimeMs(5_000 + shard))));
        }

        assertThat(state.getOperationsList()).extracting(Operation::getId).containsExactly(1L, laterId);
        assertThat(state.getOperations(0).getMessagesRemoved()).isEqualTo(6);
        assertThat(state.getOperations(0).getRewindTimeMs()).isEqualTo(5_000);
        runUndo(createOpening(
                UNDO_GOAL_COMMIT,
                START,
                Repair.newBuilder().addCancelledOperations(1).build()));
    }

    @Test
    void snapshotThatOnlyAShardHasKeepsItsName() {
        bootstrapCluster();
        submit(Command.newBuilder().setAdoptFromShard(CatchUpStatus.newBuilder().putSnapshotTimesMs("lost", 5_000)));
        assertThat(getRefusal(Command.newBuilder().setCreateSnapshot("lost"))).contains("already created");
    }

    @Test
    void repeatOfALostCommitCancelsNoLaterWrite() {
        bootstrapCluster();
        runUndo(createOpening(
                UNDO_GOAL_COMMIT,
                START,
                Repair.newBuilder().addCancelledClients("192.0.2.1").build()));
        assertThat(LostDirectives.listLegacySteps(state, 0))
                .extracting(step -> step.directive().getRepair().getUntil().getTimeMs())
                .containsExactly(timeMs, timeMs);
    }

    @Test
    void repeatOfALostCommitStillInstallsTheUsersScript() {
        bootstrapCluster();
        Command.Builder opening = createOpening(
                UNDO_GOAL_COMMIT,
                START,
                Repair.newBuilder().setUserFilterSource("keep;").build());
        opening.getOpenUndoBuilder().getScopeBuilder().addAddresses("ann@example.com");
        runUndo(opening);
        assertThat(LostDirectives.listLegacySteps(state, 0))
                .extracting(step -> step.directive().getRepair().getIsUntilCommitEnd())
                .containsExactly(true, true);
    }

    @ParameterizedTest
    @CsvSource({"4, true", "5, false"})
    void runningPurgeCanBeCancelledFromLevel5(int level, boolean isRefused) {
        bootstrapClusterAtLevel(level);
        submit(Command.newBuilder().setPurge(PurgeRequest.newBuilder().setFolder("Junk")));

        send(createOpening(
                UNDO_GOAL_MANUAL,
                START,
                Repair.newBuilder().addCancelledOperations(1).build()));

        assertThat(state.getUndosList().isEmpty()).isEqualTo(isRefused);
    }

    @Test
    void frequentActionDisplacesOnlyItsOwnAuditEntries() {
        bootstrapCluster();
        submit(Command.newBuilder().setPurge(PurgeRequest.newBuilder().setFolder("Junk")));
        submit(Command.newBuilder()
                .setRecordAction(
                        AuditEntry.newBuilder().setAction("mailbox update").setSubtype("password")));
        recordQuotaChanges(Commands.MAX_AUDIT_ENTRY_COUNT + 80);

        assertThat(state.getAuditEntriesCount()).isEqualTo(Commands.MAX_AUDIT_ENTRY_COUNT);
        assertThat(state.getAuditEntries(0).getAction()).isEqualTo("mailbox purge");
        assertThat(state.getAuditEntries(1).getSubtype()).isEqualTo("password");
        assertThat(state.getAuditEntries(2).getDetail()).isEqualTo("quota 82");
    }

    private void recordQuotaChanges(int count) {
        for (int index = 0; index < count; index++) {
            submit(Command.newBuilder()
                    .setIdempotencyKey("quota " + index)
                    .setRecordAction(
                            AuditEntry.newBuilder().setAction("mailbox update").setDetail("quota " + index)));
        }
    }

    @Test
    void auditLogListsAnAutomaticCommitAndItsFilter() {
        bootstrapCluster();
        submit(createOpening(UNDO_GOAL_COMMIT, START, FILTER_REPAIR));
        actor = "";
        endAllSteps();

        assertThat(state.getAuditEntriesList())
                .extracting(entry -> entry.getOrigin().getActor() + ": " + entry.getAction())
                .containsExactly("alice: undo run", "alice: undo commit", "alice: filter set");
        assertThat(state.getAuditEntries(2).getDetail()).isEqualTo("version 1, activated by undo u1");
    }

    @Test
    void repairWithAReplacedScriptNeedsAnExplicitChoice() {
        bootstrapCluster();
        List.of("discard;", "\uFEFF# fixed\r\nkeep;\r\n", "stop;")
                .forEach(source -> submit(Command.newBuilder().setSetFilter(source)));
        Point first = Point.newBuilder().setFilterVersion(1).build();
        Point third = Point.newBuilder().setFilterVersion(3).build();
        FilterForecast unchanged =
                FilterForecast.newBuilder().setActiveVersion(3).build();
        FilterForecast replaced =
                unchanged.toBuilder().setActivates(true).setSameAsVersion(2).build();

        for (Point point : List.of(first, START)) {
            assertThat(getRefusal(createOpening(UNDO_GOAL_COMMIT, point, FILTER_REPAIR)))
                    .contains("version 2", "--until filter:3", "--override-later-filters");
        }
        assertThat(forecastFilter(first, FILTER_REPAIR.toBuilder().setUntil(third)))
                .isEqualTo(unchanged);
        assertThat(forecastFilter(first, FILTER_REPAIR.toBuilder().setOverridesLaterFilters(true)))
                .isEqualTo(replaced);
        assertThat(forecastFilter(third, FILTER_REPAIR.toBuilder()))
                .as("a rollback of version 3")
                .isEqualTo(replaced);
    }

    private FilterForecast forecastFilter(Point point, Repair.Builder repair) {
        submit(createOpening(UNDO_GOAL_MANUAL, point, repair.build()));
        FilterForecast forecast = RepairFilters.addForecast(state, getUndo()).getFilterForecast();
        submit(createChange(UNDO_ACTION_ABORT));
        return forecast;
    }

    @Test
    void onlyACommitCarriesTheWordingThatFitsItsRepair() {
        state = state.toBuilder()
                .setTopology(state.getTopology().toBuilder().setFeatureLevel(FeatureLevel.RELEASE_0_2.getNumber()))
                .build();
        submit(createOpening(
                UndoGoal.UNDO_GOAL_REPLAY,
                START,
                Repair.newBuilder().addCancelledClients("192.0.2.1").build()));
        endAllSteps();
        SetNotice.Builder change = SetNotice.newBuilder()
                .setUndo(getUndo().getId())
                .setWording(NoticeWording.newBuilder().setSubject("Hello"));
        submit(Command.newBuilder().setSetNotice(change));
        assertThat(getStateName()).isEqualTo("replayed");
        assertThat(createDirective().hasNoticeSettings()).isFalse();

        submit(createCommit(getUndo().getRepairRevision()));

        assertThat(createDirective().getNoticeSettings().getUndo())
                .isEqualTo(change.getWording().toBuilder()
                        .setRepairKind(RepairKind.REPAIR_KIND_CANCELLED_CLIENT)
                        .build());
        assertThat(getRefusal(Command.newBuilder().setSetNotice(change))).contains("cannot change");
    }

    @Test
    void wordingsAreBoundedInTotal() {
        SetNotice.Builder change = SetNotice.newBuilder()
                .setWording(NoticeWording.newBuilder().setText("x".repeat(NoticeCommands.MAX_SETTINGS_BYTES / 2)));
        submit(Command.newBuilder().setSetNotice(change));
        assertThat(getRefusal(Command.newBuilder().setSetNotice(change.addDomainSpellings("example.org"))))
                .contains("must not exceed");
    }

    private void revertUndo(long id) {
        runUndo(createOpening(
                UNDO_GOAL_COMMIT,
                START,
                Repair.newBuilder().addRevertedUndos(id).build()));
    }

    private void raiseFeatureLevel() {
        state = state.toBuilder()
                .setTopology(state.getTopology().toBuilder().setFeatureLevel(FeatureLevel.LATEST.getNumber()))
                .build();
    }

    private static Command.Builder createCommit(long repairRevision) {
        Command.Builder command = createChange(UndoAction.UNDO_ACTION_COMMIT);
        command.getChangeUndoBuilder().setRepairRevision(repairRevision);
        return command;
    }
}
