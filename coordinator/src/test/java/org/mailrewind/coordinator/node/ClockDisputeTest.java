package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.state.CoordinatorStateMachine;
import org.mailrewind.raft.LocalRaftGroup;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.node.JRaftNode;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;

/** Two agents with a real coordinator, which start with clocks that are a day apart. */
class ClockDisputeTest {
    private static final List<InitialNode> NODES = List.of(
            new InitialNode("storage1", new NodeAddress("clock-test", 1), ""),
            new InitialNode("storage2", new NodeAddress("clock-test", 2), ""));
    private static final CoordinatorRequest REQUEST = CoordinatorRequest.newBuilder()
            .setCommand(Command.newBuilder().setCreateSnapshot("stamped").setIdempotencyKey("key"))
            .build();

    private final InMemoryNetwork network = new InMemoryNetwork();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private volatile Duration clockError = Duration.ofDays(1);

    @AfterEach
    void stopNodes() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    @Test
    void nothingIsLoggedUntilTheClocksAgree(@TempDir Path directory) throws Exception {
        StorageAgent agent = startNode(NODES.getFirst(), directory, InstantSource.system());
        startNode(NODES.getLast(), directory, () -> Instant.now().plus(clockError));
        agent.initializeCluster();
        // It exceeds the time for which a node with a disputed clock delays its replicas.
        assertThatThrownBy(() -> agent.getCoordinatorClient().call(REQUEST, Duration.ofSeconds(20)))
                .isInstanceOf(UnavailableException.class);

        clockError = Duration.ZERO;
        agent.getCoordinatorClient().call(REQUEST, Duration.ofMinutes(2));
    }

    private StorageAgent startNode(InitialNode node, Path root, InstantSource systemClock) throws IOException {
        MeterRegistry registry = new SimpleMeterRegistry();
        Path directory = root.resolve(node.name());
        RpcServer server = network.newServer(node.rpcAddress());
        RpcClient client = network.newClient(node.rpcAddress());
        RaftNode raft =
                register(JRaftNode.open(RaftSettings.defaults(directory.resolve("raft")), server, client, registry));
        ShardClient shards = register(new ShardClient(client, registry));
        StorageAgent agent = register(StorageAgent.open(
                new StorageAgentOptions(directory, NODES, 1, Duration.ofMinutes(10)),
                new ClusterClock(server, client, systemClock, System::nanoTime),
                new SlowNodes(System::nanoTime),
                NodeDescription.newBuilder().setName(node.name()).build(),
                raft,
                server,
                client,
                shards,
                new IdleReplicas(),
                registry));
        agent.start();
        return agent;
    }

    private <T extends AutoCloseable> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    private static final class IdleReplicas implements ShardReplicas {
        @Override
        public RaftGroup<?, ?> start(int shard, int shardCount, List<NodeAddress> initialVoters) {
            return new LocalRaftGroup<>(
                    "shard", initialVoters.getFirst(), new CoordinatorStateMachine(null), Runnable::run);
        }

        @Override
        public void delete(int shard) {}

        @Override
        public Set<Integer> list() {
            return Set.of();
        }
    }
}
