package org.mailrewind.raft.disk;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.DiskFullException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds one replica's apply thread until a write finds disk space, while reads of the applied state continue. */
public final class DiskFullRetrier {
    private static final Logger LOG = LoggerFactory.getLogger(DiskFullRetrier.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** A database that still refuses writes after a minute with free space is rebuilt. */
    private static final int MAX_ATTEMPTS_WITH_SPACE = 300;

    /** By then every replica has sampled its free space, so a shortage on all of them is known. */
    private static final int MIN_ATTEMPTS_DESPITE_SPACE = 15;

    private final String groupId;
    private final DiskMonitor disk;
    private final BooleanSupplier isInService;
    private volatile boolean waiting;
    private volatile boolean refusedDespiteSpace;

    public DiskFullRetrier(String groupId, DiskMonitor disk, BooleanSupplier isInService) {
        this.groupId = groupId;
        this.disk = disk;
        this.isInService = isInService;
    }

    public boolean isWaiting() {
        return waiting;
    }

    /** Returns whether the file system keeps refusing a write although it has free bytes, for lack of inodes or by a quota. */
    public boolean isRefusedDespiteSpace() {
        return refusedDespiteSpace;
    }

    /** See {@link org.mailrewind.raft.StateMachine#setWriteRetrier}. */
    public void runWrite(Runnable write) {
        try {
            write.run();
        } catch (DiskFullException e) {
            LOG.error("Group {} applies no entry until the disk has space: {}", groupId, e.getMessage());
            waiting = true;
            try {
                retryWrite(write, e);
            } finally {
                waiting = false;
                refusedDespiteSpace = false;
            }
        }
    }

    private void retryWrite(Runnable write, DiskFullException failure) {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPTS_WITH_SPACE; ) {
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            if (!isInService.getAsBoolean()) {
                throw failure;
            }
            try {
                write.run();
                return;
            } catch (DiskFullException _) {
                attemptCount = disk.isLow() ? 0 : attemptCount + 1;
                refusedDespiteSpace = attemptCount >= MIN_ATTEMPTS_DESPITE_SPACE;
            }
        }
        throw new IllegalStateException("writes keep failing although the disk has free space", failure);
    }
}
