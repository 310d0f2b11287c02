package org.mailrewind.shard.undo.worker;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.mailrewind.client.proto.UndoScope;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.CommitStages;
import org.mailrewind.shard.undo.state.ScopeMailboxes;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.store.ShardView;

/**
 * The mailboxes in a step's scope. Listing them reads no mailbox's own rows.
 *
 * @param ids in key order; workers find the remaining dormant mailboxes among them
 * @param dormantCount the number of further mailboxes, which have no verb in the window
 */
public record MailboxListing(List<MailboxId> ids, long dormantCount) {
    public static MailboxListing read(ShardView view, UndoState state, ShardPlan plan, BooleanSupplier isCancelled) {
        UndoScope scope = state.getRepair().getScope();
        // A verification trusts no derived file, and a commit at feature level RELEASE_0_1 cuts every mailbox over.
        boolean skipsDormant = state.getStep() == UndoStep.UNDO_STEP_REPLAY || state.hasCommitPosition();
        long[] writtenIds = skipsDormant && !plan.changesDormantMailboxes()
                ? view.findMailboxIdsWrittenAfter(plan.getStartPosition())
                : null;
        if (writtenIds == null) {
            return new MailboxListing(
                    ScopeMailboxes.listIds(view, scope, CommitStages.createStepPredicate(state), isCancelled), 0);
        }
        if (scope.equals(UndoScope.getDefaultInstance()) && !CommitStages.isRestricted(state)) {
            return new MailboxListing(
                    Arrays.stream(writtenIds).mapToObj(MailboxId::new).toList(),
                    Math.max(0, view.getMailboxCount() - writtenIds.length));
        }
        LongSet written = new LongOpenHashSet(writtenIds);
        List<MailboxId> inScope =
                ScopeMailboxes.listIds(view, scope, CommitStages.createStepPredicate(state), isCancelled);
        List<MailboxId> ids =
                inScope.stream().filter(id -> written.contains(id.value())).toList();
        return new MailboxListing(ids, inScope.size() - ids.size());
    }
}
