package org.mailrewind.shard.maintenance;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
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

    /** Segments leave at least this much space free. */
    private static final long RESERVED_BYTES = 2L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(ReplaySegmentUpdater.class);

    /** Returns whether a further file is due. */
    private interface Update {
        boolean updateFiles(ShardView view) throws IOException;
    }

    private record Coverage(long sizeBytes, long missingVerbCount) {}

    private final Map<ShardAccess, Coverage> coverageByReplica = new ConcurrentHashMap<>();
    private final Collection<? extends ShardAccess> replicas;
    private final Path directory;
    private final BackgroundDeferral deferral;
    private final Set<ShardAccess> busyReplicas = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
            BackgroundThreads.createFactory("replay-segments-"));

    /** Takes a live view of the node's {@code replicas}, whose files are in {@code directory}. */
    public ReplaySegmentUpdater(
            Collection<? extends ShardAccess> replicas,
            Path directory,
            BackgroundDeferral deferral,
            MeterRegistry registry) {
        this.replicas = replicas;
        this.directory = directory;
        this.deferral = deferral;
        registry.gauge("mailrewind.replay.segments.bytes", this, updater -> updater.sumCoverage(Coverage::sizeBytes));
        registry.gauge(
                "mailrewind.replay.segments.missing.verbs",
                this,
                updater -> updater.sumCoverage(Coverage::missingVerbCount));
        executor.scheduleWithFixedDelay(
                deferral.wrapTask(this::scheduleUpdates),
                INTERVAL.toMillis(),
                INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    private long sumCoverage(ToLongFunction<Coverage> getValue) {
        return coverageByReplica.values().stream().mapToLong(getValue).sum();
    }

    /**
     * Returns the size to which a replica's segments may grow, or must shrink. A node's segments take at most seven eighths of
     * the space that nothing else needs, and only a replica with more than an equal share gives up any.
     */
    static long computeMaxSizeBytes(
            long usableBytes, long nodeSegmentBytes, long replicaSegmentBytes, int replicaCount) {
        long nodeLimitBytes = (usableBytes + nodeSegmentBytes - RESERVED_BYTES) / 8 * 7;
        return Math.max(nodeLimitBytes / replicaCount, replicaSegmentBytes + nodeLimitBytes - nodeSegmentBytes);
    }

    private void scheduleUpdates() {
        coverageByReplica.keySet().removeIf(replica -> !replicas.contains(replica));
        for (ShardAccess replica : replicas) {
            if (busyReplicas.add(replica)) {
                executor.execute(() -> runUpdate(replica));
            }
        }
    }

    /** A replica that needs several segments takes turns with the others. */
    private void runUpdate(ShardAccess replica) {
        if (deferral.isActive()) {
            busyReplicas.remove(replica);
            return;
        }
        boolean isSegmentDue = tryUpdate(replica, view -> updateSegments(view, replica));
        boolean isIndexDue = tryUpdate(replica, view -> updateTextIndex(view, replica.isLeading()));
        if ((isSegmentDue || isIndexDue) && !executor.isShutdown()) {
            executor.execute(() -> runUpdate(replica));
        } else {
            busyReplicas.remove(replica);
        }
    }

    private boolean updateSegments(ShardView view, ShardAccess replica) throws IOException {
        recordCoverage(view, replica);
        long maxSizeBytes = computeMaxSizeBytes(
                directory.toFile().getUsableSpace(),
                sumCoverage(Coverage::sizeBytes),
                view.getReplaySegmentBytes(),
                Math.max(1, replicas.size()));
        boolean isDue = SegmentBuilder.updateSegments(view, MIN_VERB_COUNT, maxSizeBytes);
        recordCoverage(view, replica);
        return isDue;
    }

    private void recordCoverage(ShardView view, ShardAccess replica) {
        coverageByReplica.put(replica, new Coverage(view.getReplaySegmentBytes(), view.countVerbsWithoutSegment()));
    }

    /** Building on followers too would triple the cost of each email. They only delete the files of their last term. */
    private boolean updateTextIndex(ShardView view, boolean isLeading) throws IOException {
        long shareBytes = (directory.toFile().getUsableSpace() - RESERVED_BYTES) / Math.max(1, replicas.size());
        return TextIndexBuilder.updateIndex(
                view, () -> isLeading ? findSummaryFactory(view) : null, Math.min(shareBytes, MAX_TEXT_INDEX_BYTES));
    }

    private boolean tryUpdate(ShardAccess replica, Update update) {
        try (ShardView view = replica.openBulkView()) {
            return update.updateFiles(view);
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
