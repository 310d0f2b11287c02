package org.mailrewind.client;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.mailrewind.client.proto.GetShardMap;
import org.mailrewind.client.proto.RenewalBounds;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/**
 * Sends the bounds of a {@link RenewalWitness} to every storage node, and repeats that until each has stored them. Before the
 * first renewal it sends nothing. One thread calls {@link #tick}.
 */
final class RenewalPublisher {
    /** Within this time every running front-end has received an answer to its {@link ShardMapPoller}. */
    static final Duration POLLING_DELAY = ShardMapPoller.POLL_INTERVAL.multipliedBy(3);

    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(1);

    private final RpcClient rpc;
    private final RenewalWitness witness;
    private final LongSupplier nanoClock;
    private final Map<NodeAddress, RenewalBounds> storedBoundsByNode = new ConcurrentHashMap<>();
    private final Map<NodeAddress, CompletableFuture<?>> lastCallsByNode = new ConcurrentHashMap<>();
    private volatile List<NodeAddress> nodes = List.of();
    private RenewalBounds pendingBounds = RenewalBounds.getDefaultInstance();

    /** Completes with the time at which each node had answered or failed the first call with {@code pendingBounds}. */
    private CompletableFuture<Long> firstRoundEnd;

    private long nextRetryNanos;

    RenewalPublisher(RpcClient rpc, RenewalWitness witness, LongSupplier nanoClock) {
        this.rpc = rpc;
        this.witness = witness;
        this.nanoClock = nanoClock;
        nextRetryNanos = nanoClock.getAsLong();
        firstRoundEnd = CompletableFuture.completedFuture(nextRetryNanos - POLLING_DELAY.toNanos());
    }

    void setNodes(Collection<NodeAddress> storageNodes) {
        nodes = List.copyOf(storageNodes);
    }

    void tick() {
        RenewalBounds bounds = witness.getBounds();
        List<NodeAddress> targets = nodes;
        if (bounds.getBoundsByShardCount() == 0 || targets.isEmpty()) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        if (firstRoundEnd.isDone() && nowNanos - firstRoundEnd.join() >= POLLING_DELAY.toNanos()) {
            witness.markPublished(pendingBounds);
            if (!bounds.equals(pendingBounds)) {
                pendingBounds = bounds;
                firstRoundEnd = CompletableFuture.allOf(targets.stream()
                                .map(node -> sendBounds(node, bounds))
                                .toArray(CompletableFuture[]::new))
                        .thenCombine(witness.getLastWrite(), (_, _) -> nanoClock.getAsLong());
            }
        }
        if (nowNanos - nextRetryNanos >= 0) {
            nextRetryNanos = nowNanos + ShardMapPoller.POLL_INTERVAL.toNanos();
            targets.stream().filter(node -> needsRetry(node, bounds)).forEach(node -> sendBounds(node, bounds));
        }
    }

    private boolean needsRetry(NodeAddress node, RenewalBounds bounds) {
        CompletableFuture<?> lastCall = lastCallsByNode.get(node);
        return (lastCall == null || lastCall.isDone()) && !Objects.equals(bounds, storedBoundsByNode.get(node));
    }

    /** The result never fails. A node that has yet to check its installation answers without bounds, and may store none. */
    private CompletableFuture<?> sendBounds(NodeAddress node, RenewalBounds bounds) {
        GetShardMap request = GetShardMap.newBuilder()
                .setKnownEpoch(Long.MAX_VALUE)
                .setWitnessedRenewals(bounds)
                .build();
        CompletableFuture<?> call = rpc.call(node, ShardMethods.GET_SHARD_MAP, request, SEND_TIMEOUT)
                .thenAccept(response -> {
                    if (response.hasWitnessedRenewals()) {
                        storedBoundsByNode.put(node, bounds);
                        witness.mergeBounds(response.getWitnessedRenewals());
                    }
                })
                .exceptionally(_ -> null);
        lastCallsByNode.put(node, call);
        return call;
    }
}
