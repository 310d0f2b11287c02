package org.mailrewind.raft;

/** What keeps a group from depending on its leader's disk alone while a replica discards its history. */
public enum DiscardSafeguard {
    /** Another replica keeps its data meanwhile. */
    NONE,
    /** The replica erases nothing until another one has copied the leader. */
    AWAIT_SECOND_COPY,
    /** Unless the group has a second copy, the replica keeps a checkpoint of its state until it has caught up. */
    KEEP_BACKUP
}
