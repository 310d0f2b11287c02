package org.mailrewind.raft.jraft;

/** What a failed replica needs before it starts again, from the mildest to the most drastic. */
enum RecoveryAction {
    /** Nothing: the log could not be written, for example for lack of space. */
    RESTART,
    /** The state machine is rebuilt from the local checkpoint and log. */
    RESET_STATE,
    /** The checkpoint is unusable too, so everything comes from a peer. */
    REBUILD_FROM_PEERS,
    /** The group was force-recovered without this replica, whose history may therefore have diverged. */
    ADOPT_NEW_HISTORY;

    /** Takes the replica out of service at once; never blocks. */
    @FunctionalInterface
    interface Trigger {
        void fail(RecoveryAction action, Throwable cause);
    }
}
