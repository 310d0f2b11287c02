package org.mailrewind.shard.undo.leader;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;

/**
 * Replays mailboxes for the leader, keeps those replays, and prepares their cutovers in the commit. Thread-safe.
 *
 * <p>A follower's state is a prefix of the log, and a cutover applies only to the mailbox version that it was computed
 * from. So a follower that lags causes a conflict, never a wrong result. The leader repeats whatever does not complete.
 */
public final class FollowerWorker {
    private static final FollowerResult DECLINED = FollowerResult.getDefaultInstance();

    /** The cache belongs to one term, because a forced recovery can replace the history that it was built from. */
    private record Session(long term, long stepId, ShardPlan plan, ReplayCache cache) {}

    private final ShardContext shard;
    private final UndoResources resources;
    private volatile @Nullable Session session;
    private boolean closed;

    public FollowerWorker(ShardContext shard, UndoResources resources) {
        this.shard = shard;
        this.resources = resources;
    }

    public CompletableFuture<FollowerResult> run(FollowerTask task) {
        return resources.hasOwnReplayBacklog()
                ? CompletableFuture.completedFuture(DECLINED)
                : CompletableFuture.supplyAsync(() -> execute(task), resources.background());
    }

    /** Frees the kept replays unless the undo can still use them in {@code state}. */
    public synchronized void releaseUnused(UndoState state) {
        if (session != null && !session.cache().isNeededIn(state)) {
            release();
        }
    }

    public synchronized void release() {
        if (session != null) {
            session.cache().close();
            session = null;
        }
    }

    public synchronized void close() {
        closed = true;
        release();
    }

    private FollowerResult execute(FollowerTask task) {
        try (ShardView view = shard.openView()) {
            UndoState state = UndoRows.readState(view);
            Session current = state.getStepId() == task.getStepId() && !state.getDone()
                    ? openSession(task.getTerm(), state, view)
                    : null;
            if (current == null) {
                return DECLINED;
            }
            resources.followerMailboxes().increment(task.getAddressesCount());
            MailboxQueue queue = new MailboxQueue(task.getAddressesList().stream()
                    .map(address -> new MailboxQueue.Entry(MailboxId.of(new Address(address)), address, 0))
                    .toList());
            // One failure declines the whole task, so the remaining mailboxes are not attempted.
            BooleanSupplier isStopped =
                    () -> !current.equals(session) || !queue.listErrors().isEmpty();
            StepContext step = new StepContext(shard, resources, current.plan(), queue, isStopped);
            FollowerResult.Builder result = FollowerResult.newBuilder();
            if (state.getStep() == UndoStep.UNDO_STEP_COMMIT) {
                prepareCutovers(step, current.cache(), view, result);
            } else {
                ReplayProcessor.Totals totals = new ReplayProcessor.Totals();
                ReplayCache cache = state.getStep() == UndoStep.UNDO_STEP_REPLAY ? current.cache() : null;
                ReplayProcessor.replayMailboxes(step, cache, view, Long.MAX_VALUE, totals);
                result.setResults(totals.build());
            }
            return isStopped.getAsBoolean()
                    ? DECLINED
                    : result.setCompleted(true).build();
        }
    }

    private synchronized @Nullable Session openSession(long term, UndoState state, ShardView view) {
        Session previous = session;
        if (closed || (previous != null && term < previous.term())) {
            return null;
        }
        if (previous != null && term == previous.term() && state.getStepId() <= previous.stepId()) {
            return state.getStepId() == previous.stepId() ? previous : null;
        }
        ReplayCache cache;
        if (previous != null && term == previous.term() && previous.cache().isNeededIn(state)) {
            cache = previous.cache();
        } else {
            release();
            cache = new ReplayCache(state.getRepair(), resources);
        }
        Session opened = new Session(term, state.getStepId(), ShardPlan.create(view, state), cache);
        session = opened;
        return opened;
    }

    private static void prepareCutovers(
            StepContext step, ReplayCache cache, ShardView view, FollowerResult.Builder result) {
        MailboxQueue.Entry entry;
        while ((entry = step.pollMailbox()) != null) {
            StepContext.Preparation preparation = step.prepareCutover(cache, view, entry);
            if (preparation != null
                    && preparation.part() != null
                    && preparation.builder().isSinglePart()) {
                result.addParts(preparation.part());
            }
        }
    }
}
