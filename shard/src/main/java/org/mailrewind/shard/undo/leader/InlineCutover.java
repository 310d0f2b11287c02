package org.mailrewind.shard.undo.leader;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.replay.Diffs;
import org.mailrewind.replay.Notice;
import org.mailrewind.shard.machine.IncomingEmail;
import org.mailrewind.shard.proto.CutoverNotice;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** A cutover whose diff and notice fit into one command. */
final class InlineCutover {
    private static final int MAX_SIZE_BYTES = 128 * 1024;

    /**
     * A replay that has caught up with its mailbox.
     *
     * @param verbCount the verbs that catching up replayed
     * @param cutover null if the mailbox must be staged
     */
    record Preparation(
            MailboxReplayer replayer,
            long verbCount,
            @Nullable MailboxCutover cutover) {}

    private InlineCutover() {}

    /** Returns null if the mailbox is already cut over, or has been recorded as failed. */
    static @Nullable Preparation prepareMailbox(
            StepContext step, ReplayCache cache, ShardView view, MailboxQueue.Entry entry) {
        try {
            StoredMailbox mailbox = step.findUncutMailbox(view, entry.id());
            if (mailbox == null) {
                return null;
            }
            MailboxReplayer replayer = step.takeReplayer(cache, entry, mailbox);
            long verbCount = step.catchUp(replayer, mailbox);
            return new Preparation(replayer, verbCount, buildCutover(step, replayer, mailbox));
        } catch (RuntimeException e) {
            step.recordFailure(entry, e);
            return null;
        }
    }

    /** Returns the cutover of a replayer that has caught up with {@code mailbox}, or null if it must be staged. */
    private static @Nullable MailboxCutover buildCutover(
            StepContext step, MailboxReplayer replayer, StoredMailbox mailbox) {
        MailboxDiff diff = replayer.computeDiff(mailbox);
        int maxChangeCount = step.resources.options().maxInlineChangeCount();
        if (diff.getChangesCount() + diff.getHiddenChangesCount() > maxChangeCount
                || diff.getDiscardedEmailsCount() + diff.getUndiscardedEmailsCount() > maxChangeCount) {
            return null;
        }
        MailboxCutover.Builder cutover = MailboxCutover.newBuilder()
                .setMailbox(mailbox.getId().value())
                .setVersion(replayer.getVersion())
                .setDiff(diff)
                .setTotals(replayer.getTotals(diff));
        if (Diffs.needsNotice(diff)) {
            byte[] notice = new Notice(
                            step.plan.getUndo(),
                            replayer.getAddress(),
                            step.shard.getTimeMs(),
                            diff,
                            replayer.getSubjects(mailbox),
                            false)
                    .toBytes();
            EmailContent content = EmailContent.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(notice))
                    .setSizeBytes(notice.length)
                    .build();
            cutover.setNotice(CutoverNotice.newBuilder()
                    .setContent(content)
                    .setSummary(new IncomingEmail(content, mailbox::getEmails).summarize()));
        }
        MailboxCutover built = cutover.build();
        return built.getSerializedSize() <= MAX_SIZE_BYTES ? built : null;
    }

    /**
     * Cuts one mailbox over while its writes are held. Only a first fetch of a changed message or the hold's timeout
     * can then conflict, so the repetition ends.
     */
    static CompletableFuture<Void> runHeld(StepLeader leader, MailboxReplayer replayer) {
        StepContext step = leader.step;
        step.resources.cutoverConflicts().increment();
        return leader.runWithWritesHeld(replayer.getId(), () -> runAttempt(leader, replayer))
                .thenComposeAsync(
                        outcome -> switch (outcome) {
                            case APPLIED -> CompletableFuture.completedFuture(null);
                            case CONFLICT, BUSY, STAGE_LOST -> runHeld(leader, replayer);
                            case TOO_LARGE -> new StagedCutover(leader, replayer).run();
                        },
                        step.resources.background());
    }

    private static CompletableFuture<CutoverOutcome> runAttempt(StepLeader leader, MailboxReplayer replayer) {
        StepContext step = leader.step;
        try (ShardView view = step.shard.openView()) {
            StoredMailbox mailbox = step.findUnskippedMailbox(view, replayer);
            if (mailbox == null) {
                return CompletableFuture.completedFuture(CutoverOutcome.APPLIED);
            }
            step.catchUp(replayer, mailbox);
            MailboxCutover cutover = buildCutover(step, replayer, mailbox);
            return cutover == null
                    ? CompletableFuture.completedFuture(CutoverOutcome.TOO_LARGE)
                    : leader.proposeCutovers(List.of(cutover)).thenApply(List::getFirst);
        }
    }
}
