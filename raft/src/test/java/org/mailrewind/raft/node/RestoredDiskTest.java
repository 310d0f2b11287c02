package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.RecoveryTest.assertNoLeader;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.integrity.Continuity;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.proto.WitnessedState;
import org.mailrewind.raft.recovery.RaftDirectory;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.raft.wal.WriteAheadLog;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** The evidence that tells a restored disk from a current one. */
class RestoredDiskTest {
    enum Evidence {
        RUNTIME_RECORD,
        STORED_INDEXES,
        CHANGED_INODE,
        DECLARATION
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
        cluster.nodes.forEach(node -> node.keepsRuntimeRecord = evidence == Evidence.RUNTIME_RECORD);
        if (evidence == Evidence.STORED_INDEXES) {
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
        restoreNode(first, firstBackup, evidence);
        restoreNode(second, secondBackup, evidence);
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
        restoreNode(second, backup, evidence);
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

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void restoreThatOnlyTheBackupShowsWaitsForAForcedRecovery(int voterCount) throws IOException {
        startCluster(voterCount);
        List<Path> copies = new ArrayList<>();
        for (Node node : cluster.nodes) {
            copies.add(node.copyDisk());
        }
        cluster.append("acknowledged");
        GroupStatus status = cluster.waitForLeader().group.getStatus();
        cluster.nodes.forEach(Node::kill);
        for (Node node : cluster.nodes) {
            node.keepsRuntimeRecord = false;
            node.witnessedCommit = new LogPosition(status.term(), status.committedIndex());
            restoreNode(node, copies.removeFirst(), Evidence.STORED_INDEXES);
            node.start();
        }

        waitUntil("the failure", () -> first.group.findFailure().orElse("").contains("has seen acknowledged writes"));
        assertThat(first.group.resumeFromMajority()).isPresent();
        assertThat(first.group.isIncomplete()).isTrue();
        assertNoLeader(cluster.nodes);

        first.group.forceRecover().join();
        assertThat(cluster.waitForLeader()).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "1, 1"})
    void diskFromBeforeAWitnessedRecoveryWaitsForAnother(int voterCount, int earlierRecoveryCount) throws IOException {
        startCluster(voterCount);
        long witnessedTerm = Epochs.createFirstTerm(0) + 1;
        if (earlierRecoveryCount > 0) {
            first.kill();
            new RaftDirectory(first.directory).markRestored();
            first.start();
            first.group.forceRecover().join();
            cluster.append("recovered");
            // Another epoch with the same number of recoveries.
            witnessedTerm = first.group.getTerm() ^ (1L << Integer.SIZE);
        }
        cluster.nodes.forEach(Node::kill);
        for (Node node : cluster.nodes) {
            node.keepsRuntimeRecord = false;
            node.witnessedCommit = new LogPosition(witnessedTerm, 2);
            node.start();
        }

        waitUntil("the failure", () -> first.group.findFailure().orElse("").contains("has seen acknowledged writes"));
        assertThat(first.group.resumeFromMajority()).isPresent();
        assertThat(first.group.getStatus().fenced()).isTrue();

        first.group.forceRecover().join();
        assertThat(cluster.waitForLeader()).isEqualTo(first);
    }

    @Test
    void replicaRejoinsALeaderOfItsEpochDespiteAWitnessedRecovery() throws IOException {
        startCluster(3);
        third.kill();
        cluster.append("new");
        third.keepsRuntimeRecord = false;
        third.witnessedCommit = new LogPosition(Epochs.createFirstTerm(0) + 1, 2);

        third.start();

        cluster.waitForValues("old", "new");
    }

    /** The leader stands for one that has resumed from a memory snapshot, and only the follower has been polled. */
    @Test
    void returningFollowerStopsALeaderThatLacksAWitnessedCommit() throws IOException {
        startCluster(3);
        cluster.waitForMarkerRemoval();
        Node leader = cluster.waitForLeader();
        long term = leader.group.getTerm();
        Node follower = cluster.listOthers(leader).getFirst();
        follower.kill();
        follower.witnessedCommit = new LogPosition(term, 1000);

        follower.start();

        waitUntil("the end of the term", () -> leader.group.getTerm() != term || !leader.group.isLeader());
    }

    /** The two running replicas stand for a lagging one and one that has resumed from a memory snapshot. */
    @Test
    void unfencedReplicasElectNoLogThatLacksAWitnessedEntry() throws IOException {
        startCluster(3);
        Node leader = cluster.waitForLeader();
        LogPosition entry = leader.raft.listLedCommits().get(TestCluster.GROUP);
        List<Node> others = cluster.listOthers(leader);
        cluster.nodes.forEach(node -> cluster.network.isolate(node.address));
        leader.kill();
        waitUntil(
                "the leader's loss",
                () -> others.stream().allMatch(node -> node.group.getLeader().isEmpty()));

        others.getFirst()
                .raft
                .addWitnessedCommit(TestCluster.GROUP, new LogPosition(entry.term(), entry.index() + 1000));
        cluster.network.heal();

        assertNoLeader(others);
    }

    @Test
    void leaderThatLacksAWitnessedEntryOfItsTermRaisesItsFence() throws IOException {
        startCluster(3);
        cluster.waitForMarkerRemoval();
        Node leader = cluster.waitForLeader();
        Node stopped = cluster.listOthers(leader).getFirst();
        stopped.kill();

        waitUntil("the fence", () -> {
            leader.raft.addWitnessedCommit(TestCluster.GROUP, new LogPosition(leader.group.getTerm(), 1000));
            return leader.group.getStatus().awaitedVoters().equals(List.of(stopped.address));
        });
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

    /** A test cannot revert a process, so a probe brings the evidence that a lagging peer would have. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningReplicaWaitsForEveryVoterIfAPeerHasSeenItsFuture(boolean isIndexWitnessed) throws IOException {
        startCluster(3);
        first.kill();
        cluster.append("new");
        cluster.waitForValues("old", "new");
        cluster.waitForMarkerRemoval();
        WitnessedState.Builder future = isIndexWitnessed
                ? WitnessedState.newBuilder().setStoredIndex(1000)
                : WitnessedState.newBuilder().setRecordedTimeMs(System.currentTimeMillis() + 3_600_000);

        try (RpcClient client = cluster.network.newClient(first.address)) {
            ProbeRequest probe = ProbeRequest.newBuilder()
                    .setGroupId(TestCluster.GROUP)
                    .setSender(third.address.toString())
                    .setReceiverState(future.setTerm(third.group.getTerm()))
                    .build();
            client.call(second.address, LibraryProtocol.PROBE, probe, Duration.ofSeconds(30))
                    .join();
        }

        waitUntil("the fence", () -> second.group.getStatus().awaitedVoters().equals(List.of(first.address)));
        assertNoLeader(List.of(second, third));
        first.start();
        cluster.append("later");
        cluster.waitForValues("old", "new", "later");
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

    /** The third voter may have survived a forced recovery. */
    @Test
    void currentDisksThatRestartTogetherWaitForTheThirdVoterOrAResume() throws IOException {
        startCluster(3);
        second.kill();
        cluster.append("acknowledged");
        cluster.nodes.forEach(Node::kill);
        first.start();
        second.start();

        assertThat(LeaderHandOver.waitUntil(() -> !first.group.getStatus().fenced(), Duration.ofSeconds(7)))
                .isFalse();

        waitUntil("the first resume", () -> first.group.resumeFromMajority().isEmpty());
        waitUntil("the second resume", () -> second.group.resumeFromMajority().isEmpty());
        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reboot", "long stop", "recovery"})
    void disksThatRestartTogetherWaitForEveryVoterAfter(String event) throws IOException {
        startCluster(3);
        cluster.nodes.forEach(Node::kill);
        switch (event) {
            case "reboot" -> second.keepsRuntimeRecord = false;
            case "long stop" -> {
                second.lengthenStop(Duration.ofMinutes(10));
                second.start();
                second.kill();
            }
            default ->
                cluster.nodes.forEach(node -> node.witnessedCommit = new LogPosition(Epochs.createFirstTerm(0), 2));
        }
        first.start();
        second.start();

        assertThat(LeaderHandOver.waitUntil(() -> !second.group.getStatus().fenced(), Duration.ofSeconds(7)))
                .isFalse();
    }

    @Test
    void timeOfAnEarlierProcessProvesNoRevert() throws IOException {
        RuntimeRecord record = new RuntimeRecord(root, new NodeAddress("node", 1));
        try (var _ = WriteAheadLog.open(
                root.resolve("log"), 1 << 16, record, _ -> {}, (_, _) -> {}, new SimpleMeterRegistry())) {
            record.refreshTime();
            Continuity continuity = new Continuity(record, TestCluster.GROUP);
            long earlierTimeMs = System.currentTimeMillis() + 3_600_000;
            ProbeResponse.Builder response = ProbeResponse.newBuilder();
            response.getStoredIndexesBuilder().putRecordedTimesMs("node:1", earlierTimeMs);
            continuity.revokeIfContradicted(new NodeAddress("node", 1), response.build());

            assertThat(LongStream.of(earlierTimeMs - 1000, earlierTimeMs, earlierTimeMs + 1)
                            .filter(timeMs -> continuity.provesRevert(
                                    WitnessedState.newBuilder()
                                            .setRecordedTimeMs(timeMs)
                                            .build(),
                                    LogPosition.EMPTY)))
                    .containsExactly(earlierTimeMs + 1);
        }
    }

    private static void restoreNode(Node node, Path backup, Evidence evidence) throws IOException {
        if (evidence == Evidence.CHANGED_INODE) {
            node.restoreFiles(backup);
        } else {
            node.restoreDisk(backup);
        }
        if (evidence == Evidence.DECLARATION) {
            new RaftDirectory(node.directory).markRestored();
        }
    }

    @Test
    void nodeStartsWithoutSpaceForTheInodeRecord() throws IOException {
        startCluster(1);
        first.kill();
        first.restoreFiles(first.copyDisk());
        Files.createSymbolicLink(first.directory.resolve("log/inode.new"), Path.of("/dev/full"));
        first.start();
        cluster.append("full");

        first.kill();
        first.keepsRuntimeRecord = false;
        first.start();
        cluster.append("reboot");
        cluster.waitForValues("old", "full", "reboot");
    }

    @Test
    void copiedSoleVoterServesOnlyIfTheRuntimeRecordOrTheOperatorConfirmsTheMove() throws IOException {
        startCluster(1);
        first.kill();
        first.restoreFiles(first.copyDisk());
        first.start();
        cluster.append("same boot");

        first.kill();
        first.keepsRuntimeRecord = false;
        first.start();
        cluster.append("reboot");

        first.kill();
        first.restoreFiles(first.copyDisk());
        first.start();
        first.kill();
        first.start();
        assertNoLeader(cluster.nodes);

        first.kill();
        new RaftDirectory(first.directory).markMoved();
        first.start();
        cluster.waitForValues("old", "same boot", "reboot");
    }

    @Test
    void diskThatIsRestoredWithItsRuntimeRecordWaitsIfAPeerHasSeenTheNodeSince() throws Exception {
        startCluster(3);
        first = cluster.waitForLeader();
        List<Node> followers =
                cluster.nodes.stream().filter(node -> !node.equals(first)).toList();
        second = followers.getFirst();
        third = followers.getLast();
        second.kill();
        Path backup = second.copyDisk();
        Path record = second.getRuntimeDirectory()
                .resolve(second.address + "/position")
                .toRealPath();
        byte[] recordBackup = Files.readAllBytes(record);
        ByteBuffer content = ChecksummedFiles.readContent(record).orElseThrow();
        long recordedTimeMs = content.getLong(content.position() + TestCluster.RECORDED_TIME_OFFSET);
        second.start();
        ProbeRequest probe = ProbeRequest.newBuilder()
                .setGroupId(TestCluster.GROUP)
                .setSender(first.address.toString())
                .build();
        try (RpcClient client = cluster.network.newClient(new NodeAddress("observer", 1))) {
            waitUntil(
                    "a later recorded time",
                    () -> client.call(third.address, LibraryProtocol.PROBE, probe, Duration.ofSeconds(5))
                                    .join()
                                    .getStoredIndexes()
                                    .getRecordedTimesMsOrDefault(second.address.toString(), 0)
                            > recordedTimeMs);
        }
        cluster.network.isolate(third.address);
        cluster.append("acknowledged");
        first.kill();
        second.kill();
        second.restoreDisk(backup);
        Files.write(record, recordBackup);
        // A start that reaches no peer must not renew the record's proof.
        second.start();
        second.kill();
        second.start();
        cluster.network.heal();
        assertNoLeader(List.of(second, third));

        first.start();
        cluster.waitForValues("old", "acknowledged");
    }

    @Test
    void diskIsNotCurrentIfTheWallClockHasAdvancedWithoutTheMonotonicClock() throws IOException {
        startCluster(1);
        first.kill();
        Path record = first.getRuntimeDirectory().resolve(first.address + "/position");
        ByteBuffer stored = ChecksummedFiles.readContent(record).orElseThrow();
        ByteBuffer content = ByteBuffer.allocate(stored.remaining()).put(stored);
        content.putLong(TestCluster.RECORDED_TIME_OFFSET, content.getLong(TestCluster.RECORDED_TIME_OFFSET) - 30_000);
        ChecksummedFiles.writeContent(record, content.array());

        first.start();

        assertThat(first.raft.isDiskCurrent()).isFalse();
    }

    @Test
    void inheritedContinuityEndsIfAPeersClockIsFarAhead() throws IOException {
        startCluster(1);
        first.kill();
        RuntimeRecord record = new RuntimeRecord(first.getRuntimeDirectory(), first.address);
        try (var _ = WriteAheadLog.open(
                first.directory.resolve("log"), 1 << 16, record, _ -> {}, (_, _) -> {}, new SimpleMeterRegistry())) {
            Continuity continuity = new Continuity(record, TestCluster.GROUP);
            ProbeResponse.Builder response = ProbeResponse.newBuilder().setTimeMs(System.currentTimeMillis());
            assertThat(continuity.revokeIfContradicted(first.address, response.build()))
                    .isFalse();

            response.setTimeMs(response.getTimeMs() + Duration.ofMinutes(10).toMillis());
            assertThat(continuity.revokeIfContradicted(first.address, response.build()))
                    .isTrue();
            assertThat(new Continuity(record, TestCluster.GROUP).isContinuous()).isFalse();
        }
    }
}
