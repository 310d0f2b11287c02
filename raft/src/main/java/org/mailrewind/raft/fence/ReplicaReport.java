package org.mailrewind.raft.fence;

import java.util.List;
import org.mailrewind.rpc.NodeAddress;

/**
 * A replica's own state at some instant.
 *
 * @param lastEntry includes entries that are not yet synced, because a leader sends those too
 * @param voters those of its latest configuration, both sets during a joint change; empty if it knows none
 */
public record ReplicaReport(long term, LogPosition lastEntry, List<NodeAddress> voters) {}
