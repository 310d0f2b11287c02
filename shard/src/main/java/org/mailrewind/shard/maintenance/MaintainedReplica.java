package org.mailrewind.shard.maintenance;

import org.mailrewind.shard.recovery.GapService;
import org.mailrewind.shard.replica.ShardAccess;

/** A replica with the services that background tasks use. */
public interface MaintainedReplica extends ShardAccess {
    ReplicaDigests getDigests();

    GapService getGapService();
}
