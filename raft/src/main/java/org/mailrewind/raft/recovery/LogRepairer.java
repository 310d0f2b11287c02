package org.mailrewind.raft.recovery;

import java.io.IOException;
import java.time.Duration;
import org.mailrewind.raft.wal.WriteAheadLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs a failed log after a delay that doubles with each attempt, so a failing disk seldom returns to service. */
public final class LogRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(LogRepairer.class);
    private static final Duration MIN_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_DELAY = Duration.ofSeconds(30);
    /** After this long without a failure, the next one counts as the first. */
    private static final Duration STABLE_DURATION = Duration.ofMinutes(10);

    private final WriteAheadLog log;
    private long delayNanos = MIN_DELAY.toNanos();
    private long lastAttemptNanos = System.nanoTime();
    private long waitStartNanos = lastAttemptNanos;

    public LogRepairer(WriteAheadLog log) {
        this.log = log;
    }

    /** Blocks. Call it periodically, from one thread. */
    public void repairIfDue() {
        long nowNanos = System.nanoTime();
        if (!log.hasFailed()) {
            waitStartNanos = nowNanos;
            if (nowNanos - lastAttemptNanos > STABLE_DURATION.toNanos()) {
                delayNanos = MIN_DELAY.toNanos();
            }
        } else if (nowNanos - waitStartNanos >= delayNanos) {
            waitStartNanos = nowNanos;
            lastAttemptNanos = nowNanos;
            delayNanos = Math.min(2 * delayNanos, MAX_DELAY.toNanos());
            try {
                log.repairTail();
                LOG.warn("The write-ahead log is usable again after a failed write or sync; check the disk");
            } catch (IOException | RuntimeException e) {
                LOG.error("The write-ahead log is still unusable: {}", e.toString());
            }
        }
    }
}
