package org.mailrewind.faulttests.fault;

/** How the node to damage is chosen. A storage node leads some shards and follows others. */
public enum FaultTarget {
    /** The leader of the busiest mailbox's shard. */
    SHARD_LEADER,
    /** A storage node that does not lead the busiest mailbox's shard. */
    FOLLOWER,
    COORDINATOR_LEADER,
    FRONTEND
}
