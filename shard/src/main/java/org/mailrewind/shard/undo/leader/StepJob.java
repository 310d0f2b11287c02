package org.mailrewind.shard.undo.leader;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.shard.proto.FinishStep;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.pacing.ApplyTimer;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one step on one shard's leader, from listing its mailboxes to logging that it is done. Thread-safe. */
public final class StepJob {
    private static final Logger LOG = LoggerFactory.getLogger(StepJob.class);

    /** Exists once the mailboxes have been listed. */
    private record Work(StepLeader leader, MailboxQueue queue, StepProcessor processor) {}

    private final ShardContext shard;
    private final UndoResources resources;
    private final ReplayCache cache;
    private final StepLeader.Job identity;
    private final Runnable onFinished;
    private volatile boolean stopped;
    private volatile UndoState state;
    private @Nullable Work work;
    private int runningBatchCount;
    private int followerBatchCount;
    private boolean finishing;

    /** @param onFinished runs after the step's end has been logged */
    public StepJob(
            ShardContext shard,
            UndoResources resources,
            ReplayCache cache,
            UndoState state,
            long term,
            ApplyTimer applyTimer,
            Runnable onFinished) {
        this.shard = shard;
        this.resources = resources;
        this.cache = cache;
        this.state = state;
        this.identity = new StepLeader.Job(term, state.getStepId(), applyTimer);
        this.onFinished = onFinished;
    }

    public void start() {
        CompletableFuture.runAsync(this::listMailboxes, resources.background()).exceptionally(this::abandon);
    }

    public long getStepId() {
        return state.getStepId();
    }

    public long getSequence() {
        return state.getSequence();
    }

    /** A stopped job can only be replaced. */
    public boolean isStopped() {
        return stopped;
    }

    /** Makes the tasks return soon, without waiting for them. */
    public void stop() {
        stopped = true;
    }

    /** Adopts a newer directive of the same step: pauses, resumes, skips mailboxes and retries the failed ones. */
    public void update(UndoState newState) {
        synchronized (this) {
            if (newState.getSequence() <= state.getSequence()) {
                return;
            }
            state = newState;
            if (work != null) {
                work.queue().update(newState);
            }
        }
        advance();
    }

    /** Adds what only the leader knows to {@code progress}. */
    public synchronized void describe(UndoProgress.Builder progress) {
        if (work == null) {
            return;
        }
        MailboxQueue queue = work.queue();
        progress.setMailboxesTotal(queue.getTotalCount()).addAllErrors(queue.listErrors());
        progress.setBlocked(progress.getErrorsCount() > 0 && isIdle(queue));
        StepResults results = work.processor().getUnloggedResults();
        if (results != null) {
            progress.setMailboxesDone(results.getMailboxCount()).setTotals(results.getTotals());
        }
    }

    private void listMailboxes() {
        StepContext step;
        try (ShardView view = shard.openView()) {
            // A view newer than the step could list this undo as committed.
            UndoState current = UndoRows.readState(view);
            if (stopped || current.getStepId() != getStepId() || current.getDone()) {
                stop();
                return;
            }
            MailboxQueue queue = MailboxQueue.list(view, state.getRepair().getScope());
            step = new StepContext(shard, resources, ShardPlan.create(view, state), queue, () -> stopped);
        }
        StepLeader leader = new StepLeader(step, identity);
        StepProcessor processor = switch (state.getStep()) {
            case UNDO_STEP_REPLAY -> new ReplayProcessor(leader, cache);
            case UNDO_STEP_VERIFY -> new ReplayProcessor(leader, null);
            case UNDO_STEP_COMMIT -> new CutoverProcessor(leader, cache);
            case UNDO_STEP_REWIND, UNDO_STEP_ABORT, UNRECOGNIZED ->
                throw new IllegalStateException(state.getStep() + " has no work on mailboxes");
        };
        synchronized (this) {
            step.queue.update(state);
            work = new Work(leader, step.queue, processor);
        }
        advance();
    }

    /** Starts batches up to the limit. Each goes to the end of the executor's queue, so the node's shards take turns. */
    private void advance() {
        Work current;
        int newBatchCount = 0;
        List<Supplier<CompletableFuture<Void>>> followerBatches = List.of();
        boolean finish;
        synchronized (this) {
            current = work;
            if (current == null || stopped || finishing) {
                return;
            }
            MailboxQueue queue = current.queue();
            if (queue.hasRunnableEntries()) {
                newBatchCount = current.processor().getMaxConcurrentBatchCount() - runningBatchCount;
                runningBatchCount += newBatchCount;
                followerBatches = current.processor().takeFollowerBatches();
                followerBatchCount += followerBatches.size();
            }
            finish = isIdle(queue) && queue.listErrors().isEmpty();
            finishing = finish;
        }
        for (int i = 0; i < newBatchCount; i++) {
            current.processor()
                    .startBatch()
                    .thenRunAsync(this::endBatch, resources.urgent())
                    .exceptionally(this::abandon);
        }
        followerBatches.forEach(batch -> batch.get()
                .thenRunAsync(this::endFollowerBatch, resources.urgent())
                .exceptionally(this::abandon));
        if (finish) {
            logFinish(current);
        }
    }

    private void endBatch() {
        synchronized (this) {
            runningBatchCount--;
        }
        advance();
    }

    private void endFollowerBatch() {
        synchronized (this) {
            followerBatchCount--;
        }
        advance();
    }

    private synchronized boolean isIdle(MailboxQueue queue) {
        return runningBatchCount == 0 && followerBatchCount == 0 && !queue.hasWaitingEntries();
    }

    private void logFinish(Work current) {
        FinishStep.Builder finish = FinishStep.newBuilder().setStepId(getStepId());
        StepResults results = current.processor().getUnloggedResults();
        if (results != null) {
            finish.setResults(results);
        }
        current.leader()
                .propose(UndoCommand.newBuilder().setFinish(finish))
                .thenRun(onFinished)
                .exceptionally(this::abandon);
    }

    /** A failure outside any one mailbox may have lost track of some. The coordinator's next poll starts a new job. */
    private @Nullable Void abandon(Throwable failure) {
        if (!stopped) {
            LOG.error("Shard {} restarts its undo step {}", shard.getShard(), state.getStep(), failure);
            shard.reportIfCorrupt(failure);
            stop();
        }
        return null;
    }
}
