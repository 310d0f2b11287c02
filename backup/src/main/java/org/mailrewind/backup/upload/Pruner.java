package org.mailrewind.backup.upload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.proto.Run;

/**
 * Deletes the objects of one group that no instant from a cutoff on needs. A run drops its references before their objects go.
 *
 * @param confirmLeadership throws unless this node leads the group, since another leader may need what looks unused here
 */
record Pruner(GroupBackup backup, Runnable confirmLeadership) {
    private static final int DELETION_BATCH_SIZE = 16;

    /** Keeps the newest checkpoint at or before {@code cutoffMs} of the {@link RetentionClock}, and all later ones. */
    static Run dropExpiredCheckpoints(Run run, long cutoffMs) {
        Run.Builder result = run.toBuilder();
        while (result.getCheckpointsCount() > 1
                && result.getCheckpoints(1).getRetentionClockMs() <= cutoffMs
                && result.getCheckpoints(1).getTimeMs() <= run.getCompleteMs()) {
            result.removeCheckpoints(0);
        }
        return result.build();
    }

    /** {@code current} must be restorable and stored, and no checkpoint of the group may be uploading. */
    void deleteExpiredObjects(Run current, long cutoffMs) {
        Set<String> manifestIds = new HashSet<>();
        List<Run> runs = backup.listRuns().stream()
                .map(run -> run.getId().equals(current.getId()) ? current : expireRun(run, cutoffMs))
                .toList();
        if (!runs.contains(current)) {
            return;
        }
        runs.forEach(run -> run.getCheckpointsList()
                .forEach(checkpoint -> manifestIds.add(GroupBackup.getManifestId(run, checkpoint))));
        Set<String> unusedBlockIds = new HashSet<>(backup.listBlockIds());
        for (String id : manifestIds) {
            backup.readManifest(id)
                    .getFilesList()
                    .forEach(file -> file.getBlockIdsList().forEach(unusedBlockIds::remove));
        }
        // The manifests of a missing run are what shows that it is missing, so they stay until they expire.
        deleteObjects(
                backup.listManifestIds().stream()
                        .filter(id -> !manifestIds.contains(id))
                        .filter(id -> runs.stream().anyMatch(run -> id.startsWith(run.getId()))
                                || id.substring(id.lastIndexOf('-') + 1).compareTo(GroupBackup.formatNumber(cutoffMs))
                                        < 0),
                backup::deleteManifest);
        deleteObjects(unusedBlockIds.stream(), backup::deleteBlock);
        for (Run run : runs) {
            long lastUnusedIndex = run.getCheckpointsCount() == 0
                    ? Long.MAX_VALUE
                    : run.getCheckpoints(0).getIndex();
            deleteObjects(
                    backup.listLogRanges(run, 0).takeWhile(range -> range.lastIndex() <= lastUnusedIndex),
                    range -> backup.deleteLogBatch(run, range));
            if (run.getCheckpointsCount() == 0) {
                backup.deleteRun(run);
            }
        }
    }

    private Run expireRun(Run run, long cutoffMs) {
        Run kept = TimeRange.findRestorable(run).isPresent() && run.getRetentionClockMs() >= cutoffMs
                ? dropExpiredCheckpoints(run, cutoffMs)
                : run.toBuilder().clearCheckpoints().build();
        if (!kept.equals(run)) {
            confirmLeadership.run();
            backup.putRun(kept);
        }
        return kept;
    }

    private <T> void deleteObjects(Stream<T> objects, Consumer<T> deleter) {
        objects.gather(Gatherers.windowFixed(DELETION_BATCH_SIZE)).forEach(batch -> {
            confirmLeadership.run();
            batch.forEach(deleter);
        });
    }
}
