package org.mailrewind.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a data directory to the RPC address under which a topology has listed its node. Under any other address the
 * node would vote as another replica, or take its own replicas for ones that have moved away. Thread-safe.
 */
final class NodeIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);

    private final Path file;
    private final String address;
    private volatile boolean listed;
    private boolean stored;

    NodeIdentity(Path directory, NodeAddress address) {
        this.file = directory.resolve("address");
        this.address = address.toString();
    }

    Path getFile() {
        return file;
    }

    /** Throws if the directory has replicas that were written under another address. Call it before the other methods. */
    synchronized void checkAddress(Topology storedTopology, boolean hasReplicas) throws IOException {
        Optional<String> storedAddress = Files.exists(file)
                ? ChecksummedFiles.readContent(file)
                        .map(content -> UTF_8.decode(content).toString())
                : Optional.empty();
        stored = storedAddress.filter(address::equals).isPresent();
        listed = stored;
        // Release 0.2.0 wrote no file.
        List<String> possibleAddresses = storedAddress
                .map(List::of)
                .orElseGet(() -> Topologies.listStorageNodes(storedTopology).stream()
                        .map(node -> node.getDescription().getRpcAddress())
                        .toList());
        if (hasReplicas && !possibleAddresses.isEmpty() && !possibleAddresses.contains(address)) {
            throw new IOException("the replicas in this data directory belong to the storage node at "
                    + String.join(" or ", possibleAddresses) + ", but this node's RPC address is " + address
                    + "; correct rpc.advertise or data_directory. To change an address, add a new node with an empty"
                    + " directory and drain the old one");
        }
    }

    /** Stores the address if {@code topology} lists it. A failure is logged, and the next call tries again. Blocks. */
    synchronized void recordTopology(Topology topology) {
        if (stored || Topologies.findByAddress(topology, address).isEmpty()) {
            return;
        }
        listed = true;
        try {
            ChecksummedFiles.writeContent(file, address.getBytes(UTF_8));
            stored = true;
        } catch (IOException e) {
            LOG.debug("Cannot write {}", file, e);
        }
    }

    /** Returns whether some topology has listed this node, so that one that lacks it proves its removal. */
    boolean wasListed() {
        return listed;
    }
}
