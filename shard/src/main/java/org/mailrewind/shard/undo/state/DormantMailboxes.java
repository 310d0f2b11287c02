package org.mailrewind.shard.undo.state;

import org.mailrewind.shard.proto.UndoState;
import org.mailrewind.store.HistoryCursor;
import org.mailrewind.store.StoredMailbox;

/** Decides which mailboxes a commit treats as out of scope because they have no verb in the window. */
public final class DormantMailboxes {
    private DormantMailboxes() {}

    /**
     * Returns whether the mailbox has no verb from the replay's start to {@code commit_position}. Every view of the
     * commit, on any replica, gives the same answer. Later deliveries were filtered by the commit's active filter.
     */
    public static boolean isDormant(StoredMailbox mailbox, UndoState state, ShardPlan plan) {
        if (!state.hasCommitPosition() || plan.changesDormantMailboxes()) {
            return false;
        }
        if (mailbox.getVersion() <= state.getCommitPosition()) {
            return mailbox.getVersion() <= plan.getStartPosition();
        }
        try (HistoryCursor history = mailbox.getHistory().openOutlines(plan.getStartPosition())) {
            return !history.hasNext() || history.next().getPosition() > state.getCommitPosition();
        }
    }
}
