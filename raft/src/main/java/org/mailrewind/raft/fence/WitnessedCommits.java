package org.mailrewind.raft.fence;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * By group, a committed entry that something outside the replicas has recorded. It shows a restore of which no replica has evidence.
 * Thread-safe.
 */
public final class WitnessedCommits {
    private final Map<String, LogPosition> entriesByGroup = new ConcurrentHashMap<>();

    public void putEntry(String groupId, LogPosition entry) {
        entriesByGroup.put(groupId, entry);
    }

    /** Returns {@link LogPosition#EMPTY} unless the entry is of the history of {@code lastEntry}, which a forced recovery ends. */
    public LogPosition getEntry(String groupId, LogPosition lastEntry) {
        LogPosition entry = entriesByGroup.getOrDefault(groupId, LogPosition.EMPTY);
        return lastEntry.index() > 0 && Epochs.isSameEpoch(entry.term(), lastEntry.term()) ? entry : LogPosition.EMPTY;
    }

    /** Describes for an operator why {@code fence} stays, if no replica that has reported to it has the group's entry. */
    public Optional<String> findObstacle(String groupId, RecoveryFence fence, ReplicaReport own) {
        LogPosition entry = getEntry(groupId, own.lastEntry());
        return fence.lifted()
                        || Stream.concat(Stream.of(own), fence.reports().values().stream())
                                .anyMatch(report -> report.lastEntry().isAtLeast(entry))
                ? Optional.empty()
                : Optional.of(
                        "the backup has acknowledged writes that no running replica has, so disks were restored from"
                                + " copies or have lost data; start a node with its original disk, or see `backup restore` and"
                                + " `cluster force-recover`");
    }
}
