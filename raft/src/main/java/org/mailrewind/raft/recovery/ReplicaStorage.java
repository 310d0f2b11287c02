package org.mailrewind.raft.recovery;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.checkpoint.Checkpoint;
import org.mailrewind.raft.checkpoint.CheckpointVerifier;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.integrity.AppliedTermFile;
import org.mailrewind.raft.integrity.CommitHistory;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.WalEntry;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and repairs what one replica stores: its state, checkpoint and log. All methods block. Only those whose names
 * begin with {@code verify} may be called while the replica runs.
 */
public record ReplicaStorage(StateMachine<?, ?> stateMachine, GroupLog log, GroupDirectory directory) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);

    public boolean isEmpty() throws IOException {
        return getLastIndex() == 0;
    }

    private long getCheckpointIndex() throws IOException {
        return directory.findLatestCheckpoint().map(Checkpoint::getIndex).orElse(0L);
    }

    private long getLastIndex() throws IOException {
        return Math.max(log.getLastIndex(), getCheckpointIndex());
    }

    /** Returns the last entry that the replica holds. */
    public LogPosition getLastEntry() throws IOException {
        long index = Math.max(getLastIndex(), stateMachine.getAppliedIndex());
        return new LogPosition(index == 0 ? 0 : findTerm(index), index);
    }

    /** Returns the term of entry {@code index} or, if damage has destroyed every record of it, an upper bound. */
    private long findTerm(long index) throws IOException {
        if (log.getEntryTerm(index) != 0) {
            return log.getEntryTerm(index);
        }
        long upperBound = log.getEntryTerm(index + 1) != 0
                ? log.getEntryTerm(index + 1)
                : Math.max(log.getTerm(), directory.readDiscardedEntry().term());
        CommitHistory history = directory.getCommitHistory();
        long appliedTerm = history.findTerm(index);
        boolean recorded = appliedTerm > 0 && index <= history.getLastEntry().index();
        Optional<Checkpoint> latest = directory.findLatestCheckpoint();
        long checkpointTerm = latest.flatMap(Checkpoint::findTerm).orElse(0L);
        if (checkpointTerm > 0 && index == getCheckpointIndex()) {
            return checkpointTerm;
        }
        return Math.max(appliedTerm, recorded && index > getCheckpointIndex() ? checkpointTerm : upperBound);
    }

    /** For a replica without a log: takes the term of its state from the {@link AppliedTermFile}. */
    public void recoverAppliedTerm() {
        new AppliedTermFile(stateMachine)
                .readTermStart()
                .ifPresent(start -> directory.getCommitHistory().recordEntry(start.term(), start.index(), _ -> 0));
    }

    /** Release 0.2.0 replaces a replica's history after a forced recovery, and leaves the files of this release behind. */
    public void clearAbandonedHistory() throws IOException {
        long appliedTerm = directory.getCommitHistory().getLastEntry().term();
        long loggedTerm = log.getEntryTerm(log.getLastIndex());
        if (appliedTerm > 0 && Epochs.getEpoch(loggedTerm) > Epochs.getEpoch(appliedTerm)) {
            directory.clearConflictingMarker();
            directory.clearPositions();
        }
    }

    /** Throws {@link Checkpoint.DamagedException} if the checkpoint's metadata is damaged. */
    public void verifyCheckpointListing() throws IOException {
        Optional<Checkpoint> checkpoint = directory.findLatestCheckpoint();
        if (checkpoint.isPresent()) {
            checkpoint.get().verifyLibraryListing();
        }
    }

    /** Reads the whole checkpoint, and throws {@link Checkpoint.DamagedException} if it is damaged. */
    public void verifyCheckpoint() throws IOException {
        Optional<Checkpoint> checkpoint = directory.findLatestCheckpoint();
        if (checkpoint.isPresent()) {
            verifyCheckpoint(checkpoint.get());
        }
    }

    /** See {@link CheckpointVerifier#verifyCheckpoint}. */
    public boolean verifyCheckpoint(Checkpoint checkpoint) throws IOException {
        return new CheckpointVerifier(stateMachine, directory).verifyCheckpoint(checkpoint);
    }

    /** Reads the entries after the checkpoint, and throws {@link DamagedLogException} at the first damaged one. */
    public void verifyLog() throws IOException {
        long lastIndex = log.getLastIndex();
        log.sync();
        for (long index = Math.max(getCheckpointIndex() + 1, log.getFirstIndex()); index <= lastIndex; index++) {
            log.read(index);
        }
    }

    /** Throws {@link Checkpoint.DamagedException} unless the checkpoint and the log cover all that the state holds. */
    public void checkLogCoversState() throws IOException {
        if (getCheckpointIndex() + 1 < log.getFirstIndex() || stateMachine.getAppliedIndex() > getLastIndex()) {
            throw new Checkpoint.DamagedException("the checkpoint and the log lack entries that were applied", null);
        }
        if (isAppliedIndexUnknown()
                && (directory.isRolledBack()
                        || directory.isRestored()
                        || directory.hasStartedEmpty()
                        || findLastPossibleEntry().index() > getLastIndex())) {
            throw new Checkpoint.DamagedException(
                    "the state does not open, and may hold entries that the log lacks", null);
        }
    }

    private boolean isAppliedIndexUnknown() {
        return stateMachine.findOpenFailure().isPresent() && stateMachine.getAppliedIndex() == 0;
    }

    /** Like {@link #getLastEntry}, but includes the recorded entries that a state which does not open may hold. */
    public LogPosition findLastPossibleEntry() throws IOException {
        return !isAppliedIndexUnknown()
                ? getLastEntry()
                : getLastEntry()
                        .max(directory.getCommitHistory().getLastEntry())
                        .max(directory.readDiscardedEntry())
                        .max(new LogPosition(0, 1));
    }

    /** A damaged state without a log is discarded later, which must not hide that the replica has lost its votes too. */
    public void recordMissingLog() throws IOException {
        if (isEmpty() && !directory.isRolledBack() && !directory.isRestored()) {
            directory.markRestored();
        }
        if (isEmpty()) {
            recoverAppliedTerm();
        }
    }

    /** Removes the entries that the checkpoint includes, and any damage among them. */
    public void dropCheckpointedEntries() throws IOException {
        log.truncatePrefix(getCheckpointIndex() + 1);
    }

    /** Cuts the log before {@code damagedIndex}. The fence then waits for a log that reaches {@code lastEntry}. */
    public void discardLogSuffix(long damagedIndex, LogPosition lastEntry) throws IOException {
        directory.markRolledBack(lastEntry);
        log.truncateSuffix(damagedIndex - 1);
    }

    /** Keeps only the term and the vote. The fence then waits for a log that reaches {@code lastEntry}. */
    public void discardAll(LogPosition lastEntry) throws IOException {
        directory.markRolledBack(lastEntry);
        stateMachine.reset();
        directory.recycleCheckpoints();
        directory.clearStagingDirectory();
        log.reset(1);
        directory.clearDivergedMarker();
    }

    /** Keeps nothing, because the term and the positions of one history mean nothing in another. */
    public void discardHistory() throws IOException {
        directory.clearLossMarkers();
        discardAll(LogPosition.EMPTY);
        directory.clearPositions();
        log.storeVote(0, "");
        directory.clearConflictingMarker();
    }

    public void keepDiscardedState() throws IOException {
        stateMachine.keepUnopenedFiles();
        applyReadableEntries(Long.MAX_VALUE);
        stateMachine.keepDiscardedState();
    }

    /** Applies the log up to {@code lastIndex}. Its last entries can be acknowledged although no leader has said so. */
    void applyReadableEntries(long lastIndex) throws IOException {
        try {
            Path checkpoint = stageCheckpointIfNewer();
            if (checkpoint != null) {
                installOrSalvageCheckpoint(checkpoint);
            } else if (stateMachine.getAppliedIndex() == 0) {
                stateMachine.reset();
            } else if (stateMachine.findOpenFailure().isPresent()) {
                stateMachine.salvage(null, this::replayFromCheckpoint);
            }
            applyEntries(stateMachine, Math.max(stateMachine.getAppliedIndex(), getCheckpointIndex()) + 1, lastIndex);
        } catch (IOException | RuntimeException e) {
            if (ResourceErrors.isCausedByShortage(e)) {
                throw e;
            }
            LOG.error("The end of a discarded history is unreadable", e);
        }
    }

    private void installOrSalvageCheckpoint(Path checkpoint) throws IOException {
        try {
            stateMachine.installCheckpoint(checkpoint);
        } catch (IOException | RuntimeException e) {
            if (ResourceErrors.isCausedByShortage(e)) {
                throw e;
            }
            LOG.error("Salvaging the checkpoint of a discarded history, which does not open", e);
            stateMachine.salvage(checkpoint, target -> applyEntries(target, 1));
        }
    }

    private void applyEntries(StateMachine<?, ?> target, long firstIndex) throws IOException {
        applyEntries(target, firstIndex, Long.MAX_VALUE);
    }

    private void applyEntries(StateMachine<?, ?> target, long firstIndex, long lastIndex) throws IOException {
        for (long index = firstIndex;
                index >= log.getFirstIndex() && index <= Math.min(lastIndex, log.getLastIndex());
                index++) {
            WalEntry entry = log.read(index);
            if (entry != null && entry.command()) {
                target.apply(index, UnsafeByteOperations.unsafeWrap(entry.payload()), null);
                target.endBatch(index);
            }
        }
    }

    /**
     * Turns damaged data into a startable replica whose only voter is {@code self}: a new checkpoint of the readable
     * state, followed by the log up to its first damaged entry.
     */
    public void salvage(NodeAddress self) throws IOException {
        stateMachine.retryOpen();
        stateMachine.keepUnopenedFiles();
        if (stateMachine.getAppliedIndex() == 0 && canStartFromCheckpoint()) {
            directory.markRolledBack(LogPosition.EMPTY);
            stateMachine.reset();
        } else {
            salvageState(self);
        }
        try {
            verifyLog();
        } catch (DamagedLogException damage) {
            log.truncateSuffix(damage.getIndex() - 1);
        }
        directory.clearDivergedMarker();
    }

    private boolean canStartFromCheckpoint() throws IOException {
        try {
            checkLogCoversState();
            verifyCheckpoint();
            return true;
        } catch (Checkpoint.DamagedException _) {
            return false;
        }
    }

    private void salvageState(NodeAddress self) throws IOException {
        Path checkpoint = stageCheckpointIfNewer();
        stateMachine.salvage(
                checkpoint, checkpoint == null ? this::replayFromCheckpoint : target -> applyEntries(target, 1));
        if (stateMachine.getAppliedIndex() == 0 && log.getFirstIndex() > 1) {
            throw new IOException("neither the state nor the checkpoint is readable");
        }
        directory.markRolledBack(LogPosition.EMPTY);
        if (stateMachine.getAppliedIndex() == 0) {
            stateMachine.reset();
            directory.deleteCheckpoints();
        } else {
            long index = Math.max(stateMachine.getAppliedIndex(), getCheckpointIndex());
            writeCheckpoint(
                    directory.getCheckpointRoot(), new LogPosition(findTerm(index), index), self, Optional.empty());
            // A peer must copy the checkpoint: applying the earlier entries would give it other rows.
            if (index + 1 < log.getFirstIndex()) {
                log.reset(index + 1);
            } else {
                dropCheckpointedEntries();
            }
        }
    }

    private void replayFromCheckpoint(StateMachine<?, ?> target) throws IOException {
        Path checkpoint = stageCheckpointIfNewer(0);
        if (checkpoint == null) {
            applyEntries(target, 1);
        } else {
            target.salvage(checkpoint, emptyState -> applyEntries(emptyState, 1));
            applyEntries(target, Math.max(target.getAppliedIndex(), getCheckpointIndex()) + 1);
        }
    }

    private @Nullable Path stageCheckpointIfNewer() throws IOException {
        return stageCheckpointIfNewer(stateMachine.getAppliedIndex());
    }

    private @Nullable Path stageCheckpointIfNewer(long appliedIndex) throws IOException {
        Optional<Checkpoint> checkpoint = directory.findLatestCheckpoint();
        try {
            if (checkpoint.isEmpty() || checkpoint.get().readManifest().getCommandIndex() <= appliedIndex) {
                return null;
            }
        } catch (Checkpoint.DamagedException _) {
            return null; // Without the manifest, the checkpoint's files are unknown.
        }
        Path staging = directory.clearStagingDirectory();
        checkpoint.get().linkFilesInto(staging);
        checkpoint.get().unlinkDamagedFiles(staging, stateMachine::isUsableOnlyIntact);
        return staging;
    }

    /** See {@link org.mailrewind.raft.RaftNode#seedGroup}. */
    public void seedReplica(List<NodeAddress> voters, LogPosition entry) throws IOException {
        // `entry` can be one of Raft's own, which no state applies. An in-memory state reports no index.
        long appliedIndex = stateMachine.getAppliedIndex();
        long commandIndex = appliedIndex == 0 ? entry.index() : appliedIndex;
        writeCheckpoint(directory.getCheckpointRoot(), entry, commandIndex, voters, Optional.empty());
        DurableFiles.sync(directory.getCheckpointRoot());
        verifyCheckpoint();
        Path staging = directory.clearStagingDirectory();
        directory.findLatestCheckpoint().orElseThrow().linkFilesInto(staging);
        stateMachine.installCheckpoint(staging);
        directory.clearStagingDirectory();
        if (stateMachine.getAppliedIndex() != appliedIndex) {
            throw new IOException("the restored checkpoint holds entries up to " + stateMachine.getAppliedIndex()
                    + " instead of " + appliedIndex);
        }
        log.reset(entry.index() + 1);
        log.storeVote(entry.term(), "");
    }

    /** Writes the state, which ends at {@code entry}. Files that {@code previous} shares are not read again. */
    void writeCheckpoint(Path checkpointRoot, LogPosition entry, NodeAddress soleVoter, Optional<Checkpoint> previous)
            throws IOException {
        writeCheckpoint(checkpointRoot, entry, stateMachine.getAppliedIndex(), List.of(soleVoter), previous);
    }

    private void writeCheckpoint(
            Path checkpointRoot,
            LogPosition entry,
            long commandIndex,
            List<NodeAddress> voters,
            Optional<Checkpoint> previous)
            throws IOException {
        SnapshotMeta metadata = SnapshotMeta.newBuilder()
                .setLastIncludedIndex(entry.index())
                .setLastIncludedTerm(entry.term())
                .addAllPeers(voters.stream()
                        .map(voter -> Membership.toPeerId(voter).toString())
                        .toList())
                .build();
        Path staging = directory.clearStagingDirectory();
        stateMachine.writeCheckpoint(staging).join();
        SnapshotWriter writer = new LocalSnapshotStorage(checkpointRoot.toString(), null, new RaftOptions()).create();
        if (writer == null) {
            throw new IOException("cannot create a checkpoint in " + directory.getCheckpointRoot());
        }

        Checkpoint.assemble(staging, writer, metadata, commandIndex, previous);
        writer.saveMeta(metadata);
        writer.close();
    }
}
