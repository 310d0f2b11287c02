package org.mailrewind.shard.undo.worker;

import java.util.HashMap;
import java.util.Map;
import org.mailrewind.model.MailboxId;
import org.mailrewind.shard.proto.FollowerResult;
import org.mailrewind.shard.proto.StepResults;

/**
 * The result of one task.
 *
 * @param mailboxes lacks the mailboxes that the task did not reach in its time slice
 * @param unloggedResults the counts that no cutover will log
 */
public record BatchResult(Map<MailboxId, MailboxResult> mailboxes, StepResults unloggedResults) {
    public static final BatchResult EMPTY = new BatchResult(Map.of(), StepResults.getDefaultInstance());

    public static BatchResult fromProto(FollowerResult result) {
        Map<MailboxId, MailboxResult> mailboxes = new HashMap<>();
        result.getFinishedMailboxesList()
                .forEach(id -> mailboxes.put(new MailboxId(id), new MailboxResult.Finished(false)));
        result.getReturnedMailboxesList().forEach(id -> mailboxes.put(new MailboxId(id), new MailboxResult.Deferred()));
        result.getPartsList()
                .forEach(part -> mailboxes.put(new MailboxId(part.getMailbox()), new MailboxResult.Built(part, false)));
        return new BatchResult(mailboxes, result.getResults());
    }

    /** A mailbox that fails on a follower may be intact on the leader, so only the leader's own failures count. */
    FollowerResult toProto() {
        FollowerResult.Builder proto =
                FollowerResult.newBuilder().setCompleted(true).setResults(unloggedResults);
        mailboxes.forEach((id, result) -> {
            switch (result) {
                case MailboxResult.Finished _ -> proto.addFinishedMailboxes(id.value());
                case MailboxResult.Built built ->
                    proto.addParts(built.part()).setNeedsExclusiveAccess(built.needsExclusiveAccess());
                case MailboxResult.Deferred _, MailboxResult.ForeignStage _, MailboxResult.Failed _ ->
                    proto.addReturnedMailboxes(id.value());
            }
        });
        return proto.build();
    }
}
