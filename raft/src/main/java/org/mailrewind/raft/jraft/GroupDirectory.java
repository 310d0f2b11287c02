package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.wal.DurableFiles;

/** The files of one replica outside the shared log: its checkpoints, and a marker of known data loss. */
final class GroupDirectory {
    private final Path root;

    GroupDirectory(Path root) {
        this.root = root;
    }

    void create() throws IOException {
        DurableFiles.createDirectories(getCheckpointRoot());
    }

    Path getCheckpointRoot() {
        return root.resolve("checkpoints");
    }

    /** Returns a path that does not exist, for the state machine's view of a checkpoint. */
    Path clearStagingDirectory() throws IOException {
        Path staging = root.resolve("staging");
        FileUtils.deleteDirectory(staging.toFile());
        return staging;
    }

    Optional<Checkpoint> findLatestCheckpoint() throws IOException {
        int prefixLength = Snapshot.JRAFT_SNAPSHOT_PREFIX.length();
        try (Stream<Path> children = Files.list(getCheckpointRoot())) {
            return children.map(child -> child.getFileName().toString())
                    .filter(name -> name.startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX))
                    .max(Comparator.comparingLong(name -> Long.parseLong(name.substring(prefixLength))))
                    .map(name -> new Checkpoint(getCheckpointRoot().resolve(name)));
        }
    }

    void deleteCheckpoints() throws IOException {
        FileUtils.cleanDirectory(getCheckpointRoot().toFile());
        DurableFiles.sync(getCheckpointRoot());
    }

    /** Records that synced entries were lost. A sole voter then waits for an operator, having no peer to ask. */
    void markRolledBack() throws IOException {
        Files.write(getRollbackMarker(), new byte[0]);
        DurableFiles.sync(root);
    }

    boolean isRolledBack() {
        return Files.exists(getRollbackMarker());
    }

    void clearRollbackMarker() throws IOException {
        Files.deleteIfExists(getRollbackMarker());
    }

    private Path getRollbackMarker() {
        return root.resolve("rolled-back");
    }

    void delete() throws IOException {
        FileUtils.deleteDirectory(root.toFile());
    }
}
