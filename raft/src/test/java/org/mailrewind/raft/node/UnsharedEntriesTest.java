package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.raft.node.TestCluster.Node;

/** A replica returns with an entry of unknown outcome, without which its group has resumed. */
class UnsharedEntriesTest {
    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private Node witness;
    private List<Node> others;

    @BeforeEach
    void storeEntryOnOneReplica() throws IOException {
        cluster = new TestCluster(root, 3, TestCluster.NO_DEMOTION);
        cluster.append("common");
        cluster.waitForValues("common");
        cluster.waitForMarkerRemoval();
        waitUntil("an entry that only the leader stores", () -> {
            cluster.network.heal();
            witness = cluster.waitForLeader();
            cluster.network.isolate(witness.address);
            long lastIndex = witness.group.getStatus().lastLogIndex();
            var _ = witness.propose("unshared");
            // A proposal that is appended late must not be repeated.
            return LeaderHandOver.waitUntil(
                    () -> witness.group.getStatus().lastLogIndex() > lastIndex, Duration.ofSeconds(5));
        });
        others = cluster.listOthers(witness);
    }

    private void resumeWithoutWitness() throws IOException {
        cluster.nodes.forEach(Node::kill);
        cluster.network.heal();
        for (Node node : others) {
            node.start();
        }
        for (Node node : others) {
            waitUntil("the resumption", () -> node.group.resumeFromMajority().isEmpty());
        }
        cluster.append("resumed");
    }

    @Test
    void overwrittenEntryIsKept() throws IOException {
        resumeWithoutWitness();

        witness.start();

        cluster.waitForValues("common", "resumed");
        assertThat(witness.state.keptValues).containsExactly("unshared");
    }

    @Test
    void entryThatACheckpointReplacesIsKept() throws IOException {
        resumeWithoutWitness();
        for (String value : List.of("second", "third")) {
            cluster.append(value);
            cluster.waitForLeader().group.writeCheckpoint().join();
        }

        witness.startWith(witness.state);

        cluster.waitForValues("common", "resumed", "second", "third");
        assertThat(witness.state.installCount).hasPositiveValue();
        assertThat(witness.state.keptValues).containsExactly("unshared");
    }

    @Test
    void interruptedSaveIsCompletedAfterARestart() throws IOException {
        resumeWithoutWitness();
        witness.state.keepFailure = new IOException("No space left on device");
        witness.startWith(witness.state);
        waitUntil("a failed attempt", () -> witness.state.keptValues != null);
        witness.kill();

        witness.state.keepFailure = null;
        witness.startWith(witness.state);

        cluster.waitForValues("common", "resumed");
        assertThat(witness.state.hasKeptState).isTrue();
        assertThat(witness.state.keptValues).containsExactly("unshared");
    }

    @Test
    void ordinaryElectionKeepsNothing() {
        cluster.waitForLeaderAmong(others).propose("later").join();

        cluster.network.heal();

        cluster.waitForValues("common", "later");
        assertThat(witness.state.keptValues).isNull();
    }
}
