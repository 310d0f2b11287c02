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
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.TextSummary;
import org.mailrewind.shard.filter.FilterEvaluator;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.undo.pacing.BackgroundThreads;
import org.mailrewind.sieve.SieveScript;
import org.mailrewind.store.SegmentBuilder;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.TextIndexBuilder;
import org.mailrewind.store.kv.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the replay segments and text indexes of a node's replicas up to date, on low-priority threads. */
public final class ReplaySegmentUpdater implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final long MAX_TEXT_INDEX_BYTES = 4L << 30;
    private static final int MIN_VERB_COUNT = 512;

    /** With less free space than this, a node keeps no segments. */
    private static final long RESERVED_BYTES = 2L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(ReplaySegmentUpdater.class);

    /** Returns whether a further file is due. */
    private interface Update {
        boolean updateFiles(ShardView view, long shareBytes) throws IOException;
    }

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
        boolean isSegmentDue = tryUpdate(replica, ReplaySegmentUpdater::updateSegments);
        boolean isIndexDue =
                tryUpdate(replica, (view, shareBytes) -> updateTextIndex(view, shareBytes, replica.isLeading()));
        if ((isSegmentDue || isIndexDue) && !executor.isShutdown()) {
            executor.execute(() -> runUpdate(replica));
        } else {
            busyReplicas.remove(replica);
        }
    }

    private static boolean updateSegments(ShardView view, long shareBytes) throws IOException {
        return SegmentBuilder.updateSegments(view, MIN_VERB_COUNT, shareBytes);
    }

    /** Building on followers too would triple the cost of each email. They only delete the files of their last term. */
    private static boolean updateTextIndex(ShardView view, long shareBytes, boolean isLeading) throws IOException {
        return TextIndexBuilder.updateIndex(
                view,
                () -> isLeading ? findSummaryFactory(view) : null,
                Math.min(shareBytes / 3, MAX_TEXT_INDEX_BYTES));
    }

    private boolean tryUpdate(ShardAccess replica, Update update) {
        // All segments together take at most three quarters of the space that nothing else needs.
        long shareBytes = 3 * (directory.toFile().getUsableSpace() - RESERVED_BYTES) / Math.max(1, replicas.size());
        try (ShardView view = replica.openBulkView()) {
            return update.updateFiles(view, shareBytes);
        } catch (IOException | RuntimeException e) {
            boolean isClosed =
                    e instanceof StorageException failure && failure.getKind() == StorageException.Kind.CLOSED;
            if (!isClosed && !executor.isShutdown()) {
                LOG.warn("A derived file of shard {} will be attempted again: {}", replica.getShard(), e.toString());
                replica.reportIfCorrupt(e);
            }
            return false;
        }
    }

    /** Returns null if the active filter has no test that a text index could answer. */
    private static TextSummary.@Nullable Factory findSummaryFactory(ShardView view) {
        SieveScript filter = FilterEvaluator.compile(view.getFilterSource(view.getFilterVersion()));
        return filter.hasTextQuery() ? filter.createSummaryFactory() : null;
    }

    /** A running update fails as soon as its replica closes, which waits for it. */
    @Override
    public void close() {
        executor.shutdownNow();
    }
}
