package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.mailrewind.raft.node.TestCluster.DISK_RESERVE_BYTES;
import static org.mailrewind.raft.node.TestCluster.NO_DEMOTION;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.node.TestCluster.Node;

/** What a backup and its restore need of a replica. */
class BackupSupportTest {
    private static final String SEEDED_GROUP = "seeded";

    @TempDir
    Path root;

    private static ListStateMachine createState(long appliedIndex) {
        ListStateMachine state = new ListStateMachine();
        state.apply(appliedIndex, ByteString.copyFromUtf8("a"), null);
        state.endBatch(appliedIndex);
        return state;
    }

    private static void seedGroup(Node node, ListStateMachine state, long index) throws IOException {
        node.raft.seedGroup(
                SEEDED_GROUP, List.of(node.address), state, new LogPosition(Epochs.createFirstTerm(1), index));
    }

    @Test
    void seedThatEndsWithAnEntryOfRaftServes() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.nodes.getFirst();
            ListStateMachine state = createState(4);
            seedGroup(node, state, 5);

            RaftGroup<String, Integer> group = node.raft.startGroup(SEEDED_GROUP, List.of(), state);

            waitUntil(
                    "an election or a failure",
                    () -> group.isLeader() || group.findFailure().isPresent());
            assertThat(group.findFailure()).isEmpty();
            assertThat(state.copyValues()).containsExactly("a");
        }
    }

    @Test
    void seedThatDoesNotLoadIsRefused() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            ListStateMachine state = createState(4);
            state.checkpointLacksValues = true;

            assertThatIOException()
                    .isThrownBy(() -> seedGroup(cluster.nodes.getFirst(), state, 4))
                    .withMessageContaining("up to 1 instead of 4");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void entryThatOnlyTheBackupFindsDamagedIsRepaired(int voterCount) throws IOException {
        try (TestCluster cluster = new TestCluster(root, voterCount, NO_DEMOTION)) {
            cluster.append("damaged", "b");
            cluster.waitForValues("damaged", "b");
            Node leader = cluster.waitForLeader();
            long lastIndex = leader.group.getStatus().committedIndex();
            RecoveryTest.damageFile(leader.findFile("0000000000000001.wal"), "damaged");
            CommittedData data = leader.group.getCommittedData();

            assertThatIOException().isThrownBy(() -> data.readEntries(1, lastIndex, Integer.MAX_VALUE));

            waitUntil(
                    "the end of the damage",
                    () -> catchThrowable(() -> data.readEntries(1, lastIndex, Integer.MAX_VALUE)) == null);
            cluster.append("c");
            cluster.waitForValues("damaged", "b", "c");
        }
    }

    @Test
    void diskWithoutAFreeBlockStartsNoCheckpoint() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node node = cluster.nodes.getFirst();

            node.freeBytes = 0;

            assertThatThrownBy(node.group.writeCheckpoint()::join).hasMessageContaining("the disk is full");
            assertThat(node.group.findFailure()).isEmpty();
        }
    }

    @Test
    void lowDiskRemovesEntriesOnlyAfterTheirUploadIsDue() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.nodes.forEach(node -> node.raft.holdEntriesForBackup());
            long startNanos = System.nanoTime();
            cluster.append("a");
            cluster.waitForValues("a");
            long index = cluster.waitForLeader().group.getStatus().committedIndex();
            // Only the entries of earlier segments are removed.
            for (int count = 0; count < 4; count++) {
                cluster.append(Integer.toString(count).repeat(TestCluster.LOG_BYTES / 8));
            }

            cluster.nodes.forEach(node -> node.freeBytes = DISK_RESERVE_BYTES - 1);

            waitUntil(
                    "the removal of the entry",
                    () -> cluster.nodes.stream()
                            .anyMatch(node -> node.group.getCommittedData().getFirstIndex() > index));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(10));
        }
    }
}
