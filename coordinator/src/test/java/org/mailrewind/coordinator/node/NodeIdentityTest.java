package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.NodeAddress;

class NodeIdentityTest {
    private static final NodeAddress OWN_ADDRESS = new NodeAddress("own", 1);
    private static final NodeAddress PEER_ADDRESS = new NodeAddress("peer", 1);
    private static final NodeAddress UNLISTED_ADDRESS = new NodeAddress("unlisted", 1);
    private static final Topology TOPOLOGY = createTopology(OWN_ADDRESS, PEER_ADDRESS);

    @TempDir
    Path directory;

    private static Topology createTopology(NodeAddress... addresses) {
        return InitialTopology.create(
                Stream.of(addresses)
                        .map(address -> new InitialNode(address.host(), address, "").toDescription())
                        .toList(),
                1);
    }

    private NodeIdentity openIdentity(NodeAddress address, Topology topology, boolean hasReplicas) throws IOException {
        NodeIdentity identity = new NodeIdentity(directory, address);
        identity.checkAddress(topology, hasReplicas);
        identity.recordTopology(topology);
        return identity;
    }

    @Test
    void replicasAreRefusedUnderAnotherAddress() throws IOException {
        openIdentity(OWN_ADDRESS, TOPOLOGY, false);
        assertThatThrownBy(() -> openIdentity(UNLISTED_ADDRESS, TOPOLOGY, true)).hasMessageContaining("node at own:1,");
        assertThatThrownBy(() -> openIdentity(PEER_ADDRESS, TOPOLOGY, true)).hasMessageContaining("node at own:1,");
        assertThat(openIdentity(OWN_ADDRESS, TOPOLOGY, true).wasListed()).isTrue();
    }

    @Test
    void directoryWithoutTheFileIsCheckedAgainstItsTopology() throws IOException {
        assertThatThrownBy(() -> openIdentity(UNLISTED_ADDRESS, TOPOLOGY, true))
                .hasMessageContaining("own:1 or peer:1");

        NodeIdentity identity = openIdentity(UNLISTED_ADDRESS, Topology.getDefaultInstance(), true);
        identity.recordTopology(TOPOLOGY);
        assertThat(identity.wasListed()).isFalse();
    }

    @Test
    void removedNodeStartsAndDirectoryWithoutReplicasChangesItsAddress() throws IOException {
        openIdentity(OWN_ADDRESS, TOPOLOGY, false);
        assertThat(openIdentity(OWN_ADDRESS, createTopology(PEER_ADDRESS), true).wasListed())
                .isTrue();

        openIdentity(PEER_ADDRESS, TOPOLOGY, false);
        assertThatThrownBy(() -> openIdentity(OWN_ADDRESS, TOPOLOGY, true)).hasMessageContaining("node at peer:1,");
    }
}
