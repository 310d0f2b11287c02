package org.mailrewind.shard.undo.state;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.CutoverBatch;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.CutoverParts;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.PartApplier;

/** Creates and applies the commands that carry parts of cutovers. Applying is deterministic; every replica does it. */
public final class CutoverApplier {
    private CutoverApplier() {}

    /** Returns the command whose result has one outcome for each of {@code parts}. */
    public static UndoCommand createCommand(long undo, List<CutoverPart> parts) {
        return UndoCommand.newBuilder()
                .setParts(CutoverParts.newBuilder()
                        .setUndo(undo)
                        .addAllParts(parts)
                        .setSerializedTotals(sumTotals(parts).toByteString()))
                .build();
    }

    public static List<CutoverOutcome> applyParts(CutoverParts command, ShardTransaction transaction) {
        long undo = command.getUndo();
        UndoState state = requireCommitting(undo, transaction);
        List<CutoverOutcome> outcomes = new ArrayList<>(command.getPartsCount());
        List<CutoverPart> effectiveParts = new ArrayList<>(command.getPartsCount());
        for (CutoverPart part : command.getPartsList()) {
            MailboxId id = new MailboxId(part.getMailbox());
            if (isSkipped(id, state, transaction.getReader()) || NestedCommits.isReserved(state, id)) {
                // The part was built before the skip or the reservation. The leader's next attempt ends or defers the
                // mailbox.
                outcomes.add(CutoverOutcome.CONTINUE);
                continue;
            }
            if (part.hasReleased()) {
                // An earlier release built it just before the feature level rose to 2 or 3.
                outcomes.addAll(ReleasedCutoverApplier.applyBatch(
                        CutoverBatch.newBuilder()
                                .setUndo(undo)
                                .addCutovers(part.getReleased())
                                .build(),
                        transaction));
                continue;
            }
            PartApplier.Result result = transaction.applyPart(id, undo, part.getData());
            if (result == PartApplier.Result.COMPLETED || result == PartApplier.Result.PUBLISHED) {
                effectiveParts.add(part);
            }
            outcomes.add(
                    switch (result) {
                        case COMPLETED, SETTLED -> CutoverOutcome.DONE;
                        case PUBLISHED, INCOMPLETE -> CutoverOutcome.CONTINUE;
                        case STALE -> CutoverOutcome.CONFLICT;
                    });
        }
        if (effectiveParts.isEmpty()) {
            return outcomes;
        }
        boolean isComplete = effectiveParts.size() == command.getPartsCount();
        if (command.hasSerializedTotals()) {
            UndoRows.appendResults(
                    transaction,
                    state.getSlot(),
                    effectiveParts.size(),
                    isComplete
                            ? List.of(command.getSerializedTotals())
                            : effectiveParts.stream()
                                    .map(CutoverPart::getTotals)
                                    .toList());
        } else {
            addResults(
                    transaction,
                    state.getSlot(),
                    effectiveParts.size(),
                    List.of(isComplete ? command.getTotals() : sumTotals(effectiveParts)));
        }
        return outcomes;
    }

    private static boolean isSkipped(MailboxId id, UndoState state, ShardReader reader) {
        if (state.getSkippedAddressesCount() == 0 || !reader.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            return false;
        }
        StoredAccount account = reader.findAccount(id);
        if (account == null || !state.getSkippedAddressesList().contains(account.address())) {
            return false;
        }
        StoredMailbox mailbox = reader.findMailbox(id);
        return mailbox != null && !mailbox.hasAppliedUndo(state.getRepair().getUndo());
    }

    static void addResults(ShardTransaction transaction, long slot, int mailboxCount, List<UndoTotals> addedTotals) {
        StepResults results = UndoRows.readResults(transaction.getReader(), slot);
        UndoTotalsBuilder totals = new UndoTotalsBuilder().add(results.getTotals());
        addedTotals.forEach(totals::add);
        UndoRows.writeResults(
                transaction,
                slot,
                results.toBuilder()
                        .setMailboxCount(results.getMailboxCount() + mailboxCount)
                        .setTotals(totals.build())
                        .build());
    }

    static UndoState requireCommitting(long undo, ShardTransaction transaction) {
        UndoState state = UndoRows.findState(transaction.getReader(), undo);
        if (state.getRepair().getUndo() != undo || state.getStep() != UndoStep.UNDO_STEP_COMMIT || state.getDone()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED, "undo " + Diffs.formatUndoId(undo) + " is not committing");
        }
        return state;
    }

    private static UndoTotals sumTotals(List<CutoverPart> parts) {
        UndoTotalsBuilder totals = new UndoTotalsBuilder();
        for (CutoverPart part : parts) {
            totals.add(UndoRows.parse(UndoTotals.parser(), part.getTotals()));
        }
        return totals.build();
    }
}
