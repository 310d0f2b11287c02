package org.mailrewind.shard.undo.worker;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.mailrewind.client.UndoTotalsBuilder;
import org.mailrewind.client.proto.Repair;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.model.RulesVersion;
import org.mailrewind.shard.proto.CutoverPart;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.ResolvedRepair;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.pacing.Pacer;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.ShardPlan;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.store.MailboxHead;
import org.mailrewind.store.ShardView;

/**
 * Replays a replica's recent history under another filter, and builds the cutovers, with the code of a real undo. It
 * discards them, and writes nothing. One thread uses it, while its view is open.
 */
public final class RehearsedUndo {
    private static final long MAX_WINDOW_VERB_COUNT = 2_000_000;
    private static final long MAX_MAILBOX_VERB_COUNT = 20_000;
    private static final int TASK_SIZE = 64;
    private static final long CACHE_BYTES = 8 << 20;

    /** Its pacer is not the node's, which would defer background work. */
    private static final UndoResources RESOURCES = UndoResources.create(
            new UndoOptions(1, CACHE_BYTES),
            new UndoResources.Threads(Runnable::run, Runnable::run, Runnable::run),
            new Pacer(1, System::nanoTime),
            MemoryBudget.PROCESS,
            new SimpleMeterRegistry());

    private final ShardContext shard;
    private final ShardView view;
    private final BooleanSupplier isStopped;
    private final UndoState replayState;
    private final UndoState commitState;
    private final ShardPlan plan;

    public RehearsedUndo(ShardContext shard, ShardView view, String filterSource, BooleanSupplier isStopped) {
        this.shard = shard;
        this.view = view;
        this.isStopped = isStopped;
        long lastUndo = UndoRows.listCommitted(view).stream()
                .mapToLong(ResolvedRepair::getUndo)
                .max()
                .orElse(0);
        long windowVerbCount = Math.min(MAX_WINDOW_VERB_COUNT, view.countVerbsAfter(view.getHorizonPosition()));
        long rewindPosition = view.findPositionBeforeLastVerbs(windowVerbCount);
        replayState = UndoState.newBuilder()
                .setStep(UndoStep.UNDO_STEP_REPLAY)
                .setRepair(ResolvedRepair.newBuilder()
                        .setUndo(lastUndo + 1)
                        .setRewindPosition(rewindPosition)
                        .setSincePosition(rewindPosition)
                        .setLastFilterVersion(view.getFilterVersion())
                        .setRulesVersion(RulesVersion.forFeatureLevel(view.getFeatureLevel())
                                .getStoredNumber())
                        .setRepair(Repair.newBuilder().setFilterSource(filterSource)))
                .build();
        commitState = replayState.toBuilder()
                .setStep(UndoStep.UNDO_STEP_COMMIT)
                .setCommitPosition(view.getPosition())
                .build();
        plan = ShardPlan.create(view, replayState);
    }

    /**
     * Processes mailboxes until none remains or {@code isStopped} holds, and returns the totals of their cutovers.
     *
     * @param startFraction selects the first mailbox of the listing, from 0 to 1
     */
    public UndoTotals buildCutovers(double startFraction) {
        List<MailboxId> ids =
                MailboxListing.read(view, replayState, plan, isStopped).ids();
        UndoTotalsBuilder totals = new UndoTotalsBuilder();
        int taskCount = Math.ceilDiv(ids.size(), TASK_SIZE);
        for (int count = 0; count < taskCount && !isStopped.getAsBoolean(); count++) {
            int start = ((int) (startFraction * taskCount) + count) % taskCount * TASK_SIZE;
            List<MailboxId> taskIds = ids.subList(start, Math.min(ids.size(), start + TASK_SIZE));
            totals.add(runSteps(
                    taskIds.stream().filter(this::isSmall).toList(),
                    count % 4 == 3 ? StepWorker.Mode.FOLLOWER : StepWorker.Mode.LEADER));
        }
        return totals.build();
    }

    private boolean isSmall(MailboxId id) {
        MailboxHead head = view.findHead(id);
        return head != null && head.verbCount <= MAX_MAILBOX_VERB_COUNT;
    }

    private UndoTotals runSteps(List<MailboxId> ids, StepWorker.Mode mode) {
        ReplayCache cache = new ReplayCache(replayState.getRepair());
        try {
            BatchResult replayed = runTask(replayState, cache, ids, mode);
            BatchResult built =
                    runTask(commitState, cache, List.copyOf(replayed.mailboxes().keySet()), mode);
            // Results and commands cross the network in a real undo.
            List<CutoverPart> parts = UndoRows.parse(
                            FollowerResult.parser(), built.toProto().toByteString())
                    .getPartsList();
            ByteString command =
                    CutoverApplier.createCommand(plan.getUndo(), parts).toByteString();
            return UndoRows.parse(
                    UndoTotals.parser(),
                    UndoRows.parse(UndoCommand.parser(), command).getParts().getSerializedTotals());
        } finally {
            cache.close();
        }
    }

    private BatchResult runTask(UndoState state, ReplayCache cache, List<MailboxId> ids, StepWorker.Mode mode) {
        return new StepWorker(shard, RESOURCES, state, plan, cache, isStopped).runTask(view, ids, mode);
    }
}
