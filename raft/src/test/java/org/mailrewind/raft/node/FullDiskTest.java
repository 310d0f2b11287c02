package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.raft.node.TestCluster.DISK_RESERVE_BYTES;
import static org.mailrewind.raft.node.TestCluster.NO_DEMOTION;
import static org.mailrewind.raft.node.TestCluster.getFailureReason;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.node.TestCluster.Node;

class FullDiskTest {
    private static final long EXHAUSTED_BYTES = DISK_RESERVE_BYTES / 3;

    @TempDir
    Path root;

    private static void setFreeBytes(List<Node> nodes, long freeBytes) {
        for (Node node : nodes) {
            node.freeBytes = freeBytes;
            waitUntil("the shortage", () -> node.raft.findDiskShortage().isPresent());
        }
    }

    private static boolean succeeds(CompletableFuture<?> result) {
        return LeaderHandOver.waitUntil(result::isDone, Duration.ofSeconds(10)) && !result.isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(longs = {EXHAUSTED_BYTES, 0})
    void returningReplicaIsPromotedAlthoughAVoterHasFilledUp(long freeBytes) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, Duration.ofSeconds(1))) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node absent = cluster.listOthers(cluster.waitForLeader()).getFirst();
            absent.kill();
            waitUntil(
                    "the demotion",
                    () -> cluster.waitForLeader().group.getStatus().voters().size() == 2);
            Node leader = cluster.waitForLeader();
            Node full = cluster.listOthers(leader).stream()
                    .filter(Node::isRunning)
                    .findFirst()
                    .orElseThrow();
            // The follower fills up after the leader has logged the command, and before the command arrives.
            cluster.network.isolate(full.address);
            var _ = leader.propose("pending");
            setFreeBytes(List.of(full), freeBytes);
            cluster.network.heal();

            absent.start();

            waitUntil("the promotion", () -> leader.group.getStatus().voters().size() == 3);
            cluster.append("b");
        }
    }

    @Test
    void exhaustedDisksCommitOnlyCriticalCommands() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            setFreeBytes(cluster.nodes, EXHAUSTED_BYTES);
            ByteString command = ByteString.copyFromUtf8("critical");

            for (int count = 0; count < 3; count++) {
                waitUntil(
                        "the commit",
                        () -> succeeds(cluster.waitForLeader().group.proposeCritical(command, null)));
            }

            assertThat(getFailureReason(cluster.waitForLeader().group.proposeEssential(command, null)))
                    .isEqualTo(Reason.DISK_FULL);
        }
    }

    @Test
    void exhaustedFollowerAcceptsTheEntryThatItsNextCheckpointNeeds() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node full = cluster.listOthers(cluster.waitForLeader()).getFirst();
            full.group.writeCheckpoint().join();
            setFreeBytes(List.of(full), EXHAUSTED_BYTES);
            long lastIndex = full.group.getStatus().committedIndex();

            cluster.append("b");

            waitUntil("a further entry", () -> full.group.getStatus().committedIndex() > lastIndex);
        }
    }

    @Test
    void spareBytesAreThoseOfAQuorum() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            List<Node> followers = cluster.listOthers(cluster.waitForLeader());
            setFreeBytes(List.of(followers.getFirst()), DISK_RESERVE_BYTES / 2 + 1000);
            setFreeBytes(List.of(followers.getLast()), DISK_RESERVE_BYTES / 2 + 2000);

            waitUntil(
                    "the larger follower's space",
                    () -> cluster.waitForLeader().group.getSpareDiskBytes() == 2000);
        }
    }

    @Test
    void writableBytesAreThoseOfAQuorumThatNeedNotIncludeTheLeader() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            Node leader = cluster.waitForLeader();
            leader.freeBytes = DISK_RESERVE_BYTES + 1000;
            cluster.listOthers(leader).forEach(node -> node.freeBytes = DISK_RESERVE_BYTES + 2000);

            waitUntil(
                    "the followers' space", () -> cluster.waitForLeader().group.getWritableDiskBytes() == 2000);
        }
    }

    @Test
    void unflushedBytesCountAgainstTheReserve() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            node.raft.setUnflushedBytesProbe(() -> 10 * DISK_RESERVE_BYTES);
            setFreeBytes(List.of(node), 10 * DISK_RESERVE_BYTES);

            assertThat(getFailureReason(node.propose("refused"))).isEqualTo(Reason.DISK_FULL);
            assertThat(succeeds(node.group.proposeEssential(ByteString.copyFromUtf8("essential"), null)))
                    .isTrue();
        }
    }

    @Test
    void stateSurvivesAWriteWithoutSpace() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            cluster.append("a");
            Node node = cluster.waitForLeader();
            node.state.diskFull = true;

            CompletableFuture<Integer> result = node.propose("b");

            waitUntil("the report", () -> node.group.findFailure().orElse("").contains("needs free disk space"));
            assertThat(succeeds(node.group.confirmLeadership())).isTrue();
            assertThat(result).isNotDone();
            node.state.diskFull = false;
            assertThat(result.join()).isEqualTo(2);
            assertThat(node.state.resetCount).hasValue(0);
        }
    }

    @Test
    void newLeaderReleasesTheBallastIfItCannotApplyAnEarlierEntry() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.waitForLeader();
            for (Node node : cluster.nodes) {
                waitUntil("the ballast", () -> Files.exists(node.directory.resolve("ballast")));
                node.state.diskFull = true;
            }
            for (Node node : cluster.nodes) {
                waitUntil("an entry that cannot be applied", () -> {
                    var _ = cluster.nodes.stream()
                            .map(other -> other.propose("a"))
                            .toList();
                    return node.group.findFailure().orElse("").contains("needs free disk space");
                });
            }
            cluster.nodes.forEach(node -> node.freeBytes = 0);

            cluster.nodes.stream()
                    .filter(node -> node.group.isLeader())
                    .findFirst()
                    .ifPresent(Node::kill);

            waitUntil(
                    "the release",
                    () -> cluster.nodes.stream().anyMatch(node -> Files.notExists(node.directory.resolve("ballast"))));
        }
    }
}
