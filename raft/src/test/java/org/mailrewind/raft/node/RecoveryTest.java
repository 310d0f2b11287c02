package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.TestCluster.NO_DEMOTION;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.node.TestCluster.Node;

/** Disks that are lost, outdated or damaged. */
class RecoveryTest {
    /** Several election timeouts, in which an unsafe replica would act. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);

    @TempDir
    Path root;

    private TestCluster startCluster(Duration demotionTimeout) throws IOException {
        TestCluster cluster = new TestCluster(root, 3, demotionTimeout);
        cluster.append("a");
        cluster.waitForValues("a");
        return cluster;
    }

    static void assertNoLeader(List<Node> nodes) {
        assertThat(LeaderHandOver.waitUntil(() -> nodes.stream().anyMatch(Node::passesReadBarrier), OBSERVATION_PERIOD))
                .as("a leader exists")
                .isFalse();
    }

    static void damageFile(Path file, String content) throws IOException {
        int offset = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(content);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(1), offset);
        }
    }

    @ParameterizedTest(name = "restored from a backup: {0}")
    @ValueSource(booleans = {false, true})
    void replicaWithALostDiskCannotElectAStalePeer(boolean restoredFromBackup) throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node holder = cluster.nodes.get(0);
            Node forgetful = cluster.nodes.get(1);
            Node stale = cluster.nodes.get(2);
            Path backup = root.resolve("backup");
            FileUtils.copyDirectory(forgetful.directory.toFile(), backup.toFile());
            cluster.network.isolate(stale.address);
            cluster.append("acknowledged");

            holder.kill();
            forgetful.kill();
            forgetful.wipeDisk();
            if (restoredFromBackup) {
                forgetful.restoreDisk(backup);
            }
            forgetful.start();
            cluster.network.heal();
            assertNoLeader(List.of(forgetful, stale));
            waitUntil(
                    "the awaited voter",
                    () -> forgetful.group.getStatus().awaitedVoters().equals(List.of(holder.address)));

            holder.start();
            cluster.append("b");
            cluster.waitForValues("a", "acknowledged", "b");
        }
    }

    @Test
    void demotesASilentVoterSoThatAnotherCanRestart() throws IOException {
        try (TestCluster cluster = startCluster(Duration.ofSeconds(1))) {
            Node dead = cluster.nodes.get(0);
            dead.kill();
            waitUntil(
                    "the demotion",
                    () -> cluster.listOthers(dead).stream()
                            .allMatch(node -> node.group.getStatus().learners().equals(List.of(dead.address))));
            cluster.append("b");
            Node restarted = cluster.nodes.get(1);
            restarted.kill();
            restarted.wipeDisk();
            restarted.start();
            cluster.append("c");

            dead.start();
            waitUntil("the promotion", () -> {
                GroupStatus status = cluster.waitForLeader().group.getStatus();
                return status.learners().isEmpty() && status.voters().size() == 3;
            });
            cluster.waitForValues("a", "b", "c");
            restarted.kill();
            cluster.append("d");
            cluster.waitForValues("a", "b", "c", "d");
        }
    }

    @Test
    void replicaThatReturnsAfterAForcedRecoveryKeepsItsHistoryUntilItIsDiscarded() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node survivor = cluster.nodes.get(2);
            cluster.network.isolate(survivor.address);
            cluster.append("lost");
            Node returning = cluster.waitForLeader();
            cluster.nodes.forEach(Node::kill);
            cluster.network.heal();
            survivor.start();
            assertNoLeader(List.of(survivor));

            survivor.group.forceRecover().join();
            cluster.append("b");
            returning.startWith(returning.state);
            waitUntil("the conflict", returning.group::hasConflictingHistory);
            assertThat(returning.state.copyValues()).containsExactly("a", "lost");

            returning.group.discardConflictingHistory(survivor.group.getTerm());
            cluster.changeReplicas(List.of(survivor, returning));
            cluster.append("c");
            cluster.waitForValues("a", "b", "c");
        }
    }

    @Test
    void damagedLogIsRebuiltFromPeers() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            cluster.append("damaged", "b");
            cluster.waitForValues("a", "damaged", "b");
            Node node = cluster.nodes.get(1);
            node.kill();
            damageFile(node.findFile("0000000000000001.wal"), "damaged");
            node.start();
            cluster.append("c");
            cluster.waitForValues("a", "damaged", "b", "c");
        }
    }

    @Test
    void damagedLogOfASoleVoterWaitsForTheOperator() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            cluster.append("a", "damaged", "b");
            Node node = cluster.waitForLeader();
            node.kill();
            damageFile(node.findFile("0000000000000001.wal"), "damaged");
            node.start();
            node.kill();
            node.start();
            assertNoLeader(cluster.nodes);
            assertThat(node.group.getStatus().fenced()).isTrue();
            node.group.forceRecover().join();
            cluster.waitForValues("a");
        }
    }

    @Test
    void entryDamagedWhileRunningIsNeverApplied() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            cluster.append("damaged", "b");
            cluster.waitForValues("a", "damaged", "b");
            Node node = cluster.nodes.get(1);
            damageFile(node.findFile("0000000000000001.wal"), "damaged");
            node.group.reportCorruption(new IOException("forces a replay of the log"));
            waitUntil("the reset", () -> node.state.resetCount.get() > 0);
            cluster.waitForValues("a", "damaged", "b");
        }
    }

    @Test
    void checkpointOlderThanTheLogIsReplacedFromPeers() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node node = cluster.nodes.get(1);
            node.group.writeCheckpoint().join();
            Path checkpoints = node.findFile("checkpoints");
            Path backup = root.resolve("backup");
            FileUtils.copyDirectory(checkpoints.toFile(), backup.toFile());
            cluster.append("b");
            cluster.waitForValues("a", "b");
            node.group.writeCheckpoint().join();
            cluster.append("c");
            cluster.waitForValues("a", "b", "c");
            node.group.writeCheckpoint().join();
            node.kill();
            FileUtils.deleteDirectory(checkpoints.toFile());
            Files.move(backup, checkpoints);
            node.start();
            cluster.waitForValues("a", "b", "c");
        }
    }

    @Test
    void failedStateMachineRejoinsWhileAnotherVoterIsDown() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node leader = cluster.waitForLeader();
            Node failing = cluster.listOthers(leader).getFirst();
            cluster.listOthers(leader).getLast().kill();
            failing.state.failNextApply = true;
            cluster.append("b");
            waitUntil("the reset", () -> failing.state.resetCount.get() == 1);
            cluster.append("c");
            waitUntil("the rebuilt state", () -> failing.state.copyValues().contains("c"));
        }
    }

    @Test
    void failedStateMachineIsRebuilt() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            node.group.writeCheckpoint().join();
            node.state.failNextApply = true;
            cluster.append("b");
            cluster.waitForValues("a", "b");
            assertThat(node.state.resetCount).hasValue(1);
        }
    }

    @Test
    void inMemoryStateIsNotAppliedTwiceAfterALogError() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            // The second entry leaves the caches, so that serving the wiped replica reads it from the disk.
            String[] values = Stream.concat(
                            Stream.of("a", "damaged"), IntStream.range(0, 20).mapToObj(i -> "v" + i))
                    .toArray(String[]::new);
            cluster.append(values);
            cluster.waitForValues(values);
            Node leader = cluster.waitForLeader();
            leader.state.tracksAppliedIndex = false;
            damageFile(leader.findFile("0000000000000001.wal"), "damaged");
            Node wiped = cluster.listOthers(leader).getFirst();
            wiped.kill();
            wiped.wipeDisk();
            wiped.start();

            cluster.waitForValues(values);
            waitUntil("the failed replica has applied the log again", () -> {
                GroupStatus status = leader.group.getStatus();
                return !status.fenced() && status.appliedIndex() == status.lastLogIndex();
            });
            assertThat(leader.state.copyValues()).containsExactly(values);
            assertThat(leader.state.resetCount).hasPositiveValue();
        }
    }

    @Test
    void damagedCheckpointIsKeptUntilAPeerCanReplaceIt() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node node = cluster.nodes.get(1);
            node.group.writeCheckpoint().join();
            cluster.nodes.forEach(Node::kill);
            Path file = node.findFile("state.values");
            damageFile(file, "a");
            node.start();
            assertNoLeader(List.of(node));
            assertThat(node.group.getStatus().role()).isEqualTo(GroupStatus.Role.RECOVERING);
            assertThat(file).exists();
            for (Node other : cluster.listOthers(node)) {
                other.start();
            }
            cluster.waitForValues("a");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LocalSnapshotPbMeta", "state.values"})
    void checkpointWithADamagedFileListIsReplacedFromPeers(String damagedText) throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node node = cluster.nodes.get(1);
            node.group.writeCheckpoint().join();
            node.kill();
            Path file = node.findFile("__raft_snapshot_meta");
            damageFile(file, damagedText);
            node.start();
            cluster.append("b");
            cluster.waitForValues("a", "b");
            assertThat(file).doesNotExist();
        }
    }

    @Test
    void leaderWithADamagedCheckpointRebuildsItself() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node leader = cluster.waitForLeader();
            leader.group.writeCheckpoint().join();
            cluster.append("b");
            cluster.waitForValues("a", "b");
            leader.group.writeCheckpoint().join();
            damageFile(leader.findFile("state.values"), "b");
            Node wiped = cluster.listOthers(leader).getFirst();
            wiped.kill();
            wiped.wipeDisk();
            wiped.start();
            cluster.waitForValues("a", "b");
        }
    }

    @Test
    void checkpointThatHoldsLessThanItsIndexIsReplacedFromPeers() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node node = cluster.listOthers(cluster.waitForLeader()).getFirst();
            node.state.checkpointLacksValues = true;
            node.group.writeCheckpoint().join();
            node.state.checkpointLacksValues = false;
            node.group.reportCorruption(new IOException("injected failure"));
            cluster.append("b");
            cluster.waitForValues("a", "b");
        }
    }

    @Test
    void replicaStaysOutOfServiceUntilItsLogIsWritable() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node node = cluster.listOthers(cluster.waitForLeader()).getFirst();
            // The next segment cannot take this name.
            Path obstacle = node.directory.resolve("log/0000000000000002.wal");
            Files.createDirectories(obstacle.resolve("obstacle"));
            for (int i = 0; node.group.findFailure().isEmpty(); i++) {
                cluster.append(i + "x".repeat(10_000));
            }
            waitUntil("the failure", () -> node.group.findFailure().orElse("").contains("Raft log has failed"));
            assertThat(LeaderHandOver.waitUntil(
                            () -> node.group.getStatus().role() != GroupStatus.Role.RECOVERING, OBSERVATION_PERIOD))
                    .as("the replica has started again")
                    .isFalse();

            FileUtils.deleteDirectory(obstacle.toFile());
            cluster.append("after");
            String[] values = cluster.waitForLeader().state.copyValues().toArray(String[]::new);
            cluster.waitForValues(values);
            node.kill();
            node.start();
            assertThat(node.group.isDamaged()).isFalse();
            cluster.waitForValues(values);
        }
    }

    @Test
    void demotedReplicaKnowsThatItIsCatchingUp() throws IOException {
        try (TestCluster cluster = startCluster(Duration.ofSeconds(1))) {
            Node node = cluster.listOthers(cluster.waitForLeader()).getFirst();
            cluster.network.isolate(node.address);
            waitUntil(
                    "the demotion",
                    () -> cluster.waitForLeader().group.getStatus().learners().contains(node.address));
            node.freeBytes = 0;
            for (int i = 0; i < 3; i++) {
                cluster.append("value" + i);
                cluster.listOthers(node)
                        .forEach(voter -> voter.group
                                .writeCheckpoint()
                                .exceptionally(_ -> null)
                                .join());
            }
            cluster.network.heal();
            waitUntil("the leader's verdict", node.group::isCatchingUp);
            assertThat(node.group.getStatus().fenced()).isFalse();

            node.freeBytes = Long.MAX_VALUE;
            waitUntil("the end of the catch-up", () -> node.state.values.size() == 4 && !node.group.isCatchingUp());
        }
    }

    @Test
    void leaderWithAFullDiskHandsOver() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node full = cluster.waitForLeader();
            full.freeBytes = 0;
            waitUntil("another leader", () -> cluster.listOthers(full).stream().anyMatch(Node::passesReadBarrier));
            cluster.append("b");
            full.freeBytes = Long.MAX_VALUE;
            cluster.waitForValues("a", "b");
        }
    }

    @Test
    void voterIsNotDemotedInFavourOfOneWithAFullDisk() throws IOException {
        try (TestCluster cluster = startCluster(Duration.ofSeconds(1))) {
            Node leader = cluster.waitForLeader();
            Node full = cluster.listOthers(leader).getFirst();
            Node restarted = cluster.listOthers(leader).getLast();
            full.freeBytes = 0;
            waitUntil("the shortage", () -> full.raft.findDiskShortage().isPresent());
            cluster.append("b");
            restarted.kill();
            assertThat(LeaderHandOver.waitUntil(
                            () -> leader.group.getStatus().voters().size() == 2, OBSERVATION_PERIOD.multipliedBy(2)))
                    .isFalse();
            restarted.start();
            cluster.append("c");
        }
    }

    @Test
    void newLeaderServesReadsAlthoughItsOnlyFollowerIsFull() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node leader = cluster.waitForLeader();
            Node full = cluster.listOthers(leader).getFirst();
            Node successor = cluster.listOthers(leader).getLast();
            full.freeBytes = TestCluster.DISK_RESERVE_BYTES / 3;
            waitUntil("the shortage", () -> full.raft.findDiskShortage().isPresent());
            cluster.append("b");
            leader.kill();
            waitUntil("a read on the successor", successor::passesReadBarrier);
        }
    }

    @Test
    void followerWithAFullDiskCatchesUpLater() throws IOException {
        try (TestCluster cluster = startCluster(NO_DEMOTION)) {
            Node full = cluster.listOthers(cluster.waitForLeader()).getLast();
            full.freeBytes = 0;
            cluster.append("b", "c");
            full.freeBytes = Long.MAX_VALUE;
            cluster.waitForValues("a", "b", "c");
        }
    }
}
