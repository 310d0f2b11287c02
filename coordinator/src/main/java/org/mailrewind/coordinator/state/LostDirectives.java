package org.mailrewind.coordinator.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.CatchUpStatus;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;

/** Derives the directives that take a shard which has lost the end of its log to the present state of the undos. */
public final class LostDirectives {
    /** A directive, and whether the shard must finish it before it gets the next one. */
    public record Step(UndoDirective directive, boolean isAwaited) {}

    private LostDirectives() {}

    public static boolean isCommit(Step step) {
        return step.directive().getStep() == UndoStep.UNDO_STEP_COMMIT;
    }

    /** Returns the steps for the shard that has reported {@code status}. */
    public static List<Step> listSteps(CoordinatorState state, CatchUpStatus status) {
        CoordinatorState legacyState = state.toBuilder()
                .clearUndos()
                .addAllUndos(state.getUndosList().stream()
                        .filter(undo -> !undo.getIsConcurrent())
                        .toList())
                .build();
        List<Step> steps = listLegacySteps(legacyState, status.getUndoSequence());
        Map<Long, UndoDirective> reportsByUndo = new HashMap<>();
        status.getUndosList().forEach(report -> reportsByUndo.putIfAbsent(report.getUndo(), report));
        // A commit that the shard has begun goes first, because those of overlapping scopes wait for it, and a nested
        // one before all.
        Predicate<Undo> hasBegunCommit = undo -> reportsByUndo
                        .getOrDefault(undo.getId(), UndoDirective.getDefaultInstance())
                        .getStep()
                == UndoStep.UNDO_STEP_COMMIT;
        Comparator<Undo> order = Comparator.comparing((Undo undo) -> !hasBegunCommit.test(undo))
                .thenComparing(undo -> !hasBegunCommit.test(undo) || !UndoScopes.listsOnlyMailboxes(undo.getScope()))
                .thenComparing(undo ->
                        UndoTransitions.isOpen(undo.getState()) && !UndoConflicts.isDegradedCommit(state, undo));
        int shardCount = state.getTopology().getShardsCount();
        state.getUndosList().stream()
                .filter(undo ->
                        undo.getIsConcurrent() && UndoDirectives.includesShard(undo, status.getShard(), shardCount))
                .sorted(order)
                .forEachOrdered(undo -> addConcurrentSteps(
                        state,
                        undo,
                        reportsByUndo.getOrDefault(undo.getId(), UndoDirective.getDefaultInstance()),
                        steps));
        return steps;
    }

    private static void addConcurrentSteps(CoordinatorState state, Undo undo, UndoDirective report, List<Step> steps) {
        // A report without a sequence is that of a finished commit, or of an undo that the shard does not have.
        if (report.getSequence() == 0
                && (report.getStep() == UndoStep.UNDO_STEP_COMMIT || undo.getState() == UndoState.UNDO_STATE_ABORTED)) {
            return;
        }
        long sequence = undo.getSequence() - (undo.hasVerification() ? 1 : 0);
        if (sequence >= report.getSequence()) {
            addSteps(
                    state,
                    undo.toBuilder().clearVerification().setSequence(sequence).build(),
                    report.getSequence(),
                    steps);
        }
    }

    /** Returns the steps of undos that are not concurrent, from {@code shardSequence} to the first unfinished commit. */
    static List<Step> listLegacySteps(CoordinatorState state, long shardSequence) {
        List<Step> steps = new ArrayList<>();
        long[] sequences = listAscendingSequences(state.getUndosList());
        long currentId = States.findCurrentUndo(state).map(Undo::getId).orElse(0L);
        for (int index = 0; index < state.getUndosCount(); index++) {
            Undo undo = state.getUndos(index);
            long sequence = sequences[index];
            if (sequence >= shardSequence && undo.getId() <= currentId) {
                addSteps(
                        state,
                        undo.toBuilder()
                                .clearVerification()
                                .setSequence(sequence)
                                .build(),
                        shardSequence,
                        steps);
            }
        }
        return steps;
    }

    /** A verification replaces the sequence of a commit, possibly after later undos, and even if it is interrupted. */
    private static long[] listAscendingSequences(List<Undo> undos) {
        long[] sequences = new long[undos.size()];
        for (int index = undos.size() - 1; index >= 0; index--) {
            Undo undo = undos.get(index);
            boolean isLatest = index + 1 == undos.size();
            long sequence = undo.getSequence();
            if (undo.hasVerification()) {
                sequence = Math.min(
                                sequence,
                                isLatest
                                        ? sequence
                                        : undos.get(index + 1).getOrigin().getTimeMs())
                        - 1;
            }
            boolean isOutOfOrder =
                    !isLatest && !UndoTransitions.isOpen(undo.getState()) && sequence >= sequences[index + 1];
            sequences[index] = isOutOfOrder ? sequences[index + 1] - 2 : sequence;
        }
        return sequences;
    }

    private static void addSteps(CoordinatorState state, Undo recorded, long shardSequence, List<Step> steps) {
        boolean isCommitted = recorded.getState() == UndoState.UNDO_STATE_COMMITTED;
        Undo undo = isCommitted ? endRangeAtCommit(state, recorded) : recorded;
        if (UndoDirectives.getStep(undo) == UndoStep.UNDO_STEP_COMMIT) {
            steps.add(new Step(createReplay(state, undo), undo.getSequence() - 1 > shardSequence));
        }
        // The coordinator takes these states as finished on every shard.
        boolean isFinished = isCommitted || UndoTransitions.awaitsCommit(undo.getState());
        UndoDirective.Builder present = UndoDirectives.create(undo, state).toBuilder();
        // A replay can wait for the scanner indefinitely, and its commit checks that the rescan is complete.
        steps.add(new Step(
                present.setPaused(present.getPaused() && !isFinished).build(),
                isFinished && undo.getState() != UndoState.UNDO_STATE_REPLAYED));
    }

    /**
     * A range without an end reaches to each mailbox's cutover, and would now include what users did after the original
     * one. The version of an activated filter ends its own range.
     */
    private static Undo endRangeAtCommit(CoordinatorState state, Undo undo) {
        Repair repair = undo.getRepair();
        boolean isOpenEnded = !repair.hasUntil()
                && (repair.getCancelledClientsCount() > 0
                        || repair.hasRescan()
                        || repair.hasUserFilterSource()
                        || (repair.hasFilterSource() && undo.getActivatedFilterVersion() == 0));
        return isOpenEnded
                ? undo.toBuilder()
                        .setRepair(repair.toBuilder()
                                .setUntil(Point.newBuilder().setTimeMs(undo.getFinishedMs()))
                                .setIsUntilCommitEnd(repair.hasUserFilterSource()
                                        && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)))
                        .build()
                : undo;
    }

    /** Returns the directive that must precede the commit of {@code undo}, which applies a shard's last replay. */
    public static UndoDirective createReplay(CoordinatorState state, Undo undo) {
        Undo replayed = undo.toBuilder()
                .setState(UndoState.UNDO_STATE_REPLAYED)
                .setSequence(undo.getSequence() - 1)
                .setPaused(false)
                .build();
        return UndoDirectives.create(replayed, state).toBuilder()
                .setActiveFilter(findFilterBeforeCommit(state, undo))
                .build();
    }

    /** Returns the last filter that a repair's filter replaces. Mail that later ones have filtered keeps its verdict. */
    private static FilterScript findFilterBeforeCommit(CoordinatorState state, Undo undo) {
        return States.findFirst(
                        state.getFiltersList().reversed(),
                        filter -> undo.getActivatedFilterVersion() != 0
                                ? filter.getScript().getVersion() < undo.getActivatedFilterVersion()
                                : filter.getOrigin().getTimeMs() <= undo.getCommitStartedMs())
                .map(Filter::getScript)
                .orElse(FilterScript.getDefaultInstance());
    }
}
