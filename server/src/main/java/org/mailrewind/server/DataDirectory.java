package org.mailrewind.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.mailrewind.raft.disk.DiskOperation;
import org.mailrewind.raft.recovery.RaftDirectory;

/** A storage node's data directory, and an operator's declarations about it while the node is stopped. */
public record DataDirectory(Path root) {
    RaftDirectory getRaftDirectory() {
        return new RaftDirectory(root.resolve("raft"));
    }

    /** See {@link RaftDirectory#markRestored}. */
    public void markRestored() throws IOException, InterruptedException {
        runWithLock(getRaftDirectory()::markRestored);
    }

    /** See {@link RaftDirectory#markMoved}. */
    public void markMoved() throws IOException, InterruptedException {
        runWithLock(getRaftDirectory()::markMoved);
    }

    private void runWithLock(DiskOperation operation) throws IOException, InterruptedException {
        if (!Files.isDirectory(getRaftDirectory().getGroupsDirectory())) {
            throw new IOException(root + " is not the data_directory of a storage node, or this user cannot read it");
        }
        try (var _ = DataDirectoryLock.acquireLock(root)) {
            operation.run();
        }
    }
}
