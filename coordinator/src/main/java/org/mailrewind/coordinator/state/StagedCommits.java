package org.mailrewind.coordinator.state;

import java.util.List;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.StageStart;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.CoordinatorStateOrBuilder;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.model.FeatureLevel;

/** Decides which mailboxes a commit covers, and which filter versions it adds. */
final class StagedCommits {
    private static final int MAX_STAGE_COUNT = 100;

    /** Every directive and, while it has a stage filter, every delivery reads the extent. */
    private static final int MAX_NAME_COUNT = 1_000;

    private StagedCommits() {}

    /** Returns the extent of {@code undo} after the commit {@code request}, or throws the refusal. */
    static CommitExtent getNextExtent(Undo undo, ChangeUndo request) {
        String name = "undo " + Names.formatUndo(undo.getId());
        boolean isPartial = CommitExtents.isPartial(undo.getExtent());
        boolean hasBegun = undo.getCommitStartedMs() != 0;
        if (isPartial && !undo.getExtent().getKeepsOpen()) {
            if (undo.getState() == UndoState.UNDO_STATE_COMMITTING && !request.hasStage()) {
                return undo.getExtent();
            }
            throw Refusals.createConflict(
                    name + " was aborted after a stage; start a new undo for the other mailboxes");
        }
        if (!request.hasStage()) {
            return CommitExtent.getDefaultInstance();
        }
        if (hasBegun && !isPartial) {
            throw Refusals.createConflict(
                    name + " is " + Names.formatState(undo.getState()) + " for its whole scope, so it takes no stage");
        }
        if (!UndoScopes.overlaps(request.getStage().getScope(), undo.getScope())) {
            throw Refusals.createInvalidArgument("the stage is outside the scope of " + name + "; see `undo status`");
        }
        CommitExtent added = CommitExtent.newBuilder()
                .addStages(request.getStage())
                .setKeepsOpen(true)
                .build();
        return checkSize(hasBegun ? CommitExtents.merge(undo.getExtent(), added) : added);
    }

    /** Refuses a request without a stage that may only be meant to continue the unfinished stage of {@code undo}. */
    static void checkRestCanFollow(Undo undo, ChangeUndo request) {
        if (request.hasStage()
                || !undo.getExtent().getKeepsOpen()
                || undo.getState() != UndoState.UNDO_STATE_COMMITTING) {
            return;
        }
        String name = "undo " + Names.formatUndo(undo.getId());
        if (!undo.getStepPending()) {
            throw Refusals.createConflict(
                    "mailboxes have failed in the last stage of " + name
                            + "; repeat `undo commit` with that stage's options, and `--skip` if needed, before committing the rest");
        }
        // With `allows_unavailable`, a stage stays unfinished for as long as a shard is stopped.
        if (!undo.getAllowsUnavailable() || undo.getPaused() || request.getSkippedAddressesCount() > 0) {
            throw Refusals.createConflict("the last stage of " + name
                    + " has not finished, so the rest was not committed; wait with `undo status --wait`, or repeat"
                    + " `undo commit` with that stage's options, and `--allow-unavailable` or `--skip` if needed");
        }
    }

    private static CommitExtent checkSize(CommitExtent extent) {
        int nameCount = extent.getStagesList().stream()
                .mapToInt(stage -> countNames(stage.getScope()))
                .sum();
        if (extent.getStagesCount() > MAX_STAGE_COUNT || nameCount > MAX_NAME_COUNT) {
            throw Refusals.createInvalidArgument("an undo can have " + MAX_STAGE_COUNT + " stages, which name "
                    + MAX_NAME_COUNT + " mailboxes and domains in all; use `--percent`, or commit the rest");
        }
        return extent;
    }

    private static int countNames(UndoScope scope) {
        return scope.getAddressesCount() + scope.getDomainsCount();
    }

    /** Adds those of {@code starts} whose stage is new. Call it before {@code undo} gets the extent that includes them. */
    static void addStarts(CoordinatorStateOrBuilder state, Undo.Builder undo, List<StageStart> starts) {
        if (!States.hasFeatureLevel(state, FeatureLevel.RELEASE_0_5)) {
            return;
        }
        List<StageStart> known = undo.getCommitStartedMs() == 0
                ? List.of()
                : CommitExtents.mergeStarts(
                        undo.getStageStartsList(),
                        CommitExtents.createStarts(
                                undo.getExtent(), undo.getCommitStartedMs(), undo.getCommitRecoveryEpoch()));
        undo.clearStageStarts().addAllStageStarts(CommitExtents.mergeStarts(known, starts));
    }

    /** Leaves the field absent for the whole scope, as in earlier releases. */
    static void setExtent(Undo.Builder undo, CommitExtent extent) {
        if (CommitExtents.isPartial(extent)) {
            undo.setExtent(extent);
        } else {
            undo.clearExtent();
        }
    }

    /**
     * Adds the filter versions that the present extent of {@code undo} needs. The first stage adds the filter of its
     * mailboxes, and then repeats the active filter for the others. Only the whole scope activates the filter.
     */
    static void addFilters(CoordinatorState.Builder state, Catalog catalog, Undo.Builder undo) {
        RepairFilters.findSourceToActivate(state, undo).ifPresent(source -> {
            if (!CommitExtents.isPartial(undo.getExtent())) {
                undo.setActivatedFilterVersion(catalog.addFilter(source, undo.getId()));
            } else if (undo.getCommitStartedMs() == 0) {
                String activeSource = States.getActiveFilter(state).getSource();
                undo.setStageFilterVersion(catalog.addFilter(source, undo.getId()));
                catalog.addFilter(activeSource, undo.getId());
            }
        });
    }
}
