package org.mailrewind.shard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import org.mailrewind.store.kv.ChecksumScan;
import org.mailrewind.store.kv.StorageException;

/**
 * Reads all data of a node's replicas at a fixed rate, so that corruption which no client would find, on a follower or
 * in old mail, is repaired while the other copies are intact. One thread at a time uses an instance.
 */
final class Scrubber {
    /** Leaves the disk to the replicas that catch up after a start. */
    static final Duration START_DELAY = Duration.ofSeconds(30);

    private static final Duration MIN_PASS_INTERVAL = Duration.ofHours(1);

    private final Collection<ShardReplica> replicas;
    private final long sliceBytes;
    private final Queue<ShardReplica> remainingReplicas = new ArrayDeque<>();
    private ChecksumScan scan = new ChecksumScan();
    private long nextPassNanos = System.nanoTime();

    /** Takes a live view of the node's {@code replicas}. */
    Scrubber(Collection<ShardReplica> replicas, long sliceBytes) {
        this.replicas = replicas;
        this.sliceBytes = sliceBytes;
    }

    void verifyNextSlice() {
        if (remainingReplicas.isEmpty() && System.nanoTime() - nextPassNanos >= 0) {
            nextPassNanos = System.nanoTime() + MIN_PASS_INTERVAL.toNanos();
            remainingReplicas.addAll(replicas);
        }
        ShardReplica replica = remainingReplicas.peek();
        if (replica != null && advance(replica)) {
            remainingReplicas.remove();
            scan = new ChecksumScan();
        }
    }

    private boolean advance(ShardReplica replica) {
        try {
            return scan.advance(replica.getDatabase(), sliceBytes);
        } catch (StorageException e) {
            replica.reportIfCorrupt(e);
            return true;
        }
    }
}
