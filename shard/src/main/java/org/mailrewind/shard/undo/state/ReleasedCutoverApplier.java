package org.mailrewind.shard.undo.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.CutoverBatch;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.shard.proto.NoticePage;
import org.mailrewind.shard.proto.StageCutover;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.ShardReader;
import org.mailrewind.store.StoredMailbox;

/** Applies the cutover commands of release 0.1.0, which hold change records. It must write exactly that release's rows. */
public final class ReleasedCutoverApplier {
    /** Bounds the time that the apply thread spends on deciding that newer verbs are harmless. */
    private static final int MAX_NEWER_VERB_COUNT = 256;

    private ReleasedCutoverApplier() {}

    public static List<CutoverOutcome> applyBatch(CutoverBatch batch, ShardTransaction transaction) {
        CutoverApplier.requireCommitting(batch.getUndo(), transaction);
        List<UndoTotals> totals = new ArrayList<>();
        List<CutoverOutcome> outcomes = new ArrayList<>();
        for (MailboxCutover cutover : batch.getCutoversList()) {
            StoredMailbox mailbox =
                    findUncutMailbox(transaction.getReader(), new MailboxId(cutover.getMailbox()), batch.getUndo());
            CutoverOutcome outcome = mailbox == null
                    ? CutoverOutcome.DONE
                    : applyCutover(cutover, batch.getUndo(), mailbox, transaction);
            if (mailbox != null && outcome == CutoverOutcome.DONE) {
                totals.add(cutover.getTotals());
            }
            outcomes.add(outcome);
        }
        CutoverApplier.addResults(transaction, UndoRows.LEGACY_SLOT, totals.size(), totals);
        return outcomes;
    }

    public static CutoverOutcome applyStage(StageCutover stage, ShardTransaction transaction) {
        CutoverApplier.requireCommitting(stage.getUndo(), transaction);
        StoredMailbox mailbox =
                findUncutMailbox(transaction.getReader(), new MailboxId(stage.getMailbox()), stage.getUndo());
        if (mailbox == null) {
            return CutoverOutcome.CONTINUE;
        }
        if (stage.hasNoticePage()) {
            NoticePage page = stage.getNoticePage();
            transaction.putUploadChunk(mailbox.getId(), stage.getStageId(), page.getIndex(), page.getData());
            return CutoverOutcome.DONE;
        }
        boolean staged = transaction.stageChanges(
                mailbox.getId(),
                stage.getUndo(),
                stage.getStageId(),
                stage.getPart(),
                stage.getWithdrawnMessageIdsList(),
                stage.getWithdrawnEmailIdsList());
        return staged ? CutoverOutcome.DONE : CutoverOutcome.CONTINUE;
    }

    private static CutoverOutcome applyCutover(
            MailboxCutover cutover, long undo, StoredMailbox mailbox, ShardTransaction transaction) {
        if (mailbox.getVersion() != cutover.getVersion() && hasConflict(cutover, mailbox, transaction)) {
            return CutoverOutcome.CONFLICT;
        }
        CutoverNotice notice = cutover.hasNotice() ? cutover.getNotice() : null;
        if (!cutover.hasStageId()) {
            transaction.cutOver(mailbox.getId(), undo, cutover.getDiff(), notice);
            return CutoverOutcome.DONE;
        }
        return transaction.publishStage(mailbox.getId(), cutover.getStageId(), cutover.getDiff(), notice)
                ? CutoverOutcome.DONE
                : CutoverOutcome.CONTINUE;
    }

    /** Fetches do not conflict unless they name a message that the cutover changes. */
    private static boolean hasConflict(MailboxCutover cutover, StoredMailbox mailbox, ShardTransaction transaction) {
        LongSet changedIds = new LongOpenHashSet();
        cutover.getDiff().getChangesList().forEach(change -> changedIds.add(change.getMessageId()));
        try (HistoryCursor newer = mailbox.getHistory().openOutlines(cutover.getVersion())) {
            for (int count = 0; newer.hasNext(); count++) {
                Verb verb = newer.next().getVerb();
                if (!verb.hasFetch() || count == MAX_NEWER_VERB_COUNT) {
                    return true;
                }
                for (NamedMessage named : verb.getMessagesList()) {
                    if (changedIds.contains(named.getMessageId())
                            || (cutover.hasStageId() && transaction.isStaged(mailbox.getId(), named.getMessageId()))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** This check makes a cutover take effect exactly once, whichever leaders propose it. */
    private static @Nullable StoredMailbox findUncutMailbox(ShardReader reader, MailboxId id, long undo) {
        StoredMailbox mailbox = reader.findMailbox(id);
        return mailbox == null || mailbox.hasAppliedUndo(undo) ? null : mailbox;
    }
}
