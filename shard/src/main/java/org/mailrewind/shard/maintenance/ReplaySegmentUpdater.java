package org.mailrewind.shard.maintenance;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the replay segments of a node's replicas up to date, on low-priority threads. */
public final class ReplaySegmentUpdater implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final int MIN_VERB_COUNT = 512;

    /** With less free space than this, a node keeps no segments. */
    private static final long RESERVED_BYTES = 2L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(ReplaySegmentUpdater.class);

    private final Collection<? extends ShardAccess> replicas;
    private final Path directory;
    private final Set<ShardAccess> busyReplicas = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            BackgroundThreads.createFactory("replay-segments-"));

    /** Takes a live view of the node's {@code replicas}, whose files are in {@code directory}. */
    public ReplaySegmentUpdater(
            Collection<? extends ShardAccess> replicas, Path directory, BackgroundDeferral deferral) {
        this.replicas = replicas;
        this.directory = directory;
        executor.scheduleWithFixedDelay(
                deferral.wrapTask(this::scheduleUpdates),
                INTERVAL.toMillis(),
                INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    private void scheduleUpdates() {
        for (ShardAccess replica : replicas) {
            if (busyReplicas.add(replica)) {
                executor.execute(() -> runUpdate(replica));
            }
        }
    }

    /** A replica that needs several segments takes turns with the others. */
    private void runUpdate(ShardAccess replica) {
        if (updateSegments(replica) && !executor.isShutdown()) {
            executor.execute(() -> runUpdate(replica));
        } else {
            busyReplicas.remove(replica);
        }
    }

    private boolean updateSegments(ShardAccess replica) {
        // All segments together take at most three quarters of the space that nothing else needs.
        long shareBytes = 3 * (directory.toFile().getUsableSpace() - RESERVED_BYTES) / Math.max(1, replicas.size());
        try (ShardView view = replica.openBulkView()) {
            return SegmentBuilder.updateSegments(view, MIN_VERB_COUNT, shareBytes);
        } catch (IOException | RuntimeException e) {
            boolean isClosed =
                    e instanceof StorageException failure && failure.getKind() == StorageException.Kind.CLOSED;
            if (!isClosed && !executor.isShutdown()) {
                LOG.warn("A replay segment of shard {} will be attempted again: {}", replica.getShard(), e.toString());
                replica.reportIfCorrupt(e);
            }
            return false;
        }
    }

    /** A running update fails as soon as its replica closes, which waits for it. */
    @Override
    public void close() {
        executor.shutdownNow();
    }
}
