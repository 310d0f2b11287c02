package org.mailrewind.raft.checkpoint;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.integrity.CommitHistory;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.DurableFiles;

/** The files of one replica outside the shared log: its checkpoints, and markers of what its data lacks. */
public final class GroupDirectory {
    /** The library's name for the directory in which a checkpoint is assembled or downloaded. */
    static final String DOWNLOAD_DIRECTORY = "temp";

    private static final String VERIFICATION_DIRECTORY = "verifying";
    private static final String STARTED_EMPTY_MARKER = "started-empty";
    private static final String RESTORED_MARKER = "restored";
    private static final String COPIED_MARKER = "copied";
    private static final String DIVERGED_MARKER = "diverged";
    private static final String CONFLICTING_MARKER = "conflicting";
    private static final String CONFLICTING_TERM_FILE = "conflicting-term";

    private final Path root;
    private final CommitHistory commitHistory;
    private final StoredIndexes storedIndexes;

    public GroupDirectory(Path root) {
        this.root = root;
        this.commitHistory = new CommitHistory(root.resolve("committed"));
        this.storedIndexes = new StoredIndexes(root.resolve("stored-indexes"));
    }

    /** Also syncs the markers and checkpoint names, which an earlier process may have changed without a successful sync. */
    public void create() throws IOException {
        DurableFiles.createDirectories(getCheckpointRoot());
        for (Path directory : List.of(getCheckpointRoot(), root, root.resolveSibling("."))) {
            DurableFiles.sync(directory);
        }
        FileUtils.deleteDirectory(root.resolve(VERIFICATION_DIRECTORY).toFile());
    }

    /** Returns a unique path that does not exist, for the state machine's view of a checkpoint that it verifies. */
    public Path createVerificationPath() throws IOException {
        Path parent = root.resolve(VERIFICATION_DIRECTORY);
        try {
            // Unlike createDirectories, it does not create the directory of a deleted group again.
            Files.createDirectory(parent);
        } catch (FileAlreadyExistsException _) {
            // An earlier verification has created it.
        }
        return parent.resolve(UUID.randomUUID().toString());
    }

    public CommitHistory getCommitHistory() {
        return commitHistory;
    }

    public StoredIndexes getStoredIndexes() {
        return storedIndexes;
    }

    /** Forgets all positions, because the replica abandons the history that they belong to. */
    public void clearPositions() throws IOException {
        commitHistory.clearEntries();
        storedIndexes.clearIndexes();
    }

    /** The next write opens them again. */
    public void closePositionFiles() throws IOException {
        commitHistory.closeFile();
        storedIndexes.closeFile();
    }

    /** Returns the directory for the checkpoint of a discarded history. */
    public Path getBackupRoot() {
        return root.resolve("discarded");
    }

    public Path getCheckpointRoot() {
        return root.resolve("checkpoints");
    }

    /** Returns a path that does not exist, for the state machine's view of a checkpoint. */
    public Path clearStagingDirectory() throws IOException {
        Path staging = root.resolve("staging");
        FileUtils.deleteDirectory(staging.toFile());
        return staging;
    }

    public Optional<Checkpoint> findLatestCheckpoint() throws IOException {
        return findLatestCheckpoint(getCheckpointRoot());
    }

    public static Optional<Checkpoint> findLatestCheckpoint(Path checkpointRoot) throws IOException {
        try (Stream<Path> children = Files.list(checkpointRoot)) {
            return children.filter(child -> child.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
                    .map(Checkpoint::new)
                    .max(Comparator.comparingLong(Checkpoint::getIndex));
        }
    }

    /** Like {@link #deleteCheckpoints}, but leaves the latest one's files for the next download to verify and reuse. */
    public void recycleCheckpoints() throws IOException {
        Optional<Checkpoint> latest = findLatestCheckpoint();
        if (latest.isEmpty()) {
            return;
        }
        Path staging = Files.move(latest.get().directory(), clearStagingDirectory());
        deleteCheckpoints();
        // A download trusts the files that a listing names.
        Files.deleteIfExists(staging.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE));
        DurableFiles.sync(staging);
        Files.move(staging, getCheckpointRoot().resolve(DOWNLOAD_DIRECTORY));
    }

    public void deleteCheckpoints() throws IOException {
        FileUtils.cleanDirectory(getCheckpointRoot().toFile());
        DurableFiles.sync(getCheckpointRoot());
    }

    /**
     * Records that synced entries were lost. A sole voter then waits for an operator, having no peer to ask.
     *
     * @param discardedEntry the last of them, or {@link LogPosition#EMPTY} if it is unknown
     */
    public synchronized void markRolledBack(LogPosition discardedEntry) throws IOException {
        LogPosition position = discardedEntry.max(readDiscardedEntry());
        ChecksummedFiles.writeContent(
                getRollbackMarker(),
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(position.term())
                        .putLong(position.index())
                        .array());
    }

    /** Returns the highest position passed to {@link #markRolledBack}. The marker of release 0.1.0 holds none. */
    public LogPosition readDiscardedEntry() throws IOException {
        return !isRolledBack()
                ? LogPosition.EMPTY
                : ChecksummedFiles.readContent(getRollbackMarker())
                        .map(content -> new LogPosition(content.getLong(), content.getLong()))
                        .orElse(LogPosition.EMPTY);
    }

    /** Records that the replica starts without data, so that a partial catch-up does not pass for an intact log. */
    public void markStartedEmpty() throws IOException {
        createMarker(STARTED_EMPTY_MARKER);
    }

    public boolean hasStartedEmpty() {
        return Files.exists(root.resolve(STARTED_EMPTY_MARKER));
    }

    /** Records that the data is a copy from before some of the replica's writes. */
    public void markRestored() throws IOException {
        createMarker(RESTORED_MARKER);
    }

    /** Records that the data is a copy of unknown age. */
    public void markCopied() throws IOException {
        createMarker(COPIED_MARKER);
    }

    public void clearCopiedMarker() throws IOException {
        deleteMarker(COPIED_MARKER);
    }

    public boolean isRestored() {
        return Files.exists(root.resolve(RESTORED_MARKER)) || Files.exists(root.resolve(COPIED_MARKER));
    }

    /** Records that the data must be replaced by a peer's, although its checksums match. */
    public void markDiverged() throws IOException {
        createMarker(DIVERGED_MARKER);
    }

    public boolean isDiverged() {
        return Files.exists(root.resolve(DIVERGED_MARKER));
    }

    public void clearDivergedMarker() throws IOException {
        deleteMarker(DIVERGED_MARKER);
    }

    /** Records that the data belongs to another history than the group's, and stays until an operator decides. */
    public void markConflicting() throws IOException {
        createMarker(CONFLICTING_MARKER);
    }

    public boolean isConflicting() {
        return Files.exists(root.resolve(CONFLICTING_MARKER));
    }

    public void clearConflictingMarker() throws IOException {
        deleteMarker(CONFLICTING_MARKER);
    }

    /** Stores the highest term of a history with which the replica has conflicted. It outlasts the conflict. */
    public void writeConflictingTerm(long term) throws IOException {
        ChecksummedFiles.writeContent(
                root.resolve(CONFLICTING_TERM_FILE),
                ByteBuffer.allocate(Long.BYTES).putLong(term).array());
    }

    /** Returns the term last passed to {@link #writeConflictingTerm}, or 0 if its file is missing or damaged. */
    public long readConflictingTerm() throws IOException {
        Path file = root.resolve(CONFLICTING_TERM_FILE);
        return Files.exists(file)
                ? ChecksummedFiles.readContent(file).map(ByteBuffer::getLong).orElse(0L)
                : 0;
    }

    /** See {@link org.mailrewind.raft.recovery.UnsharedEntries}. */
    public Path getUnsharedEntriesMarker() {
        return root.resolve("unshared-entries");
    }

    private void deleteMarker(String name) throws IOException {
        Files.deleteIfExists(root.resolve(name));
        DurableFiles.sync(root);
    }

    private void createMarker(String name) throws IOException {
        // An existing marker may belong to the user who ran `disk mark-restored`.
        if (Files.notExists(root.resolve(name))) {
            Files.write(root.resolve(name), new byte[0]);
        }
        DurableFiles.sync(root);
    }

    public boolean isRolledBack() {
        return Files.exists(getRollbackMarker());
    }

    /** Records that the replica has caught up. */
    public void clearLossMarkers() throws IOException {
        Files.deleteIfExists(getRollbackMarker());
        Files.deleteIfExists(root.resolve(STARTED_EMPTY_MARKER));
        Files.deleteIfExists(root.resolve(RESTORED_MARKER));
        Files.deleteIfExists(root.resolve(COPIED_MARKER));
        DurableFiles.sync(root);
    }

    private Path getRollbackMarker() {
        return root.resolve("rolled-back");
    }

    public void delete() throws IOException {
        FileUtils.deleteDirectory(root.toFile());
    }
}
