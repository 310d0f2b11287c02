package org.mailrewind.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mailrewind.client.proto.ConfirmLeader;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.client.proto.ShardPlacement;
import org.mailrewind.rpc.InMemoryNetwork;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.RpcServer;

@Timeout(60)
class RelayTest {
    private static final NodeAddress FRONTEND = new NodeAddress("frontend", 1);
    private static final NodeAddress LEADER = new NodeAddress("storage", 1);
    private static final NodeAddress FIRST_FOLLOWER = new NodeAddress("storage", 2);
    private static final NodeAddress SECOND_FOLLOWER = new NodeAddress("storage", 3);
    private static final List<NodeAddress> NODES = List.of(LEADER, FIRST_FOLLOWER, SECOND_FOLLOWER);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final ControlResponse REDIRECT = ControlResponse.newBuilder()
            .setFailure(Failure.newBuilder()
                    .setCode(FailureCode.FAILURE_CODE_NOT_LEADER)
                    .setLeader(LEADER.toString()))
            .build();

    private final InMemoryNetwork network = new InMemoryNetwork();
    private final List<ShardClient> clients = new ArrayList<>();
    private ShardClient frontend;

    @BeforeEach
    void startNodes() {
        for (NodeAddress node : NODES) {
            RpcServer server = network.newServer(node);
            server.register(ShardMethods.GET_SHARD_MAP, _ -> completedFuture(ShardMap.getDefaultInstance()));
            server.register(
                    ShardMethods.CONTROL,
                    _ -> completedFuture(node.equals(LEADER) ? ControlResponse.getDefaultInstance() : REDIRECT));
            createClient(node).registerRelay(server);
        }
        frontend = createClient(FRONTEND);
    }

    private ShardClient createClient(NodeAddress address) {
        ShardClient client = new ShardClient(network.newClient(address), new SimpleMeterRegistry());
        client.updateShardMap(ShardMap.newBuilder()
                .setEpoch(1)
                .addShards(ShardPlacement.newBuilder()
                        .addAllReplicas(
                                NODES.stream().map(NodeAddress::toString).toList()))
                .build());
        clients.add(client);
        return client;
    }

    @AfterEach
    void closeClients() {
        clients.forEach(ShardClient::close);
    }

    private CompletableFuture<ControlResponse> callLeader() {
        return frontend.call(
                ControlRequest.newBuilder()
                        .setConfirmLeader(ConfirmLeader.getDefaultInstance())
                        .build(),
                TIMEOUT);
    }

    @Test
    void requestsUseAWorkingRelayUntilTheLinkReturns() throws InterruptedException {
        for (NodeAddress cutFollower : List.of(FIRST_FOLLOWER, SECOND_FOLLOWER)) {
            network.heal();
            network.block(FRONTEND, LEADER);
            network.block(cutFollower, LEADER);

            assertThat(callLeader()).succeedsWithin(TIMEOUT);
        }
        assertThat(frontend.listRelayedNodes()).containsExactly(LEADER);

        network.heal();
        while (!frontend.listRelayedNodes().isEmpty()) {
            Thread.sleep(10);
        }
    }

    @Test
    void idempotentCallIsRepeatedThroughARelay() {
        network.dropRequests(FRONTEND, LEADER, 0);

        assertThat(callUntilAnswered()).isNotNull();
        assertThat(frontend.listRelayedNodes()).containsExactly(LEADER);
    }

    private ControlResponse callUntilAnswered() {
        // A ping can time out on a busy machine.
        return Stream.generate(() -> frontend.getIdempotentClient()
                        .call(LEADER, ShardMethods.CONTROL, ControlRequest.getDefaultInstance(), TIMEOUT)
                        .exceptionallyCompose(_ -> new CompletableFuture<ControlResponse>()
                                .completeOnTimeout(null, 300, TimeUnit.MILLISECONDS))
                        .join())
                .limit(50)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Test
    @Timeout(60)
    void linkThatDropsOnlyLargeRequestsGetsARelay() throws InterruptedException {
        network.dropRequests(FRONTEND, LEADER, 1400);

        while (frontend.listRelayedNodes().isEmpty()) {
            frontend.checkLink(LEADER);
            Thread.sleep(10);
        }
        assertThat(frontend.listRelayedNodes()).containsExactly(LEADER);
    }

    @Test
    void lostResponseOfTheSecondHopHasAnUnknownOutcome() {
        network.block(LEADER, FIRST_FOLLOWER);

        assertThat(relayCall(LEADER).isOutcomeUnknown()).isTrue();
    }

    @Test
    void relayRefusesATargetOutsideItsShardMap() {
        RpcException failure = relayCall(FRONTEND);

        assertThat(failure).hasMessageContaining("relays no");
        assertThat(failure.isOutcomeUnknown()).isFalse();
    }

    private RpcException relayCall(NodeAddress target) {
        return Relay.callThrough(
                        network.newClient(FRONTEND),
                        FIRST_FOLLOWER,
                        target,
                        ShardMethods.CONTROL,
                        ControlRequest.getDefaultInstance(),
                        target.equals(LEADER) ? Duration.ofMillis(200) : TIMEOUT)
                .handle((_, failure) -> RpcException.findIn(failure).orElseThrow())
                .join();
    }
}
