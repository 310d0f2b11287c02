package org.mailrewind.shard.undo;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/**
 * The REPLAY and VERIFY steps: replays each mailbox and totals its diff, changing nothing.
 *
 * <p>Only the final totals are logged. A new leader starts again, which costs nothing extra: it needs those replays
 * for its commit anyway.
 */
final class ReplayProcessor implements StepProcessor {
    private static final long BATCH_VERB_COUNT = 4096;

    /** What opening a mailbox costs, in verbs. */
    private static final long MAILBOX_OVERHEAD_VERB_COUNT = 16;

    private final StepContext step;
    private final @Nullable ReplayCache cache;
    private final UndoTotalsBuilder totals = new UndoTotalsBuilder();
    private long mailboxCount;

    ReplayProcessor(StepContext step, @Nullable ReplayCache cache) {
        this.step = step;
        this.cache = cache;
    }

    @Override
    public int getMaxConcurrentBatchCount() {
        return step.resources.options().workerCount();
    }

    @Override
    public CompletableFuture<Void> processBatch() {
        try (ShardView view = step.shard.openView()) {
            long verbCount = 0;
            MailboxQueue.Entry entry;
            while (verbCount < BATCH_VERB_COUNT && (entry = step.pollMailbox()) != null) {
                try {
                    verbCount += MAILBOX_OVERHEAD_VERB_COUNT + replayMailbox(entry, view);
                } catch (RuntimeException e) {
                    step.recordFailure(entry, e);
                }
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public synchronized StepResults getUnloggedResults() {
        return StepResults.newBuilder()
                .setMailboxCount(mailboxCount)
                .setTotals(totals.build())
                .build();
    }

    private long replayMailbox(MailboxQueue.Entry entry, ShardView view) {
        StoredMailbox mailbox = view.findMailbox(entry.id());
        if (mailbox == null || mailbox.getVersion() <= step.plan.getStartPosition()) {
            addResult(UndoTotals.getDefaultInstance());
            return 0;
        }
        MailboxReplayer replayer = step.createReplayer(entry, mailbox);
        long verbCount = step.catchUp(replayer, mailbox);
        addResult(replayer.getTotals(replayer.computeDiff(mailbox)));
        if (cache != null) {
            cache.offer(replayer);
        }
        return verbCount;
    }

    private synchronized void addResult(UndoTotals mailboxTotals) {
        totals.add(mailboxTotals);
        mailboxCount++;
    }
}
