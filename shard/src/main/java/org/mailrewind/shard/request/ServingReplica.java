package org.mailrewind.shard.request;

import org.mailrewind.shard.filter.ActiveFilter;
import org.mailrewind.shard.recovery.GapService;
import org.mailrewind.shard.replica.ShardAccess;

/** A replica with the services that requests use. */
public interface ServingReplica extends ShardAccess {
    /** Returns the site filter for a delivery to the mailbox {@code address}. */
    ActiveFilter selectFilter(String address);

    Watches getWatches();

    GapService getGapService();
}
