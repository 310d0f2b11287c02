package org.mailrewind.backup.upload;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.RunVersion;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;

/** The run that a leader extends. Any thread may change it in memory, and the log's thread stores it. */
final class OpenRun {
    private record StoredVersion(RunVersion version, Run run) {}

    private final LeaderTerm leader;
    private final long startIndex;
    private final boolean isNew;
    private final String inheritedManifestId;
    private final NavigableSet<RunVersion> versions;
    private Run run;
    private long auditedIndex;
    private volatile @Nullable StoredVersion stored;
    private volatile boolean isAbandoned;
    private volatile @Nullable Long intactEndMs;

    /**
     * @param versions those of {@code run} that the store has
     * @param inheritedManifestId the latest checkpoint of any run, or empty
     */
    OpenRun(LeaderTerm leader, Run run, Collection<RunVersion> versions, String inheritedManifestId) {
        this.leader = leader;
        this.run = run;
        this.versions = new ConcurrentSkipListSet<>(versions);
        this.inheritedManifestId = inheritedManifestId;
        startIndex = run.getLastIndex();
        auditedIndex = startIndex;
        isNew = versions.isEmpty();
    }

    synchronized Run getRun() {
        return run;
    }

    synchronized Run updateRun(UnaryOperator<Run.Builder> change) {
        run = change.apply(run.toBuilder()).build();
        return run;
    }

    /** Returns the run's last index at the previous call, or at its resumption. A store may list the later batches with a delay. */
    synchronized long advanceAuditedIndex() {
        long previous = auditedIndex;
        auditedIndex = run.getLastIndex();
        return previous;
    }

    /** Returns the lowest index that the next checkpoint may have. */
    long getMinCheckpointIndex() {
        List<CheckpointSummary> checkpoints = getRun().getCheckpointsList();
        return checkpoints.isEmpty() ? startIndex : checkpoints.getLast().getIndex();
    }

    /** Returns the latest checkpoint's manifest, which cannot expire before the next one is finished, or else an empty string. */
    String getLatestManifestId() {
        Run current = getRun();
        return current.getCheckpointsCount() == 0
                ? inheritedManifestId
                : GroupBackup.getManifestId(
                        current, current.getCheckpointsList().getLast());
    }

    /** Returns the latest time of the run's log and checkpoints. */
    long getLatestTimeMs() {
        Run current = getRun();
        return current.getCheckpointsList().stream()
                .mapToLong(CheckpointSummary::getTimeMs)
                .reduce(current.getCompleteMs(), Math::max);
    }

    /** Makes the leader begin a new run. */
    void abandonRun() {
        isAbandoned = true;
    }

    /** Makes the leader begin a new run, because the instants after {@code endMs} need a missing log batch. */
    void abandonRunAt(long endMs) {
        intactEndMs = endMs;
        abandonRun();
    }

    /** Returns the value of {@code intact_end_ms_by_run_id} for the next run. */
    Map<String, Long> getIntactEnds() {
        Long endMs = intactEndMs;
        if (endMs != null) {
            return Map.of(getRun().getId(), endMs);
        }
        return lacksFirstVersion() ? getRun().getIntactEndMsByRunIdMap() : Map.of();
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    boolean lacksFirstVersion() {
        return isNew && stored == null;
    }

    /** Returns what this leader has last stored. */
    Optional<Run> findStoredRun() {
        return Optional.ofNullable(stored).map(StoredVersion::run);
    }

    /** Returns whether the store lacks the last write, because it was emptied, unmounted or mounted again. */
    boolean isLastWriteLost() {
        StoredVersion last = stored;
        try {
            return last != null && !leader.backup().findRun(last.version()).equals(Optional.of(last.run()));
        } catch (BackupException.DamagedException _) {
            return false; // The next version replaces it.
        }
    }

    /** Writes the run as its next version. A write that has failed may still take effect, so its name is not used again. */
    void storeRun() {
        Run updated = updateRun(builder -> builder.setTerm(leader.term())
                .setRetentionClockMs(leader.retentionClock().readTimeMs()));
        RunVersion version = new RunVersion(
                updated.getId(),
                leader.term(),
                leader.lastSequence()
                        .accumulateAndGet(
                                versions.isEmpty() ? 0 : versions.last().sequence(),
                                (own, listed) -> Math.max(own, listed) + 1),
                !leader.options().isUpgradeFinished());
        leader.checkLeading();
        leader.backup().putRun(version, updated);
        versions.add(version);
        if (version.isUpgradeVersion()) {
            leader.backup().putRun(RunVersion.createVersionZero(updated.getId()), updated);
        }
        stored = new StoredVersion(version, updated);
    }

    void deleteObsoleteVersions() {
        StoredVersion last = stored;
        for (RunVersion version : List.copyOf(versions)) {
            if (last != null && version.isObsoletedBy(last.version())) {
                // After a failure, the pruner finds it.
                versions.remove(version);
                leader.backup().deleteRun(version);
            }
        }
    }
}
