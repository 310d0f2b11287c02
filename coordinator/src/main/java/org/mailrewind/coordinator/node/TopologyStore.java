package org.mailrewind.coordinator.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's latest topology, in memory and on disk. Thread-safe.
 *
 * <p>The file also keeps a release from starting replicas whose log it cannot apply: this one refuses a higher feature
 * level, and release 0.1.0 fails on {@link #LEVEL_MARKER}.
 */
final class TopologyStore {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyStore.class);

    /** Precedes a topology above the first feature level. No protobuf message starts with it. */
    private static final ByteString LEVEL_MARKER = ByteString.copyFrom(new byte[] {0});

    private final Path directory;
    private final Path file;
    private final NodeAddress self;
    private final Consumer<Topology> listener;
    private volatile Topology topology = Topology.getDefaultInstance();
    private volatile Topology deferred = Topology.getDefaultInstance();

    /** {@code listener} receives every newer topology, starting with the stored one. */
    TopologyStore(Path directory, NodeAddress self, Consumer<Topology> listener) throws IOException {
        DurableFiles.createDirectories(directory);
        this.directory = directory;
        this.file = getFile(directory);
        this.self = self;
        this.listener = listener;
    }

    static Path getFile(Path directory) {
        return directory.resolve("topology.pb");
    }

    /** Returns the topology, whose epoch is zero if there is none yet. */
    Topology get() {
        return topology;
    }

    /** Returns a recovered coordinator's topology that this node cannot take until it includes the moves of the present one. */
    Optional<Topology> findDeferred() {
        return Optional.of(deferred).filter(candidate -> candidate.getEpoch() > topology.getEpoch());
    }

    synchronized void load() throws IOException {
        Topology stored = readTopology(directory);
        if (stored.getEpoch() > 0) {
            publish(stored);
        }
    }

    /** The epoch is zero if the file is missing. A damaged one counts as missing, because every other node has a copy. */
    static Topology readTopology(Path directory) throws IOException {
        Path file = getFile(directory);
        if (!Files.exists(file)) {
            return Topology.getDefaultInstance();
        }
        Optional<ByteBuffer> content = ChecksummedFiles.readContent(file);
        if (content.isEmpty()) {
            LOG.warn("{} fails its checksum; asking the other nodes for the topology", file);
            return Topology.getDefaultInstance();
        }
        ByteString encoded = ByteString.copyFrom(content.get());
        Topology stored =
                Topology.parseFrom(encoded.substring(encoded.startsWith(LEVEL_MARKER) ? LEVEL_MARKER.size() : 0));
        if (stored.getFeatureLevel() > FeatureLevel.LATEST.getNumber()) {
            throw new IOException(
                    file + " has feature level " + stored.getFeatureLevel() + ", but this release supports up to "
                            + FeatureLevel.LATEST.getNumber() + "; run the release that wrote it or a later one");
        }
        return stored;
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
        if (!InstallationCheck.fitsTopology(InstallationCheck.getEffectiveId(topology, self), candidate)) {
            LOG.debug("Ignoring the topology of installation '{}'", candidate.getInstallationId());
            return;
        }
        if (!LostPlacements.listShards(candidate, topology).isEmpty()) {
            deferred = candidate;
            return;
        }
        try {
            write(candidate);
        } catch (IOException e) {
            // A node with a full disk must still learn that its replicas have moved, so that it can delete them.
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
        publish(candidate);
    }

    private void publish(Topology newer) {
        if (newer.getFeatureLevel() != topology.getFeatureLevel()) {
            LOG.info("The cluster is at feature level {}", newer.getFeatureLevel());
        }
        topology = newer;
        listener.accept(newer);
    }

    private void write(Topology newer) throws IOException {
        ByteString marker =
                Topologies.getFeatureLevel(newer) == FeatureLevel.RELEASE_0_1 ? ByteString.EMPTY : LEVEL_MARKER;
        ChecksummedFiles.writeContent(file, marker.concat(newer.toByteString()).toByteArray());
    }
}
