package org.mailrewind.raft;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of a {@link RaftNode}.
 *
 * @param directory holds the write-ahead log and the checkpoints; on the same file system as the state machines' data
 * @param electionTimeout how long a follower waits for a silent leader before it campaigns; a leader whose port is
 *     closed is replaced sooner
 * @param demotionTimeout how long a voter may be silent before the leader demotes it to a learner
 * @param checkpointLogBytes the growth of one group's log that triggers a checkpoint
 * @param segmentBytes the size of one file of the write-ahead log
 * @param diskReserveBytes the free space below which proposals fail with {@code DISK_FULL}
 * @param transferBytesPerSecond the limit on this node's checkpoint transfers, all groups together
 */
public record RaftSettings(
        Path directory,
        Duration electionTimeout,
        Duration demotionTimeout,
        long checkpointLogBytes,
        int segmentBytes,
        long diskReserveBytes,
        long transferBytesPerSecond) {

    /** Returns the production defaults. */
    public static RaftSettings defaults(Path directory) {
        return new RaftSettings(
                directory, Duration.ofMillis(800), Duration.ofSeconds(10), 64L << 20, 32 << 20, 512L << 20, 200L << 20);
    }
}
