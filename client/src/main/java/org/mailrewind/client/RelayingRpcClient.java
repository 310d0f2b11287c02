package org.mailrewind.client;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.mailrewind.client.proto.GetShardMap;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.TrafficClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls a storage node through a {@link Relay} while that node answers the relay, but not this process
 * (journal/design/relayed-requests.md). Thread-safe; no method blocks.
 */
final class RelayingRpcClient implements RpcClient {
    private static final Logger LOG = LoggerFactory.getLogger(RelayingRpcClient.class);
    private static final RpcMethod<GetShardMap, ShardMap> PING =
            ShardMethods.GET_SHARD_MAP.withTrafficClass(TrafficClass.CONTROL);
    private static final GetShardMap PING_REQUEST =
            GetShardMap.newBuilder().setKnownEpoch(Long.MAX_VALUE).build();
    private static final GetShardMap LARGE_PING_REQUEST =
            PING_REQUEST.toBuilder().setPadding(RpcClient.PATH_TEST_PADDING).build();
    private static final Duration SUSPECT_DELAY = Duration.ofMillis(300);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(400);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_CANDIDATE_COUNT = 4;

    private final RpcClient rpc;
    private final Consumer<NodeAddress> onRelayChange;
    private final Map<NodeAddress, NodeAddress> relaysByTarget = new ConcurrentHashMap<>();
    private final Map<NodeAddress, CompletableFuture<Void>> checksByTarget = new ConcurrentHashMap<>();
    private volatile List<NodeAddress> nodes = List.of();

    /** {@code onRelayChange} gets each target whose earlier calls took a path that has failed. */
    RelayingRpcClient(RpcClient rpc, Consumer<NodeAddress> onRelayChange) {
        this.rpc = rpc;
        this.onRelayChange = onRelayChange;
    }

    void setNodes(List<NodeAddress> storageNodes) {
        nodes = storageNodes;
    }

    boolean isStorageNode(NodeAddress address) {
        return nodes.contains(address);
    }

    List<NodeAddress> listRelayedTargets() {
        return List.copyOf(relaysByTarget.keySet());
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        NodeAddress relay = relaysByTarget.get(address);
        return relay == null
                ? rpc.call(address, method, request, timeout)
                : Relay.callThrough(rpc, relay, address, method, request, timeout);
    }

    /** Checks whether each relay is still needed, and still works. */
    void tick() {
        relaysByTarget.keySet().forEach(this::checkLink);
    }

    /** Chooses the path to {@code target} again, unless that has just been done. Completes when it is chosen. */
    CompletableFuture<Void> checkLink(NodeAddress target) {
        CompletableFuture<Void> check = new CompletableFuture<>();
        CompletableFuture<Void> recentCheck = checksByTarget.putIfAbsent(target, check);
        if (recentCheck != null) {
            return recentCheck;
        }
        pingDirectly(target)
                .thenCompose(hasAnswered -> hasAnswered
                        ? CompletableFuture.completedFuture(Optional.<NodeAddress>empty())
                        : findRelay(target))
                .thenAccept(relay -> setRelay(target, relay))
                .whenComplete((_, _) -> {
                    check.complete(null);
                    CompletableFuture.delayedExecutor(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                            .execute(() -> checksByTarget.remove(target));
                });
        return check;
    }

    /** Like {@link #call}, but checks the link of a call that is slow or fails, and repeats it on a new path. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callIdempotent(
            NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        NodeAddress firstRelay = relaysByTarget.get(address);
        CompletableFuture<R> first = call(address, method, request, timeout);
        CompletableFuture<R> result = new CompletableFuture<>();
        first.thenAccept(result::complete);
        first.handle((_, failure) -> RpcException.findPeerState(failure) == RpcException.PeerState.SILENT)
                .completeOnTimeout(true, SUSPECT_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(isSuspect -> isSuspect ? checkLink(address) : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> {
                    Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
                    return result.isDone()
                                    || !remaining.isPositive()
                                    || Objects.equals(firstRelay, relaysByTarget.get(address))
                            ? first
                            : call(address, method, request, remaining).exceptionallyCompose(_ -> first);
                })
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        result.complete(response);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
        return result;
    }

    private CompletableFuture<Boolean> pingDirectly(NodeAddress target) {
        return rpc.call(target, PING.withTrafficClass(TrafficClass.PATH_TEST), LARGE_PING_REQUEST, PING_TIMEOUT)
                .handle((_, failure) -> switch (RpcException.findPeerState(failure)) {
                    case STOPPED, SILENT -> false;
                    case REJECTING, UNKNOWN -> true;
                });
    }

    /** The direct ping is repeated beside the relayed ones, because a target that was only paused answers both. */
    private CompletableFuture<Optional<NodeAddress>> findRelay(NodeAddress target) {
        List<NodeAddress> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled);
        List<CompletableFuture<Optional<NodeAddress>>> pings = Stream.concat(
                        Stream.ofNullable(relaysByTarget.get(target)), shuffled.stream())
                .filter(node -> !node.equals(target) && !relaysByTarget.containsKey(node))
                .distinct()
                .limit(MAX_CANDIDATE_COUNT)
                .map(node -> Relay.callThrough(rpc, node, target, PING, PING_REQUEST, PING_TIMEOUT)
                        .handle((_, failure) -> failure == null ? Optional.of(node) : Optional.<NodeAddress>empty()))
                .toList();
        return pingDirectly(target)
                .thenCombine(
                        CompletableFuture.allOf(pings.toArray(CompletableFuture[]::new)),
                        (hasAnswered, _) -> pings.stream()
                                .flatMap(ping -> ping.join().stream())
                                .filter(_ -> !hasAnswered)
                                .findFirst());
    }

    private void setRelay(NodeAddress target, Optional<NodeAddress> relay) {
        if (relay.isEmpty()) {
            if (relaysByTarget.remove(target) != null) {
                LOG.info("Requests to {} are no longer relayed", target);
            }
        } else if (!relay.get().equals(relaysByTarget.put(target, relay.get()))) {
            LOG.warn("{} does not answer this node, so requests to it go through {}", target, relay.get());
            onRelayChange.accept(target);
        }
    }

    /** The owner of the wrapped client closes that. */
    @Override
    public void close() {}
}
