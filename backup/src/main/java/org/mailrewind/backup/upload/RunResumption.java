package org.mailrewind.backup.upload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.RunCatalog;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.raft.fence.Epochs;

/** Finds out where a leader continues the backup. */
final class RunResumption {
    private RunResumption() {}

    /** Returns the run that was written last. It is {@linkplain OpenRun#isAbandoned abandoned} if there is none to continue. */
    static OpenRun resumeRun(LeaderTerm leader) {
        GroupBackup backup = leader.backup();
        List<String> manifestIds = backup.listManifestIds();
        RunCatalog catalog = backup.readCatalog();
        // A deposed leader's clock has run on, so the highest value would expire its successors' checkpoints early.
        catalog.runs().stream()
                .max(Comparator.comparingLong(Run::getTerm).thenComparingLong(Run::getRetentionClockMs))
                .ifPresent(run -> leader.retentionClock().resumeAt(run.getRetentionClockMs()));
        List<Run> runs = catalog.runs().stream()
                .map(run -> adoptCheckpoints(backup, catalog, run, manifestIds))
                .toList();
        // A deposed leader can begin a run that sorts after its successor's.
        Optional<Run> latest = runs.stream()
                .filter(run -> run.getTerm() <= leader.term())
                .max(Comparator.comparingLong(Run::getTerm).thenComparing(Run::getId));
        Run resumed = latest.orElse(Run.getDefaultInstance()).toBuilder()
                .setFirstKeptId(catalog.firstKeptId())
                .setFinishedGeneration(
                        runs.stream().mapToLong(Run::getFinishedGeneration).reduce(0, Math::max))
                .build();
        OpenRun open = new OpenRun(
                leader,
                resumed,
                catalog.listVersions(resumed.getId()),
                catalog.listManifestIds().stream().max(String::compareTo).orElse(""));
        boolean hasLaterRun =
                catalog.listLostRunIds(manifestIds).stream().anyMatch(id -> id.compareTo(resumed.getId()) > 0)
                        || catalog.listManifestIds().stream()
                                .anyMatch(id -> GroupBackup.getRunId(id).compareTo(resumed.getId()) > 0);
        // A forced recovery or a resume may have replaced entries of the run.
        if (latest.isEmpty()
                || hasLaterRun
                || Epochs.isGapBetween(resumed.getTerm(), leader.term())
                || resumed.getLastIndex() > leader.group().getStatus().lastLogIndex()) {
            open.abandonRun();
        } else {
            RunAudit.auditRun(leader, open, _ -> List.of());
        }
        return open;
    }

    /**
     * The previous leader's last version can reach the store after this listing, and then counts until this leader writes one. Every
     * checkpoint that it adds is listed, because that leader confirmed its leadership after it had written the manifest.
     */
    private static Run adoptCheckpoints(GroupBackup backup, RunCatalog catalog, Run run, List<String> manifestIds) {
        List<String> namedIds = catalog.listManifestIds();
        List<CheckpointSummary> checkpoints = new ArrayList<>(run.getCheckpointsList());
        manifestIds.stream()
                .filter(id -> id.startsWith(run.getId()) && !catalog.isManifestExpired(id) && !namedIds.contains(id))
                .flatMap(id -> backup.findManifest(id).stream())
                .map(Manifest::getSummary)
                // The unnamed blocks of a finished generation may have been deleted.
                .filter(summary -> summary.getGeneration() > run.getFinishedGeneration())
                .forEach(checkpoints::add);
        checkpoints.sort(Comparator.comparing(checkpoint -> GroupBackup.getManifestId(run, checkpoint)));
        return run.toBuilder()
                .clearCheckpoints()
                .addAllCheckpoints(checkpoints)
                .setFinishedGeneration(checkpoints.stream()
                        .mapToLong(CheckpointSummary::getGeneration)
                        .reduce(run.getFinishedGeneration(), Math::max))
                .build();
    }
}
