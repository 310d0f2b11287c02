package org.mailrewind.raft.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.raft.checkpoint.Checkpoint;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A checkpoint of a discarded history, kept until the replica has copied the leader. If the leader is lost before that, a
 * forced recovery continues from it instead of from an empty replica. Thread-safe.
 */
public final class HistoryBackup {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryBackup.class);

    private final ReplicaStorage storage;
    private final GroupDirectory directory;
    private final Path root;
    private final AtomicBoolean deletionScheduled = new AtomicBoolean();
    private volatile @Nullable LogPosition lastEntry;
    private volatile boolean mayExist = true;

    public HistoryBackup(ReplicaStorage storage) {
        this.storage = storage;
        this.directory = storage.directory();
        this.root = directory.getBackupRoot();
    }

    /** Reads the position of the stored backup. Blocks. */
    public synchronized void load() throws IOException {
        lastEntry = findCheckpoint()
                .map(checkpoint -> new LogPosition(checkpoint.findTerm().orElse(0L), checkpoint.getIndex()))
                .orElse(null);
    }

    /** Returns the backup's last entry, unless {@code ownEntry} shows that the replica has copied the leader of {@code term}. */
    public Optional<LogPosition> findNeededEntry(LogPosition ownEntry, long term) {
        return ownEntry.index() > 0 && Epochs.isSameEpoch(ownEntry.term(), term)
                ? Optional.empty()
                : Optional.ofNullable(lastEntry);
    }

    /** Returns a suffix for the description of a replica's failure, which is empty without a backup. */
    public String describeBackup() {
        return lastEntry == null ? "" : "; " + root + " holds its discarded history until it has caught up";
    }

    /** Writes the stopped replica's state, unless that is only a partial copy which has a backup already. Blocks. */
    public synchronized void create(NodeAddress self) throws IOException {
        LogPosition entry = storage.getLastEntry();
        if (directory.isRolledBack()
                && findNeededEntry(entry, storage.log().getTerm()).isPresent()) {
            return;
        }
        delete();
        mayExist = true;
        try {
            DurableFiles.createDirectories(root);
            storage.writeCheckpoint(root, entry, self, directory.findLatestCheckpoint());
            DurableFiles.sync(root);
        } catch (IOException | RuntimeException e) {
            if (ResourceErrors.isCausedByShortage(e)) {
                throw e;
            }
            LOG.error("A discarded history is too damaged for a backup in {}", root, e);
        }
        load();
    }

    /** Replaces the stopped replica's data by the backup, if that still exists. Blocks. */
    public synchronized void restore() throws IOException {
        Optional<Checkpoint> checkpoint = findCheckpoint();
        if (checkpoint.isPresent()) {
            Path source = checkpoint.get().directory();
            storage.discardAll(LogPosition.EMPTY);
            directory.clearPositions();
            directory.deleteCheckpoints();
            Files.move(source, directory.getCheckpointRoot().resolve(source.getFileName()));
            DurableFiles.sync(directory.getCheckpointRoot());
            storage.log().reset(checkpoint.get().getIndex() + 1);
        }
        delete();
    }

    /** Call it while the replica runs and has caught up. Does not block. */
    public void scheduleDeletion() {
        if (mayExist && deletionScheduled.compareAndSet(false, true)) {
            Workers.runBlocking(() -> {
                try {
                    delete();
                } catch (IOException e) {
                    LOG.warn("Cannot delete the obsolete backup {}", root, e);
                }
                deletionScheduled.set(false);
            });
        }
    }

    private synchronized void delete() throws IOException {
        mayExist = false;
        lastEntry = null;
        FileUtils.deleteDirectory(root.toFile());
    }

    private Optional<Checkpoint> findCheckpoint() throws IOException {
        return Files.isDirectory(root) ? GroupDirectory.findLatestCheckpoint(root) : Optional.empty();
    }
}
