package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.wal.ChecksummedFiles;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;

/** The replicas of one group on the real adapter and real files, connected by an in-memory network. */
final class TestCluster implements AutoCloseable {
    static final String GROUP = "group";
    static final Duration NO_DEMOTION = Duration.ofHours(1);

    static final int LOG_BYTES = 256 << 10;

    /** In the runtime record, the wall-clock time follows the log's position, and precedes the monotonic time. */
    static final int RECORDED_TIME_OFFSET = Long.BYTES + Integer.BYTES;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final long DISK_RESERVE_BYTES = 1 << 20;
    /** The library keeps a process-wide registry by address, and tests run in parallel. */
    private static final AtomicInteger NEXT_CLUSTER_NUMBER = new AtomicInteger();

    final InMemoryNetwork network = new InMemoryNetwork();
    final List<Node> nodes = new ArrayList<>();

    private final String host = "cluster" + NEXT_CLUSTER_NUMBER.incrementAndGet();
    private final Path root;
    private final Duration demotionTimeout;
    private final List<NodeAddress> initialVoters;

    TestCluster(Path root, int voterCount, Duration demotionTimeout) throws IOException {
        this.root = root;
        this.demotionTimeout = demotionTimeout;
        for (int i = 0; i < voterCount; i++) {
            addNode();
        }
        initialVoters = nodes.stream().map(node -> node.address).toList();
        for (Node node : nodes) {
            node.start();
        }
    }

    Node addNode() {
        nodes.add(new Node(new NodeAddress(host, nodes.size() + 1)));
        return nodes.getLast();
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(LeaderHandOver.waitUntil(condition, TIMEOUT)).as(description).isTrue();
    }

    static RaftException.Reason getFailureReason(CompletableFuture<?> result) {
        return RaftException.findIn(catchThrowable(result::join)).orElseThrow().getReason();
    }

    /** Returns a leader whose read barrier has just passed. */
    Node waitForLeader() {
        return waitForLeaderAmong(nodes);
    }

    Node waitForLeaderAmong(List<Node> candidates) {
        AtomicReference<Node> leader = new AtomicReference<>();
        waitUntil("a leader", () -> {
            candidates.stream().filter(Node::passesReadBarrier).findFirst().ifPresent(leader::set);
            return leader.get() != null;
        });
        return leader.get();
    }

    List<Node> listOthers(Node excluded) {
        return nodes.stream().filter(node -> !node.equals(excluded)).toList();
    }

    static List<NodeAddress> listAddresses(List<Node> members) {
        return members.stream().map(node -> node.address).toList();
    }

    /** Changes the membership to {@code members}, whatever happens to the leader. */
    void changeReplicas(List<Node> members) {
        waitUntil(
                "the membership change",
                () -> waitForLeader()
                        .group
                        .changeReplicas(listAddresses(members))
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    /** Waits until no running replica counts as having started empty. */
    void waitForMarkerRemoval() {
        waitUntil(
                "the removal of the markers",
                () -> nodes.stream()
                        .filter(Node::isRunning)
                        .noneMatch(node -> new GroupDirectory(
                                        node.directory.resolve("groups").resolve(GROUP))
                                .hasStartedEmpty()));
    }

    /** Appends each value exactly once, whatever happens to the leader. */
    void append(String... values) {
        for (String value : values) {
            waitUntil("commit of " + value, () -> {
                Node leader = waitForLeader();
                return leader.state.values.contains(value)
                        || leader.propose(value)
                                .handle((_, failure) -> failure == null)
                                .join();
            });
        }
    }

    /** Waits until every running replica is unfenced and holds exactly {@code expected}. */
    void waitForValues(String... expected) {
        for (Node node : nodes) {
            if (node.isRunning()) {
                LeaderHandOver.waitUntil(() -> node.state.copyValues().equals(List.of(expected)), TIMEOUT);
                assertThat(node.state.copyValues())
                        .as("values of %s", node.group.getStatus())
                        .containsExactly(expected);
                waitUntil(
                        "the fence of " + node.address,
                        () -> !node.group.getStatus().fenced());
                // The library skips a checkpoint until it has counted the batch as applied.
                long committedIndex = node.group.getStatus().committedIndex();
                waitUntil(
                        "the end of the batch on " + node.address,
                        () -> node.group.getStatus().appliedIndex() >= committedIndex);
            }
        }
    }

    @Override
    public void close() {
        nodes.forEach(node -> node.state.applyPermit.complete(null));
        nodes.forEach(Node::kill);
    }

    final class Node {
        final NodeAddress address;
        final Path directory;
        volatile long freeBytes = Long.MAX_VALUE;
        volatile LongSupplier usedBytes = () -> 0;
        /** The placement that this node knows at its next start. */
        List<Node> hosts = List.of();

        /** Unless set, each start is like the first after a boot of the machine. */
        boolean keepsRuntimeRecord;

        LogPosition witnessedCommit = LogPosition.EMPTY;
        String installationId = "installation";
        int logBytes = LOG_BYTES;
        Duration electionTimeout = Duration.ofMillis(500);
        Duration checkpointInterval = Duration.ofHours(1);
        volatile ListStateMachine state = new ListStateMachine();
        volatile RaftGroup<String, Integer> group;
        JRaftNode raft;
        private RpcServer server;
        private RpcClient client;

        private Node(NodeAddress address) {
            this.address = address;
            this.directory = root.resolve("replica-" + address.port());
        }

        Path getRuntimeDirectory() {
            return root.resolve("runtime-" + address.port());
        }

        /** Waits until the runtime record shows that the replica is unfenced. */
        void waitUntilContinuous() {
            waitUntil(
                    "the runtime record of " + address,
                    () -> Files.exists(getRuntimeDirectory().resolve(address + "/unfenced/" + GROUP)));
        }

        /** Changes the runtime record as if the node had stopped earlier by {@code duration}. */
        void lengthenStop(Duration duration) throws IOException {
            Path record = getRuntimeDirectory().resolve(address + "/position");
            ByteBuffer stored = ChecksummedFiles.readContent(record).orElseThrow();
            ByteBuffer content = ByteBuffer.allocate(stored.remaining()).put(stored);
            int nanosOffset = RECORDED_TIME_OFFSET + Long.BYTES;
            content.putLong(RECORDED_TIME_OFFSET, content.getLong(RECORDED_TIME_OFFSET) - duration.toMillis());
            content.putLong(nanosOffset, content.getLong(nanosOffset) - duration.toNanos());
            ChecksummedFiles.writeContent(record, content.array());
        }

        boolean isRunning() {
            return raft != null;
        }

        /** Starts with an empty state machine, like one whose unflushed writes were lost. */
        void start() throws IOException {
            startWith(new ListStateMachine());
        }

        void startWith(ListStateMachine initialState) throws IOException {
            RaftSettings settings = new RaftSettings(
                    directory,
                    electionTimeout,
                    demotionTimeout,
                    logBytes,
                    DISK_RESERVE_BYTES,
                    100 << 20,
                    checkpointInterval);
            state = initialState;
            server = network.newServer(address);
            client = network.newClient(address);
            Path runtimeDirectory = getRuntimeDirectory();
            if (!keepsRuntimeRecord) {
                FileUtils.deleteDirectory(runtimeDirectory.toFile());
            }
            Files.createDirectories(runtimeDirectory);
            raft = JRaftNode.open(
                    settings,
                    server,
                    client,
                    new SimpleMeterRegistry(),
                    () -> freeBytes - usedBytes.getAsLong(),
                    new RuntimeRecord(runtimeDirectory, address));
            raft.setInstallationId(installationId);
            raft.addWitnessedCommit(GROUP, witnessedCommit);
            raft.setHosts(GROUP, listAddresses(hosts));
            group = raft.startGroup(GROUP, initialVoters.contains(address) ? initialVoters : List.of(), state);
        }

        /** Stops without a word to the peers. */
        void kill() {
            if (isRunning()) {
                server.close();
                client.close();
                stop();
            }
        }

        void stop() {
            raft.close();
            server.close();
            client.close();
            raft = null;
        }

        /** Returns a copy of the directory, for {@link #restoreDisk}. */
        Path copyDisk() throws IOException {
            Path copy = Files.createTempDirectory(root, "backup");
            FileUtils.copyDirectory(directory.toFile(), copy.toFile());
            return copy;
        }

        /** Acts like a block-level restore, which leaves no changed inode as evidence. */
        void restoreDisk(Path copy) throws IOException {
            restoreFiles(copy);
            Files.deleteIfExists(directory.resolve("log/inode"));
        }

        void restoreFiles(Path copy) throws IOException {
            wipeDisk();
            Files.move(copy, directory);
        }

        void wipeDisk() throws IOException {
            FileUtils.deleteDirectory(directory.toFile());
        }

        Path findFile(String name) throws IOException {
            try (Stream<Path> files = Files.walk(directory)) {
                return files.filter(file -> file.endsWith(name)).findFirst().orElseThrow();
            }
        }

        CompletableFuture<Integer> propose(String value) {
            return group.propose(ByteString.copyFromUtf8(value), value);
        }

        boolean passesReadBarrier() {
            return group != null
                    && group.readBarrier()
                            .handle((_, failure) -> failure == null)
                            .join();
        }
    }
}
