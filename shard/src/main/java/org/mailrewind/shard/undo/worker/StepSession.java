package org.mailrewind.shard.undo.worker;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.ShardView;

/** One replica's work on one step, as the leader or as a follower. It outlasts changes of leader. Thread-safe. */
public final class StepSession {
    /**
     * Views with equal ids are prefixes of one log, so a replay that began on one can continue on a later one.
     *
     * @param directory changes whenever the replica's rows are replaced
     * @param gapEndPosition changes with each forced recovery
     * @param level decides the rules of later verbs, which a {@link ShardPlan} of an earlier level would misjudge
     */
    record HistoryId(Path directory, long gapEndPosition, FeatureLevel level) {
        static HistoryId read(ShardView view) {
            return new HistoryId(view.getDirectory(), view.getLastGapEndPosition(), view.getFeatureLevel());
        }
    }

    private final ShardContext shard;
    private final UndoState state;
    private final HistoryId historyId;
    private final ShardPlan plan;
    private final ReplayCache cache;
    private final StepWorker worker;
    private volatile boolean stopped;
    private @Nullable StepLedger ledger;

    StepSession(ShardContext shard, UndoResources resources, UndoState state, ShardView view, ReplayCache cache) {
        this.shard = shard;
        this.state = state;
        this.cache = cache;
        historyId = HistoryId.read(view);
        plan = ShardPlan.create(view, state);
        worker = new StepWorker(shard, resources, state, plan, cache, this::isStopped);
        worker.setSkippedIds(UndoRows.listSkippedIds(state));
    }

    UndoState getState() {
        return state;
    }

    public ShardPlan getPlan() {
        return plan;
    }

    public ReplayCache getCache() {
        return cache;
    }

    public StepWorker getWorker() {
        return worker;
    }

    /** Replicas that differ in this value may have different histories. */
    public long getGapEndPosition() {
        return historyId.gapEndPosition();
    }

    boolean hasHistoryOf(ShardView view) {
        return historyId.equals(HistoryId.read(view));
    }

    /** Returns whether {@code current} is a state of this step, before its end. */
    boolean isRunningIn(UndoState current) {
        return current.getStepId() == state.getStepId() && !current.getDone() && cache.isUsableIn(current);
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Cancels the running tasks, without waiting for them. */
    void stop() {
        stopped = true;
    }

    /** Lists the step's mailboxes in the first call. */
    public synchronized StepLedger openLedger() {
        if (ledger == null) {
            try (ShardView view = openView()) {
                MailboxListing listing = MailboxListing.read(view, state, plan, this::isStopped);
                checkRunning();
                ledger = new StepLedger(listing);
            }
        }
        return ledger;
    }

    /**
     * See {@link StepWorker#runTask}.
     *
     * @throws CancellationException if the session has stopped, before or during the task
     */
    public BatchResult runTask(List<MailboxId> ids, StepWorker.Mode mode) {
        try (ShardView view = openView()) {
            BatchResult result = worker.runTask(view, ids, mode);
            checkRunning();
            return result;
        }
    }

    /** A session stops before the entry that ends its step is visible, so the view belongs to the step. */
    private ShardView openView() {
        ShardView view = shard.openView();
        if (stopped || !hasHistoryOf(view)) {
            view.close();
            throw createCancellation();
        }
        return view;
    }

    private void checkRunning() {
        if (stopped) {
            throw createCancellation();
        }
    }

    private CancellationException createCancellation() {
        return new CancellationException("step " + state.getStepId() + " has stopped");
    }
}
