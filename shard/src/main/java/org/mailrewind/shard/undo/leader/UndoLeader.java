package org.mailrewind.shard.undo.leader;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FinishStep;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.rescan.ShardRescan;
import org.mailrewind.shard.undo.rescan.SpamScanner;
import org.mailrewind.shard.undo.state.DirectiveApplier;
import org.mailrewind.shard.undo.state.LoggedProgress;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.StepLedger;
import org.mailrewind.shard.undo.worker.StepSession;
import org.mailrewind.shard.undo.worker.StepSessions;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the logged step of one slot while its replica leads: lists the mailboxes, drives them, and logs that the step is done.
 *
 * <p>Any thread may call {@link #stopLeading}. Everything else runs on the node's leader thread. Only a
 * step's final totals and its cutovers are logged. The rest is in the replicas' {@link StepSessions}, which a new leader uses.
 */
final class UndoLeader {
    private static final Logger LOG = LoggerFactory.getLogger(UndoLeader.class);
    static final long NOT_LEADING = -1;

    private final ShardContext shard;
    private final UndoResources resources;
    private final StepSessions sessions;
    private final ShardRescan rescan;
    private final Executor leaderThread;
    private final long slot;
    private volatile long term;

    private @Nullable Job job;

    UndoLeader(
            ShardContext shard,
            UndoResources resources,
            StepSessions sessions,
            SpamScanner scanner,
            long slot,
            long term) {
        this.sessions = sessions;
        this.slot = slot;
        this.term = term;
        this.shard = shard;
        this.resources = resources;
        leaderThread = resources.threads().leader();
        rescan = new ShardRescan(shard, scanner, resources.pacer(), () -> leaderThread.execute(this::reconcileJob));
    }

    /** Returns whether this object holds nothing that a new one would lack. */
    boolean isIdle() {
        return job == null && !rescan.isRunning();
    }

    /** Starts no further tasks. The running ones leave their replays in the cache. */
    void stopLeading() {
        term = NOT_LEADING;
        leaderThread.execute(rescan::stop);
        leaderThread.execute(this::stopJob);
    }

    /** Logs the directive if it is new. The future completes when the step ends or {@code wait_ms} has passed. */
    CompletableFuture<UndoProgress> handleDirective(UndoDirective directive) {
        return CompletableFuture.supplyAsync(this::readState, leaderThread)
                .thenCompose(state -> findEarlierCommit(directive, state)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> runDirective(directive, state)));
    }

    /** Returns the result of a commit that another step has followed. A recovered coordinator repeats such a commit. */
    private Optional<UndoProgress> findEarlierCommit(UndoDirective directive, UndoState state) {
        if (directive.getStep() != UndoStep.UNDO_STEP_COMMIT
                || (state.getStep() == UndoStep.UNDO_STEP_COMMIT
                        && state.getRepair().getUndo() == directive.getUndo())) {
            return Optional.empty();
        }
        try (ShardView view = shard.openView()) {
            return Optional.ofNullable(UndoRows.findCommitted(view, directive.getUndo()))
                    .map(committed -> LoggedProgress.readCommitted(view, committed, directive)
                            .setNode(shard.getNodeAddress().toString())
                            .build());
        }
    }

    private CompletableFuture<UndoProgress> runDirective(UndoDirective directive, UndoState state) {
        try (ShardView view = shard.openView()) {
            long awaitedUndo = UndoRows.findAwaitedUndo(view, directive, state);
            if (awaitedUndo != 0) {
                return CompletableFuture.completedFuture(
                        UndoProgress.newBuilder().setAwaitedUndo(awaitedUndo).build());
            }
        }
        return logIfNewer(directive, state)
                .thenComposeAsync(_ -> waitForJob(directive.getWaitMs()), leaderThread)
                .thenComposeAsync(_ -> confirmIfBlocked(getProgress()), leaderThread);
    }

    private CompletableFuture<?> logIfNewer(UndoDirective directive, UndoState state) {
        if (directive.getSequence() <= state.getSequence()) {
            return CompletableFuture.completedFuture(null);
        }
        DirectiveApplier.checkRepairReplayed(directive, state);
        return shard.propose(
                UndoCommand.newBuilder().setDirective(directive).build().toByteString());
    }

    private CompletableFuture<Void> waitForJob(int waitMs) {
        reconcileJob();
        if (rescan.isRunning()) {
            return new CompletableFuture<Void>().completeOnTimeout(null, waitMs, TimeUnit.MILLISECONDS);
        }
        return job == null || waitMs == 0
                ? CompletableFuture.completedFuture(null)
                : job.end.copy().completeOnTimeout(null, waitMs, TimeUnit.MILLISECONDS);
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

    /** Makes the job match the logged state. */
    void reconcileJob() {
        long currentTerm = term;
        if (currentTerm == NOT_LEADING) {
            return;
        }
        UndoState state = readState();
        rescan.reconcile(state);
        boolean hasWork = state.getSequence() != 0 && !state.getDone() && !RescanRows.isPending(state);
        if (job != null && (!hasWork || job.isStopped() || job.state.getStepId() != state.getStepId())) {
            stopJob();
        }
        if (job != null) {
            job.adoptDirective(state);
        } else if (hasWork) {
            job = new Job(currentTerm, state);
            job.start();
        }
    }

    private void stopJob() {
        if (job != null) {
            job.stop();
            job = null;
        }
    }

    private UndoProgress getProgress() {
        try (ShardView view = shard.openView()) {
            UndoState state = UndoRows.readState(view, slot);
            UndoProgress.Builder progress = LoggedProgress.read(view, state)
                    .setNode(shard.getNodeAddress().toString());
            if (job != null
                    && job.driver != null
                    && !progress.getDone()
                    && job.state.getSequence() == progress.getSequence()) {
                job.driver.describeProgress(progress, view);
            }
            rescan.describe(state, progress);
            return progress.build();
        }
    }

    private UndoState readState() {
        try (ShardView view = shard.openView()) {
            return UndoRows.readState(view, slot);
        }
    }

    /** One attempt at one step. */
    private final class Job {
        final CompletableFuture<Void> end = new CompletableFuture<>();
        private final long jobTerm;
        private final StepEvents events;
        UndoState state;

        /** Null until the mailboxes are listed. */
        @Nullable
        StepDriver driver;

        private boolean finishing;

        Job(long jobTerm, UndoState state) {
            this.jobTerm = jobTerm;
            this.state = state;
            events = new StepEvents(leaderThread, this::isStopped, this::advance, this::abandon);
        }

        void start() {
            UndoState initialState = state;
            events.await(
                    CompletableFuture.supplyAsync(
                            () -> prepareDriver(initialState),
                            resources.threads().workers()),
                    factory -> {
                        driver = factory.get();
                        driver.adoptDirective(state);
                    });
        }

        /** Thread-safe. */
        boolean isStopped() {
            return end.isDone() || term != jobTerm;
        }

        void stop() {
            if (driver != null) {
                driver.stop();
            }
            end.complete(null);
        }

        void adoptDirective(UndoState newState) {
            if (newState.getSequence() > state.getSequence()) {
                state = newState;
                if (driver != null) {
                    driver.adoptDirective(newState);
                }
            }
            advance();
        }

        /** Does the step's first reads on a worker. The result creates the driver, on the leader thread. */
        private Supplier<StepDriver> prepareDriver(UndoState initialState) {
            StepSession session = sessions.openSession(slot, initialState.getStepId());
            if (session == null) {
                throw new CancellationException("step " + initialState.getStepId() + " has ended");
            }
            StepLedger ledger = session.openLedger();
            StepContext step = new StepContext(shard, resources, jobTerm, initialState, events, session);
            try (ShardView view = shard.openView()) {
                ShardPlan plan = session.getPlan();
                // Only a leader builds the text index, so a follower would read every body.
                boolean isIndexed = view.hasTextIndexAfter(plan.getStartPosition()) && plan.usesTextIndex();
                // Release 0.1.0 would report a task as completed without seeing its mailboxes, and a follower of any
                // earlier release would build cutovers under its own rules.
                FeatureLevel minLevel = step.isCommit() ? FeatureLevel.LATEST : FeatureLevel.RELEASE_0_2;
                List<NodeAddress> followers =
                        view.getFeatureLevel().isAtLeast(minLevel) ? shard.listFollowers() : List.of();
                return () -> new StepDriver(step, ledger, followers, !isIndexed);
            }
        }

        private void advance() {
            if (driver == null || finishing) {
                return;
            }
            driver.advance();
            finishing = driver.isFinished();
            if (finishing) {
                FinishStep.Builder finish = FinishStep.newBuilder()
                        .setSlot(slot)
                        .setStepId(state.getStepId())
                        .setResults(driver.getUnloggedResults());
                ByteString command =
                        UndoCommand.newBuilder().setFinish(finish).build().toByteString();
                events.awaitWithRetries(() -> shard.propose(command), _ -> reconcileJob(), this::abandon);
            }
        }

        /** A failure outside any one mailbox may have lost track of some. The coordinator's next poll starts a new job. */
        private void abandon(Throwable failure) {
            // Applying the step's end cancels the tasks that another attempt has overtaken.
            if (isStopped() || (finishing && failure instanceof CancellationException)) {
                return;
            }
            if (!(failure instanceof CancellationException)) {
                LOG.error("Shard {} restarts its undo step {}", shard.getShard(), state.getStep(), failure);
                shard.reportIfCorrupt(failure);
                sessions.discardSession(slot);
            }
            stopJob();
        }
    }
}
