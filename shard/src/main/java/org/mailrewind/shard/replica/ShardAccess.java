package org.mailrewind.shard.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.shard.proto.Entry;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.database.Database;

/** How a service reads, proposes to and follows the leadership of this node's replica of a shard. */
public interface ShardAccess {
    static String getGroupId(int shard) {
        return "shard-" + shard;
    }

    int getShard();

    /** Leadership can begin while the group is starting, so a worker may wait here for a moment. */
    RaftGroup<Entry, List<Object>> getGroup();

    boolean isLeading();

    CompletableFuture<Void> readBarrier();

    /**
     * Runs a leader's {@code reader} on the calling thread, on a view of the local state.
     *
     * @throws RaftException with OUTCOME_UNKNOWN if the rows have been replaced since the last leadership
     */
    <T> T read(Function<ShardView, T> reader);

    /** Like {@link #read}, for a scan that must not displace the clients' blocks from the cache. */
    <T> T scan(Function<ShardView, T> reader);

    ShardView openBulkView();

    Database getDatabase();

    /** Repairs a damaged value in place, and otherwise rebuilds a corrupt replica. It does not block. */
    void reportIfCorrupt(Throwable failure);

    long getTimeMs();

    /** Returns, on the leader, a level that the shard will have reached when a command that is submitted now applies. */
    FeatureLevel getFeatureLevel();

    Proposer getProposer();
}
