package org.mailrewind.shard.undo.leader;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.state.UndoRows;
import org.mailrewind.shard.undo.worker.ReplayCache;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.StepSession;
import org.mailrewind.shard.undo.worker.UndoResources;

/**
 * What the parts of a leader share during one step.
 *
 * @param state the logged state when this leader began the step
 */
record StepContext(
        ShardContext shard,
        UndoResources resources,
        long term,
        UndoState state,
        StepEvents events,
        StepSession session) {
    boolean isCommit() {
        return state.getStep() == UndoStep.UNDO_STEP_COMMIT;
    }

    ReplayCache cache() {
        return session.getCache();
    }

    void logCommand(UndoCommand command, Consumer<List<CutoverOutcome>> onResult, Consumer<Throwable> onFailure) {
        ByteString bytes = command.toByteString();
        events.awaitWithRetries(() -> shard.propose(bytes), onResult, onFailure);
    }

    /** Sends {@code task} as a task of this step. */
    CompletableFuture<FollowerResult> callFollower(NodeAddress follower, FollowerTask.Builder task, Duration timeout) {
        task.setTerm(term)
                .setSlot(state.getSlot())
                .setStepId(state.getStepId())
                .setGapEndPosition(session.getGapEndPosition());
        return shard.callFollower(follower, task.build().toByteString(), timeout)
                .thenApply(bytes -> {
                    FollowerResult result = UndoRows.parse(FollowerResult.parser(), bytes);
                    LogRecords.checkRequest(result);
                    return result;
                });
    }
}
