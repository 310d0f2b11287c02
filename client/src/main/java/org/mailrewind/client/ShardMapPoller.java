package org.mailrewind.client;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.mailrewind.client.proto.CommittedEntries;
import org.mailrewind.client.proto.GetShardMap;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** Keeps a shard map current by asking the storage nodes, so it does not depend on the coordinator. Each poll also exchanges the bounds of both nodes' {@link RenewalWitness}, and {@link CommittedEntries}. */
public final class ShardMapPoller implements AutoCloseable {
    static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

    /** Every node is polled once in this many intervals, which is less than a restart of its machine takes. */
    private static final int INTERVALS_PER_SWEEP = 4;

    private final RpcClient rpc;
    private final List<NodeAddress> seeds;
    private final ShardClient client;
    private final ScheduledExecutorService scheduler;
    private volatile List<NodeAddress> nodes;
    private volatile long epoch;
    private volatile CommittedEntries committedEntries = CommittedEntries.getDefaultInstance();
    /** The nodes that have answered since they were last polled. */
    private final Set<NodeAddress> responsiveNodes = ConcurrentHashMap.newKeySet();

    private int intervalCount;

    /** Starts polling {@code seeds} and every node of the latest map. {@code client} gets each newer map. */
    public ShardMapPoller(RpcClient rpc, List<NodeAddress> seeds, ShardClient client) {
        this(
                rpc,
                seeds,
                client,
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("shard-map-poller").daemon().factory()));
        scheduler.scheduleWithFixedDelay(this::pollNodes, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Schedules no poll. */
    ShardMapPoller(RpcClient rpc, List<NodeAddress> seeds, ShardClient client, ScheduledExecutorService scheduler) {
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("seeds must name at least one storage node");
        }
        this.rpc = rpc;
        this.seeds = List.copyOf(seeds);
        this.nodes = this.seeds;
        this.client = client;
        this.scheduler = scheduler;
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }

    /** The committed entries go to one random node, and to each that has not answered, since it may return with a restored disk. */
    void pollNodes() {
        List<NodeAddress> current = nodes;
        List<NodeAddress> responsive =
                current.stream().filter(responsiveNodes::contains).toList();
        NodeAddress chosen = responsive.isEmpty()
                ? null
                : responsive.get(ThreadLocalRandom.current().nextInt(responsive.size()));
        intervalCount++;
        for (int index = 0; index < current.size(); index++) {
            NodeAddress node = current.get(index);
            if (node.equals(chosen) || !responsiveNodes.contains(node)) {
                pollNode(node, committedEntries);
            } else if ((index + intervalCount) % INTERVALS_PER_SWEEP == 0) {
                pollNode(node, CommittedEntries.getDefaultInstance());
            }
        }
    }

    private void pollNode(NodeAddress node, CommittedEntries entries) {
        responsiveNodes.remove(node);
        GetShardMap request = GetShardMap.newBuilder()
                .setKnownEpoch(epoch)
                .setCommittedEntries(entries)
                .setWitnessedRenewals(client.getRenewalWitness().getBounds())
                .build();
        rpc.call(node, ShardMethods.GET_SHARD_MAP, request, POLL_TIMEOUT).thenAccept(map -> {
            responsiveNodes.add(node);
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
