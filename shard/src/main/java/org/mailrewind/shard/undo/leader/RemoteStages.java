package org.mailrewind.shard.undo.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.FollowerTask;
import org.mailrewind.shard.undo.worker.MailboxResult;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.StoredMailbox;

/**
 * Gets the further parts of a staged cutover from the earlier leader that opened the stage. No other replica can continue a
 * stage, so one that took longer than a leadership would otherwise never end.
 */
final class RemoteStages {
    /** Giving up discards the stage, and only an overloaded cluster has many leaderships within one. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final StepContext step;
    private final List<NodeAddress> followers;
    private final Map<MailboxId, List<NodeAddress>> candidatesById = new HashMap<>();

    RemoteStages(StepContext step, List<NodeAddress> followers) {
        this.step = step;
        this.followers = followers;
    }

    /** Returns whether a follower built the mailbox's last part. */
    boolean isRemote(MailboxId id) {
        return candidatesById.containsKey(id);
    }

    /** Returns whether a follower must build the mailbox's next part. Any replica can fold a published stage. */
    boolean needsFollower(MailboxId id) {
        if (isRemote(id)) {
            try (ShardView view = step.shard().openView()) {
                StoredMailbox mailbox = view.findMailbox(id);
                if (mailbox == null
                        || mailbox.hasAppliedUndo(step.state().getRepair().getUndo())) {
                    candidatesById.remove(id);
                }
            }
        }
        return isRemote(id);
    }

    /**
     * Asks for the mailbox's next part. The future completes on the leader thread, with {@link MailboxResult.Built} or, if no
     * follower continues the stage, with {@link MailboxResult.ForeignStage}.
     */
    CompletableFuture<MailboxResult> requestPart(MailboxId id, boolean areWritesHeld) {
        FollowerTask.Builder task =
                FollowerTask.newBuilder().addMailboxes(id.value()).setWritesHeld(areWritesHeld);
        try (ShardView view = step.shard().openView()) {
            task.setStageIndex(view.getAppliedIndex());
        }
        // A follower takes the index as committed in the task's term, so the view must precede the leadership's end.
        if (step.events().isStopped()) {
            return CompletableFuture.failedFuture(new CancellationException("the step has stopped"));
        }
        CompletableFuture<MailboxResult> part = new CompletableFuture<>();
        CompletableFuture<?>[] answers = candidatesById.getOrDefault(id, followers).stream()
                .map(follower -> step.callFollower(follower, task, TIMEOUT)
                        .exceptionally(_ -> FollowerResult.getDefaultInstance())
                        .thenAcceptAsync(
                                result -> {
                                    if (result.getPartsCount() == 1 && !part.isDone()) {
                                        candidatesById.put(id, List.of(follower));
                                        part.complete(new MailboxResult.Built(
                                                result.getParts(0), result.getNeedsExclusiveAccess()));
                                    }
                                },
                                step.resources().threads().leader()))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(answers).whenComplete((_, _) -> {
            if (!part.isDone()) {
                candidatesById.remove(id);
                part.complete(new MailboxResult.ForeignStage());
            }
        });
        return part;
    }
}
