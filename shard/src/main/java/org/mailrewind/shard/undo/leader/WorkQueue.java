package org.mailrewind.shard.undo.leader;

import org.mailrewind.rpc.NodeAddress;

/** Says which workers may take a waiting mailbox. */
sealed interface WorkQueue {
    enum Local implements WorkQueue {
        /** For the leader's workers, first and one to a task, because these mailboxes could become the step's tail. */
        PRIORITY,
        /** For the leader's workers, and except in a commit for any follower. */
        COMMON
    }

    /** For the follower that keeps the mailbox's replay. */
    record Follower(NodeAddress address) implements WorkQueue {}
}
