package org.mailrewind.coordinator.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.micrometer.core.instrument.distribution.ValueAtPercentile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.EmailSpool;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.ShardMapPoller;
import org.mailrewind.coordinator.driver.ThreadScheduler;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.LatencySummary;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/**
 * Connects a front-end to its cluster: it keeps the shard map current, and reports to every coordinator replica, so
 * that {@code cluster status} sees the front-end while any of them is up.
 */
public final class FrontendAgent implements AutoCloseable {
    private final NodeDescription description;
    private final List<NodeAddress> seeds;
    private final RpcClient rpc;
    private final MeterRegistry registry;
    private final ShardMapPoller poller;
    private final ThreadScheduler thread = new ThreadScheduler("node-heartbeat");
    private final ThreadScheduler delayThread = new ThreadScheduler("node-delays");
    private final ThreadScheduler spoolThread = new ThreadScheduler("spool-space");
    private final SlowNodes slowNodes = new SlowNodes(System::nanoTime);
    private final DelayMeter delayMeter;
    private volatile boolean draining;
    private volatile String spoolShortage = "";
    private Topology topology = Topology.getDefaultInstance();
    private boolean leaderAnswered;

    private FrontendAgent(
            NodeDescription description,
            List<NodeAddress> seeds,
            RpcClient rpc,
            ShardClient shardClient,
            MeterRegistry registry) {
        this.description = description.toBuilder()
                .setRole(NodeRole.NODE_ROLE_FRONTEND)
                .clearRpcAddress()
                .build();
        this.seeds = List.copyOf(seeds);
        this.rpc = rpc;
        this.registry = registry;
        this.poller = new ShardMapPoller(rpc, seeds, shardClient);
        this.delayMeter = new DelayMeter(delayThread, rpc, DelayMeter::getCollectionTime);
    }

    /** Starts without waiting for the cluster. {@code registry} is the one that {@code shardClient} records into. */
    public static FrontendAgent start(
            NodeDescription description,
            List<NodeAddress> seeds,
            RpcClient rpc,
            ShardClient shardClient,
            MeterRegistry registry) {
        FrontendAgent agent = new FrontendAgent(description, seeds, rpc, shardClient, registry);
        agent.thread.repeat(NodeMethods.HEARTBEAT_INTERVAL_MS, () -> agent.sendHeartbeats(shardClient));
        agent.delayMeter.start();
        agent.slowNodes.registerMetrics(registry);
        return agent;
    }

    /** Adds a lack of space in {@code spoolDirectory} to the heartbeats, which a stalled disk must not delay. */
    public void monitorSpool(Path spoolDirectory, long maxEmailBytes) {
        spoolThread.repeat(
                NodeMethods.HEARTBEAT_INTERVAL_MS,
                () -> spoolShortage =
                        EmailSpool.findShortage(spoolDirectory, maxEmailBytes).orElse(""));
    }

    /** Returns false while this front-end is stopping, or is slow and others can take its clients. */
    public boolean isReady() {
        return !draining && slowNodes.findOwnSlowness().isEmpty();
    }

    /** From now on, this front-end is not ready and does not count as an alternative to a slow one. */
    public void startDraining() {
        draining = true;
    }

    @Override
    public void close() {
        thread.close();
        delayThread.close();
        poller.close();
        spoolThread.close();
    }

    private void sendHeartbeats(ShardClient shardClient) {
        if (!leaderAnswered) {
            TopologyDiscovery.fetchNewer(rpc, seeds, topology).ifPresent(this::adoptTopology);
        }
        leaderAnswered = false;
        // The heartbeat shows the front-end as up, so it must be able to route by then.
        if (!shardClient.hasShardMap()) {
            shardClient.updateShardMap(Topologies.toShardMap(topology));
        }
        NodeReport.Builder report = NodeReports.startReport(description, topology, slowNodes, thread.getTimeMs())
                .setDiskShortage(spoolShortage)
                .setClientLatency(summarizeLatency());
        shardClient.listRelayedNodes().forEach(node -> report.addRelayedNodes(node.toString()));
        delayMeter.takeDelays().filter(_ -> !draining).ifPresent(report::setDelays);
        for (NodeAddress replica :
                Topologies.listAddresses(topology, Topologies.listHosts(topology.getCoordinator()))) {
            shardClient
                    .getIdempotentClient()
                    .call(replica, NodeMethods.HEARTBEAT, report.build(), NodeMethods.PROBE_TIMEOUT)
                    .thenAcceptAsync(
                            response -> {
                                if (response.getFromLeader()) {
                                    leaderAnswered = true;
                                    slowNodes.adoptVerdicts(response);
                                    shardClient.setUndoActive(response.getUndoActive());
                                }
                                adoptTopology(Topologies.decode(response.getTopology()));
                            },
                            thread);
        }
    }

    private void adoptTopology(Topology candidate) {
        if (candidate.getEpoch() > topology.getEpoch()) {
            topology = candidate;
            delayMeter.setPeers(
                    Topologies.listAddresses(topology, topology.getCoordinator().getReplicasList()));
        }
    }

    /** Reports the slower of reads and writes. */
    private LatencySummary summarizeLatency() {
        LatencySummary.Builder summary = LatencySummary.newBuilder();
        for (Timer timer : registry.find(ShardClient.REQUEST_TIMER_NAME).timers()) {
            HistogramSnapshot snapshot = timer.takeSnapshot();
            summary.setRequests(summary.getRequests() + snapshot.count())
                    .setMaxMs(Math.max(summary.getMaxMs(), snapshot.max(TimeUnit.MILLISECONDS)));
            for (ValueAtPercentile value : snapshot.percentileValues()) {
                double latencyMs = value.value(TimeUnit.MILLISECONDS);
                if (value.percentile() == 0.5) {
                    summary.setP50Ms(Math.max(summary.getP50Ms(), latencyMs));
                } else if (value.percentile() == 0.99) {
                    summary.setP99Ms(Math.max(summary.getP99Ms(), latencyMs));
                }
            }
        }
        return summary.build();
    }
}
