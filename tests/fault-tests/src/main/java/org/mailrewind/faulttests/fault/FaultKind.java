package org.mailrewind.faulttests.fault;

/** A failure, or an operator's action, that the cluster must tolerate. */
public enum FaultKind {
    KILL(true),
    /** SIGTERM and a start on the build under test. */
    RESTART(true),
    /** Restarts every node in turn on the build under test, each after SIGTERM or SIGKILL. */
    ROLLING_UPGRADE(false),
    /** SIGSTOP, then SIGCONT. */
    FREEZE(true),
    /** The target exchanges no packets with any other node. */
    ISOLATE(true),
    /** The target receives no packets from other nodes. */
    DROP_INBOUND(true),
    /** Other nodes receive no packets from the target. */
    DROP_OUTBOUND(true),
    /** The target and one front-end are cut off from the other nodes, so a deposed leader still has clients. */
    SPLIT(false),
    /** The target and one other storage node cannot reach each other, but both reach the rest. */
    CUT_LINK(false),
    /** The target's wall clock jumps by up to an hour in either direction, and later jumps back. */
    CLOCK_SKEW(true),
    POWER_LOSS(true),
    EMPTY_DISK(false),
    /** The target restarts from an earlier copy of its data. */
    OLD_DISK(false),
    /** As {@link #OLD_DISK}, after which the target can reach only a peer that missed the same writes. */
    OLD_DISK_WITH_STALE_PEER(false),
    FULL_DISK(true),
    CORRUPT_FILE(false),
    /**
     * Bytes of every body segment are inverted while the target runs. It is restarted later, and the fault lasts until
     * its scrub has read and repaired every row.
     */
    DAMAGED_BODIES(false),
    /** Every replay segment of every running storage node is deleted, truncated or corrupted. */
    DAMAGED_REPLAY_SEGMENTS(false),
    /** SIGKILL for every node. */
    CLUSTER_CRASH(false),
    CLUSTER_POWER_LOSS(false),
    /** Adds a storage node or, if one was added before, drains and removes one. */
    CHANGE_MEMBERSHIP(false),
    /** As {@link #CHANGE_MEMBERSHIP}, with a power loss of the target while replicas move. */
    INTERRUPTED_MEMBERSHIP_CHANGE(false),
    /** As {@link #EMPTY_DISK}, with a power loss of any storage node while the target catches up. */
    INTERRUPTED_RECOVERY(false),
    /** Ten short freezes and partitions of random storage nodes, with no time to recover between them. */
    FLAPPING(false),
    /** As {@link #CLOCK_SKEW}, by 30 days, which is more than the retention window. */
    LARGE_CLOCK_SKEW(false),
    /** Every read of the target's present table, blob, body segment and replay segment files fails with EIO. */
    READ_ERRORS(false),
    /** No sync of the target returns. */
    HUNG_DISK(false),
    /** Each sync of the target takes up to a second. */
    SLOW_DISK(false),
    /** The target is stopped for a third of the time, in pauses of 50 ms, for long enough to lose its leaderships. */
    SLOW_NODE(true),
    /** One peer is down until it is demoted. It returns while the target is damaged, and another peer damaged or empty. */
    DAMAGE_WITH_DEMOTION(false),
    /** As {@link #CLUSTER_POWER_LOSS}, but the target stays down and the operator runs {@code cluster resume}. */
    POWER_LOSS_WITH_DEAD_NODE(false),
    /** Overlapping freezes, partitions, power losses and disk faults on two or three storage nodes. */
    CONCURRENT_FAULTS(false),
    /** As {@link #CHANGE_MEMBERSHIP}, with a power loss of all storage nodes while replicas move. */
    CLUSTER_POWER_LOSS_DURING_MOVE(false),
    /** The target restarts from a copy that was made before a {@link #CHANGE_MEMBERSHIP}. */
    OLD_DISK_ACROSS_MOVE(false),
    /** The target's body segments are damaged while it runs. Then two peers get empty disks, one after the other. */
    DAMAGE_BEFORE_REPLACEMENTS(false),
    /** One peer misses writes, the other loses the end of its log, and {@code cluster resume} runs without the target. */
    DAMAGED_LOG_TAIL_WITH_RESUME(false),
    /** The target's free space falls below its reserve, but not to zero. */
    LOW_DISK(false),
    /** All storage nodes crash, the target's disk is lost, and the operator runs {@code cluster resume}. */
    LOST_DISK_WITH_RESUME(false),
    /** The same with {@code cluster force-recover}, which may raise each UIDVALIDITY but must lose no write. */
    FORCED_RECOVERY(false),
    /** No front-end can reach the target, which the other storage nodes still reach. */
    CUT_FRONTEND_LINKS(false),
    /** Other nodes receive none of the target's packets above 1,400 bytes, so only its heartbeats pass. */
    DROP_LARGE_PACKETS(false),
    /** Other storage nodes receive nothing on the connections that the target opens. Their own connections work. */
    DROP_OUTBOUND_CONNECTIONS(false),
    /** One storage node after another is stopped for about an election timeout or two. */
    OVERLOAD(false);

    private final boolean applicableToFrontend;

    FaultKind(boolean applicableToFrontend) {
        this.applicableToFrontend = applicableToFrontend;
    }

    /** Returns whether the target must be known, and prepared, before the fault's phase starts. */
    public boolean needsPreparation() {
        return this == OLD_DISK || this == OLD_DISK_WITH_STALE_PEER || this == CLOCK_SKEW || this == LARGE_CLOCK_SKEW;
    }

    public boolean isApplicableToFrontend() {
        return applicableToFrontend;
    }
}
