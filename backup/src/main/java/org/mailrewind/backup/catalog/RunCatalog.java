package org.mailrewind.backup.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.fence.Epochs;

/**
 * The runs of one group, as the store had them at one time.
 *
 * @param runs the highest readable version of each run that has not expired, without its expired checkpoints; oldest first
 * @param versions all that were listed, in order
 * @param firstKeptId the highest {@code first_kept_id} of any run
 */
public record RunCatalog(List<Run> runs, List<RunVersion> versions, String firstKeptId) {
    private static final int MAX_LISTING_COUNT = 3;

    static RunCatalog readCatalog(GroupBackup backup) {
        for (int listingCount = 1; ; listingCount++) {
            List<RunVersion> versions = backup.listRunVersions();
            TreeMap<String, Run> runsById = new TreeMap<>();
            Set<String> upgradeRunIds = new HashSet<>();
            boolean isOutdated = false;
            for (RunVersion version : versions.reversed()) {
                // A leader of release 0.4.0 may have written version zero in a later term than an upgrade version's.
                if (!runsById.containsKey(version.runId())
                        || (version.sequence() == 0 && upgradeRunIds.contains(version.runId()))) {
                    try {
                        Optional<Run> run = backup.findRun(version);
                        run.ifPresent(found -> runsById.merge(
                                version.runId(), found, BinaryOperator.maxBy(Comparator.comparingLong(Run::getTerm))));
                        if (run.isPresent() && version.isUpgradeVersion()) {
                            upgradeRunIds.add(version.runId());
                        }
                        isOutdated |= run.isEmpty();
                    } catch (BackupException.DamagedException _) {
                        // The previous version stands in. A verification names this one.
                    }
                }
            }
            if (!isOutdated || listingCount == MAX_LISTING_COUNT) {
                String firstKeptId = runsById.values().stream()
                        .map(Run::getFirstKeptId)
                        .max(String::compareTo)
                        .orElse("");
                return new RunCatalog(new ArrayList<>(runsById.values()), versions, "").expireBefore(firstKeptId);
            }
        }
    }

    /** Returns the catalog without what sorts before the manifest {@code id}. */
    public RunCatalog expireBefore(String id) {
        String keptId = Collections.max(List.of(id, firstKeptId));
        return new RunCatalog(
                runs.stream()
                        .filter(run -> !isRunExpired(run.getId(), keptId))
                        .map(run -> dropExpiredCheckpoints(run, keptId))
                        .toList(),
                versions,
                keptId);
    }

    /** Returns the catalog with {@code is_incomplete} also in the checkpoints whose manifest id matches {@code isMissing}. */
    RunCatalog markIncomplete(Predicate<String> isMissing) {
        List<Run> marked = new ArrayList<>();
        for (Run run : runs) {
            Run.Builder builder = run.toBuilder();
            builder.getCheckpointsBuilderList().stream()
                    .filter(checkpoint -> isMissing.test(GroupBackup.getManifestId(run, checkpoint.build())))
                    .forEach(checkpoint -> checkpoint.setIsIncomplete(true));
            marked.add(builder.build());
        }
        return new RunCatalog(marked, versions, firstKeptId);
    }

    /** Returns {@code run} without the checkpoints before {@code keptId}. */
    public static Run dropExpiredCheckpoints(Run run, String keptId) {
        return run.toBuilder()
                .clearCheckpoints()
                .addAllCheckpoints(run.getCheckpointsList().stream()
                        .filter(checkpoint ->
                                GroupBackup.getManifestId(run, checkpoint).compareTo(keptId) >= 0)
                        .toList())
                .build();
    }

    public boolean isRunExpired(String runId) {
        return isRunExpired(runId, firstKeptId);
    }

    private static boolean isRunExpired(String runId, String keptId) {
        return runId.compareTo(keptId) < 0 && !keptId.startsWith(runId);
    }

    public boolean isManifestExpired(String manifestId) {
        return manifestId.compareTo(firstKeptId) < 0;
    }

    /** Returns the runs without those that a history has begun after a forced recovery had discarded it. */
    public List<Run> listValidRuns() {
        return runs.stream()
                .filter(run -> runs.stream().noneMatch(other -> isDiscardedBy(run, other)))
                .toList();
    }

    /** A cluster that was restored from disks of an earlier epoch differs: {@code recovered} has ended before it began {@code run}. */
    private static boolean isDiscardedBy(Run run, Run recovered) {
        return recovered.getId().compareTo(run.getId()) < 0
                && Epochs.countRecoveries(recovered.getTerm()) > Epochs.countRecoveries(run.getTerm())
                && run.getCheckpointsCount() > 0
                && recovered.getRetentionClockMs() > run.getCheckpoints(0).getRetentionClockMs();
    }

    /** Returns the restorable ranges of each run, without the instants that need a known hole of its log. */
    List<TimeRange> listRestorableRanges() {
        Map<String, Long> intactEnds = new HashMap<>();
        runs.forEach(run -> intactEnds.putAll(run.getIntactEndMsByRunIdMap()));
        Map<String, Long> checkpointEnds = runs.stream()
                .max(Comparator.comparingLong(Run::getTerm).thenComparing(Run::getId))
                .map(Run::getIntactEndMsByManifestIdMap)
                .orElse(Map.of());
        return listValidRuns().stream()
                .map(run -> run.toBuilder()
                        .setCompleteMs(
                                Math.min(run.getCompleteMs(), intactEnds.getOrDefault(run.getId(), Long.MAX_VALUE)))
                        .build())
                .flatMap(run -> TimeRange.listRestorable(run, checkpointEnds).stream())
                .toList();
    }

    /** Returns the manifests that the runs name. */
    public List<String> listManifestIds() {
        return runs.stream()
                .flatMap(run ->
                        run.getCheckpointsList().stream().map(checkpoint -> GroupBackup.getManifestId(run, checkpoint)))
                .toList();
    }

    /**
     * Returns the runs that have an unexpired manifest but no readable version, in order.
     *
     * @param manifestIds must have been listed before the catalog was read
     */
    public List<String> listLostRunIds(List<String> manifestIds) {
        Set<String> runIds = runs.stream().map(Run::getId).collect(Collectors.toSet());
        return manifestIds.stream()
                .filter(id -> !isManifestExpired(id))
                .map(GroupBackup::getRunId)
                .filter(id -> !runIds.contains(id))
                .distinct()
                .toList();
    }

    public List<RunVersion> listVersions(String runId) {
        return versions.stream()
                .filter(version -> version.runId().equals(runId))
                .toList();
    }
}
