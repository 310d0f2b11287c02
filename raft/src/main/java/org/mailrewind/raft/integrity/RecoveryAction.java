package org.mailrewind.raft.integrity;

/** What a failed replica needs before it starts again, from the mildest to the most drastic. */
public enum RecoveryAction {
    /** Nothing: the log could not be written, for example for lack of space. */
    RESTART,
    /** The log is read, and cut at its first damaged entry once a peer has proven a current copy. */
    REPAIR_LOG,
    /** The state machine is rebuilt from the local checkpoint and log or, if those are damaged too, from a peer. */
    RESET_STATE,
    /** All data is discarded once a peer has proven a current copy. */
    REBUILD_FROM_PEERS,
    /** The replica may hold acknowledged entries that the group lacks. It keeps them, and waits for an operator. */
    KEEP_CONFLICTING_HISTORY,
    /** An operator has agreed to discard a conflicting history. */
    ADOPT_NEW_HISTORY,
    /** The replica keeps its data and does not start again in this process. */
    HALT;

    /** Takes the replica out of service at once; never blocks. */
    @FunctionalInterface
    public interface Trigger {
        void fail(RecoveryAction action, Throwable cause);
    }
}
