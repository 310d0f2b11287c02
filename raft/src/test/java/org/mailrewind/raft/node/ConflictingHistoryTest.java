package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.DiscardSafeguard;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.node.TestCluster.Node;

/** Two histories of one group, each with acknowledged entries. Only an operator discards one. */
class ConflictingHistoryTest {
    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private Node first;
    private Node second;
    private Node third;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(root, 3, TestCluster.NO_DEMOTION);
        first = cluster.nodes.get(0);
        second = cluster.nodes.get(1);
        third = cluster.nodes.get(2);
        cluster.nodes.forEach(node -> node.hosts = cluster.nodes);
        cluster.append("common");
        cluster.waitForValues("common");
        cluster.waitForMarkerRemoval();
    }

    private void recoverAndAppend(Node survivor, String value) throws IOException {
        cluster.nodes.forEach(Node::kill);
        survivor.start();
        survivor.group.forceRecover().join();
        cluster.append(value);
    }

    private void resumeWithoutFirst() throws IOException {
        cluster.nodes.forEach(Node::kill);
        second.start();
        third.start();
        for (Node node : List.of(second, third)) {
            waitUntil("the resumption", () -> node.group.resumeFromMajority().isEmpty());
        }
        cluster.append("resumed");
        cluster.waitForValues("common", "resumed");
    }

    private static void startAndWaitForConflict(Node node, String... keptValues) throws IOException {
        node.startWith(node.state);
        waitUntil("the conflict", node.group::hasConflictingHistory);
        assertThat(node.group.findFailure().orElseThrow()).contains("its history conflicts");
        assertThat(node.state.copyValues()).containsExactly(keptValues);
    }

    private void discardAndRejoin(List<Node> conflictingNodes, String... expectedValues) {
        Node leader = cluster.waitForLeader();
        long term = leader.group.getTerm();
        conflictingNodes.forEach(node -> node.group
                .discardAfterVerification(leader.address, term, DiscardSafeguard.NONE)
                .join());
        cluster.changeReplicas(cluster.nodes);
        cluster.waitForValues(expectedValues);
    }

    @Test
    void replicaIsNotDiscardedForASurvivorWithUnreadDamage() throws IOException {
        recoverAndAppend(first, "current");
        startAndWaitForConflict(second, "common");
        first.group.writeCheckpoint().join();
        RecoveryTest.damageFile(first.findFile("state.values"), "current");
        long term = first.group.getTerm();

        assertThatThrownBy(() -> second.group
                        .discardAfterVerification(first.address, term, DiscardSafeguard.NONE)
                        .join())
                .hasMessageContaining("has not verified an intact copy");

        assertThat(second.group.hasConflictingHistory()).isTrue();
        assertThat(second.state.copyValues()).containsExactly("common");
    }

    @Test
    void delayedDiscardErasesNothingAfterTheLossOfTheSurvivor() throws IOException {
        recoverAndAppend(first, "lost");
        startAndWaitForConflict(second, "common");
        second.state.keepFailure = new IOException("No space left on device");
        second.group
                .discardAfterVerification(first.address, first.group.getTerm(), DiscardSafeguard.NONE)
                .join();
        waitUntil("a failed attempt", () -> second.state.keptValues != null);
        first.kill();

        second.state.keepFailure = null;
        waitUntil("an attempt with enough space", () -> second.state.hasKeptState);
        second.group.forceRecover().join();

        assertThat(second.state.copyValues()).containsExactly("common");
    }

    private CompletableFuture<Void> discardForFirst(Node node, DiscardSafeguard safeguard) throws IOException {
        startAndWaitForConflict(node, "common");
        return node.group.discardAfterVerification(first.address, first.group.getTerm(), safeguard);
    }

    @Test
    void discardContinuesAfterTheSurvivorWasSilent() throws IOException {
        recoverAndAppend(first, "current");
        startAndWaitForConflict(second, "common");
        cluster.network.dropRequests(second.address, first.address, 0);

        CompletableFuture<Void> discard =
                second.group.discardAfterVerification(first.address, first.group.getTerm(), DiscardSafeguard.NONE);
        assertThat(discard).failsWithin(Duration.ofMillis(300)).withThrowableOfType(TimeoutException.class);
        assertThat(second.state.copyValues()).containsExactly("common");
        cluster.network.heal();

        cluster.changeReplicas(List.of(first, second));
        cluster.waitForValues("common", "current");
    }

    @Test
    void discardContinuesAfterTheSurvivorHasMissedTheLastProbe() throws IOException {
        recoverAndAppend(first, "current");
        startAndWaitForConflict(second, "common");
        second.state.keepFailure = new IOException("No space left on device");
        second.group
                .discardAfterVerification(first.address, first.group.getTerm(), DiscardSafeguard.NONE)
                .join();
        cluster.network.dropRequests(second.address, first.address, 0);
        second.state.keepFailure = null;
        waitUntil("an attempt with enough space", () -> second.state.hasKeptState);
        assertThat(LeaderHandOver.waitUntil(() -> second.state.copyValues().isEmpty(), Duration.ofMillis(300)))
                .as("the replica has erased its data")
                .isFalse();
        cluster.network.heal();

        waitUntil("the erasure", () -> !second.group.hasConflictingHistory());
        cluster.changeReplicas(List.of(first, second));
        cluster.waitForValues("common", "current");
    }

    @Test
    void lastDiscardWaitsForASecondCopy() throws IOException {
        recoverAndAppend(first, "current");
        discardForFirst(second, DiscardSafeguard.NONE).join();
        CompletableFuture<Void> lastDiscard = discardForFirst(third, DiscardSafeguard.AWAIT_SECOND_COPY);
        assertThat(lastDiscard).failsWithin(Duration.ofSeconds(2)).withThrowableOfType(TimeoutException.class);
        assertThat(third.state.copyValues()).containsExactly("common");

        cluster.changeReplicas(cluster.nodes);

        cluster.waitForValues("common", "current");
    }

    @Test
    void waitingReplicaSurvivesTheLossOfTheSurvivor() throws IOException {
        recoverAndAppend(first, "lost");
        CompletableFuture<Void> discard = discardForFirst(third, DiscardSafeguard.AWAIT_SECOND_COPY);
        discardForFirst(second, DiscardSafeguard.NONE).join();
        first.kill();

        third.group.forceRecover().join();

        waitUntil("the end of the order", discard::isCompletedExceptionally);
        assertThat(third.state.copyValues()).containsExactly("common");
    }

    @Test
    void onlyDiscardedReplicaRecoversFromItsBackup() throws IOException {
        recoverAndAppend(first, "lost");
        discardForFirst(second, DiscardSafeguard.KEEP_BACKUP).join();
        waitUntil("the erasure", () -> second.group.isIncomplete());
        first.kill();
        second.kill();
        second.start();
        assertThat(second.state.copyValues()).isEmpty();

        second.group.forceRecover().join();

        cluster.append("later");
        cluster.waitForValues("common", "later");
    }

    @Test
    void backupIsDeletedOnceTheReplicaHasCaughtUp() throws IOException {
        recoverAndAppend(first, "current");
        discardForFirst(second, DiscardSafeguard.KEEP_BACKUP).join();
        waitUntil("the backup", () -> second.group.findBackupEntry().isPresent());
        Path backup = second.findFile("discarded")
                .resolve("snapshot_"
                        + second.group.findBackupEntry().orElseThrow().index());
        assertThat(backup.resolve("state.values")).exists();

        cluster.changeReplicas(List.of(first, second));

        cluster.waitForValues("common", "current");
        waitUntil("the deletion of the backup", () -> Files.notExists(backup));
    }

    @Test
    void independentRecoveriesDoNotShareAHistory() throws IOException {
        recoverAndAppend(first, "abandoned");
        recoverAndAppend(second, "current");
        assertThat(RaftGroup.getRecoveryEpoch(second.group.getTerm())).isOne();

        startAndWaitForConflict(first, "common", "abandoned");
        startAndWaitForConflict(third, "common");
        discardAndRejoin(List.of(first, third), "common", "current");
    }

    @ParameterizedTest(name = "the conflicting replica restarts: {0}")
    @ValueSource(booleans = {false, true})
    void recoveryExceedsTheEpochOfTheConflictingLeader(boolean restarts) throws IOException {
        // After two recoveries, the random bits alone cannot give the next recovery a higher epoch.
        recoverAndAppend(first, "abandoned");
        recoverAndAppend(first, "also abandoned");
        long abandonedTerm = first.group.getTerm();
        startAndWaitForConflict(second, "common");
        first.kill();
        if (restarts) {
            second.kill();
            startAndWaitForConflict(second, "common");
        }

        second.group.forceRecover().join();

        assertThat(Epochs.getEpoch(second.group.getTerm())).isGreaterThan(Epochs.getEpoch(abandonedTerm));
    }

    @Test
    void returningSurvivorDoesNotEraseAResumedMajority() throws IOException {
        recoverAndAppend(first, "recovered");
        resumeWithoutFirst();

        startAndWaitForConflict(first, "common", "recovered");
        cluster.append("later");
        discardAndRejoin(List.of(first), "common", "resumed", "later");
    }

    @Test
    void diskOfAnEarlierInstallationStaysFenced() throws IOException {
        cluster.nodes.forEach(Node::kill);
        Path earlierDisk = root.resolve("earlier");
        Files.move(first.directory, earlierDisk);
        for (Node node : cluster.nodes) {
            node.wipeDisk();
            node.installationId = "later";
            node.start();
        }
        cluster.append("current");
        cluster.waitForValues("current");
        first.kill();
        first.wipeDisk();
        Files.move(earlierDisk, first.directory);
        first.installationId = "earlier";
        first.start();

        cluster.append("new");
        assertThat(LeaderHandOver.waitUntil(() -> !first.group.getStatus().fenced(), Duration.ofSeconds(2)))
                .as("the fence has lifted")
                .isFalse();
        assertThat(cluster.waitForLeader().state.copyValues()).containsExactly("current", "new");
    }

    @ParameterizedTest(name = "the leader has dropped the conflicting entries: {0}")
    @ValueSource(booleans = {false, true})
    void witnessOfARestoredDiskKeepsItsEntries(boolean compacted) throws IOException {
        Path backup = root.resolve("backup");
        FileUtils.copyDirectory(second.directory.toFile(), backup.toFile());
        third.kill();
        cluster.append("acknowledged");
        cluster.waitForValues("common", "acknowledged");
        cluster.nodes.forEach(Node::kill);
        second.restoreDisk(backup);
        resumeWithoutFirst();
        for (int i = 0; compacted && i < 2; i++) {
            cluster.append("filler" + i);
            cluster.waitForLeader().group.writeCheckpoint().join();
        }
        startAndWaitForConflict(first, "common", "acknowledged");

        // The conflict outlasts a restart without peers, and the operator can still choose this history.
        cluster.nodes.forEach(Node::kill);
        startAndWaitForConflict(first, "common", "acknowledged");
        first.group.forceRecover().join();
        cluster.append("new");
        cluster.waitForValues("common", "acknowledged", "new");
    }
}
