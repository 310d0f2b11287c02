package org.mailrewind.shard.undo.state;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.mailrewind.client.UndoScopes;
import org.mailrewind.client.proto.MailboxError;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.MailboxHorizons;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredMailbox;

/** Reports the present step from the replicated rows alone. */
public final class LoggedProgress {
    private LoggedProgress() {}

    /** Answers a repeated {@code directive} for a commit that another step has followed. */
    public static UndoProgress.Builder readCommitted(
            ShardReader reader, ResolvedRepair committed, UndoDirective directive) {
        StepResults results = committed.getCommitResults();
        UndoProgress.Builder progress = UndoProgress.newBuilder()
                .setSequence(directive.getSequence())
                .setDone(true)
                .setRangeEndMs(StageRanges.getFirstEndMs(committed))
                .setLacksTotals(!committed.hasCommitResults())
                .setMailboxesDone(results.getMailboxCount())
                .setMailboxesTotal(results.getMailboxCount())
                .setVerbsTotal(reader.countVerbsAfter(committed.getRewindPosition()))
                .addAllShortenedMailboxes(listShortenedMailboxes(reader, committed))
                .setTotals(results.getTotals());
        if (committed.hasRescanCounts()) {
            progress.setRescan(committed.getRescanCounts());
        }
        for (String address : directive.getSkippedAddressesList()) {
            StoredMailbox mailbox = reader.findMailbox(MailboxId.of(new Address(address)));
            if (mailbox != null
                    && committed.hasCommitResults()
                    && mailbox.hasAppliedUndo(committed.getUndo())
                    && !committed.getSkippedAddressesList().contains(address)) {
                progress.addLateSkipAddresses(address);
            }
        }
        return progress;
    }

    public static UndoProgress.Builder read(ShardReader reader, UndoState state) {
        StepResults results = UndoRows.readResults(reader, state.getSlot());
        boolean hasResults = state.getDone() && state.getStep() != UndoStep.UNDO_STEP_REWIND;
        UndoProgress.Builder progress = UndoProgress.newBuilder()
                .setSequence(state.getSequence())
                .setDone(state.getDone())
                .setReportsMatchedClients(
                        RulesVersion.fromStoredNumber(state.getRepair().getRulesVersion())
                                .isAtLeast(RulesVersion.V3))
                .setMailboxesTotal(hasResults ? results.getMailboxCount() : reader.getMailboxCount())
                .setMailboxesDone(results.getMailboxCount())
                .setVerbsTotal(reader.countVerbsAfter(state.getRepair().getRewindPosition()))
                .addAllShortenedMailboxes(listShortenedMailboxes(reader, state.getRepair()))
                .setTotals(results.getTotals());
        if (state.getStep() == UndoStep.UNDO_STEP_COMMIT) {
            progress.setRangeEndMs(StageRanges.getFirstEndMs(state.getRepair()))
                    .setAwaitedUndo(NestedCommits.findAwaitedUndo(reader, state));
        }
        for (String address : state.getSkippedAddressesList()) {
            StoredMailbox mailbox = reader.findMailbox(MailboxId.of(new Address(address)));
            if (mailbox != null && hasCutOver(mailbox, state.getRepair())) {
                progress.addLateSkipAddresses(address);
            }
        }
        return progress;
    }

    private static List<MailboxError> listShortenedMailboxes(ShardReader reader, ResolvedRepair repair) {
        List<MailboxError> shortened = new ArrayList<>();
        long startPosition = Math.max(repair.getRewindPosition(), reader.getHorizonPosition());
        MailboxHorizons.listAll(reader).forEach((id, horizon) -> {
            StoredAccount account = horizon.position() > startPosition ? reader.findAccount(id) : null;
            if (account != null && UndoScopes.contains(repair.getScope(), account.address())) {
                shortened.add(MailboxError.newBuilder()
                        .setAddress(account.address())
                        .setMessage("storage.retention_budget has reclaimed its history before "
                                + Instant.ofEpochMilli(horizon.timeMs()))
                        .build());
            }
        });
        return shortened;
    }

    private static boolean hasCutOver(StoredMailbox mailbox, ResolvedRepair repair) {
        return mailbox.head.undos.lastUndo() == repair.getUndo()
                || (mailbox.hasAppliedUndo(repair.getUndo())
                        && mailbox.getHistory().listLayoutEntries(repair.getRewindPosition()).stream()
                                .anyMatch(entry -> entry.getVerb().getCutover().getUndo() == repair.getUndo()));
    }
}
