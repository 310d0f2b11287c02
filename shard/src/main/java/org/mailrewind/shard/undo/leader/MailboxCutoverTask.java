package org.mailrewind.shard.undo.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.CutoverBuilder;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** Logs the further parts of a cutover that its first part did not finish. */
record MailboxCutoverTask(StepLeader leader, MailboxReplayer replayer, CutoverBuilder builder) {
    /** Completes when the mailbox is finished or skipped. */
    CompletableFuture<Void> continueAfter(CutoverOutcome outcome) {
        return advance(outcome).whenComplete((_, _) -> leader.step.shard.setWritesRefused(replayer.getId(), false));
    }

    private CompletableFuture<Void> advance(CutoverOutcome outcome) {
        StepContext step = leader.step;
        if (outcome == CutoverOutcome.DONE || step.isStopped.getAsBoolean()) {
            return completedFuture(null);
        }
        step.shard.setWritesRefused(replayer.getId(), builder.needsExclusiveAccess());
        Executor background = step.resources.background();
        if (outcome == CutoverOutcome.CONTINUE) {
            return completedFuture(null)
                    .thenComposeAsync(_ -> logNextPart(false), background)
                    .thenCompose(this::advance);
        }
        step.resources.cutoverConflicts().increment();
        return leader.runWithWritesHeld(replayer.getId(), () -> logNextPart(true))
                .thenComposeAsync(this::advance, background);
    }

    private CompletableFuture<CutoverOutcome> logNextPart(boolean isHeld) {
        StepContext step = leader.step;
        try (ShardView view = step.shard.openView()) {
            StoredMailbox mailbox = step.findUnskippedMailbox(view, replayer);
            if (mailbox == null) {
                return completedFuture(CutoverOutcome.DONE);
            }
            CutoverPart part = builder.buildNextPart(mailbox, step.shard.getTimeMs(), step.isStopped);
            if (part == null) {
                return leader.delayRetry().thenApply(_ -> CutoverOutcome.CONTINUE);
            }
            return isHeld
                    ? leader.proposeCutovers(List.of(part)).thenApply(List::getFirst)
                    : leader.sequencer.submit(List.of(part)).getFirst();
        }
    }
}
