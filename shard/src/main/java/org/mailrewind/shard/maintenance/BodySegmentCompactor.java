package org.mailrewind.shard.maintenance;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.store.ShardView;
import org.mailrewind.store.body.BodySegment;
import org.mailrewind.store.body.CompactionPolicy;

/**
 * Plans and paces a leader's compaction of segment files. The log carries each step, so that all replicas move the same
 * values. One thread at a time uses an instance.
 */
final class BodySegmentCompactor {
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);

    /** For all shards that a node leads. With three replicas, each node then rewrites three times as much. */
    private static final long ERASURE_BYTES_PER_SECOND = Eraser.BYTES_PER_SECOND / 3;

    /** For one shard, while its garbage exceeds the limit. */
    private static final long RECLAIM_BYTES_PER_SECOND = 4 << 20;

    /** Steps may start this early, which lets several follow each other between two ticks of the maintenance. */
    private static final Duration MAX_BURST = Duration.ofMillis(250);

    private final NodeResources resources;
    private final LongSupplier spareBytes;
    private long nextStepNanos = System.nanoTime();
    private volatile boolean erasureBlocked;

    /** @param spareBytes see {@link org.mailrewind.raft.RaftGroup#getSpareDiskBytes} */
    BodySegmentCompactor(NodeResources resources, LongSupplier spareBytes) {
        this.spareBytes = spareBytes;
        this.resources = resources;
    }

    /** Returns whether the last plan left out an erasure for lack of disk space. Any thread may call this. */
    boolean isErasureBlocked() {
        return erasureBlocked;
    }

    /** Returns the next step, or null if none is due. */
    Command.@Nullable Builder planNextCommand(ShardView view) {
        long nowNanos = System.nanoTime();
        if (nextStepNanos - nowNanos > MAX_BURST.toNanos()) {
            return null;
        }
        long freeBytes = resources.options.dataDirectory().toFile().getUsableSpace();
        CompactionPolicy policy = CompactionPolicy.createAboveLimit(
                view.listBodySegments(), freeBytes, freeBytes - Math.min(freeBytes, spareBytes.getAsLong()));
        erasureBlocked = policy.isErasureBlocked(view.getTimeMs(), resources.options.getErasureInterval());
        BodySegment expired = policy.findSegmentToErase(view.getTimeMs(), resources.options.getErasureInterval());
        if (expired != null && resources.nextErasureNanos.get() - nowNanos <= MAX_BURST.toNanos()) {
            long stepBytes = view.prefetchCompactionStep(expired);
            resources.nextErasureNanos.updateAndGet(
                    dueNanos -> addTransferTime(dueNanos, stepBytes, ERASURE_BYTES_PER_SECOND));
            return Command.newBuilder().setCompactSegment(expired.number());
        }
        BodySegment sparse = policy.findSegmentToReclaim();
        if (sparse != null) {
            nextStepNanos =
                    addTransferTime(nextStepNanos, view.prefetchCompactionStep(sparse), RECLAIM_BYTES_PER_SECOND);
            return Command.newBuilder().setCompactSegment(sparse.number());
        }
        if (expired == null) {
            nextStepNanos = nowNanos + IDLE_INTERVAL.toNanos();
        }
        return null;
    }

    private static long addTransferTime(long dueNanos, long byteCount, long bytesPerSecond) {
        long nowNanos = System.nanoTime();
        return nowNanos + Math.max(0, dueNanos - nowNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    }
}
