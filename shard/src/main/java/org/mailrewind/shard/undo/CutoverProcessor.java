package org.mailrewind.shard.undo;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/**
 * The COMMIT step. Most mailboxes are idle, so their cutovers are proposed optimistically, many to a command. One that
 * conflicts is cut over alone while its writes are held, and one that is too large for a command is staged.
 */
final class CutoverProcessor implements StepProcessor {
    /** One batch is in the log while the others are prepared, which on a new leader includes replaying them. */
    private static final int MAX_CONCURRENT_BATCH_COUNT = 3;

    private static final int BATCH_SIZE_BYTES = 96 * 1024;

    /** The longer a batch takes to prepare, the likelier its first mailboxes are to conflict. */
    private static final int BATCH_VERB_COUNT = 4096;

    private record Prepared(MailboxQueue.Entry entry, MailboxReplayer replayer, MailboxCutover cutover) {}

    private final StepContext step;
    private final ReplayCache cache;
    private final CutoverPacer pacer = new CutoverPacer();
    private CompletableFuture<?> lastProposal = CompletableFuture.completedFuture(null);

    CutoverProcessor(StepContext step, ReplayCache cache) {
        this.step = step;
        this.cache = cache;
    }

    @Override
    public int getMaxConcurrentBatchCount() {
        return MAX_CONCURRENT_BATCH_COUNT;
    }

    @Override
    public CompletableFuture<Void> processBatch() {
        List<Prepared> batch = new ArrayList<>();
        CompletableFuture<Void> staged = CompletableFuture.completedFuture(null);
        try (ShardView view = step.shard.openView()) {
            long sizeBytes = 0;
            long verbCount = 0;
            int remainingCost = pacer.getMaxBatchCost();
            MailboxQueue.Entry entry;
            while (sizeBytes < BATCH_SIZE_BYTES
                    && verbCount < BATCH_VERB_COUNT
                    && remainingCost > 0
                    && (entry = step.pollMailbox()) != null) {
                try {
                    StoredMailbox mailbox = step.findUncutMailbox(view, entry.id());
                    if (mailbox == null) {
                        continue;
                    }
                    MailboxReplayer replayer = takeReplayer(entry, mailbox);
                    verbCount += step.catchUp(replayer, mailbox);
                    MailboxCutover cutover = InlineCutover.prepare(step, replayer, mailbox);
                    if (cutover == null) {
                        staged = recordFailure(entry, new StagedCutover(step, replayer).run());
                        break;
                    }
                    batch.add(new Prepared(entry, replayer, cutover));
                    remainingCost -= CutoverPacer.getCost(cutover);
                    sizeBytes += cutover.getSerializedSize();
                } catch (RuntimeException e) {
                    step.recordFailure(entry, e);
                }
            }
        }
        return batch.isEmpty() ? staged : CompletableFuture.allOf(proposeBatch(batch), staged);
    }

    @Override
    public @Nullable StepResults getUnloggedResults() {
        return null;
    }

    private MailboxReplayer takeReplayer(MailboxQueue.Entry entry, StoredMailbox mailbox) {
        MailboxReplayer cached = cache.take(entry.id());
        return cached != null ? cached : step.createReplayer(entry, mailbox);
    }

    /** An exception rolls the whole command back, so its mailboxes are retried alone to find the one that fails. */
    private CompletableFuture<Void> proposeBatch(List<Prepared> batch) {
        return proposeInTurn(batch.stream().map(Prepared::cutover).toList())
                .exceptionally(_ -> Collections.nCopies(batch.size(), CutoverOutcome.CONFLICT))
                .thenCompose(outcomes -> CompletableFuture.allOf(IntStream.range(0, batch.size())
                        .filter(index -> outcomes.get(index) != CutoverOutcome.APPLIED)
                        .mapToObj(batch::get)
                        .map(prepared ->
                                recordFailure(prepared.entry(), InlineCutover.runHeld(step, prepared.replayer())))
                        .toArray(CompletableFuture[]::new)));
    }

    /** Live requests queue behind cutovers on the apply thread, so they must find at most one batch there. */
    private CompletableFuture<List<CutoverOutcome>> proposeInTurn(List<MailboxCutover> cutovers) {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        CompletableFuture<?> previous;
        synchronized (this) {
            previous = lastProposal;
            lastProposal = finished;
        }
        return previous.thenCompose(_ -> {
                    long startMs = step.shard.getTimeMs();
                    return step.proposeCutovers(cutovers)
                            .whenComplete((_, _) -> pacer.recordLatency(step.shard.getTimeMs() - startMs));
                })
                .whenComplete((_, _) -> finished.complete(null));
    }

    private CompletableFuture<Void> recordFailure(MailboxQueue.Entry entry, CompletableFuture<Void> cutover) {
        return cutover.exceptionally(failure -> {
            step.recordFailure(entry, failure);
            return null;
        });
    }
}
