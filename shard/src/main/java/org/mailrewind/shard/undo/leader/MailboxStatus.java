package org.mailrewind.shard.undo.leader;

import org.mailrewind.shard.undo.worker.MailboxResult;

/** A mailbox's state within one step, on the leader. {@link #canBecome} has every legal transition. */
sealed interface MailboxStatus {
    /** It waits in {@code queue} for a worker. */
    record Queued(WorkQueue queue) implements MailboxStatus {}

    /** A task on this replica or on a follower has it. */
    record Assigned() implements MailboxStatus {}

    /** A part of its cutover waits for the log, or is in it. */
    record Logging() implements MailboxStatus {}

    /** Its last part conflicted. Its writes are held while the next part is built and logged. */
    record WritesHeld() implements MailboxStatus {}

    /** It returns to a queue after a delay. */
    record Deferred() implements MailboxStatus {}

    /** It stays as it is until the operator retries or skips it. */
    record Failed(MailboxResult.Failed failure) implements MailboxStatus {}

    /** It is replayed, cut over, dormant or skipped. */
    record Finished() implements MailboxStatus {}

    default boolean canBecome(MailboxStatus next) {
        boolean isEnd = next instanceof Finished || next instanceof Failed;
        return switch (this) {
            case Queued _ -> next instanceof Assigned || next instanceof Queued;
            case Assigned _ -> isEnd || next instanceof Queued || next instanceof Logging || next instanceof Deferred;
            case Logging _ -> isEnd || next instanceof Queued || next instanceof Assigned || next instanceof WritesHeld;
            case WritesHeld _ -> !(next instanceof Logging);
            case Deferred _, Failed _ -> next instanceof Queued;
            case Finished _ -> false;
        };
    }
}
