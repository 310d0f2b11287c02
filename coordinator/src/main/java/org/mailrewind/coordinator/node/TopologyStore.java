package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Consumer;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node's latest topology, in memory and on disk. Thread-safe. */
final class TopologyStore {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyStore.class);

    private final Path directory;
    private final Path file;
    private final Consumer<Topology> listener;
    private volatile Topology topology = Topology.getDefaultInstance();

    /** {@code listener} receives every newer topology, starting with the stored one. */
    TopologyStore(Path directory, Consumer<Topology> listener) throws IOException {
        DurableFiles.createDirectories(directory);
        this.directory = directory;
        this.file = directory.resolve("topology.pb");
        this.listener = listener;
    }

    /** Returns the topology, whose epoch is zero if there is none yet. */
    Topology get() {
        return topology;
    }

    /** Reads the file. A damaged one counts as missing, because every other node has a copy. */
    synchronized void load() throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        Optional<ByteBuffer> content = ChecksummedFiles.readContent(file);
        if (content.isEmpty()) {
            LOG.warn("{} fails its checksum; asking the other nodes for the topology", file);
            return;
        }
        publish(Topology.parseFrom(content.get()));
    }

    /** Takes {@code candidate} if it is newer. Blocks on disk I/O. */
    synchronized void adopt(Topology candidate) {
        if (candidate.getEpoch() <= topology.getEpoch()) {
            return;
        }
        if (topology.getEpoch() > 0 && !candidate.getClusterId().equals(topology.getClusterId())) {
            LOG.error(
                    "Ignoring the topology of cluster {}: this node belongs to {}",
                    candidate.getClusterId(),
                    topology.getClusterId());
            return;
        }
        try {
            write(candidate.toByteArray());
        } catch (IOException e) {
            // A node with a full disk must still learn that its replicas have moved, so that it can delete them.
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
        publish(candidate);
    }

    private void publish(Topology newer) {
        topology = newer;
        listener.accept(newer);
    }

    private void write(byte[] encoded) throws IOException {
        Path temporary = file.resolveSibling(file.getFileName() + ".new");
        ChecksummedFiles.writeContent(temporary, encoded);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(directory);
    }
}
