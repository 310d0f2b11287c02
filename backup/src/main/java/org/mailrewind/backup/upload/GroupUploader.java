package org.mailrewind.backup.upload;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.GroupBackup.DamageMarkers;
import org.mailrewind.backup.catalog.GroupBackup.LogRange;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.LogBatch;
import org.mailrewind.backup.proto.Pause;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.CommittedData.CheckpointLinks;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.wal.WalEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs up one group during one term of its leader. A store that is away until the log turns over leaves a gap, after which a new run
 * begins. {@link #uploadLog}, {@link #uploadCheckpointIfDue} and {@link #maintainStoreIfDue} each have their own thread.
 */
final class GroupUploader {
    private static final Logger LOG = LoggerFactory.getLogger(GroupUploader.class);
    private static final Duration GAP_WARNING_DURATION = Duration.ofHours(1);
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final long MAINTENANCE_INTERVAL_MS = Duration.ofSeconds(10).toMillis();

    /** The check lists the whole log of an earlier run. */
    private static final long GAP_CHECK_INTERVAL_MS = Duration.ofMinutes(5).toMillis();

    /** An audit waits one more interval for each page of its listings. */
    private static final int LISTING_PAGE_SIZE = 1000;

    private static final int PRUNING_COUNT_PER_CHECKPOINT = 4;

    /** Two leaders' times differ by less, so a larger step back is the correction of a wrong clock. */
    private static final long MAX_CLOCK_STEP_MS = 5_000;

    private static final long MIN_PAUSE_MS = 30_000;
    private static final int MAX_PAUSE_COUNT = 100;

    private final LeaderTerm leader;
    private final CommittedData data;
    private final GroupBackup backup;
    private volatile @Nullable OpenRun current;
    private volatile long restorableEndMs;
    private volatile boolean isUploadFailing;
    private volatile long gapWarningEndMs = Long.MIN_VALUE;

    private long nextCheckpointAttemptMs = Long.MIN_VALUE;
    private long nextMaintenanceMs = Long.MIN_VALUE;
    private long nextAuditMs = Long.MIN_VALUE;
    private long nextGapCheckMs = Long.MIN_VALUE;
    private long nextPruningMs = Long.MIN_VALUE;
    private Map<String, Set<LogRange>> auditedLogMarkers = Map.of();

    GroupUploader(RaftGroup<?, ?> group, GroupBackup backup, UploadOptions options) {
        restorableEndMs = options.clock().millis();
        leader = new LeaderTerm(
                group,
                group.getTerm(),
                backup,
                options,
                new RetentionClock(options.monotonicMs(), restorableEndMs),
                new AtomicLong());
        data = group.getCommittedData();
        this.backup = backup;
    }

    boolean isLeading() {
        return leader.isLeading();
    }

    /** Returns whether this is the uploader for the present term of {@code group}. */
    boolean belongsTo(RaftGroup<?, ?> group) {
        return leader.group().equals(group) && leader.term() == group.getTerm();
    }

    /** Returns the latest instant that can be restored or, while this leader knows none, when it began. */
    long getCompleteMs() {
        return restorableEndMs;
    }

    /** Describes a recent gap, or a checkpoint that lacks an intact object. */
    Optional<String> findWarning() {
        if (leader.readMonotonicMs() < gapWarningEndMs) {
            return Optional.of("the backup of " + backup.groupId() + " has a gap; `backup status` shows it");
        }
        return Optional.ofNullable(current)
                .filter(open ->
                        open.getRun().getCheckpointsList().stream().anyMatch(CheckpointSummary::getIsIncomplete))
                .map(_ -> "the backup lacks intact objects of a checkpoint of " + backup.groupId()
                        + "; `backup verify` names them");
    }

    /** Uploads the entries that are committed now, and stores the run. */
    void uploadLog() throws IOException {
        boolean hasFailed = true;
        try {
            uploadCommittedEntries();
            hasFailed = false;
        } finally {
            isUploadFailing = hasFailed;
        }
    }

    private void uploadCommittedEntries() throws IOException {
        OpenRun open = current;
        if (open == null) {
            open = RunResumption.resumeRun(leader);
        }
        long completeMs = leader.readTimeMs();
        leader.confirmLeadership();
        long committedIndex = leader.group().getStatus().committedIndex();
        long committedMs = leader.readTimeMs();
        if (open.isAbandoned() || open.getRun().getLastIndex() + 1 < data.getFirstIndex() || endsInFuture(open)) {
            open = createRun(open);
        }
        current = open;
        if (open.lacksFirstVersion()) {
            open.storeRun();
        } else if (open.getRun().getLastIndex() < committedIndex) {
            checkStoreUnchanged(open);
        }
        for (Run run = open.getRun(); run.getLastIndex() < committedIndex; ) {
            List<WalEntry> entries = data.readEntries(run.getLastIndex() + 1, committedIndex, MAX_BATCH_BYTES);
            if (entries.isEmpty()) {
                return;
            }
            LogBatch batch = createBatch(entries)
                    .setCommittedMs(Math.max(committedMs, run.getCompleteMs()))
                    .setCompleteMs(entries.getLast().index() == committedIndex ? completeMs : 0)
                    .build();
            leader.checkLeading();
            backup.putLogBatch(run.getId(), batch);
            run = open.updateRun(builder -> builder.setLastIndex(batch.getLastIndex())
                    .setLogBytes(builder.getLogBytes() + batch.getSerializedSize()));
        }
        checkStoreUnchanged(open);
        open.updateRun(builder -> extendRun(builder, completeMs));
        open.storeRun();
        open.findStoredRun().flatMap(TimeRange::findRestorable).ifPresent(range -> restorableEndMs = range.endMs());
    }

    private Run.Builder extendRun(Run.Builder run, long completeMs) {
        if (run.getCompleteMs() != 0 && completeMs - run.getCompleteMs() >= MIN_PAUSE_MS) {
            run.addPausesBuilder().setStartMs(run.getCompleteMs()).setEndMs(completeMs);
        }
        if (run.getPausesCount() > MAX_PAUSE_COUNT) {
            Pause shortest = Collections.min(
                    run.getPausesList(), Comparator.comparingLong(pause -> pause.getEndMs() - pause.getStartMs()));
            run.removePauses(run.getPausesList().indexOf(shortest));
        }
        if (backup.groupId().equals(GroupBackup.COORDINATOR_ID)) {
            run.setCluster(leader.options().cluster().get());
        }
        return run.setCompleteMs(Math.max(run.getCompleteMs(), completeMs));
    }

    /** Such a run cannot continue: a restore to any later instant would stop at its first entry with a future time. */
    private boolean endsInFuture(OpenRun open) {
        return open.getLatestTimeMs() > leader.readTimeMs() + MAX_CLOCK_STEP_MS;
    }

    private OpenRun createRun(OpenRun previous) throws IOException {
        // The store may be another one than that of `previous`.
        checkStoreUnchanged(previous);
        previous.abandonRun();
        Optional<CheckpointLinks> latest = data.linkLatestCheckpoint();
        if (latest.isEmpty()) {
            leader.group().writeCheckpoint().join();
        }
        try (CheckpointLinks links =
                latest.isPresent() ? latest.get() : data.linkLatestCheckpoint().orElseThrow()) {
            Run run = Run.newBuilder()
                    .setId(backup.createRunId(leader.readTimeMs()))
                    .setLastIndex(links.getIndex())
                    .setFinishedGeneration(previous.getRun().getFinishedGeneration())
                    .setScrubClockMs(previous.getRun().getScrubClockMs())
                    .setFirstKeptId(previous.getRun().getFirstKeptId())
                    .putAllIntactEndMsByRunId(previous.getIntactEnds())
                    .putAllIntactEndMsByManifestId(previous.getRun().getIntactEndMsByManifestIdMap())
                    .build();
            if (!previous.getLatestManifestId().isEmpty()) {
                LOG.warn("The backup of {} has a gap until its next checkpoint; see `backup status`", backup.groupId());
                gapWarningEndMs = leader.readMonotonicMs() + GAP_WARNING_DURATION.toMillis();
            }
            return new OpenRun(leader, run, List.of(), previous.getLatestManifestId());
        }
    }

    private static LogBatch.Builder createBatch(List<WalEntry> entries) {
        LogBatch.Builder batch = LogBatch.newBuilder()
                .setFirstIndex(entries.getFirst().index())
                .setLastIndex(entries.getLast().index());
        for (WalEntry entry : entries) {
            if (entry.command()) {
                batch.addCommandsBuilder()
                        .setIndex(entry.index())
                        .setPayload(UnsafeByteOperations.unsafeWrap(entry.payload()));
            }
        }
        return batch;
    }

    private void checkStoreUnchanged(OpenRun open) {
        if (open.isLastWriteLost()) {
            current = null;
            open.abandonRun();
            throw new BackupException("backup.url lacks the latest uploads of " + backup.groupId()
                    + ", so it was emptied, unmounted or replaced; the backup continues from what it holds");
        }
    }

    /**
     * Returns false if it has made no attempt, so that an earlier failure stands.
     *
     * @param checkDiskSpace ends an upload by throwing
     */
    boolean uploadCheckpointIfDue(Runnable checkDiskSpace) throws IOException {
        OpenRun open = current;
        if (open == null || open.findStoredRun().isEmpty() || leader.readMonotonicMs() < nextCheckpointAttemptMs) {
            return false;
        }
        CheckpointUpload upload = new CheckpointUpload(leader, open, checkDiskSpace);
        if (upload.isDue()) {
            nextCheckpointAttemptMs = leader.readMonotonicMs() + MAINTENANCE_INTERVAL_MS;
            upload.uploadCheckpoint();
        }
        return true;
    }

    /** Audits the run, and deletes expired objects. Returns false if it has made no attempt. */
    boolean maintainStoreIfDue() {
        OpenRun open = current;
        long nowMs = leader.readMonotonicMs();
        if (open == null || nowMs < nextMaintenanceMs) {
            return false;
        }
        nextMaintenanceMs = nowMs + MAINTENANCE_INTERVAL_MS;
        DamageMarkers markers = backup.listDamageMarkers();
        boolean haveLogMarkersChanged = !markers.rangesByRunId().equals(auditedLogMarkers);
        boolean isAuditDue = nowMs >= nextAuditMs || haveLogMarkersChanged;
        if (isAuditDue) {
            int objectCount = RunAudit.auditRun(leader, open, ids -> BlockScrub.takeDueBlocks(leader, open, ids));
            nextAuditMs = nowMs + MAINTENANCE_INTERVAL_MS * (1 + objectCount / LISTING_PAGE_SIZE);
        }
        if (nowMs >= nextGapCheckMs || haveLogMarkersChanged) {
            nextGapCheckMs = nowMs + GAP_CHECK_INTERVAL_MS;
            RunAudit.recordIntactEnds(backup, open, markers);
            // A run that has replaced `open` meanwhile may lack the result.
            auditedLogMarkers = open.isAbandoned() ? Map.of() : markers.rangesByRunId();
            RunAudit.reopenIntactRuns(backup, open);
        }
        open.deleteObsoleteVersions();
        // A store that refuses writes may be full.
        if (leader.options().isUpgradeFinished()
                && (nowMs >= nextPruningMs || (isAuditDue && isUploadFailing))
                && new Pruner(leader, open).pruneStore(isUploadFailing)) {
            nextPruningMs = nowMs + leader.options().getCheckpointIntervalMs() / PRUNING_COUNT_PER_CHECKPOINT;
        }
        // This follows the pruning, because a full store refuses a damage marker.
        BlockScrub.scrubNewLogBatches(leader, open);
        return true;
    }
}
