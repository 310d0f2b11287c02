package org.mailrewind.shard.undo;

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
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** A cutover whose diff and notice fit into one command. */
final class InlineCutover {
    private static final int MAX_SIZE_BYTES = 128 * 1024;

    private InlineCutover() {}

    /** Returns the cutover of a replayer that has caught up with {@code mailbox}, or null if it must be staged. */
    static @Nullable MailboxCutover prepare(StepContext step, MailboxReplayer replayer, StoredMailbox mailbox) {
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
                .setReadSet(mailbox.prefetchCutover(diff))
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
    static CompletableFuture<Void> runHeld(StepContext step, MailboxReplayer replayer) {
        step.resources.cutoverConflicts().increment();
        return step.runWithWritesHeld(replayer.getId(), () -> runAttempt(step, replayer))
                .thenComposeAsync(
                        outcome -> switch (outcome) {
                            case APPLIED -> CompletableFuture.completedFuture(null);
                            case CONFLICT, BUSY, STAGE_LOST -> runHeld(step, replayer);
                            case TOO_LARGE -> new StagedCutover(step, replayer).run();
                        },
                        step.resources.background());
    }

    private static CompletableFuture<CutoverOutcome> runAttempt(StepContext step, MailboxReplayer replayer) {
        try (ShardView view = step.shard.openView()) {
            StoredMailbox mailbox = step.findUncutMailbox(view, replayer.getId());
            if (mailbox == null) {
                return CompletableFuture.completedFuture(CutoverOutcome.APPLIED);
            }
            step.catchUp(replayer, mailbox);
            MailboxCutover cutover = prepare(step, replayer, mailbox);
            return cutover == null
                    ? CompletableFuture.completedFuture(CutoverOutcome.TOO_LARGE)
                    : step.proposeCutovers(List.of(cutover)).thenApply(List::getFirst);
        }
    }
}
