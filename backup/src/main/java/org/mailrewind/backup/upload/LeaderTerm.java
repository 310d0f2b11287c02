package org.mailrewind.backup.upload;

import java.util.concurrent.atomic.AtomicLong;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.RaftGroup;

/**
 * One term in which this node leads {@code group}, and writes its {@code backup}.
 *
 * @param lastSequence the highest of the versions that it has tried to write, which the store may lack now and have later
 */
record LeaderTerm(
        RaftGroup<?, ?> group,
        long term,
        GroupBackup backup,
        UploadOptions options,
        RetentionClock retentionClock,
        AtomicLong lastSequence) {
    boolean isLeading() {
        return group.isLeader() && group.getTerm() == term;
    }

    /** On return, every later leader will see what the store had before the call. */
    void confirmLeadership() {
        group.readBarrier().join();
        checkLeading();
    }

    /** Only saves work: the node can be deposed at any time after it. */
    void checkLeading() {
        if (!isLeading()) {
            throw new BackupException("this node no longer leads " + backup.groupId());
        }
    }

    long readTimeMs() {
        return options.clock().millis();
    }

    long readMonotonicMs() {
        return options.monotonicMs().getAsLong();
    }
}
