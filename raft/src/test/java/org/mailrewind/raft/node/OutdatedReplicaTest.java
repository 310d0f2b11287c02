package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.RecoveryTest.assertNoLeader;
import static org.mailrewind.raft.node.TestCluster.NO_DEMOTION;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.integrity.AppliedTermFile;
import org.mailrewind.raft.integrity.CommitHistory;
import org.mailrewind.raft.jraft.LibraryOptions;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** Replicas whose log or configuration is outdated, beside replicas that have forgotten the current one. */
class OutdatedReplicaTest {
    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private void startCluster(int voterCount) throws IOException {
        startCluster(voterCount, NO_DEMOTION);
    }

    private void startCluster(int voterCount, Duration demotionTimeout) throws IOException {
        cluster = new TestCluster(root, voterCount, demotionTimeout);
        cluster.append("old");
        cluster.waitForValues("old");
        cluster.waitForMarkerRemoval();
    }

    private static void startNodes(List<Node> nodes) throws IOException {
        for (Node node : nodes) {
            node.start();
        }
    }

    /** Zeroes the log from the first occurrence of {@code content} to its end. */
    private static void zeroLogSuffix(Node node, String content) throws IOException {
        Path file = node.findFile("0000000000000001.wal");
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, new String(bytes, StandardCharsets.ISO_8859_1).indexOf(content), bytes.length, (byte) 0);
        Files.write(file, bytes);
    }

    @Test
    void recreatedReplicasDoNotElectANodeThatMissedTheMove() throws IOException {
        startCluster(3, Duration.ofSeconds(2));
        List<Node> formerNodes = List.copyOf(cluster.nodes);
        List<Node> recreatedNodes = formerNodes.subList(1, 3);
        List<Node> currentNodes = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
        formerNodes.getFirst().kill();
        startNodes(currentNodes);
        cluster.changeReplicas(currentNodes);
        cluster.waitForMarkerRemoval();
        cluster.append("acknowledged");
        cluster.nodes.forEach(Node::kill);
        for (Node node : recreatedNodes) {
            node.wipeDisk();
            node.hosts = cluster.listOthers(formerNodes.getFirst());
        }

        startNodes(formerNodes);
        assertNoLeader(formerNodes);
        waitUntil(
                "the awaited hosts",
                () -> formerNodes
                        .getFirst()
                        .group
                        .getStatus()
                        .awaitedVoters()
                        .containsAll(TestCluster.listAddresses(currentNodes)));

        startNodes(currentNodes);
        cluster.changeReplicas(formerNodes);
        currentNodes.forEach(Node::kill);
        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "new");
    }

    @Test
    void leaderReportsAMemberThatMissedAMove() throws IOException {
        startCluster(3, Duration.ofSeconds(2));
        Node stale = cluster.nodes.getFirst();
        stale.kill();
        cluster.addNode().start();
        Node departing = cluster.nodes.get(1);
        waitUntil(
                "the demotion",
                () -> cluster.waitForLeader().group.getStatus().learners().contains(stale.address));
        cluster.waitForLeader().group.changeReplicas(TestCluster.listAddresses(cluster.listOthers(departing)));
        Supplier<List<NodeAddress>> outdatedMembers =
                () -> cluster.waitForLeader().group.getStatus().followers().stream()
                        .filter(follower -> !follower.hasConfiguration())
                        .map(GroupStatus.Follower::address)
                        .toList();
        waitUntil("one outdated member", () -> outdatedMembers.get().equals(List.of(stale.address)));
        stale.start();
        waitUntil("no outdated member", () -> outdatedMembers.get().isEmpty());
    }

    @Test
    void restoredSoleVoterWaitsForItsHosts() throws IOException {
        startCluster(1);
        Node founder = cluster.nodes.getFirst();
        Path backup = root.resolve("backup");
        FileUtils.copyDirectory(founder.directory.toFile(), backup.toFile());
        startNodes(List.of(cluster.addNode(), cluster.addNode()));
        cluster.changeReplicas(cluster.nodes);
        cluster.append("acknowledged");
        cluster.waitForValues("old", "acknowledged");
        cluster.nodes.forEach(Node::kill);
        founder.restoreDisk(backup);

        founder.hosts = cluster.nodes;
        founder.start();
        assertNoLeader(List.of(founder));
        assertThat(founder.group.findFailure().orElseThrow()).contains("it was the only voter");
        startNodes(cluster.listOthers(founder));
        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "new");
    }

    @Test
    void soleVoterResumesWithoutItsHosts() throws IOException {
        startCluster(1);
        Node founder = cluster.nodes.getFirst();
        founder.kill();
        founder.hosts = List.of(founder, cluster.addNode());
        founder.start();
        assertThat(founder.group.getStatus().fenced()).isTrue();
        assertThat(founder.group.resumeFromMajority()).isEmpty();
        cluster.append("new");
        cluster.waitForValues("old", "new");
    }

    @ParameterizedTest(name = "the state survives: {0}")
    @ValueSource(booleans = {true, false})
    void appliedCommandKeepsAStaleLogFromLeading(boolean stateSurvives) throws IOException {
        startCluster(3);
        Node damaged = cluster.nodes.get(0);
        Node emptied = cluster.nodes.get(1);
        Node stale = cluster.nodes.get(2);
        stale.kill();
        cluster.append("acknowledged");
        cluster.waitForValues("old", "acknowledged");
        cluster.nodes.forEach(Node::kill);
        zeroLogSuffix(damaged, "old");
        emptied.wipeDisk();
        damaged.startWith(stateSurvives ? damaged.state : new ListStateMachine());
        startNodes(List.of(emptied, stale));

        assertNoLeader(cluster.nodes);
        waitUntil("the failure", () -> damaged.group.findFailure().orElse("").contains("lost log entries"));
    }

    @Test
    void statusOfACutLogIncludesTheState() throws IOException {
        startCluster(3);
        Node damaged = cluster.nodes.get(0);
        Node stale = cluster.nodes.get(2);
        stale.kill();
        cluster.append("acknowledged", "last");
        cluster.waitForValues("old", "acknowledged", "last");
        cluster.nodes.forEach(Node::kill);
        RecoveryTest.damageFile(damaged.findFile("0000000000000001.wal"), "old");
        damaged.startWith(damaged.state);
        stale.start();

        assertThat(damaged.group.isDamaged()).isTrue();
        assertThat(damaged.group.getStatus().lastLogIndex()).isEqualTo(damaged.state.getAppliedIndex());
        assertThat(damaged.group.getStatus().lastLogTerm())
                .isGreaterThanOrEqualTo(stale.group.getStatus().lastLogTerm());
        stale.kill();
        damaged.group.forceRecover().join();
        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "last", "new");
    }

    @Test
    void stateKeepsItsTermWithoutTheRaftDirectory() throws IOException {
        startCluster(3);
        Node current = cluster.nodes.getFirst();
        current.state.stateDirectory = Files.createDirectory(root.resolve("state"));
        cluster.append("acknowledged");
        cluster.waitForValues("old", "acknowledged");
        long term =
                new CommitHistory(current.findFile("committed")).getLastEntry().term();
        waitUntil(
                "the term's file",
                () -> new AppliedTermFile(current.state).readTermStart().isPresent());
        cluster.nodes.forEach(Node::kill);
        current.wipeDisk();
        current.startWith(current.state);

        assertThat(current.group.getStatus().lastLogTerm()).isPositive().isEqualTo(term);
    }

    @Test
    void positionsOfAHistoryThatAnEarlierReleaseReplacedAreNoConflict() throws IOException {
        startCluster(3);
        Node survivor = cluster.nodes.getFirst();
        Node returning = cluster.nodes.getLast();
        survivor.kill();
        cluster.append("lost1", "lost2", "lost3");
        cluster.waitForValues("old", "lost1", "lost2", "lost3");
        cluster.nodes.forEach(Node::kill);
        Path committedFile = returning.findFile("committed");
        byte[] committed = Files.readAllBytes(committedFile);
        survivor.start();
        survivor.group.forceRecover().join();
        returning.wipeDisk();
        returning.start();
        cluster.changeReplicas(List.of(survivor, returning));
        cluster.waitForValues("old");
        returning.kill();
        Files.write(committedFile, committed);
        Files.createFile(committedFile.resolveSibling("conflicting"));

        returning.start();
        assertThat(returning.group.hasConflictingHistory()).isFalse();
        cluster.append("new");
        cluster.waitForValues("old", "new");
    }

    @Test
    void twoEmptiedVotersWaitForTheOperator() throws IOException {
        startCluster(3);
        Node stale = cluster.nodes.getLast();
        stale.kill();
        cluster.append("acknowledged");
        for (Node node : cluster.listOthers(stale)) {
            node.kill();
            node.wipeDisk();
        }
        startNodes(cluster.nodes);
        assertNoLeader(cluster.nodes);
        Node emptied = cluster.nodes.getFirst();
        waitUntil("the failure", () -> emptied.group.findFailure().orElse("").contains("have all lost their data"));

        stale.group.forceRecover().join();
        cluster.changeReplicas(cluster.nodes);
        cluster.waitForValues("old");
    }

    /** A leader that found the log empty during an install continues after its own checkpoint, which may be older. */
    @Test
    void entryBelowTheFollowersCheckpointMatches() throws IOException {
        startCluster(3);
        Node leader = cluster.waitForLeader();
        Node follower = cluster.listOthers(leader).getFirst();
        long oldIndex = leader.group.getStatus().lastLogIndex();
        long oldTerm = leader.group.getStatus().lastLogTerm();
        follower.group.writeCheckpoint().join();
        cluster.append("new");
        cluster.waitForValues("old", "new");
        follower.group.writeCheckpoint().join();
        AppendEntriesRequest request = AppendEntriesRequest.newBuilder()
                .setGroupId(TestCluster.GROUP)
                .setServerId(leader.address.toString())
                .setPeerId(follower.address.toString())
                .setTerm(leader.group.getTerm())
                .setPrevLogIndex(oldIndex)
                .setPrevLogTerm(oldTerm)
                .setCommittedIndex(0)
                .build();

        try (RpcClient client = cluster.network.newClient(cluster.addNode().address)) {
            waitUntil("a match", () -> {
                Node current = cluster.waitForLeader();
                AppendEntriesRequest currentRequest = request.toBuilder()
                        .setServerId(current.address.toString())
                        .setTerm(current.group.getTerm())
                        .build();
                return client.call(
                                follower.address,
                                LibraryProtocol.APPEND_ENTRIES,
                                currentRequest,
                                Duration.ofSeconds(30))
                        .join()
                        .getSuccess();
            });
        }
    }

    @Test
    void voterCatchesUpByMoreThanItsMemoryBoundBeforeTheFirstCommit() throws IOException {
        startCluster(3);
        Node current = cluster.nodes.get(0);
        Node lagging = cluster.nodes.get(2);
        for (Node node : cluster.nodes) {
            node.kill();
            node.logBytes = 256 << 20;
        }
        startNodes(cluster.nodes);
        cluster.waitForValues("old");
        lagging.kill();
        List<String> values = new ArrayList<>(List.of("old"));
        while (values.size() < (LibraryOptions.MAX_UNAPPLIED_BYTES >> 20) + 8) {
            values.add(values.size() + "x".repeat(1 << 20));
            cluster.append(values.getLast());
        }
        waitUntil("the last entry", () -> current.state.values.size() == values.size());
        cluster.nodes.forEach(Node::kill);
        startNodes(List.of(current, lagging));
        for (Node node : List.of(current, lagging)) {
            waitUntil("the resumption", () -> node.group.resumeFromMajority().isEmpty());
        }

        waitUntil("the lagging voter's state", () -> lagging.state.copyValues().equals(values));
    }
}
