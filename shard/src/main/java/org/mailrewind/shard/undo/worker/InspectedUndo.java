package org.mailrewind.shard.undo.worker;

import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.machine.Points;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.CommitStages;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** An open or committed undo, as an operator's query finds it in one view of the shard. */
record InspectedUndo(UndoState state, ResolvedRepair repair, boolean isOpen, ShardPlan plan) {
    /** @throws RefusedException if the shard does not have the undo's history */
    static InspectedUndo read(ShardView view, long undo) {
        UndoState state = UndoRows.findState(view, undo);
        ResolvedRepair committed = UndoRows.findCommitted(view, undo);
        boolean isOpen =
                committed == null && state.getRepair().getUndo() == undo && state.getStep() != UndoStep.UNDO_STEP_ABORT;
        ResolvedRepair repair = committed != null ? committed : state.getRepair();
        if ((committed == null && !isOpen)
                || repair.getRewindPosition()
                        < Points.findHorizon(view, repair.getScope()).position()) {
            throw createExpiredRefusal(undo);
        }
        if (isOpen && RescanRows.isPending(state)) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED,
                    "the rescan of undo " + Diffs.formatUndoId(undo) + " has not finished; see `undo status`");
        }
        return new InspectedUndo(state, repair, isOpen, ShardPlan.createForRepair(view, repair));
    }

    /** Refuses a mailbox whose own horizon has passed the commit, so that it would seem unchanged. */
    void checkRetained(StoredMailbox mailbox) {
        long horizonPosition = mailbox.getHorizon().position();
        if (!isOpen
                && horizonPosition > repair.getRewindPosition()
                && horizonPosition >= repair.getCutoverEndPosition()) {
            throw createExpiredRefusal(repair.getUndo());
        }
    }

    private static RefusedException createExpiredRefusal(long undo) {
        return new RefusedException(
                FailureCode.FAILURE_CODE_POINT_UNAVAILABLE,
                "undo " + Diffs.formatUndoId(undo) + " was aborted, or its history has been reclaimed");
    }

    /** Returns the position of the mailbox's Cutover for this undo, or zero. */
    long findCutoverPosition(StoredMailbox mailbox) {
        long[] position = {0};
        mailbox.getHistory()
                .visitLayoutEntries(
                        repair.getRewindPosition(),
                        entry -> {
                            if (entry.getVerb().getCutover().getUndo() == repair.getUndo()) {
                                position[0] = entry.getPosition();
                            }
                        },
                        _ -> {});
        return position[0];
    }

    /** Returns whether the undo will cut over a mailbox that it has not reached yet. */
    boolean willCutOver(String address) {
        return isOpen
                && UndoScopes.contains(repair.getScope(), address)
                && !CommitStages.isInFinishedStage(state, address)
                && !state.getSkippedAddressesList().contains(address);
    }

    /** Replays the mailbox up to its Cutover for this undo, or to its end. */
    MailboxReplayer replayMailbox(String address, StoredMailbox mailbox, InspectionBudget budget) {
        MailboxReplayer replayer = new MailboxReplayer(plan, new Address(address), mailbox);
        budget.catchUp(replayer, mailbox);
        return replayer;
    }
}
