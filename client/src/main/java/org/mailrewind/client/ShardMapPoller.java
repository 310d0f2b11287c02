package org.mailrewind.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.mailrewind.client.proto.CommittedEntries;
import org.mailrewind.client.proto.GetShardMap;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** Keeps a shard map current by asking random storage nodes, so it does not depend on the coordinator. Each poll also exchanges the bounds of both nodes' {@link RenewalWitness}, and {@link CommittedEntries}. */
public final class ShardMapPoller implements AutoCloseable {
    static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    /** After a poll without an answer, the next one asks this many nodes. */
    private static final int RETRY_NODE_COUNT = 8;

    private final RpcClient rpc;
    private final List<NodeAddress> seeds;
    private final ShardClient client;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("shard-map-poller").daemon().factory());
    private volatile List<NodeAddress> nodes;
    private volatile long epoch;
    private volatile CommittedEntries committedEntries = CommittedEntries.getDefaultInstance();
    private final AtomicBoolean hasAnswer = new AtomicBoolean();

    /** Starts polling {@code seeds} and every node of the latest map. {@code client} gets each newer map. */
    public ShardMapPoller(RpcClient rpc, List<NodeAddress> seeds, ShardClient client) {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("seeds must name at least one storage node");
        }
        this.rpc = rpc;
        this.seeds = List.copyOf(seeds);
        this.nodes = this.seeds;
        this.client = client;
        scheduler.scheduleWithFixedDelay(this::pollNodes, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }

    private void pollNodes() {
        List<NodeAddress> candidates = new ArrayList<>(nodes);
        Collections.shuffle(candidates);
        candidates.stream()
                .limit(hasAnswer.getAndSet(false) ? 1 : RETRY_NODE_COUNT)
                .forEach(this::pollNode);
    }

    private void pollNode(NodeAddress node) {
        GetShardMap request = GetShardMap.newBuilder()
                .setKnownEpoch(epoch)
                .setCommittedEntries(committedEntries)
                .setWitnessedRenewals(client.getRenewalWitness().getBounds())
                .build();
        rpc.call(node, ShardMethods.GET_SHARD_MAP, request, POLL_TIMEOUT).thenAccept(map -> {
            hasAnswer.set(true);
            adoptMap(map);
            recordCommittedEntries(map.getCommittedEntries());
            client.getRenewalWitness().mergeBounds(map.getWitnessedRenewals());
        });
    }

    /** The latest report counts even if it is lower, because a group that has a leader no longer needs the evidence. */
    private synchronized void recordCommittedEntries(CommittedEntries reported) {
        if (reported.getEntriesByGroupIdCount() > 0) {
            committedEntries = reported.getInstallationId().equals(committedEntries.getInstallationId())
                    ? committedEntries.toBuilder().mergeFrom(reported).build()
                    : reported;
        }
    }

    private synchronized void adoptMap(ShardMap map) {
        if (map.getEpoch() <= epoch) {
            return;
        }
        epoch = map.getEpoch();
        nodes = Stream.concat(seeds.stream(), ShardClient.listNodes(map).stream())
                .distinct()
                .toList();
        client.updateShardMap(ShardClient.restrictToServingLevel(map));
    }
}
