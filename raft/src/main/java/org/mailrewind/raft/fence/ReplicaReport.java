package org.mailrewind.raft.fence;

import java.util.List;
import java.util.Map;
import org.mailrewind.rpc.NodeAddress;

/**
 * A replica's own state at some instant.
 *
 * @param lastEntry includes entries that are not yet synced, because a leader sends those too
 * @param voters those of its latest configuration, both sets during a joint change; empty if it knows none
 * @param incomplete whether it has lost data or started empty, and has not caught up since
 * @param discardedEntry the last entry that it is known to have lost, or {@link LogPosition#EMPTY}
 * @param committedEntry a lower bound on the last command that it has applied, whether or not its log still holds that
 * @param startedEmpty whether it is {@code incomplete} and has no record of what it held before, also after a restore
 * @param hosts the nodes that may run a replica of the group, according to the placement that its node knows
 * @param unfenced whether its fence is lifted, except during a joint change from or to a sole voter
 * @param storedIndexes for each replica, a committed index that it is known to have synced
 */
public record ReplicaReport(
        long term,
        LogPosition lastEntry,
        List<NodeAddress> voters,
        boolean incomplete,
        LogPosition discardedEntry,
        LogPosition committedEntry,
        boolean startedEmpty,
        List<NodeAddress> hosts,
        boolean unfenced,
        Map<NodeAddress, Long> storedIndexes) {
    /** Describes a fenced replica that knows nothing of its peers' logs. */
    public ReplicaReport(
            long term,
            LogPosition lastEntry,
            List<NodeAddress> voters,
            boolean incomplete,
            LogPosition discardedEntry,
            LogPosition committedEntry,
            boolean startedEmpty,
            List<NodeAddress> hosts) {
        this(term, lastEntry, voters, incomplete, discardedEntry, committedEntry, startedEmpty, hosts, false, Map.of());
    }

    /** Describes a replica that knows of no loss. */
    public ReplicaReport(long term, LogPosition lastEntry, List<NodeAddress> voters) {
        this(term, lastEntry, voters, false, LogPosition.EMPTY, LogPosition.EMPTY, false, List.of());
    }

    /** Returns whether the replica holds all that it has acknowledged, unless its disk was restored from a copy. */
    public boolean isIntact() {
        return !incomplete && lastEntry.index() > 0;
    }

    /** Returns whether the replica is known to hold every committed entry that it has acknowledged. */
    boolean isUnfencedAndIntact() {
        return unfenced && isIntact();
    }

    /** Returns whether {@code reporter} has forgotten nothing and is one of two voters, so that every quorum includes it. */
    public boolean holdsAllCommittedEntries(NodeAddress reporter) {
        return isUnfencedAndIntact() && voters.size() == 2 && voters.contains(reporter);
    }
}
