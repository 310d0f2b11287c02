package org.mailrewind.raft.jraft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.wal.GroupLog;

/** Decides when a replica writes a checkpoint, which lets the library cut the log up to the checkpoint before it. */
final class CheckpointScheduler {
    private static final int RETRY_TICKS = 50;

    private final NodeContext context;
    private final LibraryNode node;
    private final GroupLog log;
    /** Randomized, so that equally loaded groups and the replicas of one group do not flush together. */
    private final long thresholdBytes;

    private volatile boolean inProgress;
    private volatile int delayTicks;

    CheckpointScheduler(NodeContext context, LibraryNode node, GroupLog log) {
        this.context = context;
        this.node = node;
        this.log = log;
        this.thresholdBytes = (long) (context.settings().checkpointLogBytes()
                * ThreadLocalRandom.current().nextDouble(0.75, 1));
    }

    /**
     * A follower that downloads a checkpoint needs the log from there on, so the log stays whole meanwhile, unless the
     * disk is low. In that case the log is cut as far as possible.
     */
    void onTick(long bytesSinceCheckpoint, boolean transferInProgress) {
        if (inProgress) {
            return;
        }
        int remainingTicks = delayTicks;
        if (remainingTicks > 0) {
            delayTicks = remainingTicks - 1;
            return;
        }
        boolean freeingSpace = context.disk().isLow() && log.getLiveBytes() > thresholdBytes / 16;
        if (freeingSpace || (bytesSinceCheckpoint >= thresholdBytes && !transferInProgress)) {
            inProgress = true;
            writeCheckpoint().whenComplete((_, failure) -> {
                delayTicks = failure != null || freeingSpace ? RETRY_TICKS : 0;
                inProgress = false;
            });
        }
    }

    CompletableFuture<Void> writeCheckpoint() {
        CompletableFuture<Void> result = new CompletableFuture<>();
        Workers.runBlocking(() -> node.snapshot(status -> {
            if (status.isOk()) {
                context.registry().counter("mailrewind.raft.checkpoints").increment();
                result.complete(null);
            } else {
                String message = "no checkpoint of group " + node.getGroupId() + ": " + status.getErrorMsg();
                result.completeExceptionally(new RaftException(RaftException.Reason.OVERLOADED, message));
            }
        }));
        return result;
    }
}
