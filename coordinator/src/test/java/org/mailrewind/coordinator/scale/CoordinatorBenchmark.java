package org.mailrewind.coordinator.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.proto.Point;
import org.mailrewind.coordinator.driver.Coordinator;
import org.mailrewind.coordinator.driver.ThreadScheduler;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.ChangeUndo;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.OpenUndo;
import org.mailrewind.coordinator.proto.Query;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.UndoAction;
import org.mailrewind.coordinator.proto.UndoGoal;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.node.JRaftNode;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcServer;

/**
 * Measures the real coordinator, with its Raft log on disk, against {@link SimulatedNodes} over TCP. Run it with {@code
 * -Dtest=CoordinatorBenchmark -Dcoordinator.nodes=400}. It needs the whole 127/8 network on loopback, as Linux has.
 */
@EnabledIfSystemProperty(named = "coordinator.nodes", matches = "[0-9]+")
class CoordinatorBenchmark {
    private static final int SHARDS_PER_NODE = 8;
    private static final int MAX_DRAIN_POLL_COUNT = 300;
    private static final int REPEAT_COUNT = 5;
    private static final int STEP_DURATION_MS = 5_000;
    private static final byte[] SECRET = UUID.randomUUID().toString().getBytes(UTF_8);

    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final ThreadScheduler scheduler = new ThreadScheduler("coordinator");
    private Coordinator coordinator;

    @Test
    void measureCoordinator(@TempDir Path directory) throws Exception {
        int nodeCount = Integer.getInteger("coordinator.nodes");
        NodeAddress address = new NodeAddress("127.0.0.1", findFreePort());
        try (scheduler;
                SimulatedNodes nodes = new SimulatedNodes(
                        new NettyTransport(SECRET, null, 8, new SimpleMeterRegistry()), nodeCount, address.port());
                NettyTransport transport = new NettyTransport(SECRET, null, 2, registry);
                RpcServer server = transport.listen(new InetSocketAddress(address.host(), address.port()), address);
                RaftNode raft =
                        JRaftNode.open(RaftSettings.defaults(directory), server, transport.getClient(), registry);
                ShardClient shards = new ShardClient(transport.getClient(), registry)) {
            Topology topology = InitialTopology.create(nodes.getDescriptions(), nodeCount * SHARDS_PER_NODE);
            shards.updateShardMap(Topologies.toShardMap(topology));
            coordinator =
                    new Coordinator(new Coordinator.Options(scheduler, shards, () -> topology, Duration.ofMinutes(10)));
            server.register(NodeMethods.HEARTBEAT, coordinator::handleHeartbeat);
            coordinator.attach(raft.startGroup("coordinator", List.of(address), coordinator.getStateMachine()));
            nodes.startHeartbeats(address, topology);
            Thread.sleep(5_000);
            print(
                    "%d nodes, %d shards, topology %d KB",
                    nodeCount, topology.getShardsCount(), topology.getSerializedSize() / 1_000);
            measureCommands(nodes);
            measureDrain(nodes);
        }
    }

    private void measureCommands(SimulatedNodes nodes) throws Exception {
        measureLoad("idle", () -> {
            Thread.sleep(5_000);
            return null;
        });
        measureLatency(
                "filter set", () -> runCommand(Command.newBuilder().setSetFilter("keep;"), Subject.SUBJECT_FILTERS));
        measureLatency("undo rewind and abort", () -> {
            runUndo(UndoGoal.UNDO_GOAL_MANUAL);
            return runCommand(
                    Command.newBuilder().setChangeUndo(ChangeUndo.newBuilder().setAction(UndoAction.UNDO_ACTION_ABORT)),
                    Subject.SUBJECT_UNDOS);
        });
        measureLatency("undo run, shards instant", () -> runUndo(UndoGoal.UNDO_GOAL_COMMIT));
        nodes.setStepDurationMs(STEP_DURATION_MS);
        measureLoad("undo run, shards busy for 2 x 5 s, status every 250 ms", () -> runUndo(UndoGoal.UNDO_GOAL_COMMIT));
        assertThat(coordinator
                        .getStateMachine()
                        .getState()
                        .getUndosList()
                        .getLast()
                        .getState())
                .isEqualTo(UndoState.UNDO_STATE_COMMITTED);
    }

    private void measureDrain(SimulatedNodes nodes) throws Exception {
        long bytesBefore = nodes.getTopologyBytes();
        long epochBefore = getTopology().getEpoch();
        measureLoad("drain one node, moves instant", () -> {
            runCommand(Command.newBuilder().setDrainNode("storage5"), Subject.SUBJECT_TOPOLOGY);
            for (int poll = 0; poll < MAX_DRAIN_POLL_COUNT && countDrainingReplicas() > 0; poll++) {
                Thread.sleep(100);
            }
            return null;
        });
        print(
                "drain: %d replicas left, %d epochs, %d MB of topology received",
                countDrainingReplicas(),
                getTopology().getEpoch() - epochBefore,
                (nodes.getTopologyBytes() - bytesBefore) / 1_000_000);
    }

    private int countDrainingReplicas() {
        Topology topology = getTopology();
        return Topologies.listHostedGroups(
                        topology,
                        Topologies.findByName(topology, "storage5")
                                .orElseThrow()
                                .getId())
                .size();
    }

    private Topology getTopology() {
        return coordinator.getStateMachine().getState().getTopology();
    }

    private CoordinatorState runUndo(UndoGoal goal) {
        return runCommand(
                Command.newBuilder()
                        .setOpenUndo(OpenUndo.newBuilder()
                                .setGoal(goal)
                                .setRewindPoint(Point.newBuilder().setFilterVersion(1))),
                Subject.SUBJECT_UNDOS);
    }

    /** Submits a command and polls, as the command line does, until its work is done. */
    private CoordinatorState runCommand(Command.Builder command, Subject subject) {
        CoordinatorResponse response = coordinator
                .handle(CoordinatorRequest.newBuilder().setCommand(command).build())
                .join();
        assertThat(response.getFailure().getMessage()).isEmpty();
        Query.Builder query =
                Query.newBuilder().setSubject(subject).setId(response.getId()).setWaitMs(250);
        CoordinatorState state;
        do {
            state = coordinator
                    .handle(CoordinatorRequest.newBuilder().setQuery(query).build())
                    .join()
                    .getState();
        } while (state.getUndosList().stream().anyMatch(UndoDirectives::isRunning)
                || state.getFiltersList().stream().anyMatch(filter -> filter.getCompletedMs() == 0));
        return state;
    }

    private static void measureLatency(String name, Callable<?> work) throws Exception {
        List<Long> durationsMs = new ArrayList<>();
        for (int run = 0; run < REPEAT_COUNT; run++) {
            long start = System.nanoTime();
            work.call();
            durationsMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
        }
        print("%s: %s ms", name, durationsMs);
    }

    private void measureLoad(String name, Callable<?> work) throws Exception {
        long startCpu = readCoordinatorCpuNanos();
        long start = System.nanoTime();
        work.call();
        double elapsed = System.nanoTime() - start;
        print(
                "%s: %.2f s, coordinator thread %.1f%% busy",
                name, elapsed / 1e9, 100 * (readCoordinatorCpuNanos() - startCpu) / elapsed);
    }

    private long readCoordinatorCpuNanos() {
        return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, scheduler)
                .join();
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
