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
    /** The inner key is the entry's epoch. */
    private final Map<String, Map<Long, LogPosition>> entriesByGroup = new ConcurrentHashMap<>();

    public void addEntry(String groupId, LogPosition entry) {
        entriesByGroup
                .computeIfAbsent(groupId, _ -> new ConcurrentHashMap<>())
                .merge(Epochs.getEpoch(entry.term()), entry, LogPosition::max);
    }

    /**
     * Forgets the entries of all terms but {@code leaderTerm}. Call it while the group has a leader. If that lacks an entry of another
     * term, a restore has gone unnoticed, and waiting no longer helps.
     */
    public void clearEntries(String groupId, long leaderTerm) {
        Map<Long, LogPosition> entries = entriesByGroup.get(groupId);
        if (entries != null) {
            entries.values().removeIf(entry -> entry.term() != leaderTerm);
        }
    }

    /** Returns {@link LogPosition#EMPTY} unless the entry is of the history of {@code lastEntry}, which a forced recovery ends. */
    public LogPosition getEntry(String groupId, LogPosition lastEntry) {
        return lastEntry.index() == 0
                ? LogPosition.EMPTY
                : entriesByGroup
                        .getOrDefault(groupId, Map.of())
                        .getOrDefault(Epochs.getEpoch(lastEntry.term()), LogPosition.EMPTY);
    }

    /**
     * Returns whether an entry is of another epoch than {@code term}, with at least as many forced recoveries. An entry with fewer may
     * only be outdated.
     */
    public boolean hasLaterRecovery(String groupId, long term) {
        return entriesByGroup.getOrDefault(groupId, Map.of()).values().stream()
                .anyMatch(entry -> !Epochs.isSameEpoch(entry.term(), term)
                        && Epochs.countRecoveries(entry.term()) >= Epochs.countRecoveries(term));
    }

    /** A log that lacks a committed entry can win an election only after a voter has forgotten that entry. */
    public boolean allowsCandidate(String groupId, LogPosition lastEntry) {
        return lastEntry.isAtLeast(getEntry(groupId, lastEntry));
    }

    /** Describes for an operator why {@code fence} stays, if no replica that has reported to it has the witnessed {@code entry}. */
    public static Optional<String> findObstacle(LogPosition entry, RecoveryFence fence, ReplicaReport own) {
        return fence.lifted()
                        || Stream.concat(Stream.of(own), fence.reports().values().stream())
                                .anyMatch(report -> report.lastEntry().isAtLeast(entry))
                ? Optional.empty()
                : Optional.of(
                        "the backup or a front-end has seen acknowledged writes that no running replica has, so disks"
                                + " were restored from copies, have lost data or have missed a forced recovery; start a node with its"
                                + " original disk, or see `backup restore` and `cluster force-recover`");
    }
}
