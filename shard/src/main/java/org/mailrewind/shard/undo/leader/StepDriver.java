package org.mailrewind.shard.undo.leader;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.BatchResult;
import org.mailrewind.shard.undo.worker.MailboxListing;
import org.mailrewind.shard.undo.worker.MailboxResult;
import org.mailrewind.shard.undo.worker.StepWorker;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredAccount;

/** Takes each mailbox of a step from its queue to {@link MailboxStatus.Finished} or {@link MailboxStatus.Failed}. */
final class StepDriver {
    private static final Duration MAX_HOLD_DURATION = Duration.ofMillis(500);
    private static final long DEFERRAL_MS = 200;
    private static final int MAX_REPORTED_ERROR_COUNT = 100;

    private final StepContext step;
    private final StepWorker worker;
    private final MailboxTable table;
    private final TaskDispatcher dispatcher;
    private final CutoverSequencer sequencer;
    private final long totalCount;
    private final long dormantCount;
    private final Set<MailboxId> idsWithRefusedWrites = new HashSet<>();
    private final UndoTotalsBuilder unloggedTotals = new UndoTotalsBuilder();
    private long unloggedCount;
    private boolean paused;

    StepDriver(StepContext step, StepWorker worker, MailboxListing listing, List<NodeAddress> followers) {
        this.step = step;
        this.worker = worker;
        table = new MailboxTable(listing.ids(), id -> getInitialQueue(id, followers));
        if (step.isCommit()) {
            // A mailbox without a kept replay stays in key order, because replaying it alone costs ten times as much.
            table.preferMailboxes(id -> step.shard().hasActiveSession(id)
                    && (step.cache().contains(id) || step.commitQueues().containsKey(id)));
        }
        dispatcher = new TaskDispatcher(step, table, worker, followers, this::onTaskResult);
        sequencer = new CutoverSequencer(step, this::onOutcome, this::onFailure);
        dormantCount = listing.dormantCount();
        unloggedCount = listing.dormantCount();
        totalCount = step.state().getFinishedMailboxCount()
                + listing.dormantCount()
                + listing.ids().size();
    }

    /** Adopts a directive: pauses, resumes, skips mailboxes and retries the failed ones. */
    void adoptDirective(UndoState state) {
        paused = state.getPaused();
        Set<MailboxId> skippedIds = UndoRows.listSkippedIds(state);
        worker.setSkippedIds(skippedIds);
        // No follower takes from this queue. A follower's state may not have the skip yet.
        skippedIds.stream().filter(table::isQueued).forEach(this::queueWithPriority);
        List.copyOf(table.getFailures().keySet()).forEach(this::queueWithPriority);
    }

    /** Starts whatever can start. Call it after each event. */
    void advance() {
        sequencer.logWaitingParts();
        if (paused) {
            releaseResources();
        } else if (!sequencer.isFull()) {
            dispatcher.startTasks();
        }
    }

    /** Ends what only a running step may impose on clients and other shards. Holds expire by themselves. */
    void releaseResources() {
        dispatcher.releaseWorkers();
        List.copyOf(idsWithRefusedWrites).forEach(id -> setWritesRefused(id, false));
    }

    boolean isFinished() {
        return table.isIdle() && table.getFailures().isEmpty();
    }

    /** Returns the results that no cutover has logged. */
    StepResults getUnloggedResults() {
        return StepResults.newBuilder()
                .setMailboxCount(unloggedCount)
                .setTotals(unloggedTotals.build())
                .build();
    }

    /** Adds what only the leader knows to the logged {@code progress}. */
    void describeProgress(UndoProgress.Builder progress, ShardView view) {
        progress.setMailboxesTotal(totalCount).setMailboxesDone(progress.getMailboxesDone() + unloggedCount);
        progress.setMailboxesDormant(dormantCount);
        if (!step.isCommit()) {
            progress.setTotals(unloggedTotals.build());
        }
        table.getFailures().entrySet().stream().limit(MAX_REPORTED_ERROR_COUNT).forEach(failure -> {
            StoredAccount account = view.findAccount(failure.getKey());
            progress.addErrorsBuilder()
                    .setAddress(account == null ? failure.getKey().toString() : account.address())
                    .setMessage(failure.getValue().message())
                    .setOversized(failure.getValue().isOversized());
        });
        progress.setBlocked(progress.getErrorsCount() > 0 && table.isIdle());
    }

    private WorkQueue getInitialQueue(MailboxId id, List<NodeAddress> followers) {
        WorkQueue queue = step.isCommit() ? step.commitQueues().get(id) : null;
        return queue == null
                        || (queue instanceof WorkQueue.Follower follower && !followers.contains(follower.address()))
                ? WorkQueue.Local.COMMON
                : queue;
    }

    private void onTaskResult(List<MailboxId> ids, BatchResult batch, WorkQueue.@Nullable Follower follower) {
        unloggedCount += batch.unloggedResults().getMailboxCount();
        unloggedTotals.add(batch.unloggedResults().getTotals());
        WorkQueue sourceQueue = follower != null && step.isCommit() ? follower : WorkQueue.Local.COMMON;
        for (MailboxId id : ids) {
            MailboxResult result = batch.mailboxes().get(id);
            // The skip arrived while the task ran, or the follower did not know it.
            if (worker.isSkipped(id)
                    && (result == null || (follower != null && result instanceof MailboxResult.Built))) {
                queueWithPriority(id);
                continue;
            }
            switch (result) {
                case null -> table.setStatus(id, new MailboxStatus.Queued(sourceQueue));
                case MailboxResult.Finished finished -> {
                    if (!step.isCommit() && (follower != null || finished.hasLongHistory())) {
                        step.commitQueues().put(id, follower != null ? follower : WorkQueue.Local.PRIORITY);
                    }
                    endMailbox(id, new MailboxStatus.Finished());
                }
                case MailboxResult.Built built -> {
                    table.setStatus(id, new MailboxStatus.Logging());
                    setWritesRefused(id, built.needsExclusiveAccess());
                    sequencer.addPart(built.part());
                }
                case MailboxResult.Deferred _ when follower != null -> queueWithPriority(id);
                case MailboxResult.Deferred _ -> deferMailbox(id);
                case MailboxResult.Failed failed -> failMailbox(id, failed);
            }
        }
    }

    private void onOutcome(MailboxId id, CutoverOutcome outcome) {
        switch (outcome) {
            case DONE -> endMailbox(id, new MailboxStatus.Finished());
            case CONTINUE -> queueWithPriority(id);
            case CONFLICT -> holdWrites(id);
        }
    }

    private void holdWrites(MailboxId id) {
        table.setStatus(id, new MailboxStatus.WritesHeld());
        step.resources().cutoverConflicts().increment();
        step.events()
                .awaitWithRetries(
                        () -> step.shard()
                                .holdWrites(id, MAX_HOLD_DURATION)
                                .thenApplyAsync(
                                        _ -> worker.runTask(List.of(id), StepWorker.Mode.WRITES_HELD),
                                        step.resources().threads().urgent()),
                        batch -> onHeldResult(
                                id, Objects.requireNonNull(batch.mailboxes().get(id))),
                        failure -> onHeldFailure(id, failure));
    }

    private void onHeldResult(MailboxId id, MailboxResult result) {
        if (!(result instanceof MailboxResult.Built)) {
            step.shard().releaseWrites(id);
        }
        switch (result) {
            case MailboxResult.Finished _ -> endMailbox(id, new MailboxStatus.Finished());
            case MailboxResult.Built built -> logHeldPart(id, built);
            case MailboxResult.Deferred _ -> deferMailbox(id);
            case MailboxResult.Failed failed -> failMailbox(id, failed);
        }
    }

    private void logHeldPart(MailboxId id, MailboxResult.Built built) {
        setWritesRefused(id, built.needsExclusiveAccess());
        step.logCommand(
                CutoverApplier.createCommand(step.state().getRepair().getUndo(), List.of(built.part())),
                outcomes -> {
                    step.shard().releaseWrites(id);
                    onOutcome(id, outcomes.getFirst());
                },
                failure -> onHeldFailure(id, failure));
    }

    private void onHeldFailure(MailboxId id, Throwable failure) {
        step.shard().releaseWrites(id);
        onFailure(id, failure);
    }

    private void onFailure(MailboxId id, Throwable failure) {
        failMailbox(id, worker.reportFailure(id, failure));
    }

    private void queueWithPriority(MailboxId id) {
        table.setStatus(id, new MailboxStatus.Queued(WorkQueue.Local.PRIORITY));
    }

    private void deferMailbox(MailboxId id) {
        table.setStatus(id, new MailboxStatus.Deferred());
        setWritesRefused(id, false);
        step.events().schedule(DEFERRAL_MS, () -> queueWithPriority(id));
    }

    private void failMailbox(MailboxId id, MailboxResult.Failed failure) {
        endMailbox(id, worker.isSkipped(id) ? new MailboxStatus.Finished() : new MailboxStatus.Failed(failure));
    }

    private void endMailbox(MailboxId id, MailboxStatus status) {
        table.setStatus(id, status);
        if (step.isCommit()) {
            step.cache().discard(id);
            setWritesRefused(id, false);
        }
    }

    private void setWritesRefused(MailboxId id, boolean refused) {
        if (refused ? idsWithRefusedWrites.add(id) : idsWithRefusedWrites.remove(id)) {
            step.shard().setWritesRefused(id, refused);
        }
    }
}
