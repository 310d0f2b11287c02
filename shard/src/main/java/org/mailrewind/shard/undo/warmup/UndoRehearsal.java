package org.mailrewind.shard.undo.warmup;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.mailrewind.shard.undo.worker.RehearsedUndo;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardReader.StoredFilter;
import org.mailrewind.store.ShardView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rehearses undos on the node's own history and filters, without writing. Real mail takes branches that {@link
 * UndoWarmUp}'s does not, and each would make the JVM discard compiled code during the first real undo
 * (journal/design/undo-rehearsal.md). One thread runs it periodically. Do not interrupt that thread, which reads shared files.
 */
public final class UndoRehearsal implements Runnable {
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(UndoRehearsal.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Duration CPU_TIME = Duration.ofSeconds(8);

    /** Bounds the work on one view. */
    private static final Duration SLICE_CPU_TIME = Duration.ofMillis(400);

    private static final Duration MIN_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(30);

    /** Keeps or discards a few more emails, so that a repair edits the active filter. */
    private static final String APPENDED_RULES = """

            if header :contains "Message-ID" "17" { keep; }
            elsif header :contains "Message-ID" "23" { discard; }
            """;

    /** Rescues what the active filter has withheld, and moves other mail to Junk. */
    private static final String REWRITTEN_FILTER = """
            require "fileinto";
            if anyof (header :contains "Message-ID" "17", address :domain :matches "From" "*1.*") { fileinto "Junk"; }
            """;

    private final Supplier<List<ShardContext>> replicas;
    private final BooleanSupplier isAllowed;
    private volatile boolean isClosed;
    private long rehearsedFilterVersion = -1;
    private long lastRunNanos = System.nanoTime() - MAX_INTERVAL.toNanos();

    /** Doubles with each run, because the history that a new filter shapes accumulates only after its activation. */
    private long intervalNanos;

    /** @param isAllowed ends a running rehearsal by returning false */
    public UndoRehearsal(Supplier<List<ShardContext>> replicas, BooleanSupplier isAllowed) {
        this.replicas = replicas;
        this.isAllowed = isAllowed;
    }

    /** Makes the present run, and any later one, return within milliseconds. */
    public void stopRuns() {
        isClosed = true;
    }

    @Override
    public void run() {
        long idleNanos = System.nanoTime() - lastRunNanos;
        List<ShardContext> shards = replicas.get();
        if (isStopped() || idleNanos < MIN_INTERVAL.toNanos() || shards.isEmpty()) {
            return;
        }
        try {
            long filterVersion;
            try (ShardView view = shards.getFirst().openView()) {
                filterVersion = view.getFilterVersion();
            }
            if (filterVersion != rehearsedFilterVersion || idleNanos >= intervalNanos) {
                intervalNanos = Math.min(
                        2 * (filterVersion == rehearsedFilterVersion ? intervalNanos : MIN_INTERVAL.toNanos()),
                        MAX_INTERVAL.toNanos());
                rehearsedFilterVersion = filterVersion;
                lastRunNanos = System.nanoTime();
                long changeCount = runSlices(shards, CPU_TIME);
                LOG.info(
                        "Rehearsed undos with {} unwritten changes in {} ms",
                        changeCount,
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastRunNanos));
            }
        } catch (RuntimeException e) {
            LOG.debug("A rehearsal failed, as it does when a replica stops", e);
        }
    }

    /** Returns the number of changes in the discarded cutovers. Each filter gets at least one slice. */
    public long runSlices(List<ShardContext> shards, Duration cpuTime) {
        long endCpuNanos = THREADS.getCurrentThreadCpuTime() + cpuTime.toNanos();
        long changeCount = 0;
        do {
            ShardContext shard = shards.get(ThreadLocalRandom.current().nextInt(shards.size()));
            for (String source : listRepairSources(shard)) {
                changeCount += runSlice(shard, source);
            }
        } while (THREADS.getCurrentThreadCpuTime() < endCpuNanos && !isStopped());
        return changeCount;
    }

    /** Most real repairs resemble the previous filter. */
    private static List<String> listRepairSources(ShardContext shard) {
        List<String> sources = new ArrayList<>(List.of(REWRITTEN_FILTER));
        try (ShardView view = shard.openView()) {
            sources.add(view.getFilterSource(view.getFilterVersion()) + APPENDED_RULES);
            List<StoredFilter> filters = view.listFiltersAfter(0, 2);
            if (filters.size() == 2) {
                sources.add(filters.getFirst().source());
            }
        }
        return sources;
    }

    private long runSlice(ShardContext shard, String source) {
        long endNanos = THREADS.getCurrentThreadCpuTime() + SLICE_CPU_TIME.toNanos();
        try (ShardView view = shard.openView()) {
            return new RehearsedUndo(
                            shard, view, source, () -> isStopped() || THREADS.getCurrentThreadCpuTime() > endNanos)
                    .buildCutovers(ThreadLocalRandom.current().nextDouble())
                    .getChanges();
        }
    }

    private boolean isStopped() {
        return isClosed || !isAllowed.getAsBoolean();
    }
}
