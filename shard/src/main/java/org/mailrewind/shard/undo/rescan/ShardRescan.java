package org.mailrewind.shard.undo.rescan;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.RescanProgress;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.pacing.Pacer;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.worker.ShardContext;

/** Keeps a {@link RescanJob} running on a leader while the logged state needs one. Thread-safe. */
public final class ShardRescan {
    private final ShardContext shard;
    private final SpamScanner scanner;
    private final Pacer pacer;
    private final Runnable onFinished;
    private @Nullable RescanJob job;

    /** {@code onFinished} runs when the replay can start. */
    public ShardRescan(ShardContext shard, SpamScanner scanner, Pacer pacer, Runnable onFinished) {
        this.shard = shard;
        this.scanner = scanner;
        this.pacer = pacer;
        this.onFinished = onFinished;
    }

    /** Starts, pauses or stops the job according to the leader's {@code state}. */
    public synchronized void reconcile(UndoState state) {
        if (!RescanRows.isPending(state)) {
            stop();
        } else if (job == null || !job.update(state)) {
            stop();
            job = new RescanJob(shard, scanner, pacer, state);
            job.start(onFinished);
        }
    }

    /** Adds the rescan's counts. The REWIND step counts as done only once it has its estimate. Throws if a rescore is refused. */
    public synchronized void describe(UndoState state, UndoProgress.Builder progress) {
        if (RescanRows.isPending(state)) {
            RescanJob current = job != null && job.update(state) ? job : null;
            if (current != null && !current.getRefusal().isEmpty()) {
                throw new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, current.getRefusal());
            }
            progress.setDone(progress.getDone() && current != null && current.hasEstimate())
                    .setRescan(current == null ? RescanProgress.getDefaultInstance() : current.getProgress());
        } else if (state.getRepair().getRepair().hasRescan()) {
            progress.setRescan(state.getFinishedRescan().getCounts());
        }
    }

    public synchronized boolean isRunning() {
        return job != null;
    }

    public synchronized void stop() {
        if (job != null) {
            job.stop();
            job = null;
        }
    }
}
