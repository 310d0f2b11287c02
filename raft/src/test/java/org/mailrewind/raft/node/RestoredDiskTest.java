package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.RecoveryTest.assertNoLeader;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.node.TestCluster.Node;

/** The evidence that tells a restored disk from a current one. */
class RestoredDiskTest {
    enum Evidence {
        RUNTIME_RECORD,
        STORED_INDEXES
    }

    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private Node first;
    private Node second;
    private Node third;

    private void startCluster(int voterCount) throws IOException {
        cluster = new TestCluster(root, voterCount, TestCluster.NO_DEMOTION);
        first = cluster.nodes.getFirst();
        second = cluster.nodes.get(voterCount / 2);
        third = cluster.nodes.getLast();
        cluster.append("old");
        cluster.waitForValues("old");
        for (Node node : cluster.nodes) {
            node.waitUntilContinuous();
            node.keepsRuntimeRecord = true;
        }
    }

    /** Commits an entry on the first two nodes only, and stops all nodes. Only {@code evidence} remains. */
    private void appendWithoutThird(Evidence evidence) {
        if (evidence == Evidence.STORED_INDEXES) {
            cluster.nodes.forEach(node -> node.keepsRuntimeRecord = false);
            long oldIndex = cluster.waitForLeader().group.getStatus().lastLogIndex();
            cluster.append("witnessed");
            Path file = third.directory.resolve("groups/group/stored-indexes");
            waitUntil("the stored indexes", () -> {
                var indexes = new StoredIndexes(file).getIndexes().getIndexesMap();
                return indexes.size() == 3 && indexes.values().stream().allMatch(index -> index > oldIndex);
            });
        }
        third.kill();
        cluster.append("acknowledged");
        cluster.nodes.forEach(Node::kill);
    }

    @ParameterizedTest
    @EnumSource
    void twoRestoredVotersWaitForAnOriginalDisk(Evidence evidence) throws IOException {
        startCluster(3);
        Path firstBackup = first.copyDisk();
        Path secondBackup = second.copyDisk();
        appendWithoutThird(evidence);
        Path original = first.copyDisk();
        first.restoreDisk(firstBackup);
        second.restoreDisk(secondBackup);
        for (Node node : cluster.nodes) {
            node.start();
        }
        waitUntil("the failure", () -> third.group.findFailure().orElse("").contains("restored from copies"));
        assertNoLeader(cluster.nodes);

        first.kill();
        first.restoreDisk(original);
        first.start();
        cluster.append("new");
        assertThat(cluster.waitForLeader().state.copyValues()).endsWith("acknowledged", "new");
    }

    @ParameterizedTest
    @EnumSource
    void restoredVoterIsNoPartOfAResumedMajority(Evidence evidence) throws IOException {
        startCluster(3);
        Path backup = second.copyDisk();
        appendWithoutThird(evidence);
        second.restoreDisk(backup);
        second.start();
        third.start();
        for (Node node : List.of(second, third)) {
            waitUntil(
                    "the peer's report",
                    () -> node.group.getStatus().awaitedVoters().equals(List.of(first.address)));
            assertThat(node.group.resumeFromMajority()).isPresent();
        }
        assertThat(second.group.isIncomplete()).isTrue();
        assertThat(third.group.isIncomplete()).isFalse();

        first.start();
        cluster.append("new");
        assertThat(cluster.waitForLeader().state.copyValues()).endsWith("acknowledged", "new");
    }

    @Test
    void restoredSoleVoterWaitsForTheOperator() throws IOException {
        startCluster(1);
        Path backup = first.copyDisk();
        cluster.append("acknowledged");
        first.kill();
        first.restoreDisk(backup);
        first.start();
        first.kill();
        first.start();
        assertNoLeader(cluster.nodes);
        assertThat(first.group.findFailure().orElseThrow()).contains("is a copy");
        assertThat(first.group.resumeFromMajority()).isPresent();

        first.group.forceRecover().join();
        cluster.waitForValues("old");
    }

    @Test
    void currentDiskRejoinsWhileAnotherVoterIsDown() throws IOException {
        startCluster(3);
        third.kill();
        cluster.append("acknowledged");
        second.kill();
        second.start();
        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "new");
    }

    @Test
    void diskIsNotCurrentAfterAnotherHasRunInItsPlace() throws IOException {
        startCluster(3);
        second.kill();
        Path original = second.copyDisk();
        second.wipeDisk();
        second.start();
        cluster.waitForValues("old");
        cluster.network.isolate(third.address);
        cluster.append("acknowledged");
        first.kill();
        second.kill();
        second.restoreDisk(original);
        second.start();
        cluster.network.heal();
        assertNoLeader(List.of(second, third));
    }

    @Test
    void currentDisksThatRestartTogetherWaitForEveryVoter() throws IOException {
        startCluster(3);
        cluster.nodes.forEach(Node::kill);
        first.start();
        second.start();
        assertNoLeader(List.of(first, second));
    }
}
