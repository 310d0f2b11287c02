package org.mailrewind.shard.undo.worker;

import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.undo.pacing.UndoMemory;
import org.mailrewind.store.StoredMailbox;

/** One mailbox's replay, its cutover so far, and their memory. One thread owns it at a time. */
final class MailboxWork implements AutoCloseable {
    final MailboxReplayer replayer;
    final UndoMemory.Lease lease;
    private @Nullable CutoverBuilder builder;

    MailboxWork(MailboxReplayer replayer, UndoMemory.Lease lease) {
        this.replayer = replayer;
        this.lease = lease;
    }

    CutoverBuilder getBuilder(long undo, long firstOpenUndo, UndoOptions options) {
        if (builder == null) {
            builder = new CutoverBuilder(undo, firstOpenUndo, replayer, options.maxInlineChangeCount());
        }
        return builder;
    }

    boolean isStaging() {
        return builder != null && builder.isStaging();
    }

    boolean ownsStage(StoredMailbox mailbox) {
        return builder != null && builder.ownsStage(mailbox);
    }

    /** Call it if the builder's only part will not be logged. */
    void discardBuilder() {
        builder = null;
    }

    @Override
    public void close() {
        lease.close();
    }
}
