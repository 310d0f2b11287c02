package org.mailrewind.coordinator.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.wal.DurableFiles;

/**
 * Marks a node whose replicas come from a {@code backup restore} that has yet to give it a topology. They may serve only under that
 * restore's installation id, which the marker holds. They outlast a restart, because another node may have adopted the topology.
 */
final class UnfinishedRestore {
    private final Path directory;
    private final Path marker;
    private volatile boolean isMarked;
    private volatile boolean hasBegunSinceStart;

    UnfinishedRestore(Path directory) {
        this.directory = directory;
        marker = directory.resolve("unfinished-restore");
        isMarked = Files.exists(marker);
    }

    boolean hasBegunSinceStart() {
        return hasBegunSinceStart;
    }

    /** Returns whether the node's replicas belong to no cluster yet. */
    boolean isAwaitingTopology() {
        return isMarked && Files.notExists(TopologyStore.getFile(directory));
    }

    /** Deletes what an earlier restore has left. */
    synchronized void beginRestore(GroupHost groups, String installationId) throws IOException {
        groups.deleteStoppedGroups();
        DurableFiles.replaceFile(
                marker, (_, channel) -> Channels.newOutputStream(channel).write(installationId.getBytes(ISO_8859_1)));
        isMarked = true;
        hasBegunSinceStart = true;
    }

    /** Once there is a {@code topology}, deletes the replicas unless they were restored for it. Call it before any of them starts. */
    synchronized void endRestore(GroupHost groups, Topology topology) {
        if (!isMarked || topology.getEpoch() == 0) {
            return;
        }
        try {
            if (!Files.readString(marker, ISO_8859_1).equals(topology.getInstallationId())) {
                groups.deleteStoppedGroups();
            }
            Files.delete(marker);
            isMarked = false;
            hasBegunSinceStart = false;
            DurableFiles.sync(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
