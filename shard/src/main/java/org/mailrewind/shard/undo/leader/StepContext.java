package org.mailrewind.shard.undo.leader;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.CutoverBuilder;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the tasks of one step on one replica share, on a leader or a follower. Thread-safe. */
final class StepContext {
    private static final Logger LOG = LoggerFactory.getLogger(StepContext.class);

    final ShardContext shard;
    final UndoResources resources;
    final ShardPlan plan;
    final MailboxQueue queue;
    final BooleanSupplier isStopped;

    StepContext(
            ShardContext shard,
            UndoResources resources,
            ShardPlan plan,
            MailboxQueue queue,
            BooleanSupplier isStopped) {
        this.shard = shard;
        this.resources = resources;
        this.plan = plan;
        this.queue = queue;
        this.isStopped = isStopped;
    }

    /** Returns the next mailbox, or null if there is none or the step is paused or stopped. */
    MailboxQueue.@Nullable Entry pollMailbox() {
        return isStopped.getAsBoolean() ? null : queue.poll();
    }

    MailboxReplayer createReplayer(MailboxQueue.Entry entry, StoredMailbox mailbox) {
        return new MailboxReplayer(plan, new Address(entry.address()), mailbox);
    }

    /** Returns the kept replay, or a new one. A follower that was rebuilt can be behind the replay that it kept. */
    MailboxReplayer takeReplayer(ReplayCache cache, MailboxQueue.Entry entry, StoredMailbox mailbox) {
        MailboxReplayer cached = cache.take(entry.id());
        return cached != null && cached.getVersion() <= mailbox.getVersion() ? cached : createReplayer(entry, mailbox);
    }

    /** Replays the mailbox's newer verbs, and returns their number. */
    long catchUp(MailboxReplayer replayer, StoredMailbox mailbox) {
        return countVerbs(replayer.catchUp(mailbox, isStopped));
    }

    /** A mailbox's first part, or null if it waits for the feature level. */
    record Preparation(
            MailboxReplayer replayer,
            CutoverBuilder builder,
            long verbCount,
            @Nullable CutoverPart part) {}

    /** Returns null if the mailbox is already cut over, or has been recorded as failed. */
    @Nullable
    Preparation prepareCutover(ReplayCache cache, ShardView view, MailboxQueue.Entry entry) {
        try {
            StoredMailbox mailbox = findUncutMailbox(view, entry.id());
            if (mailbox == null) {
                return null;
            }
            MailboxReplayer replayer = takeReplayer(cache, entry, mailbox);
            long previousVerbCount = replayer.getVerbCount();
            CutoverBuilder builder = new CutoverBuilder(
                    plan.getUndo(), replayer, resources.options().maxInlineChangeCount());
            CutoverPart part = builder.buildNextPart(mailbox, shard.getTimeMs(), isStopped);
            return new Preparation(replayer, builder, countVerbs(replayer.getVerbCount() - previousVerbCount), part);
        } catch (RuntimeException e) {
            recordFailure(entry, e);
            return null;
        }
    }

    private long countVerbs(long verbCount) {
        resources.replayedVerbs().increment((double) verbCount);
        return verbCount;
    }

    @Nullable
    StoredMailbox findUncutMailbox(ShardView view, MailboxId id) {
        StoredMailbox mailbox = view.findMailbox(id);
        return CutoverBuilder.isFinished(mailbox, plan.getUndo()) ? null : mailbox;
    }

    /** Like {@link #findUncutMailbox}, for a cutover in progress, which the operator may have skipped meanwhile. */
    @Nullable
    StoredMailbox findUnskippedMailbox(ShardView view, MailboxReplayer replayer) {
        return UndoRows.readState(view)
                        .getSkippedAddressesList()
                        .contains(replayer.getAddress().value())
                ? null
                : findUncutMailbox(view, replayer.getId());
    }

    /** Leaves the mailbox on its old timeline until the operator retries or skips it. */
    void recordFailure(MailboxQueue.Entry entry, Throwable failure) {
        if (isStopped.getAsBoolean()) {
            return;
        }
        Throwable cause = unwrap(failure);
        LOG.error("Undo {} failed for mailbox {}", Diffs.formatUndoId(plan.getUndo()), entry.address(), cause);
        shard.reportIfCorrupt(cause);
        queue.markFailed(entry, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
