package org.mailrewind.shard.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.machine.FollowUps;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.DeliverFollowUp;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.replica.Failures;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.CopyStage;
import org.mailrewind.store.PendingTask;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's background work: settling staged cutovers, long follow-up notices, retention and correcting the shard's
 * time. It logs one small command at a time and waits for it, which leaves the apply thread to the clients.
 */
public final class Maintenance {
    private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
    /** Lets the other steps run while this node's own clock is behind. */
    private static final Duration CLOCK_CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final Duration WARNING_CHECK_INTERVAL = Duration.ofSeconds(5);

    private final ShardAccess replica;
    private final NodeResources resources;
    private final BodySegmentCompactor compactor;
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile @Nullable RetentionSchedule retention;
    private volatile boolean overBudget;
    private volatile long retainedBytes;
    private volatile List<String> warnings = List.of();
    private volatile long nextWarningCheckMs = Long.MIN_VALUE;
    private volatile long nextClockCheckNanos = System.nanoTime();

    public Maintenance(ShardAccess replica, NodeResources resources) {
        this.replica = replica;
        this.resources = resources;
        compactor = new BodySegmentCompactor(resources, () -> replica.getGroup().getSpareDiskBytes());
    }

    /** Returns the size of the history and of removed mail, or zero unless this replica leads. */
    public long getRetainedBytes() {
        return replica.isLeading() ? retainedBytes : 0;
    }

    /** Returns what an operator should know about the retention window and erasure. */
    public List<String> listWarnings() {
        boolean isLeading = replica.isLeading();
        List<String> result = new ArrayList<>(isLeading ? warnings : List.of());
        if (replica.getDatabase().isErasureBlocked() || (isLeading && compactor.isErasureBlocked())) {
            result.add(RetentionWarnings.ERASURE_BLOCKED);
        }
        return result;
    }

    public boolean isOverBudget() {
        return overBudget && replica.isLeading();
    }

    /** Starts the steps that are due, unless earlier ones still run. It does not block. */
    public void runDueSteps() {
        if (running.compareAndSet(false, true)) {
            runStep();
        }
    }

    public boolean isRunning() {
        return running.get();
    }

    private void runStep() {
        if (!replica.isLeading()) {
            retention = null;
            running.set(false);
            return;
        }
        CompletableFuture.supplyAsync(() -> replica.scan(this::startStep), resources.scanPool)
                .thenCompose(Function.identity())
                .whenComplete((hasMore, failure) -> {
                    if (failure != null) {
                        handleFailure(failure);
                    }
                    if (failure == null && hasMore) {
                        runStep();
                    } else {
                        running.set(false);
                    }
                });
    }

    private void handleFailure(Throwable failure) {
        replica.reportIfCorrupt(failure);
        if (Failures.classify(failure).getCode() == FailureCode.FAILURE_CODE_INTERNAL) {
            LOG.error("The maintenance of shard {} failed, and will be attempted again", replica.getShard());
        }
    }

    /** Returns a future that tells whether another step should follow at once. */
    private CompletableFuture<Boolean> startStep(ShardView view) {
        long shardTimeMs = view.getTimeMs();
        if (resources.clockQuorum.isAheadOfOwnClock(shardTimeMs) && System.nanoTime() - nextClockCheckNanos >= 0) {
            return resources
                    .clockQuorum
                    .findCorrection(shardTimeMs, replica.getGroup().getStatus().voters())
                    .thenCompose(correction -> correctTime(shardTimeMs, correction));
        }
        MailboxId abandoned =
                CopyStage.findAbandoned(view, resources.options.clock().millis());
        if (abandoned != null) {
            return replica.getProposer()
                    .submit(Command.newBuilder().setDiscardAbandonedCopy(abandoned.value()))
                    .thenApply(result -> result.equals(true));
        }
        List<PendingTask> tasks = view.listPendingTasks(1);
        if (tasks.isEmpty()) {
            UndoCommand deletion = RescanRows.planDeletion(view);
            if (deletion != null) {
                return submit(Command.newBuilder().setUndo(deletion.toByteString()), true);
            }
            return startRetentionStep(view);
        }
        PendingTask task = tasks.getFirst();
        return task.followUpUndo() == 0
                ? submit(Command.newBuilder().setSettleStage(task.mailbox().value()), true)
                : deliverFollowUp(view, task);
    }

    private CompletableFuture<Boolean> correctTime(long shardTimeMs, OptionalLong correction) {
        if (correction.isEmpty()) {
            nextClockCheckNanos = System.nanoTime() + CLOCK_CHECK_INTERVAL.toNanos();
            return completedFuture(true);
        }
        return replica.getProposer()
                .submit(Command.newBuilder().setCorrectTimeMs(correction.getAsLong()))
                .thenApply(finished -> {
                    if (finished.equals(true)) {
                        LOG.warn(
                                "The time of shard {} was {} ms ahead of most of its replicas' clocks, and has been set back",
                                replica.getShard(),
                                shardTimeMs - correction.getAsLong());
                    }
                    return true;
                });
    }

    /** Pauses afterwards: a client that is still deleting would otherwise cause one long notice per page. */
    private CompletableFuture<Boolean> deliverFollowUp(ShardView view, PendingTask task) {
        DeliverFollowUp.Builder command = DeliverFollowUp.newBuilder()
                .setMailboxId(task.mailbox().value())
                .setUndo(task.followUpUndo());
        StoredMailbox mailbox = view.findMailbox(task.mailbox());
        if (mailbox == null || mailbox.isDeleted()) {
            return submit(Command.newBuilder().setFollowUp(command), true);
        }
        command.setRevision(
                mailbox.getFollowUps(task.followUpUndo()).getStatus().revision());
        ByteString notice = FollowUps.writeNotice(view, mailbox, task.followUpUndo());
        String address =
                Objects.requireNonNull(view.findAccount(task.mailbox())).address();
        return SystemUploads.upload(replica.getProposer(), task.mailbox(), address, notice)
                .thenCompose(content -> submit(Command.newBuilder().setFollowUp(command.setNotice(content)), false));
    }

    private CompletableFuture<Boolean> startRetentionStep(ShardView view) {
        long duplicateWindowMs = resources.options.duplicateWindow().toMillis();
        if (view.getDuplicateWindowMs() != duplicateWindowMs
                && view.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_4)) {
            return submit(Command.newBuilder().setDuplicateWindowMs(duplicateWindowMs), false);
        }
        long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        RetentionSchedule schedule = retention;
        if (schedule == null) {
            schedule = new RetentionSchedule(
                    resources.options.retentionWindow(),
                    resources.options.retentionBudgetBytes(),
                    () -> replica.getGroup().getWritableDiskBytes(),
                    shard -> resources.isExpiryPaused.test(
                            replica.getShard(),
                            undo -> UndoRows.findState(shard, undo).getSequence() != 0
                                    || UndoRows.findCommitted(shard, undo) != null),
                    nowMs);
            retention = schedule;
        }
        recordRetention(view, schedule.getRetainedBytes(view), nowMs);
        Command.Builder command = schedule.planNextCommand(view, nowMs);
        if (command != null) {
            return submit(command, schedule.isScanning());
        }
        Command.Builder compaction = compactor.planNextCommand(view);
        return compaction == null
                ? completedFuture(schedule.isScanning())
                : replica.getProposer().submit(compaction).thenApply(result -> result.equals(true));
    }

    private void recordRetention(ShardView view, long sizeBytes, long nowMs) {
        if (view.isOverBudget() && !overBudget) {
            LOG.warn(
                    "Shard {} retains {} bytes of history and removed mail; its budget of {} bytes limits the undo window",
                    replica.getShard(),
                    sizeBytes,
                    resources.options.retentionBudgetBytes());
        }
        boolean isDue = view.isOverBudget() != overBudget || nowMs >= nextWarningCheckMs;
        overBudget = view.isOverBudget();
        retainedBytes = sizeBytes;
        if (isDue) {
            warnings = RetentionWarnings.listWarnings(view, replica.getShard(), resources.options, sizeBytes);
            nextWarningCheckMs = nowMs + WARNING_CHECK_INTERVAL.toMillis();
        }
    }

    private CompletableFuture<Boolean> submit(Command.Builder command, boolean hasMore) {
        return replica.getProposer().submit(command).thenApply(_ -> hasMore);
    }
}
