package org.mailrewind.backup.upload;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.DamageMarkers;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.catalog.RunCatalog;
import org.mailrewind.backup.catalog.RunVersion;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;

/**
 * One pass that deletes the objects of a group that no instant of the retention needs. It deletes only what no later version or manifest
 * can need, so a deletion may take effect at any later time, and a checkpoint may be uploading.
 */
final class Pruner {
    private final LeaderTerm leader;
    private final OpenRun open;
    private final GroupBackup backup;
    private final long cutoffMs;

    Pruner(LeaderTerm leader, OpenRun open) {
        this.leader = leader;
        this.open = open;
        backup = leader.backup();
        cutoffMs = leader.retentionClock().readTimeMs()
                - leader.options().retention().toMillis();
    }

    /**
     * Returns false if objects remain until the next version of the run has announced their expiry.
     *
     * @param isUploadFailing whether to delete them without waiting for that version
     */
    boolean pruneStore(boolean isUploadFailing) {
        // In this order, each block of a finished generation that is ever named again is named by a listed manifest.
        long knownGeneration = open.getRun().getFinishedGeneration();
        RunCatalog stored = backup.readCatalog();
        Set<String> blockIds = backup.listBlockIds();
        List<String> manifestIds = backup.listManifestIds();
        List<String> logRunIds = backup.listLogRunIds();
        DamageMarkers markers = backup.listDamageMarkers();
        Set<String> damagedIds = markers.blockIds();
        leader.confirmLeadership();

        RunCatalog remaining =
                stored.expireBefore(findFirstKeptId(stored, BlockScrub.excludeBlocks(blockIds, damagedIds)));
        open.updateRun(run -> run.getFirstKeptId().compareTo(remaining.firstKeptId()) >= 0
                ? run
                : RunCatalog.dropExpiredCheckpoints(run.build(), remaining.firstKeptId()).toBuilder()
                        .setFirstKeptId(remaining.firstKeptId()));
        RunCatalog catalog = isUploadFailing ? remaining : stored;
        Predicate<String> isRunUnused = id -> catalog.isRunExpired(id) || isNeverResumed(catalog, id);
        Predicate<String> isManifestUnused =
                id -> catalog.isManifestExpired(id) || isRunUnused.test(GroupBackup.getRunId(id));

        long maxGeneration = Math.min(knownGeneration, getFirstKeptGeneration(catalog));
        // Without an announcement, only the missing manifests tell `backup status` of the expiry.
        manifestIds.stream().filter(isManifestUnused).forEach(backup::deleteManifest);
        ToLongFunction<String> getLastUnusedIndex =
                id -> isRunUnused.test(id) ? Long.MAX_VALUE : getLogStartIndex(catalog, id);
        logRunIds.forEach(id -> deleteLog(id, getLastUnusedIndex.applyAsLong(id)));
        markers.rangesByRunId()
                .forEach((id, ranges) -> ranges.stream()
                        .filter(range -> range.lastIndex() <= getLastUnusedIndex.applyAsLong(id))
                        .forEach(range -> backup.deleteDamageMarker(GroupBackup.formatLogBatchId(id, range))));
        deleteBlocks(
                catalog, manifestIds.stream().filter(isManifestUnused.negate()).toList(), blockIds, maxGeneration);
        BlockScrub.excludeBlocks(damagedIds, blockIds).forEach(backup::deleteDamageMarker);
        deleteVersions(catalog);
        return catalog.firstKeptId().equals(remaining.firstKeptId());
    }

    /** Returns the latest complete checkpoint before the cutoff. All that precedes it has expired, even if it is missing now. */
    private String findFirstKeptId(RunCatalog catalog, Set<String> intactBlockIds) {
        return catalog.listValidRuns().stream()
                .flatMap(run -> run.getCheckpointsList().stream()
                        .filter(checkpoint -> checkpoint.getRetentionClockMs() <= cutoffMs
                                && checkpoint.getTimeMs() <= run.getCompleteMs())
                        .map(checkpoint -> GroupBackup.getManifestId(run, checkpoint)))
                .filter(id -> id.compareTo(catalog.firstKeptId()) > 0)
                .sorted(Comparator.reverseOrder())
                .filter(id -> RunAudit.isCheckpointComplete(backup, id, intactBlockIds))
                .findFirst()
                .orElse("");
    }

    /** A later block that no manifest names may belong to a run that is missing with its manifests. Returns -1 if nothing has expired. */
    private static long getFirstKeptGeneration(RunCatalog catalog) {
        return catalog.runs().stream()
                .flatMap(run -> run.getCheckpointsList().stream()
                        .filter(checkpoint ->
                                GroupBackup.getManifestId(run, checkpoint).equals(catalog.firstKeptId())))
                .mapToLong(CheckpointSummary::getGeneration)
                .findFirst()
                .orElse(-1);
    }

    /** A deposed leader's run can sort after the one that continues, where {@code first_kept_id} never passes it. */
    private boolean isNeverResumed(RunCatalog catalog, String runId) {
        Optional<Run> own = open.findStoredRun();
        return own.isPresent()
                && runId.compareTo(own.get().getId()) > 0
                && findRun(catalog, runId)
                        .filter(run -> run.getCheckpointsCount() == 0
                                && run.getTerm() < leader.term()
                                && run.getRetentionClockMs() < cutoffMs)
                        .isPresent();
    }

    private static Optional<Run> findRun(RunCatalog catalog, String runId) {
        return catalog.runs().stream().filter(run -> run.getId().equals(runId)).findFirst();
    }

    private static long getLogStartIndex(RunCatalog catalog, String runId) {
        return findRun(catalog, runId).map(LogCoverage::getStartIndex).orElse(0L);
    }

    private void deleteLog(String runId, long lastUnusedIndex) {
        if (lastUnusedIndex > 0) {
            List<LogRange> ranges = backup.listLogRanges(runId, 0)
                    .filter(range -> range.lastIndex() <= lastUnusedIndex)
                    .toList();
            ranges.forEach(range -> backup.deleteLogBatch(runId, range));
        }
    }

    /** A manifest that is missing or damaged may return, and keeps every block that it could name. */
    private void deleteBlocks(
            RunCatalog catalog, List<String> listedManifestIds, Set<String> blockIds, long maxGeneration) {
        Map<String, Long> generationsByManifestId = new HashMap<>();
        listedManifestIds.forEach(id -> generationsByManifestId.put(id, Long.MAX_VALUE));
        for (Run run : catalog.runs()) {
            for (CheckpointSummary checkpoint : run.getCheckpointsList()) {
                // Release 0.4.0 records no generation, but may have reused later blocks during the upgrade.
                generationsByManifestId.put(
                        GroupBackup.getManifestId(run, checkpoint),
                        checkpoint.getGeneration() == 0 ? Long.MAX_VALUE : checkpoint.getGeneration());
            }
        }
        Set<String> unusedIds = new HashSet<>(blockIds);
        unusedIds.removeIf(id -> GroupBackup.getBlockGeneration(id) > maxGeneration);
        generationsByManifestId.forEach((manifestId, generation) -> {
            Optional<Manifest> manifest = backup.findManifest(manifestId);
            if (manifest.isPresent()) {
                GroupBackup.listBlockIds(manifest.get()).forEach(unusedIds::remove);
            } else {
                unusedIds.removeIf(id -> GroupBackup.getBlockGeneration(id) <= generation);
            }
        });
        unusedIds.forEach(backup::deleteBlock);
    }

    private void deleteVersions(RunCatalog catalog) {
        Map<String, RunVersion> latestByRunId = new HashMap<>();
        catalog.versions().forEach(version -> latestByRunId.put(version.runId(), version));
        // Upgrade versions are listed only while version zero exists.
        for (RunVersion version : catalog.versions().reversed()) {
            if (catalog.isRunExpired(version.runId())
                    || version.isObsoletedBy(latestByRunId.getOrDefault(version.runId(), version))) {
                backup.deleteRun(version);
            }
        }
    }
}
