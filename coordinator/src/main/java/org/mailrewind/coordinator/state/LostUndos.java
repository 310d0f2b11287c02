package org.mailrewind.coordinator.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoState;

/**
 * Takes over the undo steps that a shard has and a recovery has dropped from the coordinator's log. A commit that has
 * begun on any shard is finished on all. An undo before its commit returns to the operator.
 */
public record LostUndos(CoordinatorState.Builder state, Origin origin) {
    private static final String LOSS = "a recovery of the coordinator has lost the last steps of this undo";

    /** Returns whether {@code state} lacks what an element of {@code CatchUpStatus.undos} shows. */
    public static boolean isLost(CoordinatorStateOrBuilder state, UndoDirective directive) {
        return isStepLost(state, directive) || !listLostSkips(state, directive).isEmpty();
    }

    /** A shard that finished a commit before a mailbox of another shard was skipped does not report that skip. */
    private static List<String> listLostSkips(CoordinatorStateOrBuilder state, UndoDirective directive) {
        List<String> known = States.findUndo(state, directive.getUndo())
                .filter(_ -> directive.getStep() == UndoStep.UNDO_STEP_COMMIT)
                .map(Undo::getSkippedAddressesList)
                .orElse(directive.getSkippedAddressesList());
        return directive.getSkippedAddressesList().stream()
                .filter(address -> !known.contains(address))
                .toList();
    }

    private static boolean isStepLost(CoordinatorStateOrBuilder state, UndoDirective directive) {
        if (directive.getSequence() > getLastSequence(state)) {
            return true;
        }
        if (States.allowsConcurrentUndos(state)
                && States.findUndo(state, directive.getUndo())
                        .map(undo -> directive.getSequence() > undo.getSequence())
                        .orElse(directive.getStep() == UndoStep.UNDO_STEP_REWIND
                                || directive.getStep() == UndoStep.UNDO_STEP_REPLAY)) {
            return true;
        }
        if (directive.getStep() != UndoStep.UNDO_STEP_COMMIT) {
            // An adoption from another shard may have raised the last sequence.
            return directive.getUndo()
                    > States.findLatestUndo(state).map(Undo::getId).orElse(0L);
        }
        Optional<Undo> staged = States.findUndo(state, directive.getUndo())
                .filter(undo -> undo.getExtent().getKeepsOpen());
        if (staged.isPresent()) {
            CommitExtent extent = staged.get().getExtent();
            return !CommitExtents.merge(extent, directive.getExtent()).equals(extent);
        }
        // A full list drops its oldest undos.
        return States.findUndo(state, directive.getUndo())
                .map(undo -> undo.getState() != UndoState.UNDO_STATE_COMMITTED
                        && (undo.getState() != UndoState.UNDO_STATE_COMMITTING
                                || (directive.getSequence() == 0
                                        && !UndoDirectives.isRunning(undo)
                                        && !isPausedSinceRecovery(state, undo))))
                .orElseGet(() -> state.getUndosCount() < UndoCommands.MAX_UNDO_COUNT
                        || directive.getUndo() > state.getUndos(0).getId());
    }

    /** No lost command can have ended such a pause. */
    private static boolean isPausedSinceRecovery(CoordinatorStateOrBuilder state, Undo undo) {
        return undo.getPaused()
                && undo.hasPauseRecoveryEpoch()
                && undo.getPauseRecoveryEpoch() == States.getRecoveryEpoch(state);
    }

    private static long getLastSequence(CoordinatorStateOrBuilder state) {
        return state.getUndosList().stream().mapToLong(Undo::getSequence).max().orElse(0);
    }

    /** Returns a sequence above {@code shardSequence} that leaves a number for the replay which a shard may need before a commit. */
    long getNextSequence(long shardSequence) {
        return Math.max(Math.max(getLastSequence(state), shardSequence) + 2, origin.getTimeMs());
    }

    /** Selects the lost directives first, because each adoption raises the last sequence above those that follow. */
    void adoptDirectives(List<UndoDirective> directives) {
        long shardSequence =
                directives.stream().mapToLong(UndoDirective::getSequence).max().orElse(0);
        if (!States.allowsConcurrentUndos(state)) {
            endReplacedSteps(shardSequence);
        }
        List<UndoDirective> lost = directives.stream()
                .filter(directive -> isStepLost(state, directive))
                .toList();
        lost.forEach(directive -> adoptDirective(directive, shardSequence));
        for (UndoDirective directive : directives) {
            List<String> addresses = listLostSkips(state, directive);
            changeUndos(undo -> undo.getId() == directive.getUndo(), undo -> undo.addAllSkippedAddresses(addresses));
        }
    }

    /**
     * Reports the lost commits that a shard could not repeat. A running commit gets a new sequence instead, so that its task
     * asks that shard again, and reports the result.
     */
    void recordOmissions(Map<Long, String> omissionsByUndo) {
        changeUndos(undo -> omissionsByUndo.containsKey(undo.getId()), undo -> {
            String omission = omissionsByUndo.getOrDefault(undo.getId(), "");
            if (undo.getState() != UndoState.UNDO_STATE_COMMITTING) {
                return undo.setOmission(appendOnce(undo.getOmission(), omission))
                        .setError(appendOnce(undo.getError(), omission));
            }
            return undo.getIsConcurrent() && UndoDirectives.isRunning(undo.build())
                    ? undo.setSequence(getNextSequence(0))
                    : undo;
        });
    }

    private static String appendOnce(String text, String addition) {
        if (text.contains(addition)) {
            return text;
        }
        return text.isEmpty() ? addition : text + "; " + addition;
    }

    /** A shard would never answer an abort or a verification whose sequence is below its own. */
    private void endReplacedSteps(long shardSequence) {
        changeUndos(
                undo -> undo.getStepPending()
                        && !States.isAbortDeferred(state, undo)
                        && !UndoTransitions.isOpen(undo.getState())
                        && undo.getSequence() < shardSequence,
                undo -> undo.setStepPending(false).clearVerification());
    }

    private void changeUndos(Predicate<Undo> isSelected, UnaryOperator<Undo.Builder> change) {
        for (int index = 0; index < state.getUndosCount(); index++) {
            if (isSelected.test(state.getUndos(index))) {
                state.setUndos(index, change.apply(state.getUndos(index).toBuilder()));
            }
        }
    }

    private void adoptDirective(UndoDirective directive, long shardSequence) {
        Optional<Undo> known = States.findUndo(state, directive.getUndo());
        Undo.Builder undo = known.map(Undo::toBuilder).orElseGet(() -> createUndo(directive));
        if (directive.getStep() == UndoStep.UNDO_STEP_VERIFY && undo.getState() == UndoState.UNDO_STATE_COMMITTING) {
            return;
        }
        long sequence = getNextSequence(shardSequence);
        undo.setGoal(UndoGoal.UNDO_GOAL_MANUAL).setPaused(false).clearError().setStepStartedMs(origin.getTimeMs());
        if (directive.getStep() == UndoStep.UNDO_STEP_COMMIT) {
            adoptCommit(undo, directive);
        } else if (directive.getStep() == UndoStep.UNDO_STEP_VERIFY
                || undo.getState() == UndoState.UNDO_STATE_COMMITTED) {
            undo.setStepPending(false).clearVerification();
        } else if (known.isEmpty() || directive.getStep() == UndoStep.UNDO_STEP_ABORT) {
            abort(undo).setStepPending(true);
        } else if (UndoTransitions.isRevisable(undo.getState())) {
            undo.setState(UndoState.UNDO_STATE_REWOUND)
                    .setStepPending(true)
                    .setRepairRevised(true)
                    .clearSummary()
                    .setError(LOSS
                            + ", which may include a change of its repair; check the repair, then run `undo replay`");
        }
        replaceUndo(undo.setSequence(sequence).build());
    }

    /** Gives each adopted commit the filter version that it activated. That version does not supersede its own repair. */
    void linkActivatedFilters() {
        Map<Long, Long> versionsByUndo = new HashMap<>();
        state.getFiltersList()
                .forEach(filter ->
                        versionsByUndo.put(filter.getUndo(), filter.getScript().getVersion()));
        for (int index = 0; index < state.getUndosCount(); index++) {
            Undo undo = state.getUndos(index);
            Long version = versionsByUndo.get(undo.getId());
            // A shard reports the version after its repair's last one as superseding, whether or not that exists.
            if (undo.getExtent().getKeepsOpen()
                    && undo.getRepair().getSupersedingFilterVersion()
                            > States.getActiveFilter(state).getVersion()) {
                state.setUndos(
                        index,
                        undo.toBuilder().setRepair(undo.getRepair().toBuilder().clearSupersedingFilterVersion()));
            }
            boolean isOfStage = undo.hasExtent()
                    || (version != null
                            && undo.getStageFilterVersion() != 0
                            && version <= undo.getStageFilterVersion() + 1);
            if (version != null
                    && !isOfStage
                    && undo.getCommitStartedMs() != 0
                    && undo.getActivatedFilterVersion() == 0) {
                state.setUndos(
                        index,
                        undo.toBuilder()
                                .setActivatedFilterVersion(version)
                                .setRepair(undo.getRepair().toBuilder().clearSupersedingFilterVersion()));
            }
        }
    }

    private Undo.Builder createUndo(UndoDirective directive) {
        Origin recovery = origin.toBuilder().setActor("recovery").build();
        return Undo.newBuilder()
                .setId(directive.getUndo())
                .setOrigin(recovery)
                .setIsConcurrent(States.allowsConcurrentUndos(state))
                .setRepairOrigin(recovery)
                .setRepairRevision(States.findLatestUndo(state)
                                .map(Undo::getRepairRevision)
                                .orElse(0L)
                        + 1)
                .setRewindPoint(directive.getRewindPoint())
                .setScope(directive.getScope())
                .setRepair(directive.getRepair());
    }

    private void adoptCommit(Undo.Builder undo, UndoDirective directive) {
        if (undo.getState() != UndoState.UNDO_STATE_COMMITTED) {
            StagedCommits.addStarts(
                    state,
                    undo,
                    CommitExtents.listStarts(directive).stream()
                            .filter(start -> start.getStartedMs() != 0)
                            .toList());
            StagedCommits.setExtent(
                    undo,
                    undo.getCommitStartedMs() == 0
                            ? directive.getExtent()
                            : CommitExtents.merge(undo.getExtent(), directive.getExtent()));
            undo.setStageFilterVersion(Math.max(
                    undo.getStageFilterVersion(), directive.getStageFilter().getVersion()));
        }
        if (undo.getCommitStartedMs() == 0) {
            // The shard's points are widened already.
            undo.setRepair(directive.getRepair())
                    .clearClockSkewMs()
                    .setCommitRecoveryEpoch(directive.getCommitRecoveryEpoch())
                    .setCommitStartedMs(
                            directive.getCommitStartedMs() != 0 ? directive.getCommitStartedMs() : origin.getTimeMs());
        }
        if (undo.getState() != UndoState.UNDO_STATE_COMMITTED) {
            if (undo.getState() != UndoState.UNDO_STATE_COMMITTING) {
                undo.clearSkippedAddresses().addAllSkippedAddresses(directive.getSkippedAddressesList());
            }
            undo.setState(UndoState.UNDO_STATE_COMMITTING).setStepPending(true).clearFinishedMs();
        }
    }

    private Undo.Builder abort(Undo.Builder undo) {
        return undo.setState(UndoState.UNDO_STATE_ABORTED)
                .setFinishedMs(origin.getTimeMs())
                .setError(LOSS);
    }

    /** A shard does not log the repeat of a finished commit, so it then needs the abort of an undo that has ended. */
    private void replaceUndo(Undo adopted) {
        Stream<Undo> others = state.getUndosList().stream()
                .filter(undo -> undo.getId() != adopted.getId())
                .map(undo -> UndoTransitions.isRevisable(undo.getState()) && isEndedBy(adopted, undo)
                        ? abortForAdoption(undo, adopted)
                        : undo);
        List<Undo> undos = Stream.concat(others, Stream.of(adopted))
                .sorted(Comparator.comparingLong(Undo::getId))
                .toList();
        List<Long> revisableIds = NoticeCommands.listRevisableUndos(state).stream()
                .map(Undo::getId)
                .toList();
        UndoCommands.removeOldestUndo(state.clearUndos().addAllUndos(undos));
        if (States.allowsConcurrentUndos(state)) {
            // The shards have the present sequence of an undo that was just aborted, and would ignore its abort.
            changeUndos(
                    undo -> revisableIds.contains(undo.getId()) && undo.getState() == UndoState.UNDO_STATE_ABORTED,
                    undo -> undo.setSequence(getNextSequence(0)));
        }
    }

    /** Below feature level 4 one undo runs at a time. From then on, only a commit of the same deliveries excludes another. */
    private boolean isEndedBy(Undo adopted, Undo other) {
        return States.allowsConcurrentUndos(state)
                ? adopted.getState() == UndoState.UNDO_STATE_COMMITTING
                        && UndoConflicts.shareDeliveries(state, adopted, other)
                : other.getId() < adopted.getId() || adopted.getStepPending();
    }

    private Undo abortForAdoption(Undo undo, Undo adopted) {
        return abort(undo.toBuilder())
                .setStepPending(adopted.getState() == UndoState.UNDO_STATE_COMMITTING)
                .build();
    }
}
