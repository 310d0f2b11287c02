package org.mailrewind.backup.upload;

import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.mailrewind.backup.proto.ClusterDescriptor;
import org.mailrewind.model.FeatureLevel;

/**
 * What the uploaders of one node share.
 *
 * @param clock the cluster's time
 * @param blockExecutor runs the concurrent reads and writes of blocks
 */
record UploadOptions(
        Duration retention,
        InstantSource clock,
        LongSupplier monotonicMs,
        Supplier<ClusterDescriptor> cluster,
        Executor blockExecutor) {
    private static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofDays(1);
    private static final Duration MAX_SCRUB_PERIOD = Duration.ofDays(15);

    /** A checkpoint's blocks are read before the retention lets the previous checkpoint expire. */
    long getScrubPeriodMs() {
        return Math.min(MAX_SCRUB_PERIOD.toMillis(), retention.toMillis() / 2);
    }

    long getCheckpointIntervalMs() {
        return Math.min(MAX_CHECKPOINT_INTERVAL.toMillis(), retention.toMillis() / 2);
    }

    /** Until then, a node of release 0.4.0 may lead next. It knows only the names of format 1, and reuses any block that it lists. */
    boolean isUpgradeFinished() {
        return cluster.get().getFeatureLevel() >= FeatureLevel.RELEASE_0_5.getNumber();
    }
}
