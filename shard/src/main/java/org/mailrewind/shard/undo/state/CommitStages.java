package org.mailrewind.shard.undo.state;

import java.util.function.Predicate;
import org.mailrewind.client.CommitExtents;
import org.mailrewind.client.proto.CommitExtent;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.shard.filter.StageFilters;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.StageFilter;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.proto.UndoStateOrBuilder;

/** A staged commit is a series of COMMIT steps with growing extents. Only the last one records the undo as committed. */
public final class CommitStages {
    private CommitStages() {}

    /** Returns whether the commit has begun, and a step of it is running or can follow. */
    static boolean isUnfinishedCommit(UndoStateOrBuilder state) {
        return state.getStep() == UndoStep.UNDO_STEP_COMMIT
                && (!state.getDone() || state.getExtent().getKeepsOpen());
    }

    /** Returns whether the present step leaves out a part of the undo's scope. */
    public static boolean isRestricted(UndoState state) {
        return state.hasExtent() || state.hasFinishedExtent();
    }

    /** Returns the test for the addresses of the undo's scope that belong to the present step. */
    public static Predicate<String> createStepPredicate(UndoState state) {
        return address -> CommitExtents.contains(state.getExtent(), address) && !isInFinishedStage(state, address);
    }

    /** No later step cuts such a mailbox over, even if it was dormant in its stage. */
    public static boolean isInFinishedStage(UndoState state, String address) {
        return state.hasFinishedExtent() && CommitExtents.contains(state.getFinishedExtent(), address);
    }

    /** Returns the extent after {@code directive}. It never shrinks, even if a recovered coordinator has lost a stage. */
    static CommitExtent getNextExtent(UndoDirective directive, UndoState current, boolean isSameStep) {
        if (!isSameStep) {
            return directive.getExtent();
        }
        return isUnfinishedCommit(current)
                ? CommitExtents.merge(current.getExtent(), directive.getExtent())
                : current.getExtent();
    }

    /** Returns the repair with which a commit continues after {@code directive}. */
    static ResolvedRepair prepareRepair(ResolvedRepair repair, UndoDirective directive, long position) {
        ResolvedRepair.Builder prepared = repair.toBuilder();
        if (directive.getExtent().getKeepsOpen() && !repair.hasFirstStagePosition()) {
            prepared.setFirstStagePosition(position);
        }
        // The repair replaces the version that repeats the previous filter, too.
        long repeatingVersion = directive.getStageFilter().getVersion() + 1;
        long supersedingVersion = directive.getRepair().getSupersedingFilterVersion();
        if (directive.hasStageFilter() && (supersedingVersion == 0 || supersedingVersion > repeatingVersion)) {
            prepared.setLastFilterVersion(Math.max(repair.getLastFilterVersion(), repeatingVersion));
        }
        return prepared.build();
    }

    /** Sets the extent of a step that begins, and gives its mailboxes their filter before any cutover. */
    static void beginExtent(
            UndoDirective directive, CommitExtent extent, UndoState.Builder next, ShardTransaction transaction) {
        if (CommitExtents.isPartial(extent)) {
            next.setExtent(extent);
        } else {
            next.clearExtent();
        }
        if (directive.hasStageFilter()) {
            transaction.addFilter(directive.getStageFilter());
            next.setStageFilterVersion(directive.getStageFilter().getVersion());
        }
        if (next.getStageFilterVersion() == 0) {
            return;
        }
        StageFilter current = StageFilters.findCurrent(transaction.getReader());
        if (current != null && current.getVersion() > next.getStageFilterVersion()) {
            // A shard that catches up can repeat this commit after a later undo's stage.
            return;
        }
        if (extent.getKeepsOpen()) {
            transaction.putRow(
                    StageFilters.ROW_KEY,
                    StageFilter.newBuilder()
                            .setVersion(next.getStageFilterVersion())
                            .setExtent(extent)
                            .build()
                            .toByteString());
        } else {
            transaction.deleteRow(StageFilters.ROW_KEY);
        }
    }

    /** Ends a step that another can follow. The history stays pinned. */
    static void finishStage(UndoState state, ShardTransaction transaction) {
        UndoRows.writeState(
                transaction,
                state.toBuilder()
                        .setDone(true)
                        .setFinishedExtent(state.getExtent())
                        .setFinishedMailboxCount(UndoRows.readResults(transaction.getReader(), state.getSlot())
                                .getMailboxCount())
                        .build());
    }
}
