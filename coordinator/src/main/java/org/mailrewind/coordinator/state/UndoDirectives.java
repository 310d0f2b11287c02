package org.mailrewind.coordinator.state;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.mailrewind.client.proto.Point;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Filter;
import org.mailrewind.coordinator.proto.Operation;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoOrBuilder;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;

/** Derives what the shards must do from an {@link Undo}. */
public final class UndoDirectives {
    /** An idle or stalled undo delays no write, and must not defer large emails until they bounce. */
    private static final Duration ACTIVE_DURATION = Duration.ofHours(1);

    private UndoDirectives() {}

    public static UndoStep getStep(UndoOrBuilder undo) {
        return switch (undo.getState()) {
            case UNDO_STATE_REWOUND -> UndoStep.UNDO_STEP_REWIND;
            case UNDO_STATE_REPLAYING, UNDO_STATE_REPLAYED -> UndoStep.UNDO_STEP_REPLAY;
            case UNDO_STATE_COMMITTING, UNDO_STATE_STAGED -> UndoStep.UNDO_STEP_COMMIT;
            case UNDO_STATE_COMMITTED -> undo.hasVerification() ? UndoStep.UNDO_STEP_VERIFY : UndoStep.UNDO_STEP_COMMIT;
            case UNDO_STATE_ABORTED -> UndoStep.UNDO_STEP_ABORT;
            case UNRECOGNIZED -> throw new IllegalStateException("undo " + undo.getId() + " has an unknown state");
        };
    }

    /** Returns whether workers are busy with the undo. The shards' clean-up after an abort does not count. */
    public static boolean isRunning(Undo undo) {
        return undo.getStepPending() && !undo.getPaused() && undo.getState() != UndoState.UNDO_STATE_ABORTED;
    }

    /** Returns whether an undo is open, and its step's start, or a running step's {@code lastProgressMs}, is within {@link #ACTIVE_DURATION}. */
    public static boolean isAnyActive(CoordinatorState state, long lastProgressMs, long nowMs) {
        return States.listOpenUndos(state).stream()
                .anyMatch(undo -> nowMs - Math.max(undo.getStepStartedMs(), isRunning(undo) ? lastProgressMs : 0)
                        < ACTIVE_DURATION.toMillis());
    }

    /** Returns the present directive. Time points are widened, so that no shard's clock leaves a verb out. */
    public static UndoDirective create(Undo undo, CoordinatorState state) {
        Repair.Builder repair = undo.getRepair().toBuilder();
        if (repair.hasSince()) {
            repair.setSince(shift(addFilterAcceptance(repair.getSince(), state), -undo.getClockSkewMs()));
        }
        if (repair.hasUntil()) {
            repair.setUntil(shift(addFilterAcceptance(repair.getUntil(), state), undo.getClockSkewMs()));
        }
        UndoDirective.Builder directive = UndoDirective.newBuilder();
        if (getStep(undo) == UndoStep.UNDO_STEP_COMMIT && !States.isAtFirstFeatureLevel(state)) {
            directive.setNoticeSettings(NoticeCommands.getSettings(state, undo));
        }
        if (getStep(undo) == UndoStep.UNDO_STEP_COMMIT && States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_3)) {
            directive
                    .setCommitStartedMs(undo.getCommitStartedMs())
                    .setCommitRecoveryEpoch(undo.getCommitRecoveryEpoch());
        }
        if (getStep(undo) == UndoStep.UNDO_STEP_COMMIT) {
            directive.addAllStageStarts(undo.getStageStartsList());
            if (undo.hasExtent()) {
                directive.setExtent(undo.getExtent());
            }
            States.findFilter(state, undo.getStageFilterVersion())
                    .map(Filter::getScript)
                    .ifPresent(directive::setStageFilter);
        }
        if (repair.getCancelledOperationsCount() > 0 && !undo.getRewindPoint().hasTimeMs()) {
            directive.addAllAdoptedOperations(listUnorderedOperationIds(undo, state));
        }
        if (getStep(undo) == UndoStep.UNDO_STEP_REPLAY
                || (getStep(undo) == UndoStep.UNDO_STEP_COMMIT && undo.getAllowsUnavailable())) {
            directive.setReplaySequence(undo.getReplaySequence());
        }
        if (getStep(undo) != UndoStep.UNDO_STEP_ABORT) {
            directive.addAllPrecedingUndos(UndoConflicts.listPrecedingIds(state, undo));
        }
        if (States.allowsConcurrentUndos(state)) {
            directive.setMinVerificationSequence(state.getUndosList().stream()
                    .filter(other -> other.getStepPending() && other.hasVerification())
                    .mapToLong(Undo::getSequence)
                    .reduce(undo.getSequence(), Math::min));
        }
        return directive
                .setUndo(undo.getId())
                .setIsConcurrent(
                        undo.getIsConcurrent() || (undo.hasVerification() && States.allowsConcurrentUndos(state)))
                .setFirstOpenUndo(undo.getFirstOpenUndo())
                .setSequence(undo.getSequence())
                .setStep(getStep(undo))
                .setRewindPoint(shift(addFilterAcceptance(undo.getRewindPoint(), state), -undo.getClockSkewMs()))
                .setScope(undo.getScope())
                .setRepair(repair)
                .setRepairRecoveryEpoch(undo.getRepairRecoveryEpoch())
                .setPaused(undo.getPaused())
                .setActiveFilter(States.getActiveFilter(state))
                .addAllSkippedAddresses(undo.getSkippedAddressesList())
                .build();
    }

    /** With {@code allows_unavailable}, a shard can get its first directive after the commit has begun. */
    private static List<Long> listUnorderedOperationIds(Undo undo, CoordinatorState state) {
        RepairValidator validator = RepairValidator.createForUndo(state, undo);
        boolean hasBegunCommit = undo.getCommitStartedMs() != 0;
        return undo.getRepair().getCancelledOperationsList().stream()
                .flatMap(id -> States.findOperation(state, id).stream())
                .filter(operation -> LostOperations.isAdopted(operation)
                        ? !hasBegunCommit
                        : (!hasBegunCommit || (undo.getAllowsUnavailable() && undo.getFinishedMs() == 0))
                                && validator.needsShardCheck(operation))
                .map(Operation::getId)
                .toList();
    }

    /** Returns the shards that get the undo's directives, in ascending order. A domain can have mailboxes on any shard. */
    public static int[] listShards(UndoOrBuilder undo, int shardCount) {
        if (!undo.getIsConcurrent()
                || undo.getScope().getAddressesCount() == 0
                || undo.getScope().getDomainsCount() > 0) {
            return IntStream.range(0, shardCount).toArray();
        }
        return undo.getScope().getAddressesList().stream()
                .mapToInt(address -> MailboxId.of(new Address(address)).getShardIndex(shardCount))
                .distinct()
                .sorted()
                .toArray();
    }

    public static boolean includesShard(UndoOrBuilder undo, int shard, int shardCount) {
        return Arrays.binarySearch(listShards(undo, shardCount), shard) >= 0;
    }

    /** Returns {@code directive} without the undos that {@code shard} has never received, and without the preceding ones that have ended. */
    public static UndoDirective.Builder restrictToShard(UndoDirective directive, int shard, CoordinatorState state) {
        int shardCount = state.getTopology().getShardsCount();
        List<Long> revertedIds = directive.getRepair().getRevertedUndosList().stream()
                .filter(id -> States.findUndo(state, id)
                        .map(undo -> includesShard(undo, shard, shardCount))
                        .orElse(true))
                .toList();
        List<Long> precedingIds = directive.getPrecedingUndosList().stream()
                .filter(id -> States.findUndo(state, id)
                        .filter(undo ->
                                UndoTransitions.isOpen(undo.getState()) && includesShard(undo, shard, shardCount))
                        .isPresent())
                .toList();
        return directive.toBuilder()
                .clearPrecedingUndos()
                .addAllPrecedingUndos(precedingIds)
                .setRepair(
                        directive.getRepair().toBuilder().clearRevertedUndos().addAllRevertedUndos(revertedIds));
    }

    /** Both fields are zero for a filter that was set below feature level 3. */
    private static Point addFilterAcceptance(Point point, CoordinatorState state) {
        return States.findFilter(state, point.getFilterVersion())
                .map(filter -> point.toBuilder()
                        .setFilterAcceptedMs(filter.getScript().getAcceptedMs())
                        .setFilterRecoveryEpoch(filter.getScript().getRecoveryEpoch())
                        .build())
                .orElse(point);
    }

    private static Point shift(Point point, long deltaMs) {
        return point.hasTimeMs()
                ? point.toBuilder().setTimeMs(point.getTimeMs() + deltaMs).build()
                : point;
    }
}
