package org.mailrewind.shard.undo.leader;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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
import org.mailrewind.shard.undo.worker.StepLedger;
import org.mailrewind.shard.undo.worker.StepWorker;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredAccount;

/** Takes each mailbox of a step from its queue to {@link MailboxStatus.Finished} or {@link MailboxStatus.Failed}. */
final class StepDriver {
    private static final Duration MAX_HOLD_DURATION = Duration.ofMillis(500);
    private static final long DEFERRAL_MS = 200;
    private static final int MAX_REPORTED_ERROR_COUNT = 100;

    private final StepContext step;
    private final StepWorker worker;
    private final StepLedger ledger;
    private final MailboxTable table;
    private final TaskDispatcher dispatcher;
    private final CutoverSequencer sequencer;
    private final RemoteStages remoteStages;
    private final long totalCount;
    private final Set<MailboxId> conflictedIds = new HashSet<>();
    private final Set<MailboxId> idsWithRefusedWrites = new HashSet<>();
    private boolean paused;

    /** @param followersReplay see {@link TaskDispatcher} */
    StepDriver(StepContext step, StepLedger ledger, List<NodeAddress> followers, boolean followersReplay) {
        this.step = step;
        this.ledger = ledger;
        worker = step.session().getWorker();
        MailboxListing listing = ledger.getListing();
        table = new MailboxTable(
                listing.ids().stream().filter(id -> !ledger.isFinished(id)).toList(), this::getInitialQueue);
        if (step.isCommit()) {
            table.preferMailboxes(step.shard()::hasActiveSession);
        }
        dispatcher = new TaskDispatcher(step, table, followers, followersReplay, this::onTaskResult);
        sequencer = new CutoverSequencer(step, this::onOutcome, this::onFailure);
        remoteStages = new RemoteStages(step, followers);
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
    private void releaseResources() {
        dispatcher.releaseWorkers();
        List.copyOf(idsWithRefusedWrites).forEach(id -> setWritesRefused(id, false));
    }

    void stop() {
        releaseResources();
        worker.forbidStageDiscards();
    }

    boolean isFinished() {
        return table.isIdle() && table.getFailures().isEmpty();
    }

    /** Returns the results that no cutover has logged. */
    StepResults getUnloggedResults() {
        return ledger.getResults();
    }

    /** Adds what only the leader knows to the logged {@code progress}. */
    void describeProgress(UndoProgress.Builder progress, ShardView view) {
        StepResults unlogged = ledger.getResults();
        progress.setMailboxesTotal(totalCount)
                .setMailboxesDone(progress.getMailboxesDone() + unlogged.getMailboxCount());
        progress.setMailboxesDormant(ledger.getListing().dormantCount());
        if (!step.isCommit()) {
            progress.setTotals(unlogged.getTotals());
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

    private WorkQueue getInitialQueue(MailboxId id) {
        if (step.cache().isLongRunning(id)) {
            return WorkQueue.Local.PRIORITY;
        }
        return step.cache().contains(id) ? WorkQueue.Local.CACHED : WorkQueue.Local.COMMON;
    }

    private void onTaskResult(List<MailboxId> ids, BatchResult batch, WorkQueue source, boolean isFromFollower) {
        ledger.addResults(batch.unloggedResults());
        for (MailboxId id : ids) {
            MailboxResult result = batch.mailboxes().get(id);
            // The skip arrived while the task ran, or the follower did not know it.
            if (worker.isSkipped(id) && (result == null || (isFromFollower && result instanceof MailboxResult.Built))) {
                queueWithPriority(id);
                continue;
            }
            switch (result) {
                case null -> table.setStatus(id, new MailboxStatus.Queued(source));
                case MailboxResult.Finished finished -> {
                    if (finished.hasLongHistory()) {
                        step.cache().markLongRunning(id);
                    }
                    endMailbox(id, new MailboxStatus.Finished());
                }
                case MailboxResult.Built built -> addPart(id, built);
                case MailboxResult.ForeignStage _ -> continueRemoteStage(id);
                case MailboxResult.Deferred _ when isFromFollower -> queueWithPriority(id);
                case MailboxResult.Deferred _ -> deferMailbox(id);
                case MailboxResult.Failed failed -> failMailbox(id, failed);
            }
        }
    }

    private void addPart(MailboxId id, MailboxResult.Built built) {
        table.setStatus(id, new MailboxStatus.Logging());
        setWritesRefused(id, built.needsExclusiveAccess());
        sequencer.addPart(built.part());
    }

    private void continueRemoteStage(MailboxId id) {
        step.events().await(remoteStages.requestPart(id, false), result -> {
            if (result instanceof MailboxResult.Built built) {
                addPart(id, built);
            } else {
                takeOverStage(id);
            }
        });
    }

    private void takeOverStage(MailboxId id) {
        worker.allowStageDiscard(id);
        setWritesRefused(id, false);
        queueWithPriority(id);
    }

    private void onOutcome(MailboxId id, CutoverOutcome outcome) {
        if (outcome != CutoverOutcome.DONE && !remoteStages.isRemote(id)) {
            // Any open stage is now this leader's own.
            worker.allowStageDiscard(id);
        }
        switch (outcome) {
            case DONE -> endMailbox(id, new MailboxStatus.Finished());
            case CONTINUE -> {
                // While the step is paused the mailbox waits in its queue, and a local task then finds the stage again.
                if (remoteStages.needsFollower(id) && !paused && !worker.isSkipped(id)) {
                    table.setStatus(id, new MailboxStatus.Assigned());
                    continueRemoteStage(id);
                } else {
                    queueWithPriority(id);
                }
            }
            case CONFLICT -> onConflict(id);
        }
    }

    /** A hold costs two log entries, as much as ten cutovers, so a small cutover is first repeated in an ordinary task. */
    private void onConflict(MailboxId id) {
        step.resources().cutoverConflicts().increment();
        if (remoteStages.isRemote(id) || step.cache().isLongRunning(id) || !conflictedIds.add(id)) {
            holdWrites(id);
        } else {
            table.setStatus(id, new MailboxStatus.Queued(getInitialQueue(id)));
        }
    }

    private void holdWrites(MailboxId id) {
        table.setStatus(id, new MailboxStatus.WritesHeld());
        step.events()
                .awaitWithRetries(
                        () -> buildWithWritesHeld(id),
                        result -> onHeldResult(id, result),
                        failure -> onHeldFailure(id, failure));
    }

    private CompletableFuture<MailboxResult> buildWithWritesHeld(MailboxId id) {
        CompletableFuture<Void> hold = step.shard().holdWrites(id, MAX_HOLD_DURATION);
        UndoResources.Threads threads = step.resources().threads();
        if (remoteStages.isRemote(id)) {
            return hold.thenComposeAsync(_ -> remoteStages.requestPart(id, true), threads.leader());
        }
        return hold.thenApplyAsync(
                _ -> Objects.requireNonNull(step.session()
                        .runTask(List.of(id), StepWorker.Mode.WRITES_HELD)
                        .mailboxes()
                        .get(id)),
                threads.urgent());
    }

    private void onHeldResult(MailboxId id, MailboxResult result) {
        if (!(result instanceof MailboxResult.Built)) {
            step.shard().releaseWrites(id);
        }
        switch (result) {
            case MailboxResult.Finished _ -> endMailbox(id, new MailboxStatus.Finished());
            case MailboxResult.Built built -> logHeldPart(id, built);
            case MailboxResult.ForeignStage _ -> takeOverStage(id);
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
        if (failure instanceof CancellationException cancellation) {
            throw cancellation;
        }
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
        boolean isFinished = status instanceof MailboxStatus.Finished;
        if (isFinished) {
            ledger.markFinished(id);
        }
        if (step.isCommit()) {
            if (isFinished) {
                step.cache().markFinished(id);
            } else {
                step.cache().discard(id);
            }
            setWritesRefused(id, false);
        }
    }

    private void setWritesRefused(MailboxId id, boolean refused) {
        if (refused ? idsWithRefusedWrites.add(id) : idsWithRefusedWrites.remove(id)) {
            step.shard().setWritesRefused(id, refused);
        }
    }
}
