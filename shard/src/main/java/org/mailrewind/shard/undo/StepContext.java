package org.mailrewind.shard.undo;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.raft.RaftException;
import org.mailrewind.replay.Diffs;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.extension.ShardContext;
import org.mailrewind.shard.proto.CutoverBatch;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.MailboxCutover;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the tasks of one step on one replica share. Thread-safe. */
final class StepContext {
    private static final Logger LOG = LoggerFactory.getLogger(StepContext.class);
    private static final long RETRY_DELAY_MS = 50;
    private static final Duration MAX_HOLD_DURATION = Duration.ofMillis(500);

    /** A frozen follower is noticed sooner. This ends the wait for one that is starved of CPU time. */
    private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(5);

    /** Identifies the leader's run of the step. */
    record Job(long term, long stepId, BooleanSupplier isStopped, ApplyTimer applyTimer) {}

    final ShardContext<List<CutoverOutcome>> shard;
    final UndoResources resources;
    final ShardPlan plan;
    final MailboxQueue queue;
    final CutoverSequencer sequencer = new CutoverSequencer(this);
    private final Job job;
    private final BooleanSupplier isStopped;

    StepContext(
            ShardContext<List<CutoverOutcome>> shard,
            UndoResources resources,
            ShardPlan plan,
            MailboxQueue queue,
            Job job) {
        this.shard = shard;
        this.resources = resources;
        this.plan = plan;
        this.queue = queue;
        this.job = job;
        this.isStopped = job.isStopped();
    }

    /** Returns the next mailbox, or null if there is none or the step is paused or stopped. */
    MailboxQueue.@Nullable Entry pollMailbox() {
        return isStopped.getAsBoolean() ? null : queue.poll();
    }

    MailboxReplayer createReplayer(MailboxQueue.Entry entry, StoredMailbox mailbox) {
        return new MailboxReplayer(plan, new Address(entry.address()), mailbox);
    }

    /** Returns the kept replay, or a new one. A follower that was rebuilt can be behind the replay that it kept. */
    MailboxReplayer takeReplayer(ReplayCache cache, MailboxQueue.Entry entry, StoredMailbox mailbox) {
        MailboxReplayer cached = cache.take(entry.id());
        return cached != null && cached.getVersion() <= mailbox.getVersion() ? cached : createReplayer(entry, mailbox);
    }

    /** Asks a follower to do this step's reading for {@code entries}. A failed call gives an uncompleted result. */
    CompletableFuture<FollowerResult> callFollower(NodeAddress follower, List<MailboxQueue.Entry> entries) {
        FollowerTask.Builder task =
                FollowerTask.newBuilder().setTerm(job.term()).setStepId(job.stepId());
        entries.forEach(entry -> task.addAddresses(entry.address()));
        return shard.callFollower(follower, task.build().toByteString(), FOLLOWER_TIMEOUT)
                .thenApply(bytes -> UndoRows.parse(FollowerResult.parser(), bytes))
                .exceptionally(failure -> {
                    LOG.debug("Follower {} of shard {} did not complete a task", follower, shard.getShard(), failure);
                    return FollowerResult.getDefaultInstance();
                });
    }

    ApplyTimer getApplyTimer() {
        return job.applyTimer();
    }

    /** Replays the mailbox's newer verbs, and returns their number. */
    long catchUp(MailboxReplayer replayer, StoredMailbox mailbox) {
        return countVerbs(replayer.catchUp(mailbox, isStopped));
    }

    long catchUp(MailboxReplayer replayer, StoredMailbox mailbox, Consumer<HistoryRecord> observer) {
        return countVerbs(replayer.catchUpObserved(mailbox, isStopped, observer));
    }

    private long countVerbs(long verbCount) {
        resources.replayedVerbs().increment((double) verbCount);
        return verbCount;
    }

    /** Logs a command, waiting out overload and a full disk for as long as the step runs. Commands are idempotent. */
    CompletableFuture<List<CutoverOutcome>> propose(UndoCommand.Builder command) {
        ByteString bytes = command.build().toByteString();
        return retryTransient(() -> shard.propose(bytes));
    }

    CompletableFuture<List<CutoverOutcome>> proposeCutovers(List<MailboxCutover> cutovers) {
        return propose(UndoCommand.newBuilder()
                .setCutovers(CutoverBatch.newBuilder().setUndo(plan.getUndo()).addAllCutovers(cutovers)));
    }

    /** Runs {@code task} on an urgent thread. The mailbox's writes wait until it completes, for at most 500 ms. */
    <T> CompletableFuture<T> runWithWritesHeld(MailboxId id, Supplier<CompletableFuture<T>> task) {
        return retryTransient(() -> shard.holdWrites(id, MAX_HOLD_DURATION))
                .thenComposeAsync(_ -> task.get(), resources.urgent())
                .whenComplete((_, _) -> shard.releaseWrites(id));
    }

    @Nullable
    StoredMailbox findUncutMailbox(ShardView view, MailboxId id) {
        return CutoverApplier.findUncutMailbox(view, id, plan.getUndo());
    }

    /** Completes on a background thread after a short delay. */
    CompletableFuture<Void> delayRetry() {
        return CompletableFuture.runAsync(
                () -> {},
                CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, resources.background()));
    }

    /** Leaves the mailbox on its old timeline until the operator retries or skips it. */
    void recordFailure(MailboxQueue.Entry entry, Throwable failure) {
        if (isStopped.getAsBoolean()) {
            return;
        }
        Throwable cause = unwrap(failure);
        LOG.error("Undo {} failed for mailbox {}", Diffs.formatUndoId(plan.getUndo()), entry.address(), cause);
        shard.reportIfCorrupt(cause);
        queue.markFailed(entry, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    private <T> CompletableFuture<T> retryTransient(Supplier<CompletableFuture<T>> attempt) {
        if (isStopped.getAsBoolean()) {
            return CompletableFuture.failedFuture(new CancellationException("the step has stopped"));
        }
        return attempt.get()
                .exceptionallyCompose(failure -> isTransient(unwrap(failure))
                        ? delayRetry().thenCompose(_ -> retryTransient(attempt))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isTransient(Throwable failure) {
        return failure instanceof RaftException
                || (failure instanceof RefusedException refusal
                        && (refusal.getCode() == FailureCode.FAILURE_CODE_OVERLOADED
                                || refusal.getCode() == FailureCode.FAILURE_CODE_DISK_FULL));
    }

    private static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
