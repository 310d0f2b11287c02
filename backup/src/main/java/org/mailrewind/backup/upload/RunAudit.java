package org.mailrewind.backup.upload;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.DamageMarkers;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.LogCoverage;
import org.mailrewind.backup.catalog.RunCatalog;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a run with the store's listings, so that later instants do not depend on a missing object. */
final class RunAudit {
    private static final Logger LOG = LoggerFactory.getLogger(RunAudit.class);
    private static final int MAX_READ_BATCH_COUNT = 16;

    private RunAudit() {}

    /**
     * Marks the checkpoints that lack an object, unmarks those whose objects have returned, and abandons a run whose latest instant
     * lacks an intact log batch. Of the earlier checkpoints, only the manifests are checked, unless a block is damaged.
     *
     * @param blockSelector receives the listed blocks, and returns those to read
     * @return the number of listed objects
     */
    static int auditRun(LeaderTerm leader, OpenRun open, Function<Set<String>, List<String>> blockSelector) {
        GroupBackup backup = leader.backup();
        long auditedIndex = open.advanceAuditedIndex();
        Run run = open.getRun();
        if (run.getCheckpointsCount() == 0) {
            return 0;
        }
        List<String> manifestIds = backup.listManifestIds();
        Set<String> listedBlockIds = backup.listBlockIds();
        DamageMarkers markers = backup.listDamageMarkers();
        Set<String> damagedIds = new HashSet<>(markers.blockIds());
        damagedIds.addAll(BlockScrub.markDamagedBlocks(leader, blockSelector.apply(listedBlockIds).stream()));
        Set<String> blockIds = BlockScrub.excludeBlocks(listedBlockIds, damagedIds);
        Map<String, Boolean> isIncompleteById = new HashMap<>();
        CheckpointSummary start = run.getCheckpointsList().getLast();
        boolean hasLaterComplete = false;
        for (CheckpointSummary checkpoint : run.getCheckpointsList().reversed()) {
            String id = GroupBackup.getManifestId(run, checkpoint);
            boolean isComplete = (hasLaterComplete && !checkpoint.getIsIncomplete() && damagedIds.isEmpty())
                    ? manifestIds.contains(id) || backup.findManifest(id).isPresent()
                    : isCheckpointComplete(backup, id, blockIds);
            if (isComplete && !hasLaterComplete) {
                hasLaterComplete = true;
                start = checkpoint;
            }
            isIncompleteById.put(id, !isComplete);
        }
        open.updateRun(builder -> {
            for (CheckpointSummary.Builder checkpoint : builder.getCheckpointsBuilderList()) {
                checkpoint.setIsIncomplete(
                        isIncompleteById.getOrDefault(GroupBackup.getManifestId(run, checkpoint.build()), false));
            }
            return builder;
        });
        Set<LogRange> ranges = listIntactRanges(backup, run, start.getIndex(), markers);
        // A marked batch is not merely listed with a delay, so it counts even if it follows auditedIndex.
        long lastIndex = markers.getRanges(run.getId()).stream()
                .filter(range -> range.firstIndex() <= run.getLastIndex())
                .mapToLong(range -> Math.min(range.lastIndex(), run.getLastIndex()))
                .reduce(auditedIndex, Math::max);
        List<LogRange> needed = LogCoverage.selectRanges(ranges, start.getIndex(), lastIndex);
        if (!ranges.containsAll(needed)) {
            LOG.warn(
                    "backup.url lacks intact log batches of {}, so a new run begins; `backup verify` names them",
                    backup.groupId());
            open.abandonRunAt(Math.max(
                    start.getTimeMs(),
                    findCompleteMs(
                            backup,
                            run,
                            needed.stream().takeWhile(ranges::contains).toList())));
        }
        return listedBlockIds.size() + ranges.size();
    }

    /** Unmarks the log batches that have returned, and records the intact end of each checkpoint whose log has a marked hole. */
    static void recordIntactEnds(GroupBackup backup, OpenRun open, DamageMarkers earlierMarkers) {
        Map<String, Long> endsByManifestId = new HashMap<>();
        if (!earlierMarkers.rangesByRunId().isEmpty()) {
            // One batch that is still damaged keeps the gap, so a few reads per check suffice.
            earlierMarkers
                    .rangesByRunId()
                    .forEach((runId, ranges) -> ranges.stream()
                            .limit(MAX_READ_BATCH_COUNT)
                            .forEach(range -> backup.unmarkIfIntact(runId, range)));
            DamageMarkers markers = backup.listDamageMarkers();
            for (Run run : backup.readCatalog().runs()) {
                if (!markers.getRanges(run.getId()).isEmpty()) {
                    endsByManifestId.putAll(findIntactEnds(backup, run, markers));
                }
            }
        }
        open.updateRun(run -> run.clearIntactEndMsByManifestId().putAllIntactEndMsByManifestId(endsByManifestId));
    }

    private static Map<String, Long> findIntactEnds(GroupBackup backup, Run run, DamageMarkers markers) {
        long startIndex = LogCoverage.getStartIndex(run);
        Set<LogRange> intact = listIntactRanges(backup, run, startIndex, markers);
        List<LogRange> selected = LogCoverage.selectRanges(intact, startIndex, run.getLastIndex());
        // A hole without a marker may consist of batches that the store lists with a delay.
        Predicate<LogRange> isMarkedHole = range -> !intact.contains(range)
                && markers.getRanges(run.getId()).stream()
                        .anyMatch(marked ->
                                marked.firstIndex() <= range.lastIndex() && range.firstIndex() <= marked.lastIndex());
        Map<String, Long> endsByManifestId = new HashMap<>();
        for (CheckpointSummary checkpoint : run.getCheckpointsList()) {
            List<LogRange> needed = selected.stream()
                    .filter(range -> range.lastIndex() > checkpoint.getIndex())
                    .toList();
            if (needed.stream().anyMatch(isMarkedHole)) {
                endsByManifestId.put(
                        GroupBackup.getManifestId(run, checkpoint),
                        findCompleteMs(
                                backup,
                                run,
                                needed.stream().takeWhile(intact::contains).toList()));
            }
        }
        return endsByManifestId;
    }

    /** Drops the recorded end of an earlier run whose missing log batches have returned. */
    static void reopenIntactRuns(GroupBackup backup, OpenRun open) {
        Set<String> runIds = open.getRun().getIntactEndMsByRunIdMap().keySet();
        if (runIds.isEmpty()) {
            return;
        }
        RunCatalog catalog = backup.readCatalog();
        DamageMarkers markers = backup.listDamageMarkers();
        for (String runId : runIds) {
            boolean isObsolete = catalog.isRunExpired(runId)
                    || catalog.runs().stream()
                            .anyMatch(run -> run.getId().equals(runId) && hasIntactLog(backup, run, markers));
            if (isObsolete) {
                open.updateRun(run -> run.removeIntactEndMsByRunId(runId));
            }
        }
    }

    private static boolean hasIntactLog(GroupBackup backup, Run run, DamageMarkers markers) {
        long startIndex = LogCoverage.getStartIndex(run);
        Set<LogRange> ranges = listIntactRanges(backup, run, startIndex, markers);
        return ranges.containsAll(LogCoverage.selectRanges(ranges, startIndex, run.getLastIndex()));
    }

    private static Set<LogRange> listIntactRanges(GroupBackup backup, Run run, long startIndex, DamageMarkers markers) {
        return backup.listLogRanges(run.getId(), startIndex)
                .filter(range -> !markers.getRanges(run.getId()).contains(range))
                .collect(Collectors.toSet());
    }

    /** Returns the latest instant that {@code ranges} are known to cover, or zero. */
    private static long findCompleteMs(GroupBackup backup, Run run, List<LogRange> ranges) {
        try {
            return ranges.reversed().stream()
                    .limit(MAX_READ_BATCH_COUNT)
                    .mapToLong(range -> backup.readLogBatch(run.getId(), range).getCompleteMs())
                    .filter(timeMs -> timeMs > 0)
                    .findFirst()
                    .orElse(0);
        } catch (BackupException.DamagedException _) {
            return 0;
        }
    }

    static boolean isCheckpointComplete(GroupBackup backup, String manifestId, Set<String> blockIds) {
        return backup.findManifest(manifestId)
                .filter(manifest -> backup.hasBlocks(manifest, blockIds))
                .isPresent();
    }
}
