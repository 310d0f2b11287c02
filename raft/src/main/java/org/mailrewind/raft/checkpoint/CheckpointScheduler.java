package org.mailrewind.raft.checkpoint;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.wal.GroupLog;

/**
 * Keeps one replica's entries within the node's log limit. An entry's <i>age</i> is how much all groups have logged
 * since. The replica writes a checkpoint shortly before an entry that no checkpoint includes reaches the limit, and
 * removes the entry only when it does, so that followers can still read it (journal/design/resource-bounds.md).
 *
 * <p>Entries and a checkpoint's hard links keep deleted data on disk, so both are also replaced after {@link
 * RaftSettings#checkpointInterval}, however little is logged.
 */
public final class CheckpointScheduler {
    private static final int RETRY_TICKS = Ticks.toTicks(Duration.ofSeconds(5));

    private static final int LOW_DISK_INTERVAL_TICKS = Ticks.toTicks(Duration.ofSeconds(30));

    /**
     * Entries are kept for a follower up to this fraction of the checkpoint's size. It is about what a download costs
     * however little was missed, because only some of a checkpoint's files are equal on all replicas.
     */
    private static final int CHECKPOINT_SIZE_DIVISOR = 16;

    /** Bounds one replica's index of those entries, at 44 bytes each, to about 2% of the heap. */
    private static final long MAX_HELD_ENTRY_COUNT = Runtime.getRuntime().maxMemory() / 2048;

    private static final int DEFERRED_LOG_FACTOR = 2;

    /** Covers the interval of a backup's uploads and a change of leader, so followers hold their entries too. */
    private static final int BACKUP_HOLD_TICKS = Ticks.toTicks(Duration.ofSeconds(15));

    private final NodeContext context;
    private final GroupDirectory directory;
    private final PatchedNodeImpl node;
    private final GroupLog log;

    private final double firstAgeFraction = ThreadLocalRandom.current().nextDouble(0.1, 0.9);
    private double ageFraction = drawAgeFraction();
    private long ticksSinceCheckpoint;
    /** How long the log stays whole for a follower that needs the entries after the checkpoint that it downloads. */
    private long transferHoldTicks;

    /** A ring with the commit index at each of the last ticks. The oldest is at {@link #oldestTickSlot}. */
    private final long[] commitIndexes = new long[BACKUP_HOLD_TICKS];

    private int oldestTickSlot;

    private long measuredCheckpointIndex;
    private volatile long checkpointBytes;
    private volatile boolean inProgress;
    private volatile int delayTicks;

    public CheckpointScheduler(NodeContext context, PatchedNodeImpl node, GroupLog log, GroupDirectory directory) {
        this.directory = directory;
        this.context = context;
        this.node = node;
        this.log = log;
    }

    /** Random, so that replicas do not flush together. The wider range of the first checkpoint sets them apart. */
    private static double drawAgeFraction() {
        return ThreadLocalRandom.current().nextDouble(0.75, 0.95);
    }

    /** Runs on the tick thread. {@code leadership} is null on a follower. */
    public void onTick(@Nullable Leadership leadership, boolean transferInProgress) {
        ticksSinceCheckpoint++;
        commitIndexes[oldestTickSlot] = node.getCommitIndex();
        oldestTickSlot = (oldestTickSlot + 1) % BACKUP_HOLD_TICKS;
        // The follower's backlog is proportional to the duration of the transfer, and so is its time to catch up.
        transferHoldTicks = Math.max(0, transferHoldTicks + (transferInProgress ? 1 : -1));
        long checkpointIndex = node.getCheckpointIndex();
        long followerIndex = leadership == null ? Long.MAX_VALUE : leadership.getLowestFollowerIndex();
        boolean followerLags = followerIndex < checkpointIndex;
        if (checkpointIndex != measuredCheckpointIndex) {
            measuredCheckpointIndex = checkpointIndex;
            // Entries must not be dropped for a size that is outdated.
            checkpointBytes = Long.MAX_VALUE;
            Workers.runBlocking(this::measureCheckpoint);
        }
        long limitBytes = context.settings().logBytes();
        long intervalTicks = Ticks.toTicks(context.settings().checkpointInterval());
        if (context.disk().isLow()) {
            long heldIndex = findFirstIndexHeldForBackup(checkpointIndex, limitBytes);
            if (heldIndex > checkpointIndex) {
                enforceLimits(checkpointIndex, 1, LOW_DISK_INTERVAL_TICKS);
            } else {
                // A further checkpoint would remove the held entries.
                node.truncateLogPrefix(heldIndex);
            }
        } else if (!followerLags && !transferInProgress) {
            enforceLimits(checkpointIndex, limitBytes, intervalTicks);
        } else if (!shouldHoldEntries(followerIndex, intervalTicks)) {
            enforceLimits(
                    checkpointIndex,
                    RaftSettings.LAGGING_LOG_FACTOR * limitBytes,
                    RaftSettings.LAGGING_LOG_FACTOR * intervalTicks);
        }
    }

    /** Returns more than {@code checkpointIndex} if the checkpoint includes no held entry. */
    private long findFirstIndexHeldForBackup(long checkpointIndex, long limitBytes) {
        return context.hasBackup().get()
                ? Math.max(
                        commitIndexes[oldestTickSlot] + 1,
                        log.findFirstIndexYoungerThan(limitBytes, checkpointIndex + 1))
                : Long.MAX_VALUE;
    }

    private void measureCheckpoint() {
        try {
            checkpointBytes = directory
                    .findLatestCheckpoint()
                    .map(Checkpoint::readSizeBytes)
                    .orElse(0L);
        } catch (IOException e) {
            checkpointBytes = 0;
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether this group's entries stay whatever their age, for a follower that downloads or is behind. */
    private boolean shouldHoldEntries(long followerIndex, long intervalTicks) {
        long maxBytes = checkpointBytes / CHECKPOINT_SIZE_DIVISOR;
        if (transferHoldTicks > 0) {
            maxBytes = Math.max(
                    maxBytes,
                    RaftSettings.LAGGING_LOG_FACTOR * context.settings().logBytes());
        } else if (followerIndex < log.getFirstIndex() - 1
                || ticksSinceCheckpoint >= ageFraction * RaftSettings.LAGGING_LOG_FACTOR * (double) intervalTicks) {
            return false;
        }
        return log.getSizeBytes() < maxBytes && log.getLastIndex() - log.getFirstIndex() < MAX_HELD_ENTRY_COUNT;
    }

    private void enforceLimits(long checkpointIndex, long maxAgeBytes, long maxIntervalTicks) {
        node.truncateLogPrefix(
                ticksSinceCheckpoint >= maxIntervalTicks
                        ? checkpointIndex + 1
                        : log.findFirstIndexYoungerThan(maxAgeBytes, checkpointIndex + 1));
        if (inProgress || node.getFsmCaller().getLastAppliedIndex() <= checkpointIndex) {
            return;
        }
        int remainingTicks = delayTicks;
        if (remainingTicks > 0) {
            delayTicks = remainingTicks - 1;
            return;
        }
        long ageBytes = log.getAgeBytes(checkpointIndex + 1);
        if (context.defersCheckpoints().get()
                && ageBytes
                        < DEFERRED_LOG_FACTOR
                                * Math.min(maxAgeBytes, context.settings().logBytes())) {
            return;
        }
        double dueAgeBytes = (checkpointIndex == 0 ? firstAgeFraction : ageFraction) * (double) maxAgeBytes;
        if ((double) ageBytes >= dueAgeBytes || ticksSinceCheckpoint >= ageFraction * (double) maxIntervalTicks) {
            inProgress = true;
            ticksSinceCheckpoint = 0;
            ageFraction = drawAgeFraction();
            writeCheckpoint().whenComplete((_, failure) -> {
                // The next tick may have read the previous checkpoint's index already, so it is skipped.
                delayTicks = failure != null ? RETRY_TICKS : 1;
                inProgress = false;
            });
        }
    }

    /** The library then removes the entries that the previous checkpoint included. */
    public CompletableFuture<Void> writeCheckpoint() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        Closure done = status -> {
            if (status.isOk()) {
                context.registry().counter("mailrewind.raft.checkpoints").increment();
                result.complete(null);
            } else {
                String message = "no checkpoint of group " + node.getGroupId() + ": " + status.getErrorMsg();
                result.completeExceptionally(new RaftException(RaftException.Reason.OVERLOADED, message));
            }
        };
        Workers.runBlocking(() -> {
            // The library takes a replica out of service if it cannot create the checkpoint's directory.
            if (context.disk().hasSpaceForCheckpoint()) {
                node.snapshot(done);
            } else {
                done.run(new Status(RaftError.ECANCELED, "the disk is full"));
            }
        });
        return result;
    }
}
