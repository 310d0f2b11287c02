package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.TestCluster.listAddresses;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.rpc.NodeAddress;

/** The leadership stays with, or moves to, a replica that can serve. */
class LeaderProgressTest {
    private static final int MAX_PACKET_BYTES = 1400;
    private static final String LARGE_VALUE = "x".repeat(MAX_PACKET_BYTES);

    @TempDir
    Path root;

    @AutoClose
    private TestCluster cluster;

    private Node leader;
    private List<Node> followers;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(root, 3, TestCluster.NO_DEMOTION);
        cluster.append("a");
        cluster.waitForValues("a");
        leader = cluster.waitForLeader();
        followers = cluster.listOthers(leader);
    }

    private String tryTransfer(Node target) {
        return cluster.waitForLeader()
                .group
                .transferLeadership(target.address)
                .handle((_, failure) -> String.valueOf(failure))
                .join();
    }

    @Test
    void leaderWhoseEntriesAreLostIsReplaced() {
        cluster.network.dropRequests(leader.address, MAX_PACKET_BYTES);
        var _ = leader.propose(LARGE_VALUE);

        Node successor = cluster.waitForLeaderAmong(followers);

        assertThat(successor.state.copyValues()).containsExactly("a");
        cluster.append(LARGE_VALUE);
        cluster.waitForValues("a", LARGE_VALUE);
    }

    @Test
    void leaderThatAppliesNothingHandsOver() {
        leader.state.applyPermit = new CompletableFuture<>();
        var _ = leader.propose("b");

        assertThat(cluster.waitForLeaderAmong(followers).state.copyValues()).startsWith("a");
    }

    @Test
    void leaderWhoseWritesFailDespiteFreeBytesHandsOver() {
        leader.state.diskFull = true;
        var _ = leader.propose("b");

        cluster.waitForLeaderAmong(followers);

        assertThat(leader.state.resetCount).hasValue(0);
    }

    @Test
    void leaderStaysIfAllDisksFillUpBeforeTheirNextSample() {
        long term = leader.group.getStatus().term();
        List<Node> nodes = Stream.concat(Stream.of(leader), followers.stream()).toList();
        nodes.forEach(node -> node.state.diskFull = true);
        var _ = leader.propose("b");
        waitUntil("the failed write", () -> leader.group.findFailure().isPresent());

        LockSupport.parkNanos(Duration.ofMillis(700).toNanos());
        nodes.forEach(node -> node.freeBytes = 0);
        LockSupport.parkNanos(Duration.ofSeconds(4).toNanos());

        assertThat(leader.group.getStatus().term()).isEqualTo(term);
        leader.group.confirmLeadership().join();
    }

    @Test
    void followerThatReceivesNoEntriesIsReportedAsStalled() {
        followers.getFirst().freeBytes = 0;
        waitUntil("a stalled follower", () -> {
            Node current = cluster.waitForLeader();
            var _ = current.propose("b");
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            return current.group.getStatus().followers().stream().anyMatch(GroupStatus.Follower::stalled);
        });
    }

    @Test
    void successorThatCannotSendEntriesIsRefusedAndThenPassedOver() {
        Node target = followers.getFirst();
        cluster.network.dropRequests(target.address, MAX_PACKET_BYTES);

        waitUntil("the refusal", () -> tryTransfer(target).contains("it cannot send entries to"));
        waitUntil("the backoff", () -> tryTransfer(target).contains("has just failed to take over"));

        cluster.network.heal();
        waitUntil("the transfer", () -> tryTransfer(target).equals("null"));
    }

    @Test
    void movedLeaderIsNotSucceededByAReplicaThatHasYetToApplyItsLog() throws IOException {
        Node added = cluster.addNode();
        ListStateMachine pausedState = new ListStateMachine();
        pausedState.applyPermit = new CompletableFuture<>();
        added.startWith(pausedState);
        List<Node> members = Stream.concat(Stream.of(added), followers.stream()).toList();
        waitUntil("the promotion", () -> {
            Node current = cluster.waitForLeader();
            var _ = current.group.changeReplicas(listAddresses(members));
            return current.group.getStatus().voters().contains(added.address);
        });

        cluster.changeReplicas(members);

        assertThat(cluster.waitForLeader()).isIn(followers);
        waitUntil("the refusal", () -> tryTransfer(added).contains("is not a caught-up voter"));
    }

    @Test
    void leaderThatWasBrieflySilentIsReportedToItsSuccessor() {
        waitUntil("the report", () -> {
            Node stalled = cluster.waitForLeader();
            cluster.network.isolate(stalled.address);
            List<Node> others = cluster.listOthers(stalled);
            waitUntil("a successor", () -> others.stream().anyMatch(node -> node.group.isLeader()));
            cluster.network.heal();
            waitUntil("the step down", () -> !stalled.group.isLeader());
            return LeaderHandOver.waitUntil(
                    () -> others.stream()
                            .flatMap(node -> node.group.getStatus().followers().stream())
                            .anyMatch(follower ->
                                    follower.address().equals(stalled.address) && follower.recentlySilent()),
                    Duration.ofSeconds(2));
        });
    }

    @Test
    void followerWithoutDiskSpaceDoesNotBlockAMove() throws IOException {
        Node full = followers.getFirst();
        full.freeBytes = 0;
        Node added = cluster.addNode();
        added.start();
        waitUntil("a follower that lacks entries", () -> {
            Node current = cluster.waitForLeader();
            var _ = current.propose("b");
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            return current.group.getStatus().followers().stream().anyMatch(follower -> follower.lagEntries() > 15);
        });
        List<NodeAddress> members = listAddresses(List.of(leader, full, added));

        waitUntil("the move", () -> {
            Node current = cluster.waitForLeader();
            var _ = current.group.changeReplicas(members);
            return current.group.getStatus().voters().equals(members);
        });
        waitUntil(
                "the configuration on the full disk",
                () -> Set.copyOf(full.group.getStatus().voters()).equals(Set.copyOf(members)));
    }
}
