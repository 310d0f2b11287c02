package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.node.TestCluster.Node;

/** A replica applies its unflushed entries again after a crash. */
class StartupBacklogTest {
    private static final String OTHER_GROUP = "other";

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
        cluster.waitForMarkerRemoval();
        leader = cluster.waitForLeader();
        followers = cluster.listOthers(leader);
    }

    private void killAllAfterAnUncommittedEntry() {
        long lastIndex = leader.group.getStatus().lastLogIndex();
        cluster.network.isolate(leader.address);
        var _ = leader.propose("uncommitted");
        followers.forEach(Node::kill);
        waitUntil("the entry", () -> leader.group.getStatus().lastLogIndex() > lastIndex);
        leader.kill();
        cluster.network.heal();
    }

    @Test
    void replicaAppliesItsCommittedEntriesBeforeItsPeersHaveStarted() throws IOException {
        killAllAfterAnUncommittedEntry();

        leader.start();

        waitUntil("the applied entry", () -> leader.state.getAppliedIndex() > 0);
        assertThat(leader.state.copyValues()).containsExactly("a");
    }

    @Test
    void leaderWithABacklogHandsOverToAPeerWithout() throws IOException {
        killAllAfterAnUncommittedEntry();
        // The leader would count as stalled only after 18 of these timeouts.
        leader.electionTimeout = Duration.ofSeconds(5);

        leader.startWith(createPausedState());
        for (Node follower : followers) {
            follower.start();
        }

        assertThat(cluster.waitForLeaderAmong(followers).state.copyValues()).containsExactly("a", "uncommitted");
    }

    @Test
    void followerWaitsForALeaderOnItsNode() throws IOException {
        Node node = followers.getFirst();
        RaftGroup<String, Integer> founded =
                node.raft.startGroup(OTHER_GROUP, List.of(node.address), new ListStateMachine());
        waitUntil("the other group", founded::isLeader);
        founded.propose(ByteString.copyFromUtf8("b"), "b").join();
        node.raft.stopGroup(OTHER_GROUP);
        node.raft.stopGroup(TestCluster.GROUP);
        ListStateMachine pausedState = createPausedState();
        try {
            RaftGroup<String, Integer> other = node.raft.startGroup(OTHER_GROUP, List.of(), pausedState);
            waitUntil("the election", () -> other.getStatus().role() == GroupStatus.Role.LEADER);
            waitUntil("the starting leader", node.raft.getContext().applyMonitor()::hasStartingLeader);
            node.state = new ListStateMachine();
            node.group = node.raft.startGroup(TestCluster.GROUP, List.of(), node.state);
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
            assertThat(node.state.copyValues()).isEmpty();
        } finally {
            pausedState.applyPermit.complete(null);
        }
        cluster.waitForValues("a");
    }

    @Test
    void onlyAnUrgentTransferIgnoresTheBacklogOfAnotherGroup() throws IOException {
        Node target = followers.getFirst();
        ListStateMachine otherState = createPausedState();
        try {
            RaftGroup<String, Integer> other = target.raft.startGroup(OTHER_GROUP, List.of(target.address), otherState);
            waitUntil("the other group", other::isLeader);
            var _ = other.propose(ByteString.copyFromUtf8("b"), "b");
            waitUntil("the backlog", target.raft.getContext().applyMonitor()::hasBacklog);
            waitUntil("the refusal", () -> {
                Node current = cluster.waitForLeader();
                Node successor = current.equals(target) ? leader : target;
                return describeResult(current.group.transferLeadership(successor.address))
                        .contains("still applying a backlog");
            });
            waitUntil(
                    "the transfer",
                    () -> describeResult(cluster.waitForLeader().group.transferLeadershipUrgently(target.address))
                            .equals("null"));
        } finally {
            otherState.applyPermit.complete(null);
        }
    }

    private static String describeResult(CompletableFuture<Void> transfer) {
        return transfer.handle((_, failure) -> String.valueOf(failure)).join();
    }

    private static ListStateMachine createPausedState() {
        ListStateMachine state = new ListStateMachine();
        state.applyPermit = new CompletableFuture<>();
        return state;
    }
}
