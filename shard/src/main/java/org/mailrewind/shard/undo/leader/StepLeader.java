package org.mailrewind.shard.undo.leader;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.MailboxId;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.RaftException;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.undo.pacing.ApplyTimer;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.state.UndoRows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What only the leader does in a step: logging commands, holding writes and calling followers. Thread-safe. */
final class StepLeader {
    private static final Logger LOG = LoggerFactory.getLogger(StepLeader.class);
    private static final long RETRY_DELAY_MS = 50;
    private static final Duration MAX_HOLD_DURATION = Duration.ofMillis(500);

    /** A frozen follower is noticed sooner. This ends the wait for one that is starved of CPU time. */
    private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(5);

    /** Identifies the leader's run of the step. */
    record Job(long term, long stepId, ApplyTimer applyTimer) {}

    final StepContext step;
    final CutoverSequencer sequencer = new CutoverSequencer(this);
    private final Job job;

    StepLeader(StepContext step, Job job) {
        this.step = step;
        this.job = job;
    }

    /** Asks a follower to do this step's reading for {@code entries}. A failed call gives an uncompleted result. */
    CompletableFuture<FollowerResult> callFollower(NodeAddress follower, List<MailboxQueue.Entry> entries) {
        FollowerTask.Builder task =
                FollowerTask.newBuilder().setTerm(job.term()).setStepId(job.stepId());
        entries.forEach(entry -> task.addAddresses(entry.address()));
        return step.shard
                .callFollower(follower, task.build().toByteString(), FOLLOWER_TIMEOUT)
                .thenApply(bytes -> {
                    FollowerResult parsed = UndoRows.parse(FollowerResult.parser(), bytes);
                    LogRecords.checkRequest(parsed);
                    return parsed;
                })
                .exceptionally(failure -> {
                    LOG.debug(
                            "Follower {} of shard {} did not complete a task",
                            follower,
                            step.shard.getShard(),
                            failure);
                    return FollowerResult.getDefaultInstance();
                });
    }

    ApplyTimer getApplyTimer() {
        return job.applyTimer();
    }

    /** Logs a command, waiting out overload and a full disk for as long as the step runs. Commands are idempotent. */
    CompletableFuture<List<CutoverOutcome>> propose(UndoCommand.Builder command) {
        ByteString bytes = command.build().toByteString();
        return retryTransient(() -> step.shard.propose(bytes));
    }

    CompletableFuture<List<CutoverOutcome>> proposeCutovers(List<CutoverPart> parts) {
        return propose(CutoverApplier.createCommand(step.plan.getUndo(), parts).toBuilder());
    }

    /** Runs {@code task} on an urgent thread. The mailbox's writes wait until it completes, for at most 500 ms. */
    <T> CompletableFuture<T> runWithWritesHeld(MailboxId id, Supplier<CompletableFuture<T>> task) {
        return retryTransient(() -> step.shard.holdWrites(id, MAX_HOLD_DURATION))
                .thenComposeAsync(_ -> task.get(), step.resources.urgent())
                .whenComplete((_, _) -> step.shard.releaseWrites(id));
    }

    /** Completes on a background thread after a short delay. */
    CompletableFuture<Void> delayRetry() {
        return CompletableFuture.runAsync(
                () -> {},
                CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, step.resources.background()));
    }

    private <T> CompletableFuture<T> retryTransient(Supplier<CompletableFuture<T>> attempt) {
        if (step.isStopped.getAsBoolean()) {
            return CompletableFuture.failedFuture(new CancellationException("the step has stopped"));
        }
        return attempt.get()
                .exceptionallyCompose(failure -> isTransient(StepContext.unwrap(failure))
                        ? delayRetry().thenCompose(_ -> retryTransient(attempt))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isTransient(Throwable failure) {
        return failure instanceof RaftException
                || (failure instanceof RefusedException refusal
                        && (refusal.getCode() == FailureCode.FAILURE_CODE_OVERLOADED
                                || refusal.getCode() == FailureCode.FAILURE_CODE_DISK_FULL));
    }
}
