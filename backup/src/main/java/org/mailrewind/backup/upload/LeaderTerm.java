package org.mailrewind.backup.upload;

import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.RaftGroup;

/** One term in which this node leads {@code group}, and writes its {@code backup}. */
record LeaderTerm(
        RaftGroup<?, ?> group, long term, GroupBackup backup, UploadOptions options, RetentionClock retentionClock) {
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
