package org.mailrewind.shard.undo.leader;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.UndoCommand;
import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.shard.undo.state.CutoverOutcome;
import org.mailrewind.shard.undo.worker.ReplayCache;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.shard.undo.worker.UndoResources;

/**
 * What the parts of a leader share during one step.
 *
 * @param state the logged state when this leader began the step
 * @param commitQueues the queues in which the commit starts mailboxes, if not the common one; the replay step fills it
 */
record StepContext(
        ShardContext shard,
        UndoResources resources,
        long term,
        UndoState state,
        StepEvents events,
        ReplayCache cache,
        Map<MailboxId, WorkQueue> commitQueues) {
    boolean isCommit() {
        return state.getStep() == UndoStep.UNDO_STEP_COMMIT;
    }

    void logCommand(UndoCommand command, Consumer<List<CutoverOutcome>> onResult, Consumer<Throwable> onFailure) {
        ByteString bytes = command.toByteString();
        events.awaitWithRetries(() -> shard.propose(bytes), onResult, onFailure);
    }
}
