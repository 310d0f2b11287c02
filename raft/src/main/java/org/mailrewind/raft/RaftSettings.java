package org.mailrewind.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The settings of a {@link RaftNode}.
 *
 * @param directory holds the write-ahead log and the checkpoints; on the same file system as the state machines' data
 * @param electionTimeout how long a follower waits for a silent leader before it campaigns; a leader whose port is
 *     closed is replaced sooner
 * @param demotionTimeout how long a voter may be silent before the leader demotes it to a learner
 * @param logBytes the size of the write-ahead log that all groups share; checkpoints keep it there
 * @param diskReserveBytes the free space below which proposals fail with {@code DISK_FULL}
 * @param transferBytesPerSecond the limit on this node's checkpoint transfers, all groups together
 * @param checkpointInterval the longest time between checkpoints, and for which a log segment is written
 */
public record RaftSettings(
        Path directory,
        Duration electionTimeout,
        Duration demotionTimeout,
        long logBytes,
        long diskReserveBytes,
        long transferBytesPerSecond,
        Duration checkpointInterval) {

    /** The multiple of {@code logBytes} that a leader keeps for a follower that is behind its checkpoint. */
    public static final int LAGGING_LOG_FACTOR = 4;

    private static final Duration MIN_DEMOTION_TIMEOUT = Duration.ofSeconds(10);

    /** Returns the size of one file of the write-ahead log, which is the unit in which its space is reused. */
    public int getSegmentBytes() {
        return Math.clamp(logBytes / 32, 64 << 10, 32 << 20);
    }

    /** Returns the production {@code demotionTimeout}: 20 election timeouts, and at least 10 s. */
    public static Duration computeDemotionTimeout(Duration electionTimeout) {
        return Collections.max(List.of(MIN_DEMOTION_TIMEOUT, electionTimeout.multipliedBy(20)));
    }

    /** Returns the production defaults. */
    public static RaftSettings defaults(Path directory) {
        return new RaftSettings(
                directory,
                Duration.ofMillis(800),
                MIN_DEMOTION_TIMEOUT,
                1L << 30,
                512L << 20,
                200L << 20,
                Duration.ofHours(1));
    }
}
