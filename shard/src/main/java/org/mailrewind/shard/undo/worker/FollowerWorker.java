package org.mailrewind.shard.undo.worker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.ShardView;

/**
 * Runs the leader's tasks on a follower, and keeps their replays for the commit. Thread-safe.
 *
 * <p>A follower's state is a prefix of the log, and a part applies only to the mailbox state that it was built from. So
 * a follower that lags causes a conflict, never a wrong result. The leader repeats whatever does not complete.
 */
public final class FollowerWorker {
    private static final FollowerResult DECLINED = FollowerResult.getDefaultInstance();

    /** The cache belongs to one term, because a forced recovery can replace the history that it was built from. */
    private record Session(long term, long stepId, ReplayCache cache, StepWorker worker, AtomicBoolean stopped) {}

    private final ShardContext shard;
    private final UndoResources resources;
    private final Map<Long, Session> sessionsBySlot = new HashMap<>();
    private boolean closed;

    public FollowerWorker(ShardContext shard, UndoResources resources) {
        this.shard = shard;
        this.resources = resources;
    }

    /** Declines an optional task while the shards that this node leads need its workers. */
    public CompletableFuture<FollowerResult> submit(FollowerTask task) {
        return task.getMailboxesCount() == 0
                        || (task.getOptional()
                                && resources.backloggedShardCount().get() > 0)
                ? CompletableFuture.completedFuture(DECLINED)
                : CompletableFuture.supplyAsync(
                        () -> runTask(task), resources.threads().workers());
    }

    /** Frees the kept replays unless the undo can still use them in {@code state}. */
    public synchronized void releaseUnused(UndoState state) {
        Session session = sessionsBySlot.get(state.getSlot());
        if (session != null && !session.cache().isUsableIn(state)) {
            releaseSession(state.getSlot());
        }
    }

    public synchronized void release() {
        List.copyOf(sessionsBySlot.keySet()).forEach(this::releaseSession);
    }

    private void releaseSession(long slot) {
        Session session = sessionsBySlot.remove(slot);
        if (session != null) {
            session.stopped().set(true);
            session.cache().close();
        }
    }

    public synchronized void close() {
        closed = true;
        release();
    }

    private FollowerResult runTask(FollowerTask task) {
        try (ShardView view = shard.openView()) {
            UndoState state = UndoRows.readState(view, task.getSlot());
            Session current = state.getStepId() == task.getStepId() && !state.getDone() && !RescanRows.isPending(state)
                    ? openSession(task.getTerm(), state, view)
                    : null;
            if (current == null) {
                return DECLINED;
            }
            resources.followerMailboxes().increment(task.getMailboxesCount());
            List<MailboxId> ids =
                    task.getMailboxesList().stream().map(MailboxId::new).toList();
            BatchResult result = current.worker().runTask(view, ids, StepWorker.Mode.FOLLOWER);
            return current.stopped().get() ? DECLINED : result.toProto();
        }
    }

    private synchronized @Nullable Session openSession(long term, UndoState state, ShardView view) {
        Session previous = sessionsBySlot.get(state.getSlot());
        if (closed || (previous != null && term < previous.term())) {
            return null;
        }
        if (previous != null && term == previous.term() && state.getStepId() <= previous.stepId()) {
            return state.getStepId() == previous.stepId() ? previous : null;
        }
        ReplayCache cache;
        if (previous != null && term == previous.term() && previous.cache().isUsableIn(state)) {
            previous.stopped().set(true);
            cache = previous.cache();
        } else {
            releaseSession(state.getSlot());
            cache = new ReplayCache(state.getRepair());
        }
        AtomicBoolean stopped = new AtomicBoolean();
        StepWorker worker = new StepWorker(shard, resources, state, ShardPlan.create(view, state), cache, stopped::get);
        worker.setSkippedIds(UndoRows.listSkippedIds(state));
        Session session = new Session(term, state.getStepId(), cache, worker, stopped);
        sessionsBySlot.put(state.getSlot(), session);
        return session;
    }
}
