package org.mailrewind.shard.undo.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryMeter;
import org.mailrewind.model.OverloadedException;
import org.mailrewind.replay.Diffs;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.StepResults;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.pacing.PacedTask;
import org.mailrewind.shard.undo.pacing.UndoMemory;
import org.mailrewind.shard.undo.state.DormantMailboxes;
import org.mailrewind.shard.undo.state.NestedCommits;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.userfilter.UserFilterDiffBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;
import org.mailrewind.store.cutover.PartBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Does one step's reading on one replica: it replays mailboxes, and in a commit builds their cutovers. Thread-safe. */
public final class StepWorker {
    private static final Logger LOG = LoggerFactory.getLogger(StepWorker.class);

    /** For whom a task runs. */
    public enum Mode {
        LEADER,
        /** For the leader, while the mailbox's writes are held. The task is not paced. */
        WRITES_HELD,
        /** For another replica, which gets back the mailboxes that take long or need several parts. */
        FOLLOWER
    }

    /** After this time a task starts no further mailbox, so that shards take turns and a pause takes effect. */
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A check follows about a millisecond of work. A limit on time would make a starved follower discard short replays. */
    private static final int MAX_FOLLOWER_CHECK_COUNT = 500;

    private static final long LONG_HISTORY_VERB_COUNT = 10_000;
    private static final long MAX_BUILT_BYTES = 256 << 10;

    /** A mailbox that passed the replay must also commit after its user has added to it, so a replay gets half of this. */
    private static final int COMMIT_MEMORY_FACTOR = 3;

    private static final MailboxResult FINISHED = new MailboxResult.Finished(false);
    private static final MailboxResult DEFERRED = new MailboxResult.Deferred();

    private final ShardContext shard;
    private final UndoResources resources;
    private final UndoState state;
    private final ShardPlan plan;
    private final ReplayCache cache;
    private final BooleanSupplier isStopped;
    private volatile Set<MailboxId> skippedIds = Set.of();
    private final Set<MailboxId> idsWithDiscardableStage = ConcurrentHashMap.newKeySet();

    /** The totals of the replays that outlasted their task's time slice, and may have outlasted the leadership too. */
    private final Map<MailboxId, UndoTotals> slowTotalsById = new ConcurrentHashMap<>();

    /** Replaces {@link #plan} for the mailboxes that other undos cut over during the step. */
    private volatile ShardPlan latestPlan;

    public StepWorker(
            ShardContext shard,
            UndoResources resources,
            UndoState state,
            ShardPlan plan,
            ReplayCache cache,
            BooleanSupplier isStopped) {
        this.shard = shard;
        this.resources = resources;
        this.state = state;
        this.plan = plan;
        latestPlan = plan;
        this.cache = cache;
        this.isStopped = isStopped;
    }

    /** Sets the mailboxes that stay on their old timeline, and cancels their running replays. */
    public void setSkippedIds(Set<MailboxId> ids) {
        skippedIds = ids;
    }

    public boolean isSkipped(MailboxId id) {
        return skippedIds.contains(id);
    }

    /** Lets tasks discard the mailbox's open stage instead of returning {@link MailboxResult.ForeignStage}. */
    public void allowStageDiscard(MailboxId id) {
        idsWithDiscardableStage.add(id);
    }

    public void forbidStageDiscards() {
        idsWithDiscardableStage.clear();
    }

    /** Processes a prefix of {@code ids}, which has at least one of them. */
    BatchResult runTask(ShardView view, List<MailboxId> ids, Mode mode) {
        try (PacedTask pace = new PacedTask(resources.pacer())) {
            return new Task(view, pace, mode).processMailboxes(ids);
        }
    }

    /** Logs a mailbox's failure, and returns its description for the operator. */
    public MailboxResult.Failed reportFailure(MailboxId id, Throwable failure) {
        // Only a rehearsal's state has no sequence number.
        LOG.atLevel(state.getSequence() == 0 ? Level.DEBUG : Level.ERROR)
                .setCause(failure)
                .log("Undo {} failed for mailbox {}", Diffs.formatUndoId(plan.getUndo()), id);
        shard.reportIfCorrupt(failure);
        return new MailboxResult.Failed(
                Objects.requireNonNullElse(failure.getMessage(), failure.toString()),
                failure instanceof UndoMemory.LimitExceededException
                        || failure instanceof MemoryMeter.LimitExceededException
                        || failure instanceof PartBuilder.OversizedChangeException
                        || failure instanceof UserFilterDiffBuilder.OversizedDiffException);
    }

    private final class Task {
        private final ShardView view;
        private final UndoState latestState;
        private final MailboxPrefetcher prefetcher;
        private final PacedTask pace;
        private final Mode mode;
        private final UndoTotalsBuilder totals = new UndoTotalsBuilder();
        private long mailboxCount;
        private long builtBytes;
        private int checkCount;
        private long verbCount;
        private long verbCountWithoutSegment;

        /** Starts with the present mailbox. */
        private List<MailboxId> remainingIds = List.of();

        /** The present mailbox's work, while this task owns it. */
        private @Nullable MailboxWork ownedWork;

        Task(ShardView view, PacedTask pace, Mode mode) {
            this.view = view;
            latestState =
                    state.getStep() == UndoStep.UNDO_STEP_COMMIT ? UndoRows.readState(view, state.getSlot()) : state;
            prefetcher = new MailboxPrefetcher(view);
            this.pace = pace;
            this.mode = mode;
        }

        BatchResult processMailboxes(List<MailboxId> ids) {
            long startCpuNanos = ReplayMetrics.readThreadCpuNanos();
            Map<MailboxId, MailboxResult> results = new LinkedHashMap<>();
            for (MailboxId id : ids) {
                remainingIds = ids.subList(results.size(), ids.size());
                results.put(id, processMailbox(id));
                if (isStopped.getAsBoolean()
                        || pace.getElapsedNanos() > TIME_SLICE_NANOS
                        || builtBytes > MAX_BUILT_BYTES) {
                    break;
                }
                awaitAllowance();
            }
            ReplayMetrics.Work work = new ReplayMetrics.Work(
                    verbCount, verbCountWithoutSegment, ReplayMetrics.readThreadCpuNanos() - startCpuNanos);
            resources.replayMetrics().addTask(shard.getShard(), state.getSlot(), state.getStepId(), work);
            return new BatchResult(
                    results,
                    StepResults.newBuilder()
                            .setMailboxCount(mailboxCount)
                            .setTotals(totals.build())
                            .build());
        }

        private MailboxResult processMailbox(MailboxId id) {
            if (!cache.tryLock(id)) {
                return DEFERRED;
            }
            ownedWork = cache.take(id);
            try {
                StoredMailbox mailbox = prefetcher.findFirstMailbox(remainingIds);
                // A skip comes too late for a cutover that is published, but whose overlay is not folded yet.
                if (mailbox == null || (isSkipped(id) && !mailbox.hasAppliedUndo(plan.getUndo()))) {
                    return FINISHED;
                }
                return state.getStep() == UndoStep.UNDO_STEP_COMMIT ? buildPart(mailbox) : replayMailbox(mailbox);
            } catch (CancellationException | OverloadedException e) {
                return DEFERRED;
            } catch (RuntimeException e) {
                return isStopped.getAsBoolean() ? DEFERRED : reportFailure(id, e);
            } finally {
                if (ownedWork != null) {
                    ownedWork.close();
                }
                cache.unlock(id);
            }
        }

        private MailboxResult replayMailbox(StoredMailbox mailbox) {
            if (mailbox.getVersion() <= plan.getStartPosition() && !plan.changesDormantMailboxes()) {
                mailboxCount++;
                return FINISHED;
            }
            UndoTotals slowTotals = slowTotalsById.get(mailbox.getId());
            if (slowTotals != null) {
                totals.add(slowTotals);
                mailboxCount++;
                return returnWork(new MailboxResult.Finished(true));
            }
            long startNanos = pace.getElapsedNanos();
            MailboxWork work = openWork(mailbox);
            long maxBytes = COMMIT_MEMORY_FACTOR
                    * resources.memory().getLimitBytes()
                    / (state.getStep() == UndoStep.UNDO_STEP_VERIFY ? 1 : 2);
            long newVerbCount = work.replayer.catchUp(mailbox, () -> checkProgress(work, maxBytes));
            countVerbs(work.replayer);
            UndoTotals mailboxTotals = work.replayer.computeTotals(mailbox);
            work.lease.growTo(work.replayer.estimateSizeBytes(), maxBytes);
            if (state.getStep() == UndoStep.UNDO_STEP_REPLAY) {
                PartBuilder.checkChangeSize(work.replayer.getMaxChangeBytes());
            }
            if (pace.getElapsedNanos() - startNanos > TIME_SLICE_NANOS) {
                slowTotalsById.put(mailbox.getId(), mailboxTotals);
            }
            totals.add(mailboxTotals);
            mailboxCount++;
            if (state.getStep() == UndoStep.UNDO_STEP_REPLAY && work.lease.tryEnterCache()) {
                keepWork(work);
            }
            return new MailboxResult.Finished(newVerbCount > LONG_HISTORY_VERB_COUNT);
        }

        private MailboxResult buildPart(StoredMailbox mailbox) {
            if (CutoverBuilder.isFinished(mailbox, plan.getUndo())) {
                return FINISHED;
            }
            if (ownedWork == null && DormantMailboxes.isDormant(mailbox, state, plan)) {
                mailboxCount++;
                return FINISHED;
            }
            if (NestedCommits.isReserved(latestState, mailbox.getId())) {
                // The work is discarded, because the nested commit can be waiting for its memory.
                return DEFERRED;
            }
            if (mode == Mode.FOLLOWER && mailbox.hasOverlay()) {
                return returnWork(DEFERRED);
            }
            if (mailbox.hasOpenStage()
                    && (ownedWork == null || !ownedWork.ownsStage(mailbox))
                    && !idsWithDiscardableStage.contains(mailbox.getId())) {
                return returnWork(new MailboxResult.ForeignStage());
            }
            MailboxWork work = openWork(mailbox);
            long maxBytes = COMMIT_MEMORY_FACTOR * resources.memory().getLimitBytes();
            CutoverBuilder builder = work.getBuilder(
                    plan.getUndo(),
                    state.hasFirstOpenUndo() ? state.getFirstOpenUndo() : plan.getUndo(),
                    resources.options());
            CutoverPart part = builder.buildNextPart(mailbox, shard.getTimeMs(), () -> checkProgress(work, maxBytes));
            countVerbs(work.replayer);
            if (mode != Mode.FOLLOWER || !builder.isSinglePart()) {
                work.lease.growTo(work.replayer.estimateSizeBytes(), maxBytes);
                if (mode == Mode.FOLLOWER) {
                    work.discardBuilder();
                }
                keepWork(work);
            }
            if (part == null || (mode == Mode.FOLLOWER && !builder.isSinglePart())) {
                return DEFERRED;
            }
            builtBytes += part.getSerializedSize();
            return new MailboxResult.Built(part, builder.needsExclusiveAccess());
        }

        private void countVerbs(MailboxReplayer replayer) {
            MailboxReplayer.VerbCounts counts = replayer.takeNewVerbCounts();
            verbCount += counts.total();
            verbCountWithoutSegment += counts.withoutSegment();
        }

        /** Returns the cached work, or a new one. A follower that was rebuilt can be behind the replay that it kept. */
        private MailboxWork openWork(StoredMailbox mailbox) {
            if (ownedWork != null) {
                if (ownedWork.replayer.getVersion() <= mailbox.getVersion()
                        && !ownedWork.replayer.isOutdated(mailbox)) {
                    return ownedWork;
                }
                ownedWork.close();
            }
            Address address = prefetcher.getFirstAddress(remainingIds, cache::contains);
            ownedWork = new MailboxWork(
                    new MailboxReplayer(selectPlan(mailbox), address, mailbox),
                    resources.memory().openLease());
            return ownedWork;
        }

        private ShardPlan selectPlan(StoredMailbox mailbox) {
            if (!plan.lacksCutover(mailbox)) {
                return plan;
            }
            ShardPlan selected = latestPlan;
            if (selected.lacksCutover(mailbox)) {
                selected = ShardPlan.create(view, state);
                latestPlan = selected;
            }
            return selected;
        }

        /** Puts the present mailbox's work back into the cache, unchanged. */
        private MailboxResult returnWork(MailboxResult result) {
            if (ownedWork != null) {
                keepWork(ownedWork);
            }
            return result;
        }

        private void keepWork(MailboxWork work) {
            ownedWork = null;
            cache.put(work);
        }

        /** Accounts for a running replay's memory and time, and returns whether it must be cancelled. */
        private boolean checkProgress(MailboxWork work, long maxBytes) {
            if (work.replayer.hasSlowScript()) {
                shard.reportSlowFilter(work.replayer.getAddress());
            }
            work.lease.growTo(work.replayer.estimateSizeBytes(), maxBytes);
            awaitAllowance();
            return isStopped.getAsBoolean()
                    || isSkipped(work.replayer.getId())
                    || (mode == Mode.FOLLOWER && ++checkCount > MAX_FOLLOWER_CHECK_COUNT);
        }

        private void awaitAllowance() {
            if (mode != Mode.WRITES_HELD) {
                pace.awaitAllowance();
            }
        }
    }
}
