package org.mailrewind.shard.undo;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.shard.machine.ShardTransaction;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.leader.UndoLeaders;
import org.mailrewind.shard.undo.rescan.SpamScanner;
import org.mailrewind.shard.undo.state.CutoverApplier;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.state.DirectiveApplier;
import org.mailrewind.shard.undo.state.ReleasedCutoverApplier;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.FollowerWorker;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.StepSessions;
import org.mailrewind.shard.undo.worker.UndoInspector;
import org.mailrewind.shard.undo.worker.UndoResources;
import org.mailrewind.store.ShardView;

/** One replica's undo engine. It passes commands to the appliers, and requests to the leader or a worker. */
public final class ShardUndo {
    /** Creates the engine of one replica. It does not call {@code context} before it has been called itself. */
    @FunctionalInterface
    public interface Factory {
        ShardUndo create(ShardContext context);
    }

    private final ShardContext shard;
    private final UndoResources resources;
    private final StepSessions sessions;
    private final FollowerWorker followerWorker;
    private final UndoLeaders leader;

    public ShardUndo(ShardContext shard, UndoResources resources, SpamScanner scanner) {
        this.shard = shard;
        this.resources = resources;
        sessions = new StepSessions(shard, resources);
        leader = new UndoLeaders(shard, resources, sessions, scanner);
        followerWorker = new FollowerWorker(shard, resources, sessions);
    }

    public List<CutoverOutcome> apply(ByteString bytes, ShardTransaction transaction) {
        resources.pacer().markBusy();
        return apply(LogRecords.parseRecord(UndoCommand.parser(), bytes), transaction);
    }

    private List<CutoverOutcome> apply(UndoCommand command, ShardTransaction transaction) {
        return switch (command.getKindCase()) {
            case PARTS -> CutoverApplier.applyParts(command.getParts(), transaction);
            case CUTOVERS -> ReleasedCutoverApplier.applyBatch(command.getCutovers(), transaction);
            case STAGE -> List.of(ReleasedCutoverApplier.applyStage(command.getStage(), transaction));
            case DIRECTIVE -> {
                DirectiveApplier.applyDirective(command.getDirective(), transaction);
                sessions.onStateChange(
                        transaction.getReader(), UndoRows.findSlot(transaction.getReader(), command.getDirective()));
                yield List.of();
            }
            case LOSSY_GAP -> {
                DirectiveApplier.applyGap(transaction);
                sessions.discardSessions();
                yield List.of();
            }
            case FINISH -> {
                DirectiveApplier.applyFinish(command.getFinish(), transaction);
                UndoState state = UndoRows.readState(
                        transaction.getReader(), command.getFinish().getSlot());
                resources.replayMetrics().logStep(shard, state);
                sessions.onStateChange(
                        transaction.getReader(), command.getFinish().getSlot());
                yield List.of();
            }
            case RESCAN -> {
                RescanRows.apply(command.getRescan(), transaction);
                yield List.of();
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("the undo command has an unknown kind");
        };
    }

    public CompletableFuture<ControlResponse> handle(ControlRequest request) {
        if (request.hasInspectUndo()) {
            CompletableFuture<ControlResponse> result = shard.readBarrier()
                    .thenApplyAsync(_ -> inspect(request), resources.threads().workers());
            // The second barrier fails if the replica began to rebuild its state while the request was queued.
            return result.handle((_, _) -> shard.readBarrier())
                    .thenCompose(barrier -> barrier)
                    .thenCompose(_ -> result);
        }
        return leader.handleDirective(request.getDirectUndo())
                .thenApply(progress ->
                        ControlResponse.newBuilder().setUndoProgress(progress).build());
    }

    public CompletableFuture<ByteString> handleLeaderCall(ByteString request) {
        return followerWorker
                .submit(UndoRows.parse(FollowerTask.parser(), request))
                .thenApply(FollowerResult::toByteString);
    }

    public ShardContext getContext() {
        return shard;
    }

    /** Returns whether any replica of this node has done undo work in the last second. */
    public boolean isNodeBusy() {
        return resources.pacer().isBusy();
    }

    public void close() {
        sessions.close();
    }

    public void onLeaderStart(long newTerm) {
        sessions.setLeading(true);
        leader.startLeading(newTerm);
    }

    public void onLeaderStop() {
        leader.stopLeading();
        sessions.setLeading(false);
    }

    /** Frees what was computed from rows that are about to be replaced. */
    public void onStateReplacement() {
        sessions.discardSessions();
    }

    private ControlResponse inspect(ControlRequest request) {
        try (ShardView view = shard.openView()) {
            return UndoInspector.inspect(view, request, resources, () -> !leader.isLeading());
        }
    }
}
