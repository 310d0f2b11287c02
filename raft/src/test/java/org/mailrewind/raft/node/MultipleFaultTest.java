package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mailrewind.raft.node.RecoveryTest.assertNoLeader;
import static org.mailrewind.raft.node.RecoveryTest.damageFile;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.raft.wal.WalEntry;
import org.mailrewind.raft.wal.WriteAheadLog;
import org.mailrewind.rpc.RpcClient;

/** Two or three faults at once, and the operator's ways out of them. */
class MultipleFaultTest {
    enum SecondFault {
        EMPTY_DISK,
        DAMAGED_CHECKPOINT
    }

    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private Node first;
    private Node second;
    private Node third;

    private void startCluster(Duration demotionTimeout) throws IOException {
        cluster = new TestCluster(root, 3, demotionTimeout);
        first = cluster.nodes.get(0);
        second = cluster.nodes.get(1);
        third = cluster.nodes.get(2);
        cluster.append("old");
        cluster.waitForValues("old");
        cluster.waitForMarkerRemoval();
    }

    private void appendAfterDemotion() throws IOException {
        startCluster(Duration.ofSeconds(1));
        third.kill();
        waitUntil(
                "the demotion",
                () -> cluster.waitForLeader().group.getStatus().learners().equals(List.of(third.address)));
        cluster.append("acknowledged");
        cluster.waitForValues("old", "acknowledged");
    }

    private static void killWithDamagedCheckpoint(Node node) throws IOException {
        node.group.writeCheckpoint().join();
        node.kill();
        damageFile(node.findFile("state.values"), "old");
    }

    private void startAll() throws IOException {
        for (Node node : cluster.nodes) {
            node.start();
        }
    }

    private static void waitForFailure(Node node, String text) {
        waitUntil(
                "a failure with: " + text,
                () -> node.group.findFailure().orElse("").contains(text));
    }

    private void waitForReports(Node missing) {
        waitUntil(
                "the reports of the running voters",
                () -> cluster.listOthers(missing).stream()
                        .allMatch(node -> node.group.getStatus().awaitedVoters().equals(List.of(missing.address))));
    }

    @ParameterizedTest
    @EnumSource
    void lastCurrentCopyIsKeptAndSalvaged(SecondFault fault) throws IOException {
        appendAfterDemotion();
        killWithDamagedCheckpoint(first);
        killWithDamagedCheckpoint(second);
        if (fault == SecondFault.EMPTY_DISK) {
            second.wipeDisk();
        }
        startAll();
        waitForFailure(first, "the damaged data is kept");
        cluster.nodes.forEach(
                node -> assertThat(node.group.resumeFromMajority()).isPresent());
        assertNoLeader(cluster.nodes);
        assertThat(first.findFile("state.values")).content().contains("acknowledged");
        assertThat(first.group.getStatus().lastLogIndex())
                .isGreaterThan(third.group.getStatus().lastLogIndex());

        first.group.forceRecover().join();
        cluster.listOthers(first).forEach(node -> node.group.discardConflictingHistory(first.group.getTerm()));
        first.group
                .changeReplicas(List.of(first.address, second.address, third.address))
                .join();
        cluster.append("new");
        cluster.waitForValues("acknowledged", "new");
    }

    @Test
    void logThatWasCutKeepsAStalePeerFromLeading() throws IOException {
        appendAfterDemotion();
        cluster.nodes.forEach(Node::kill);
        damageFile(first.findFile("0000000000000001.wal"), "old");
        second.wipeDisk();
        first.start();
        first.kill();
        startAll();
        assertNoLeader(cluster.nodes);
        waitForFailure(first, "lost log entries");
    }

    @ParameterizedTest(name = "after a demotion: {0}; the checkpoint is damaged: {1}; stopped for {2} minutes")
    @CsvSource({"true, false, 0", "false, true, 0", "true, true, 0", "false, false, 10"})
    void uncommittedEntryOfADamagedReplicaDoesNotStopARestartedGroup(
            boolean isDemoted, boolean isCheckpointDamaged, int stopMinutes) throws IOException {
        if (isDemoted) {
            appendAfterDemotion();
        } else {
            startCluster(TestCluster.NO_DEMOTION);
            cluster.append("acknowledged");
            cluster.waitForValues("old", "acknowledged");
        }
        for (Node node : isDemoted ? List.of(first, second) : cluster.nodes) {
            node.waitUntilContinuous();
            node.keepsRuntimeRecord = true;
        }
        if (isCheckpointDamaged) {
            first.group.writeCheckpoint().join();
        }
        cluster.nodes.forEach(node -> cluster.network.isolate(node.address));
        cluster.nodes.forEach(Node::kill);
        cluster.network.heal();
        appendToStoppedLog(first, "uncommitted");
        damageFile(first.findFile(isCheckpointDamaged ? "state.values" : "0000000000000001.wal"), "acknowledged");
        if (stopMinutes > 0) {
            for (Node node : cluster.nodes) {
                node.lengthenStop(Duration.ofMinutes(stopMinutes));
            }
        }

        startAll();

        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "new");
    }

    private static void appendToStoppedLog(Node node, String value) throws IOException {
        try (WriteAheadLog sharedLog = WriteAheadLog.open(
                node.directory.resolve("log"),
                TestCluster.LOG_BYTES,
                new RuntimeRecord(node.getRuntimeDirectory(), node.address),
                _ -> {},
                (_, _) -> {},
                new SimpleMeterRegistry())) {
            GroupLog log = sharedLog.openGroup(TestCluster.GROUP);
            long lastIndex = log.getLastIndex();
            log.append(List.of(new WalEntry(
                    lastIndex + 1, log.getEntryTerm(lastIndex), true, StandardCharsets.UTF_8.encode(value))));
            log.sync();
        }
    }

    @Test
    void restoredSecondVoterProvesNothingToADamagedReplica() throws IOException {
        appendAfterDemotion();
        Path backup = second.copyDisk();
        cluster.append("last");
        cluster.waitForValues("old", "acknowledged", "last");
        killWithDamagedCheckpoint(first);
        second.kill();
        second.restoreDisk(backup);
        // A power loss can drop the unsynced writes of these files.
        Files.deleteIfExists(first.findFile("committed").resolveSibling("stored-indexes"));
        Files.delete(first.findFile("committed"));

        startAll();

        assertNoLeader(cluster.nodes);
        assertThat(first.findFile("state.values")).content().contains("last");
    }

    private static void startWithUnopenedState(Node node) throws IOException {
        ListStateMachine state = new ListStateMachine();
        state.openFailure = new IOException("injected failure");
        node.startWith(state);
    }

    @Test
    void unopenedStateIsRebuiltFromACompleteLogWithoutPeers() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        cluster.nodes.forEach(Node::kill);
        startWithUnopenedState(first);
        assertThat(first.state.resetCount).hasValue(1);
        second.start();
        third.start();
        cluster.waitForValues("old");
    }

    @ParameterizedTest(name = "the log is missing: {0}")
    @ValueSource(booleans = {false, true})
    void unopenedStateBesideAnIncompleteLogWaitsForAProof(boolean isLogMissing) throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        cluster.nodes.forEach(Node::kill);
        if (isLogMissing) {
            first.wipeDisk();
        } else {
            damageFile(first.findFile("0000000000000001.wal"), "old");
        }
        startWithUnopenedState(first);
        assertThat(first.group.findFailure().orElse("")).contains("the damaged data is kept");
        assertThat(first.state.resetCount).hasValue(0);

        second.start();
        third.start();
        cluster.waitForValues("old");
        assertThat(first.state.openFailure).isNull();
    }

    @Test
    void survivorStaysTheOnlyVoterUntilItsStateAllowsAPromotion() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        cluster.nodes.forEach(Node::kill);
        first.start();
        first.state.isPromotionAllowed = false;
        first.group.forceRecover().join();
        second.wipeDisk();
        second.start();

        var change = first.group.changeReplicas(List.of(first.address, second.address));

        waitUntil("repeated refusals", () -> change.isDone() || first.state.promotionCheckCount.get() > 3);
        assertThat(first.group.getStatus().voters()).containsExactly(first.address);
        first.state.isPromotionAllowed = true;
        change.join();
    }

    @Test
    void salvageOmitsATruncatedFileThatIsUsableOnlyIntact() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        first.state.checkpointPaddingBytes = 10;
        killWithDamagedCheckpoint(first);
        second.kill();
        third.kill();
        Files.write(first.findFile("state.padding"), new byte[5]);
        first.startWith(new ListStateMachine());
        waitForFailure(first, "the damaged data is kept");

        first.group.forceRecover().join();

        assertThat(first.state.salvagedFileNames).containsExactlyInAnyOrder("index", "values");
    }

    @Test
    void survivorStillReportsItsEntriesAfterASalvageWithoutSpace() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        killWithDamagedCheckpoint(first);
        cluster.nodes.forEach(Node::kill);
        first.start();
        waitForFailure(first, "the damaged data is kept");
        first.state.salvageFailure = new IOException("No space left on device");

        assertThatThrownBy(first.group.forceRecover()::join).hasCauseInstanceOf(RaftException.class);

        assertThat(first.group.getStatus().lastLogIndex()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"the checkpoint does not open", "No space left on device"})
    void discardedReplicaKeepsItsCheckpointAndLogOnceItHasSpace(String installMessage) throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        first.group.writeCheckpoint().join();
        cluster.append("logged");
        cluster.waitForValues("old", "logged");
        first.raft.stopGroup(TestCluster.GROUP);
        ListStateMachine state = new ListStateMachine();
        state.installFailure = new IOException(installMessage);
        state.salvageFailure = new IOException("No space left on device");

        assertThatThrownBy(() -> first.raft.keepDiscardedState(TestCluster.GROUP, state))
                .hasMessage("No space left on device");
        state.installFailure = new IOException("the checkpoint does not open");
        state.salvageFailure = null;
        first.raft.keepDiscardedState(TestCluster.GROUP, state);

        assertThat(state.keptValues).containsExactly("old", "logged");
    }

    @Test
    void leaderWithoutAQuorumDoesNotReportToAnEmptiedVoter() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        Node leader = cluster.waitForLeader();
        List<Node> followers = cluster.listOthers(leader);
        ProbeRequest request = ProbeRequest.newBuilder()
                .setGroupId(TestCluster.GROUP)
                .setSender(followers.getFirst().address.toString())
                .build();
        try (RpcClient client = cluster.network.newClient(leader.address)) {
            followers.forEach(node -> cluster.network.isolate(node.address));

            ProbeResponse response = client.call(leader.address, LibraryProtocol.PROBE, request, Duration.ofMinutes(1))
                    .join();

            assertThat(response.getLeader()).isFalse();
        }
    }

    @Test
    void forcedRecoveryKeepsUnopenedFiles() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        cluster.nodes.forEach(Node::kill);
        damageFile(first.findFile("0000000000000001.wal"), "old");
        startWithUnopenedState(first);
        first.group.forceRecover().join();
        assertThat(first.state.hasKeptUnopenedFiles).isTrue();
    }

    @Test
    void peerWithUndetectedDamageIsNoProof() throws IOException {
        appendAfterDemotion();
        for (Node node : List.of(first, second)) {
            node.group.writeCheckpoint().join();
            damageFile(node.findFile("state.values"), "old");
        }
        first.group.reportCorruption(new IOException("a read failed"));
        waitForFailure(second, "the damaged data is kept");
        assertThat(first.state.copyValues()).containsExactly("old", "acknowledged");
        assertThat(second.state.copyValues()).containsExactly("old", "acknowledged");
    }

    @ParameterizedTest(name = "the damaged replica leads: {0}")
    @ValueSource(booleans = {false, true})
    void damagedReplicaIsRebuiltWhileAnotherVoterIsDown(boolean leads) throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        Node leader = cluster.waitForLeader();
        Node damaged = leads ? leader : cluster.listOthers(leader).getFirst();
        damaged.waitUntilContinuous();
        damaged.group.writeCheckpoint().join();
        damageFile(damaged.findFile("state.values"), "old");
        cluster.listOthers(leader).getLast().kill();
        cluster.append("acknowledged");
        cluster.waitForValues("old", "acknowledged");

        damaged.group.reportCorruption(new IOException("a read failed"));
        cluster.append("new");
        cluster.waitForValues("old", "acknowledged", "new");
        assertThat(damaged.state.resetCount).hasPositiveValue();
    }

    @Test
    void majorityResumesFromItsMostCurrentLog() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        first.kill();
        cluster.append("acknowledged");
        cluster.waitForValues("old", "acknowledged");
        cluster.nodes.forEach(Node::kill);
        first.start();
        second.start();
        waitForReports(third);

        assertThat(first.group.resumeFromMajority()).isEmpty();
        assertThat(second.group.resumeFromMajority()).isEmpty();
        cluster.append("new");
        third.start();
        cluster.waitForValues("old", "acknowledged", "new");
        cluster.nodes.forEach(node -> assertThat(node.state.resetCount).hasValue(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rolled-back", "started-empty", "restored"})
    void replicaWithAMarkerIsNoPartOfAMajority(String marker) throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        cluster.nodes.forEach(Node::kill);
        Files.createFile(second.findFile("checkpoints").resolveSibling(marker));
        first.start();
        second.start();
        waitForReports(third);

        assertThat(first.group.resumeFromMajority().orElseThrow()).contains("no intact majority");
        assertThat(second.group.resumeFromMajority())
                .hasValue("it is empty, has lost data or was restored from a copy");
        assertNoLeader(List.of(first, second));
    }

    @Test
    void divergedReplicaIsRebuiltAfterARestartOnceItsPeersRun() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        first.state.values.add("diverged");
        first.group.writeCheckpoint().join();
        cluster.listOthers(first).forEach(Node::kill);
        first.group.rebuildFromPeers("its checksum differs");
        waitForFailure(first, "its checksum differs; the damaged data is kept");
        first.kill();
        startAll();
        cluster.append("new");
        cluster.waitForValues("old", "new");
    }

    @Test
    void haltedReplicaKeepsItsDataUntilItsProcessRestarts() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        first.group.halt("unknown command");
        cluster.append("new");
        assertNoLeader(List.of(first));
        assertThat(first.group.findFailure()).hasValue("unknown command");
        assertThat(first.state.copyValues()).containsExactly("old");

        first.kill();
        first.startWith(first.state);
        cluster.waitForValues("old", "new");
        assertThat(first.state.resetCount).hasValue(0);
    }

    @Test
    void outdatedCopyIsDiscardedIfTheCheckpointDoesNotFitBesideIt() throws IOException {
        startCluster(TestCluster.NO_DEMOTION);
        String large = "x".repeat(10_000);
        cluster.append(large);
        cluster.waitForValues("old", large);
        third.group.writeCheckpoint().join();
        Path outdatedFile = third.findFile("state.values");
        third.kill();
        List<String> expected = new ArrayList<>(List.of("old", large));
        for (String value : List.of("b", "c")) {
            cluster.append(value);
            expected.add(value);
            cluster.waitForValues(expected.toArray(String[]::new));
            cluster.listOthers(third)
                    .forEach(node -> node.group.writeCheckpoint().join());
        }
        third.usedBytes = outdatedFile.toFile()::length;
        third.freeBytes = TestCluster.DISK_RESERVE_BYTES + 5_000;
        third.start();
        waitForFailure(third, "more free disk space");
        assertThat(outdatedFile).exists();

        third.freeBytes = TestCluster.DISK_RESERVE_BYTES + 15_000;
        cluster.waitForValues("old", large, "b", "c");
    }
}
