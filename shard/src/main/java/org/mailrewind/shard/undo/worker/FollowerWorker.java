package org.mailrewind.shard.undo.worker;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.store.ShardView;

/**
 * Runs the leader's tasks on a follower. Thread-safe.
 *
 * <p>A follower's state is a prefix of the log, and a part applies only to the mailbox state that it was built from. So
 * a follower that lags causes a conflict, never a wrong result. The leader repeats whatever does not complete.
 */
public final class FollowerWorker {
    private static final FollowerResult DECLINED = FollowerResult.getDefaultInstance();

    /** How long the next part of a stage waits for this replica to apply the previous one, or to finish building it. */
    private static final long STAGE_POLL_INTERVAL_MS = 5;

    private static final int MAX_STAGE_POLL_COUNT = 2_000;

    private final ShardContext shard;
    private final UndoResources resources;
    private final StepSessions sessions;

    public FollowerWorker(ShardContext shard, UndoResources resources, StepSessions sessions) {
        this.shard = shard;
        this.resources = resources;
        this.sessions = sessions;
    }

    public CompletableFuture<FollowerResult> submit(FollowerTask task) {
        // Background work keeps waiting while any leader has work to offer.
        resources.pacer().markBusy();
        Executor workers = resources.threads().workers();
        if (task.getMailboxesCount() == 0) {
            return CompletableFuture.supplyAsync(
                    () -> task.getListsCache() ? listCache(task.getSlot()) : DECLINED,
                    resources.threads().urgent());
        }
        if (task.hasStageIndex()) {
            return continueStage(task, 0);
        }
        if (!resources.backlog().tryStartFollowerTask(task.getOptional(), task.getRemainingMs())) {
            return CompletableFuture.completedFuture(DECLINED);
        }
        return CompletableFuture.supplyAsync(() -> runTask(task, StepWorker.Mode.FOLLOWER), workers)
                .whenComplete((_, _) -> resources.backlog().endFollowerTask());
    }

    private FollowerResult listCache(long slot) {
        ReplayCache cache = sessions.findCache(slot);
        FollowerResult.Builder result = FollowerResult.newBuilder();
        if (cache != null) {
            cache.listIds().forEach(id -> result.addCachedMailboxes(id.value()));
        }
        return result.build();
    }

    /** Builds the next part of a stage that this replica opened as the leader. */
    private CompletableFuture<FollowerResult> continueStage(FollowerTask task, int pollCount) {
        MailboxId id = new MailboxId(task.getMailboxes(0));
        ReplayCache cache = sessions.findCache(task.getSlot());
        if (cache == null || !(cache.isLocked(id) || cache.isStaging(id)) || pollCount > MAX_STAGE_POLL_COUNT) {
            return CompletableFuture.completedFuture(DECLINED);
        }
        UndoResources.Threads threads = resources.threads();
        return CompletableFuture.supplyAsync(() -> !cache.isLocked(id) && hasApplied(task), threads.urgent())
                .thenCompose(isReady -> {
                    if (!isReady) {
                        return CompletableFuture.supplyAsync(
                                        () -> pollCount + 1,
                                        CompletableFuture.delayedExecutor(
                                                STAGE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, threads.urgent()))
                                .thenCompose(count -> continueStage(task, count));
                    }
                    return task.getWritesHeld()
                            ? CompletableFuture.supplyAsync(
                                    () -> runTask(task, StepWorker.Mode.WRITES_HELD), threads.urgent())
                            : CompletableFuture.supplyAsync(
                                    () -> runTask(task, StepWorker.Mode.LEADER), threads.workers());
                });
    }

    private boolean hasApplied(FollowerTask task) {
        shard.learnCommit(task.getTerm(), task.getStageIndex());
        try (ShardView view = shard.openView()) {
            return view.getAppliedIndex() >= task.getStageIndex();
        }
    }

    private FollowerResult runTask(FollowerTask task, StepWorker.Mode mode) {
        StepSession session = sessions.openSession(task.getSlot(), task.getStepId());
        if (session == null || (task.hasGapEndPosition() && task.getGapEndPosition() != session.getGapEndPosition())) {
            return DECLINED;
        }
        resources.followerMailboxes().increment(task.getMailboxesCount());
        List<MailboxId> ids =
                task.getMailboxesList().stream().map(MailboxId::new).toList();
        try {
            return session.runTask(ids, mode).toProto();
        } catch (CancellationException _) {
            return DECLINED;
        }
    }
}
