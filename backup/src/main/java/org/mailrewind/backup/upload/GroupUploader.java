package org.mailrewind.backup.upload;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.TimeRange;
import org.mailrewind.backup.proto.CheckpointSummary;
import org.mailrewind.backup.proto.LogBatch;
import org.mailrewind.backup.proto.Manifest;
import org.mailrewind.backup.proto.Pause;
import org.mailrewind.backup.proto.Run;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.CommittedData.CheckpointLinks;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.wal.WalEntry;

/**
 * Backs up one group during one term of its leader. It holds no log entry back, so a store that is away for too long leaves a gap,
 * after which a new run begins. One thread calls {@link #uploadLog}, and another {@link #maintainCheckpoints}.
 */
final class GroupUploader {
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final long MIN_LOG_BYTES_PER_CHECKPOINT = 256 << 20;
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofDays(1);

    /** Two leaders' times differ by less, so a larger step back is the correction of a wrong clock. */
    private static final long MAX_CLOCK_STEP_MS = 5_000;

    private static final long MIN_PAUSE_MS = 30_000;
    private static final int MAX_PAUSE_COUNT = 100;

    private final RaftGroup<?, ?> group;
    private final CommittedData data;
    private final GroupBackup backup;
    private final InstantSource clock;
    private final Duration retention;
    private final long term;
    private final RetentionClock retentionClock;
    /** {@link #storedRun}, plus the log batches that have been uploaded since. */
    private volatile @Nullable Run run;
    /** As last written to the store or read from it. */
    private @Nullable Run storedRun;

    private volatile long restorableEndMs;

    private long nextMaintenanceMs;
    private long nextPruningMs;

    GroupUploader(RaftGroup<?, ?> group, GroupBackup backup, InstantSource clock, Duration retention) {
        this.group = group;
        this.data = group.getCommittedData();
        this.backup = backup;
        this.clock = clock;
        this.retention = retention;
        term = group.getTerm();
        retentionClock = new RetentionClock(clock.millis());
        restorableEndMs = clock.millis();
    }

    boolean isLeading() {
        return group.isLeader() && group.getTerm() == term;
    }

    /** Returns the latest instant that can be restored or, while this leader knows none, when it began. */
    long getCompleteMs() {
        return restorableEndMs;
    }

    /** Uploads the entries that are committed now. */
    void uploadLog() throws IOException {
        Run current = run != null ? run : resumeRun();
        long completeMs = clock.millis();
        confirmLeadership();
        long committedIndex = group.getStatus().committedIndex();
        long committedMs = clock.millis();
        if (current == null || current.getLastIndex() + 1 < data.getFirstIndex() || endsInFuture(current)) {
            current = startRun();
        } else if (current.getLastIndex() < committedIndex) {
            // Pruning would never find the log batches of a run that the store lacks.
            checkRunStored(current);
        }
        for (long index = current.getLastIndex() + 1; index <= committedIndex; ) {
            List<WalEntry> entries = data.readEntries(index, committedIndex, MAX_BATCH_BYTES);
            if (entries.isEmpty()) {
                return;
            }
            LogBatch batch = createBatch(entries, Math.max(committedMs, current.getCompleteMs()));
            checkLeading();
            backup.putLogBatch(current, batch);
            index = batch.getLastIndex() + 1;
            synchronized (this) {
                run = current = requireRun(current).toBuilder()
                        .setLastIndex(batch.getLastIndex())
                        .setLogBytes(current.getLogBytes() + batch.getSerializedSize())
                        .build();
            }
        }
        updateRun(current, builder -> extendRun(builder, completeMs));
    }

    private static Run.Builder extendRun(Run.Builder run, long completeMs) {
        if (run.getCompleteMs() != 0 && completeMs - run.getCompleteMs() >= MIN_PAUSE_MS) {
            run.addPausesBuilder().setStartMs(run.getCompleteMs()).setEndMs(completeMs);
        }
        if (run.getPausesCount() > MAX_PAUSE_COUNT) {
            Pause shortest = Collections.min(
                    run.getPausesList(), Comparator.comparingLong(pause -> pause.getEndMs() - pause.getStartMs()));
            run.removePauses(run.getPausesList().indexOf(shortest));
        }
        return run.setCompleteMs(Math.max(run.getCompleteMs(), completeMs));
    }

    /** A forced recovery or a resume may have replaced entries of an earlier run. */
    private @Nullable Run resumeRun() {
        List<Run> runs = backup.listRuns();
        runs.stream().mapToLong(Run::getRetentionClockMs).max().ifPresent(retentionClock::resumeAt);
        if (!runs.isEmpty()
                && !Epochs.isGapBetween(runs.getLast().getTerm(), term)
                && runs.getLast().getLastIndex() <= group.getStatus().lastLogIndex()
                && hasLatestLog(runs.getLast())) {
            setStoredRun(runs.getLast());
        }
        return run;
    }

    /** In a copy of a store that was being written, the run's object can be newer than its log. */
    private boolean hasLatestLog(Run candidate) {
        long lastIndex = candidate.getLastIndex();
        return candidate.getCheckpointsCount() == 0
                || candidate.getCheckpointsList().getLast().getIndex() >= lastIndex
                || backup.listLogRanges(candidate, lastIndex - 1).anyMatch(range -> range.firstIndex() <= lastIndex);
    }

    private synchronized void setStoredRun(@Nullable Run stored) {
        run = storedRun = stored;
        Optional.ofNullable(stored)
                .flatMap(TimeRange::findRestorable)
                .ifPresent(range -> restorableEndMs = range.endMs());
    }

    /** Such a run cannot continue: a restore to any later instant would stop at its first entry with a future time. */
    private boolean endsInFuture(Run candidate) {
        return getLatestTimeMs(candidate) > clock.millis() + MAX_CLOCK_STEP_MS;
    }

    private static long getLatestTimeMs(Run run) {
        return run.getCheckpointsList().stream()
                .mapToLong(CheckpointSummary::getTimeMs)
                .reduce(run.getCompleteMs(), Math::max);
    }

    private Run startRun() throws IOException {
        Optional<CheckpointLinks> latest = data.linkLatestCheckpoint();
        if (latest.isEmpty()) {
            group.writeCheckpoint().join();
        }
        try (CheckpointLinks links =
                latest.isPresent() ? latest.get() : data.linkLatestCheckpoint().orElseThrow()) {
            Run started = Run.newBuilder()
                    .setId(backup.createRunId(clock.millis()))
                    .setLastIndex(links.getIndex())
                    .build();
            return storeRun(started.toBuilder());
        }
    }

    private static LogBatch createBatch(List<WalEntry> entries, long committedMs) {
        LogBatch.Builder batch = LogBatch.newBuilder()
                .setFirstIndex(entries.getFirst().index())
                .setLastIndex(entries.getLast().index())
                .setCommittedMs(committedMs);
        for (WalEntry entry : entries) {
            if (entry.command()) {
                batch.addCommandsBuilder()
                        .setIndex(entry.index())
                        .setPayload(UnsafeByteOperations.unsafeWrap(entry.payload()));
            }
        }
        return batch.build();
    }

    /** Uploads a checkpoint and deletes expired objects, if either is due. {@code checkDiskSpace} ends an upload by throwing. */
    void maintainCheckpoints(Runnable checkDiskSpace) throws IOException {
        Run current = run;
        if (current == null || isPending(nextMaintenanceMs, MAINTENANCE_INTERVAL.toMillis())) {
            return;
        }
        nextMaintenanceMs = clock.millis() + MAINTENANCE_INTERVAL.toMillis();
        current = dropMissingCheckpoints(current);
        if (isCheckpointDue(current)) {
            uploadCheckpoint(current, checkDiskSpace);
        } else if (!isPending(nextPruningMs, getPruningIntervalMs())
                && TimeRange.findRestorable(current).isPresent()) {
            long cutoffMs = retentionClock.readTimeMs() - retention.toMillis();
            nextPruningMs = clock.millis() + getPruningIntervalMs();
            new Pruner(backup, this::confirmLeadership)
                    .deleteExpiredObjects(
                            updateRun(
                                    current,
                                    builder -> Pruner.dropExpiredCheckpoints(builder.build(), cutoffMs).toBuilder()),
                            cutoffMs);
        }
    }

    /** A {@code dueMs} that is more than {@code intervalMs} ahead comes from a clock that has since been corrected. */
    private boolean isPending(long dueMs, long intervalMs) {
        long remainingMs = dueMs - clock.millis();
        return remainingMs > 0 && remainingMs <= intervalMs;
    }

    private long getPruningIntervalMs() {
        return getCheckpointIntervalMs() / 4;
    }

    /** If a manifest has been deleted, the run must stop claiming its range, and get a new checkpoint. */
    private Run dropMissingCheckpoints(Run current) {
        List<String> manifestIds = backup.listManifestIds();
        List<CheckpointSummary> stored = current.getCheckpointsList().stream()
                .filter(checkpoint -> manifestIds.contains(GroupBackup.getManifestId(current, checkpoint)))
                .toList();
        return stored.size() == current.getCheckpointsCount()
                ? current
                : updateRun(current, builder -> builder.clearCheckpoints().addAllCheckpoints(stored));
    }

    /** A restore then replays at most as many bytes as the checkpoint has, and the log of one interval. */
    private boolean isCheckpointDue(Run current) {
        if (current.getCheckpointsCount() == 0) {
            return true;
        }
        CheckpointSummary last = current.getCheckpointsList().getLast();
        return current.getLogBytes() - last.getLogBytes() > Math.max(MIN_LOG_BYTES_PER_CHECKPOINT, last.getSizeBytes())
                || (retentionClock.readTimeMs() - last.getRetentionClockMs() > getCheckpointIntervalMs()
                        && current.getLastIndex() > last.getIndex());
    }

    private long getCheckpointIntervalMs() {
        return Math.min(MAX_CHECKPOINT_INTERVAL.toMillis(), retention.toMillis() / 2);
    }

    private void uploadCheckpoint(Run current, Runnable checkDiskSpace) throws IOException {
        checkDiskSpace.run();
        // A checkpoint that is being written, or that would equal the latest, makes this call fail.
        group.writeCheckpoint().exceptionally(_ -> null).join();
        try (CheckpointLinks links = data.linkLatestCheckpoint().orElseThrow()) {
            CheckpointSummary.Builder summary = CheckpointSummary.newBuilder()
                    .setIndex(links.getIndex())
                    .setTimeMs(Math.max(clock.millis(), getLatestTimeMs(requireRun(current)) + 1))
                    .setRetentionClockMs(retentionClock.readTimeMs())
                    .setLogBytes(current.getLogBytes());
            // The run's log may begin after an older checkpoint of this replica, if another one began the run.
            long startIndex = current.getCheckpointsCount() > 0
                    ? current.getCheckpointsList().getLast().getIndex()
                    : current.getLastIndex();
            if (links.getIndex() < startIndex) {
                return;
            }
            Manifest manifest = new CheckpointUpload(backup, links, () -> {
                        checkLeading();
                        checkDiskSpace.run();
                    })
                    .uploadFiles(readLatestManifest());
            summary.setSizeBytes(manifest.getFilesList().stream()
                    .mapToLong(Manifest.File::getSizeBytes)
                    .sum());
            confirmLeadership();
            backup.putManifest(GroupBackup.getManifestId(current, summary.build()), manifest);
            updateRun(current, builder -> builder.addCheckpoints(summary));
        }
    }

    private Manifest readLatestManifest() {
        List<String> ids = backup.listManifestIds();
        try {
            return ids.isEmpty() ? Manifest.getDefaultInstance() : backup.readManifest(ids.getLast());
        } catch (BackupException.DamagedException _) {
            return Manifest.getDefaultInstance(); // Every file is read again.
        }
    }

    private synchronized Run updateRun(Run expected, UnaryOperator<Run.Builder> change) {
        Run.Builder builder = requireRun(expected).toBuilder();
        checkRunStored(expected);
        return storeRun(change.apply(builder));
    }

    /** After the store was emptied, unmounted or mounted again, it lacks objects that the run in memory refers to. */
    private synchronized void checkRunStored(Run expected) {
        if (!backup.findRun(expected.getId()).equals(Optional.ofNullable(storedRun))) {
            setStoredRun(null);
            throw new BackupException("backup.url lacks the latest uploads of " + backup.groupId()
                    + ", so it was emptied, unmounted or replaced; the backup continues from what it holds");
        }
    }

    private synchronized Run storeRun(Run.Builder builder) {
        Run updated = builder.setTerm(term)
                .setRetentionClockMs(retentionClock.readTimeMs())
                .build();
        checkLeading();
        backup.putRun(updated);
        setStoredRun(updated);
        return updated;
    }

    /** Returns the present state of the run {@code expected}. */
    private Run requireRun(Run expected) {
        Run current = run;
        if (current == null || !current.getId().equals(expected.getId())) {
            throw new BackupException("the log of " + backup.groupId() + " was cut before it could be uploaded");
        }
        return current;
    }

    private void confirmLeadership() {
        group.readBarrier().join();
        checkLeading();
    }

    private void checkLeading() {
        if (!isLeading()) {
            throw new BackupException("this node no longer leads " + backup.groupId());
        }
    }
}
