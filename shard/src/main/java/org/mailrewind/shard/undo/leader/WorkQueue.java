package org.mailrewind.shard.undo.leader;

import org.mailrewind.rpc.NodeAddress;

/** Says which replica should take a waiting mailbox. See {@link TaskDispatcher} for when another one does. */
sealed interface WorkQueue {
    enum Local implements WorkQueue {
        /** Only for the leader's workers, first and one to a task, because these mailboxes could become the step's tail. */
        PRIORITY,
        /** The leader keeps the mailbox's replay. */
        CACHED,
        /** No replica is known to keep the mailbox's replay. */
        COMMON
    }

    /** The follower keeps the mailbox's replay. */
    record Follower(NodeAddress address) implements WorkQueue {}
}
