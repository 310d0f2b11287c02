package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.mailrewind.raft.node.TestCluster.NO_DEMOTION;
import static org.mailrewind.raft.node.TestCluster.getFailureReason;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.node.TestCluster.Node;
import org.mailrewind.raft.replication.Proposals;
import org.mailrewind.rpc.NodeAddress;

class ReplicationTest {
    @TempDir
    Path root;

    @Test
    void lostConnectionToALiveLeaderStartsNoElection() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.waitForValues();
            cluster.nodes.forEach(Node::kill);
            for (Node node : cluster.nodes) {
                node.electionTimeout = Duration.ofSeconds(10);
                node.start();
            }
            cluster.append("a");
            cluster.waitForValues("a");
            Node leader = cluster.waitForLeader();
            long term = leader.group.getTerm();

            cluster.network.reportDisconnect(leader.address);
            cluster.append("b");
            cluster.waitForValues("a", "b");

            assertThat(cluster.nodes)
                    .allMatch(node -> node.group.getTerm() == term
                            && node.group.getLeader().equals(Optional.of(leader.address)));
        }
    }

    @Test
    void replicatesAndRedirectsToTheLeader() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a", "b");
            cluster.waitForValues("a", "b");
            waitUntil("a redirection", () -> {
                Node leader = cluster.waitForLeader();
                Throwable failure = catchThrowable(
                        cluster.listOthers(leader).getFirst().group.readBarrier()::join);
                return RaftException.findIn(failure)
                        .flatMap(RaftException::getLeaderHint)
                        .equals(Optional.of(leader.address));
            });
        }
    }

    /** In one of the two rounds or in both, the lost follower is the one that got each entry at once. */
    @Test
    void commitsThroughEitherFollower() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            List<String> values = new ArrayList<>(List.of("first"));
            cluster.append("first");
            cluster.waitForValues("first");
            for (int followerIndex = 0; followerIndex < 2; followerIndex++) {
                Node leader = cluster.waitForLeader();
                cluster.network.block(leader.address, cluster.listOthers(leader).get(followerIndex).address);
                for (int i = 0; i < 5; i++) {
                    values.add("value" + values.size());
                    cluster.append(values.getLast());
                }
                cluster.network.heal();
                cluster.waitForValues(values.toArray(String[]::new));
            }
        }
    }

    @Test
    void singleVoterRestartsFromCheckpointAndLog() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            assertThat(node.propose("a").join()).isEqualTo(1);
            node.group.writeCheckpoint().join();
            cluster.append("b");
            node.stop();
            node.start();
            cluster.waitForValues("a", "b");
            assertThat(node.state.installCount).hasValue(1);
        }
    }

    @Test
    void persistentStateIsNeitherReinstalledNorAppliedTwice() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            cluster.append("a");
            Node node = cluster.waitForLeader();
            node.group.writeCheckpoint().join();
            cluster.append("b");
            node.stop();
            node.startWith(node.state);
            cluster.append("c");
            cluster.waitForValues("a", "b", "c");
            assertThat(node.state.installCount).hasValue(0);
        }
    }

    @Test
    void survivesTheLossOfTheLeaderAndAWholeClusterRestart() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            cluster.waitForLeader().kill();
            cluster.append("b");
            cluster.nodes.forEach(Node::kill);
            for (Node node : cluster.nodes) {
                node.start();
            }
            cluster.append("c");
            cluster.waitForValues("a", "b", "c");
        }
    }

    @Test
    void isolatedLeaderServesNoReadAndCommitsNoWrite() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node deposed = cluster.waitForLeader();
            cluster.network.isolate(deposed.address);
            CompletableFuture<Void> read = deposed.group.readBarrier();
            CompletableFuture<Void> confirmation = deposed.group.confirmLeadership();
            CompletableFuture<Integer> write = deposed.propose("lost");
            cluster.append("b");
            assertThat(getFailureReason(confirmation)).isEqualTo(Reason.NOT_LEADER);
            assertThat(getFailureReason(read)).isEqualTo(Reason.NOT_LEADER);
            assertThat(getFailureReason(write)).isIn(Reason.OUTCOME_UNKNOWN, Reason.NOT_LEADER);
            cluster.network.heal();
            cluster.waitForValues("a", "b");
        }
    }

    @Test
    void leaderThatCannotHearIsReplaced() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node deaf = cluster.waitForLeader();
            cluster.listOthers(deaf).forEach(other -> cluster.network.block(other.address, deaf.address));
            cluster.waitForLeaderAmong(cluster.listOthers(deaf));
            cluster.network.heal();
            cluster.append("b");
            cluster.waitForValues("a", "b");
        }
    }

    @Test
    void transfersLeadership() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            Node target = cluster.listOthers(cluster.waitForLeader()).getLast();
            waitUntil(
                    "the transfer",
                    () -> cluster.waitForLeader()
                            .group
                            .transferLeadership(target.address)
                            .handle((_, failure) -> failure == null)
                            .join());
            waitUntil("the target to serve", target::passesReadBarrier);
            assertThat(target.state.copyValues()).containsExactly("a");
        }
    }

    @Test
    void movesAllReplicasThroughACheckpoint() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            List<Node> oldNodes = List.copyOf(cluster.nodes);
            for (String value : List.of("a", "b")) {
                cluster.append(value);
                cluster.waitForLeader().group.writeCheckpoint().join();
            }
            List<Node> newNodes = List.of(cluster.addNode(), cluster.addNode());
            for (Node node : newNodes) {
                node.start();
            }
            List<NodeAddress> target =
                    newNodes.stream().map(node -> node.address).toList();
            waitUntil(
                    "the change",
                    () -> cluster.waitForLeader()
                            .group
                            .changeReplicas(target)
                            .handle((_, failure) -> failure == null)
                            .join());
            for (Node node : oldNodes) {
                node.raft.deleteGroup(TestCluster.GROUP);
                assertThat(node.raft.listGroups()).isEmpty();
                node.kill();
            }
            cluster.append("c");
            cluster.waitForValues("a", "b", "c");
            assertThat(cluster.waitForLeader().group.getStatus().voters()).isEqualTo(target);
        }
    }

    @Test
    void fullDiskRefusesOrdinaryProposalsUntilSpaceReturns() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            node.freeBytes = 800 << 10;
            waitUntil(
                    "a refusal",
                    () -> node.propose("filler")
                            .handle((_, failure) -> failure != null)
                            .join());
            assertThat(getFailureReason(node.propose("refused"))).isEqualTo(Reason.DISK_FULL);
            node.group
                    .proposeEssential(ByteString.copyFromUtf8("essential"), null)
                    .join();
            assertThat(node.passesReadBarrier()).isTrue();
            node.freeBytes = Long.MAX_VALUE;
            cluster.append("resumed");
            assertThat(node.state.copyValues()).endsWith("essential", "resumed").doesNotContain("refused");
        }
    }

    @Test
    void followerLagsUntilItHasAppliedItsEntries() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node leader = cluster.waitForLeader();
            Node slow = cluster.listOthers(leader).getFirst();
            LongSupplier lagEntries = () -> leader.group.getStatus().followers().stream()
                    .filter(follower -> follower.address().equals(slow.address))
                    .mapToLong(GroupStatus.Follower::lagEntries)
                    .sum();
            cluster.listOthers(leader).getLast().kill();
            // The lock blocks the state machine. The entries commit only once this follower has stored them.
            synchronized (slow.state.values) {
                leader.propose("b").join();
                leader.propose("c").join();
                assertThat(leader.passesReadBarrier()).isTrue();
                assertThat(lagEntries.getAsLong()).isGreaterThanOrEqualTo(2);
            }
            waitUntil("no lag", () -> lagEntries.getAsLong() == 0);
        }
    }

    @Test
    void boundsPendingProposals() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            List<CompletableFuture<Integer>> results = new ArrayList<>();
            synchronized (node.state.values) {
                for (int i = 0; i <= Proposals.MAX_PENDING_COUNT; i++) {
                    results.add(node.propose("value" + i));
                }
            }
            assertThat(getFailureReason(results.removeLast())).isEqualTo(Reason.OVERLOADED);
            assertThat(results.getLast().join()).isEqualTo(Proposals.MAX_PENDING_COUNT);
        }
    }
}
