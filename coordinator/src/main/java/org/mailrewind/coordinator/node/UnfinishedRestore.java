package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.mailrewind.raft.wal.DurableFiles;

/** Marks a node whose replicas come from a `backup restore` that has yet to give it a topology. They must never serve. */
record UnfinishedRestore(Path directory) {
    boolean exists() {
        return Files.exists(getMarker());
    }

    /** Deletes what an earlier attempt has left. */
    void beginAttempt(GroupHost groups) throws IOException {
        Files.write(getMarker(), new byte[0]);
        DurableFiles.sync(directory);
        groups.deleteStoppedGroups();
    }

    /** Call it at the start of a node. */
    void discardReplicas(GroupHost groups) throws IOException {
        if (exists() && Files.notExists(TopologyStore.getFile(directory))) {
            groups.deleteStoppedGroups();
        }
        clearMarker();
    }

    void clearMarker() {
        try {
            if (Files.deleteIfExists(getMarker())) {
                DurableFiles.sync(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getMarker() {
        return directory.resolve("unfinished-restore");
    }
}
