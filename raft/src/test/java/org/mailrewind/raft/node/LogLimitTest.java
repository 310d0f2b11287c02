package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.mailrewind.raft.node.TestCluster.LOG_BYTES;
import static org.mailrewind.raft.node.TestCluster.NO_DEMOTION;
import static org.mailrewind.raft.node.TestCluster.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.node.TestCluster.Node;

class LogLimitTest {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int VALUE_BYTES = 15 << 10;

    @TempDir
    Path root;

    @Test
    void idleGroupsDoNotKeepTheLogAboveItsLimit() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            String[] groupValues = createValues(LOG_BYTES / 2);
            for (int index = 0; index < 6; index++) {
                RaftGroup<String, Integer> group = startGroup(node, "idle" + index, new ListStateMachine());
                for (String value : groupValues) {
                    group.propose(ByteString.copyFromUtf8(value), value).join();
                }
            }
            waitForLogBytesAtMost(node, LOG_BYTES);

            node.stop();
            node.start();
            for (int index = 0; index < 6; index++) {
                ListStateMachine state = new ListStateMachine();
                startGroup(node, "idle" + index, state);
                assertThat(state.copyValues()).containsExactly(groupValues);
            }
        }
    }

    @Test
    void deferredCheckpointsKeepTheLogWithinTwiceItsLimit() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            node.raft.setCheckpointsDeferred(true);
            cluster.append(createValues(3 * LOG_BYTES / 2));
            assertThat(node.directory.resolve("log").toFile().list((_, name) -> name.endsWith(".wal")))
                    .hasSizeGreaterThan(LOG_BYTES / SEGMENT_BYTES);

            cluster.append(createValues(3 * LOG_BYTES));
            waitForLogBytesAtMost(node, 2 * LOG_BYTES);

            node.raft.setCheckpointsDeferred(false);
            waitForLogBytesAtMost(node, LOG_BYTES);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "8, 256"})
    void leaderKeepsALongerLogForALaggingFollower(int missedLogCount, int checkpointLogCount) throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.append("a");
            cluster.waitForValues("a");
            Node leader = cluster.waitForLeader();
            long term = leader.group.getStatus().term();
            Node lagging = cluster.listOthers(leader).getFirst();
            leader.state.checkpointPaddingBytes = (long) checkpointLogCount * LOG_BYTES;
            cluster.network.isolate(lagging.address);
            String[] values = createValues(missedLogCount * LOG_BYTES);
            cluster.append(values);
            assumeThat(cluster.waitForLeader().group.getStatus().term()).isEqualTo(term);
            waitForLogBytesAtMost(cluster.listOthers(leader).getLast(), LOG_BYTES);

            cluster.network.heal();
            waitUntil("the last value", () -> lagging.state.values.contains(values[values.length - 1]));
            assumeThat(cluster.waitForLeader().group.getStatus().term()).isEqualTo(term);
            assertThat(lagging.state.installCount).hasValue(0);
            waitForLogBytesAtMost(leader, LOG_BYTES);
        }
    }

    @Test
    void followerBeyondTheLongerLogDownloadsACheckpoint() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 3, NO_DEMOTION)) {
            cluster.waitForValues();
            Node lagging = cluster.listOthers(cluster.waitForLeader()).getFirst();
            lagging.kill();
            String[] values = createValues(2 * RaftSettings.LAGGING_LOG_FACTOR * LOG_BYTES);
            cluster.append(values);
            for (Node node : cluster.listOthers(lagging)) {
                waitForLogBytesAtMost(node, RaftSettings.LAGGING_LOG_FACTOR * LOG_BYTES);
            }

            lagging.start();
            cluster.waitForValues(values);
            assertThat(lagging.state.installCount).hasPositiveValue();
        }
    }

    @Test
    void idleNodeErasesEntriesFromEveryLogFile() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 1, NO_DEMOTION)) {
            Node node = cluster.waitForLeader();
            String[] values = createValues(2 * LOG_BYTES);
            cluster.append(values);
            // A group that does not run again must not keep the segment that it shares.
            startGroup(node, "stopped", new ListStateMachine());
            node.stop();
            Path logDirectory = node.directory.resolve("log");
            assertThat(mayContainValue(logDirectory)).isTrue();
            Files.writeString(logDirectory.resolve("0000000000000001.wal.damaged"), values[0]);

            node.checkpointInterval = Duration.ofMillis(400);
            node.start();
            waitUntil("log files without a value", () -> !mayContainValue(logDirectory));
            node.stop();
            node.start();
            cluster.waitForValues(values);
        }
    }

    private static boolean mayContainValue(Path logDirectory) {
        try (Stream<Path> files = Files.list(logDirectory)) {
            for (Path file : files.toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains("x".repeat(16))) {
                    return true;
                }
            }
            return false;
        } catch (IOException _) {
            return true; // A file was renamed meanwhile.
        }
    }

    private static RaftGroup<String, Integer> startGroup(Node node, String groupId, ListStateMachine state)
            throws IOException {
        RaftGroup<String, Integer> group = node.raft.startGroup(groupId, List.of(node.address), state);
        waitUntil(
                "a leader of " + groupId,
                () -> group.readBarrier()
                        .handle((_, failure) -> failure == null)
                        .join());
        return group;
    }

    private static String[] createValues(int totalBytes) {
        return IntStream.range(0, totalBytes / VALUE_BYTES)
                .mapToObj(index -> index + "x".repeat(VALUE_BYTES))
                .toArray(String[]::new);
    }

    private static void waitForLogBytesAtMost(Node node, int limitBytes) {
        Path logDirectory = node.directory.resolve("log");
        waitUntil(
                "a log of at most " + limitBytes + " bytes on " + node.address,
                () -> logDirectory.toFile().list((_, name) -> name.endsWith(".wal")).length
                        <= limitBytes / SEGMENT_BYTES);
    }
}
