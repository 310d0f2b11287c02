package org.mailrewind.shard.undo;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.leader.FollowerWorker;
import org.mailrewind.shard.undo.leader.ReplayCache;
import org.mailrewind.shard.undo.leader.StepJob;
import org.mailrewind.shard.undo.pacing.ApplyTimer;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.state.DirectiveApplier;
import org.mailrewind.shard.undo.state.ReleasedCutoverApplier;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoInspector;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/** One replica's undo engine. It applies undo commands and, while it leads, keeps a job running for the logged step. */
public final class ShardUndo {
    /** Creates the engine of one replica. It does not call {@code context} before it has been called itself. */
    @FunctionalInterface
    public interface Factory {
        ShardUndo create(ShardContext context);
    }

    private final ShardContext shard;
    private final UndoResources resources;
    private final FollowerWorker followerWorker;
    private final ApplyTimer applyTimer;

    // The leader's state, guarded by this.
    private boolean leading;
    private long term;
    private @Nullable StepJob job;
    private @Nullable ReplayCache cache;
    private CompletableFuture<Void> jobEnd = CompletableFuture.completedFuture(null);

    ShardUndo(ShardContext shard, UndoResources resources) {
        this.shard = shard;
        this.resources = resources;
        applyTimer = new ApplyTimer(resources.threadCpuClock());
        followerWorker = new FollowerWorker(shard, resources);
    }

    public List<CutoverOutcome> apply(ByteString bytes, ShardTransaction transaction) {
        resources.applyBudget().recordCommand(bytes.size());
        return applyTimer.measure(() -> apply(LogRecords.parseRecord(UndoCommand.parser(), bytes), transaction));
    }

    private List<CutoverOutcome> apply(UndoCommand command, ShardTransaction transaction) {
        return switch (command.getKindCase()) {
            case PARTS -> CutoverApplier.applyParts(command.getParts(), transaction);
            case CUTOVERS -> ReleasedCutoverApplier.applyBatch(command.getCutovers(), transaction);
            case STAGE -> List.of(ReleasedCutoverApplier.applyStage(command.getStage(), transaction));
            case DIRECTIVE -> {
                DirectiveApplier.applyDirective(command.getDirective(), transaction);
                followerWorker.releaseUnused(UndoRows.readState(transaction.getReader()));
                yield List.of();
            }
            case FINISH -> {
                DirectiveApplier.applyFinish(command.getFinish(), transaction);
                followerWorker.releaseUnused(UndoRows.readState(transaction.getReader()));
                yield List.of();
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("the undo command has an unknown kind");
        };
    }

    public CompletableFuture<ControlResponse> handle(ControlRequest request) {
        if (request.hasInspectUndo()) {
            CompletableFuture<ControlResponse> result =
                    shard.readBarrier().thenApplyAsync(_ -> inspect(request), resources.background());
            // The second barrier fails if the replica began to rebuild its state while the request was queued.
            return result.handle((_, _) -> shard.readBarrier())
                    .thenCompose(barrier -> barrier)
                    .thenCompose(_ -> result);
        }
        UndoDirective directive = request.getDirectUndo();
        return CompletableFuture.supplyAsync(this::readState, resources.urgent())
                .thenCompose(state -> logIfNewer(directive, state))
                .thenComposeAsync(_ -> waitForJob(directive.getWaitMs()), resources.urgent())
                .thenComposeAsync(_ -> confirmIfBlocked(getProgress()), resources.urgent())
                .thenApply(progress ->
                        ControlResponse.newBuilder().setUndoProgress(progress).build());
    }

    /**
     * Failed mailboxes end the step for the coordinator, but only this replica has seen them fail. If it has lost its
     * leadership or found its own data corrupt, the next leader must get its attempt first.
     */
    private CompletableFuture<UndoProgress> confirmIfBlocked(UndoProgress progress) {
        return progress.getBlocked()
                ? shard.readBarrier().thenApply(_ -> progress)
                : CompletableFuture.completedFuture(progress);
    }

    public CompletableFuture<ByteString> handleLeaderCall(ByteString request) {
        return followerWorker
                .run(UndoRows.parse(FollowerTask.parser(), request))
                .thenApply(FollowerResult::toByteString);
    }

    public void close() {
        followerWorker.close();
    }

    public void onLeaderStart(long newTerm) {
        followerWorker.release();
        synchronized (this) {
            term = newTerm;
            leading = true;
        }
        resources.urgent().execute(this::reconcileJob);
    }

    public synchronized void onLeaderStop() {
        leading = false;
        stopJob();
        closeCache();
    }

    private CompletableFuture<?> logIfNewer(UndoDirective directive, UndoState state) {
        if (directive.getSequence() <= state.getSequence()) {
            return CompletableFuture.completedFuture(null);
        }
        return shard.propose(
                UndoCommand.newBuilder().setDirective(directive).build().toByteString());
    }

    private synchronized CompletableFuture<Void> waitForJob(int waitMs) {
        reconcileJob();
        return waitMs == 0
                ? CompletableFuture.completedFuture(null)
                : jobEnd.copy().completeOnTimeout(null, waitMs, TimeUnit.MILLISECONDS);
    }

    /** Makes the job and the cache match the logged state. */
    private synchronized void reconcileJob() {
        if (!leading) {
            return;
        }
        UndoState state = readState();
        boolean hasWork = state.getSequence() != 0 && !state.getDone();
        if (job != null && (!hasWork || job.isStopped() || job.getStepId() != state.getStepId())) {
            stopJob();
        }
        if (cache != null && !cache.isNeededIn(state)) {
            closeCache();
        }
        if (job != null) {
            job.update(state);
        } else if (hasWork) {
            if (cache == null) {
                cache = new ReplayCache(state.getRepair(), resources);
            }
            jobEnd = new CompletableFuture<>();
            job = new StepJob(
                    shard,
                    resources,
                    cache,
                    state,
                    term,
                    applyTimer,
                    () -> resources.urgent().execute(this::reconcileJob));
            job.start();
        }
    }

    private synchronized void stopJob() {
        if (job != null) {
            job.stop();
            job = null;
        }
        jobEnd.complete(null);
    }

    private synchronized void closeCache() {
        if (cache != null) {
            cache.close();
            cache = null;
        }
    }

    private synchronized UndoProgress getProgress() {
        try (ShardView view = shard.openView()) {
            UndoState state = UndoRows.readState(view);
            StepResults results = UndoRows.readResults(view);
            boolean hasResults = state.getDone() && state.getStep() != UndoStep.UNDO_STEP_REWIND;
            UndoProgress.Builder progress = UndoProgress.newBuilder()
                    .setSequence(state.getSequence())
                    .setDone(state.getDone())
                    .setMailboxesTotal(hasResults ? results.getMailboxCount() : view.getMailboxCount())
                    .setMailboxesDone(results.getMailboxCount())
                    .setVerbsTotal(view.getPosition() - state.getRepair().getRewindPosition())
                    .setTotals(results.getTotals())
                    .setNode(shard.getNodeAddress().toString());
            for (String address : state.getSkippedAddressesList()) {
                StoredMailbox mailbox = view.findMailbox(MailboxId.of(new Address(address)));
                if (mailbox != null
                        && mailbox.getLastUndo() == state.getRepair().getUndo()) {
                    progress.addLateSkipAddresses(address);
                }
            }
            if (job != null && !state.getDone() && job.getSequence() == state.getSequence()) {
                job.describe(progress);
            }
            return progress.build();
        }
    }

    private UndoState readState() {
        try (ShardView view = shard.openView()) {
            return UndoRows.readState(view);
        }
    }

    private ControlResponse inspect(ControlRequest request) {
        try (ShardView view = shard.openView()) {
            return UndoInspector.inspect(view, request.getInspectUndo(), request.getPage());
        }
    }
}
