package org.mailrewind.shard.undo.worker;

import org.mailrewind.shard.proto.CutoverPart;

/** What a worker has made of one mailbox. */
public sealed interface MailboxResult {
    /** The step has nothing left to do for the mailbox. */
    record Finished(boolean hasLongHistory) implements MailboxResult {}

    /** The next part of the mailbox's cutover is ready to be logged. */
    record Built(CutoverPart part, boolean needsExclusiveAccess) implements MailboxResult {}

    /** The mailbox has an open stage that this replica cannot continue. */
    record ForeignStage() implements MailboxResult {}

    /** The mailbox waits for memory, another task or a higher feature level, or is too large for a follower. */
    record Deferred() implements MailboxResult {}

    /** The mailbox waits for the operator. If it {@code isOversized}, it exceeds a limit of size or memory. */
    record Failed(String message, boolean isOversized) implements MailboxResult {}
}
