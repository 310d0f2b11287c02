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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.node.TestCluster.Node;

/** A group that has lost the vote of one or two replicas meets a further ordinary event. */
class DemotedReplicaTest {
    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private Node survivor;
    private Node failed;
    private Node demoted;

    @BeforeEach
    void demoteReplicaAndStopAnother() throws IOException {
        cluster = new TestCluster(root, 3, Duration.ofSeconds(3));
        survivor = cluster.nodes.get(0);
        failed = cluster.nodes.get(1);
        demoted = cluster.nodes.get(2);
        cluster.nodes.forEach(node -> node.hosts = cluster.nodes);
        cluster.append("a");
        cluster.waitForValues("a");
        cluster.waitForMarkerRemoval();
        demoted.kill();
        waitUntil(
                "the demotion",
                () -> cluster.waitForLeader().group.getStatus().learners().equals(List.of(demoted.address)));
        cluster.append("b");
        failed.kill();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void demotedReplicaReplacesAFailedVoterOnRequest(boolean keepsRuntimeRecord) throws IOException {
        demoted.keepsRuntimeRecord = keepsRuntimeRecord;
        demoted.start();
        waitUntil("the loss of the leader", () -> survivor.group.getLeader().isEmpty());

        assertThat(survivor.group.resumeFromMajority()).isEmpty();

        cluster.append("c");
        assertThat(Epochs.getEpoch(survivor.group.getTerm())).isZero();
        failed.start();
        cluster.waitForValues("a", "b", "c");
        waitUntil(
                "three voters",
                () -> cluster.waitForLeader().group.getStatus().voters().size() == 3);
    }

    @Test
    void emptiedLearnerReplacesNoVoter() throws IOException {
        demoted.wipeDisk();
        demoted.start();
        waitUntil("the loss of the leader", () -> survivor.group.getLeader().isEmpty());

        var _ = survivor.group.resumeFromMajority();

        assertThat(LeaderHandOver.waitUntil(survivor.group::isLeader, Duration.ofSeconds(2)))
                .isFalse();
        assertThat(survivor.group.getStatus().voters()).contains(failed.address);
    }

    /** A silent host may have survived a later forced recovery. */
    @Test
    void restartedSoleVoterWaitsForItsHostsOrAResume() throws IOException {
        waitUntil("the loss of the leader", () -> survivor.group.getLeader().isEmpty());
        survivor.group.forceRecover().join();
        cluster.append("c");
        survivor.waitUntilContinuous();
        survivor.keepsRuntimeRecord = true;

        survivor.kill();
        survivor.start();

        assertThat(LeaderHandOver.waitUntil(() -> !survivor.group.getStatus().fenced(), Duration.ofSeconds(7)))
                .isFalse();

        assertThat(survivor.group.resumeFromMajority()).isEmpty();
        cluster.append("d");
        cluster.waitForValues("a", "b", "c", "d");
    }
}
