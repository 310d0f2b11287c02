package org.mailrewind.shard.undo.leader;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.undo.worker.MailboxReplayer;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/**
 * The REPLAY and VERIFY steps: replays each mailbox, here or on a follower, and totals its diff, changing nothing.
 *
 * <p>Only the final totals are logged. A new leader starts again, which costs nothing extra: it needs those replays
 * for its commit anyway.
 */
final class ReplayProcessor implements StepProcessor {
    private static final long BATCH_VERB_COUNT = 4096;

    /** Thread-safe. */
    static final class Totals {
        private final UndoTotalsBuilder totals = new UndoTotalsBuilder();
        private long mailboxCount;

        synchronized void add(long addedMailboxCount, UndoTotals added) {
            totals.add(added);
            mailboxCount += addedMailboxCount;
        }

        synchronized StepResults build() {
            return StepResults.newBuilder()
                    .setMailboxCount(mailboxCount)
                    .setTotals(totals.build())
                    .build();
        }
    }

    private final StepContext step;
    private final @Nullable ReplayCache cache;
    private final Totals totals = new Totals();
    private final FollowerPool followers;

    ReplayProcessor(StepLeader leader, @Nullable ReplayCache cache) {
        this.step = leader.step;
        this.cache = cache;
        followers = new FollowerPool(
                step.shard.listFollowers(),
                step.queue,
                leader::callFollower,
                step.resources.nanoClock(),
                (follower, entries, result) -> {
                    totals.add(
                            result.getResults().getMailboxCount(),
                            result.getResults().getTotals());
                    if (cache != null) {
                        cache.setHolder(entries, follower);
                    }
                });
    }

    @Override
    public int getMaxConcurrentBatchCount() {
        return step.resources.options().workerCount();
    }

    @Override
    public CompletableFuture<Void> startBatch() {
        return step.resources.ownReplays().submit(this, () -> {
            try (ShardView view = step.shard.openView()) {
                replayMailboxes(step, cache, view, BATCH_VERB_COUNT, totals);
            }
        });
    }

    @Override
    public List<Supplier<CompletableFuture<Void>>> takeFollowerBatches() {
        return followers.takeTasks();
    }

    @Override
    public StepResults getUnloggedResults() {
        return totals.build();
    }

    /** Replays mailboxes from the step's queue until it is empty or {@code maxVerbCount} is reached. */
    static void replayMailboxes(
            StepContext step, @Nullable ReplayCache cache, ShardView view, long maxVerbCount, Totals totals) {
        long verbCount = 0;
        MailboxQueue.Entry entry;
        while (verbCount < maxVerbCount && (entry = step.pollMailbox()) != null) {
            verbCount += MailboxQueue.MAILBOX_OVERHEAD_VERB_COUNT;
            try {
                StoredMailbox mailbox = view.findMailbox(entry.id());
                if (mailbox == null || mailbox.getVersion() <= step.plan.getStartPosition()) {
                    totals.add(1, UndoTotals.getDefaultInstance());
                    continue;
                }
                MailboxReplayer replayer = step.createReplayer(entry, mailbox);
                verbCount += step.catchUp(replayer, mailbox);
                totals.add(1, replayer.getTotals(replayer.computeDiff(mailbox)));
                if (cache != null) {
                    cache.offer(replayer);
                }
            } catch (RuntimeException e) {
                step.recordFailure(entry, e);
            }
        }
    }
}
