package org.mailrewind.shard.maintenance;

import java.time.Duration;
import java.util.Collection;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the time for which deleted mail stays in the table and blob files of a node's replicas, by rewriting them one
 * at a time (journal/design/erasure.md). One thread uses an instance.
 */
public final class Eraser {
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    /** The average rate. It also bounds the replaced files that checkpoints keep on disk until the next one. */
    static final long BYTES_PER_SECOND = 16 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);

    private final Collection<? extends ShardAccess> replicas;
    private final Duration erasureInterval;

    /** Takes a live view of the node's {@code replicas}. */
    public Eraser(Collection<? extends ShardAccess> replicas, Duration erasureInterval) {
        this.replicas = replicas;
        this.erasureInterval = erasureInterval;
    }

    /** Blocks until every replica that is due is rewritten, or the thread is interrupted. */
    public void eraseDueReplicas() {
        for (ShardAccess replica : replicas) {
            try {
                long rewrittenBytes = replica.getDatabase().eraseDeletedRows(erasureInterval);
                Thread.sleep(Duration.ofSeconds(rewrittenBytes).dividedBy(BYTES_PER_SECOND));
            } catch (StorageException e) {
                LOG.warn("The erasure of shard {} will be attempted again: {}", replica.getShard(), e.getMessage());
                replica.reportIfCorrupt(e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return;
            }
        }
    }
}
