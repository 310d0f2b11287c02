package org.mailrewind.coordinator.node;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.TopologyResponse;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node its first topology. Emptied nodes that are cut off from their cluster look like a new installation, so
 * only an operator's {@code cluster init} creates a cluster. Thread-safe; the methods block.
 */
final class ClusterInitializer {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterInitializer.class);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

    private final NodeAddress self;
    private final StorageAgentOptions options;
    private final List<NodeAddress> seeds;
    private final TopologyDiscovery discovery;
    private final TopologyStore store;
    private final Supplier<Duration> uptime;
    private volatile Duration nextWarningUptime = Duration.ZERO;

    /** {@code uptime} returns how long this node has been able to receive offers. */
    ClusterInitializer(
            NodeAddress self,
            StorageAgentOptions options,
            TopologyDiscovery discovery,
            TopologyStore store,
            Supplier<Duration> uptime) {
        this.self = self;
        this.options = options;
        this.seeds = options.listSeeds();
        this.discovery = discovery;
        this.store = store;
        this.uptime = uptime;
    }

    /** Makes one attempt to adopt the topology of an existing cluster. */
    void joinExistingCluster() {
        TopologyDiscovery.Answers answers = discovery.queryKnownNodes();
        answers.findNewestTopology().ifPresent(store::adopt);
        if (store.get().getEpoch() > 0) {
            return;
        }
        if (isSoleNodeWithReplicas(answers)) {
            // No other node has a copy of the lost file. The coordinator's replica has the latest topology.
            store.adopt(computeInitialTopology(answers, options.shardCount()));
        } else if (uptime.get().compareTo(nextWarningUptime) >= 0) {
            nextWarningUptime = uptime.get().plus(WARNING_INTERVAL);
            LOG.warn("Waiting: {}", StorageAgent.NO_CLUSTER_DESCRIPTION);
        }
    }

    /** See {@link StorageAgent#initializeCluster}. */
    synchronized boolean initializeCluster() throws InterruptedException {
        if (store.get().getEpoch() == 0) {
            if (seeds.size() > 1) {
                Thread.sleep(TopologyDiscovery.OFFER_TIMEOUT.minus(uptime.get()));
            }
            TopologyDiscovery.Answers answers = discovery.queryKnownNodes();
            answers.findNewestTopology().ifPresent(store::adopt);
            if (store.get().getEpoch() == 0) {
                checkNoClusterExists(answers);
                if (answers.responsesByNode().values().stream().anyMatch(TopologyResponse::getHoldsUnfinishedRestore)) {
                    throw createRefusal(
                            "a `backup restore` has not ended; repeat it, or restart the storage nodes to discard it");
                }
                LOG.info("Creating a cluster with {} storage nodes and {} shards", seeds.size(), options.shardCount());
                store.adopt(computeInitialTopology(answers, options.shardCount()));
                return true;
            }
        }
        if (Topologies.findByAddress(store.get(), self.toString()).isEmpty()) {
            throw createRefusal("one exists already, and the node at " + self
                    + " is not a member of it; see `cluster status` and `cluster add-node`");
        }
        return false;
    }

    /** See {@link StorageAgent#planRestoredCluster}. */
    synchronized Topology planRestoredCluster(int shardCount) throws InterruptedException {
        if (seeds.size() > 1) {
            Thread.sleep(TopologyDiscovery.OFFER_TIMEOUT.minus(uptime.get()));
        }
        TopologyDiscovery.Answers answers = discovery.queryKnownNodes();
        if (store.get().getEpoch() > 0 || answers.findNewestTopology().isPresent()) {
            throw createRefusal("these nodes belong to one already; a restore needs nodes with empty data directories");
        }
        checkNoClusterExists(answers);
        Topology initial = computeInitialTopology(answers, shardCount);
        // Outside the initial epoch, a replica that lacks its restored data cannot found an empty group.
        long epoch = Topologies.INITIAL_EPOCH + 1;
        Topology.Builder topology = initial.toBuilder()
                .setEpoch(epoch)
                .setInstallationId(UUID.randomUUID().toString());
        for (int group : Topologies.listGroups(initial)) {
            Topologies.setPlacement(
                    topology,
                    group,
                    Topologies.getPlacement(initial, group).toBuilder()
                            .setChangedEpoch(epoch)
                            .build());
        }
        return topology.build();
    }

    /** Two restores must not run at once, so only one node directs them. The refusal makes a client try its next node. */
    void checkDirectsRestore() {
        if (!seeds.getFirst().equals(self) && store.get().getEpoch() == 0) {
            throw new UnavailableException(
                    "send the request to " + options.initialNodes().getFirst().name()
                            + ", the first of cluster.storage_nodes",
                    false);
        }
    }

    private boolean isSoleNodeWithReplicas(TopologyDiscovery.Answers answers) {
        return seeds.equals(List.of(self))
                && answers.offeringNode().isEmpty()
                && answers.responsesByNode().values().stream().anyMatch(TopologyResponse::getHoldsReplicas);
    }

    private void checkNoClusterExists(TopologyDiscovery.Answers answers) {
        answers.offeringNode().ifPresent(node -> {
            throw createRefusal("the node at " + node + " belongs to an existing one; make it reachable from " + self);
        });
        String initialClusterId = discovery.describeConfiguration().getInitialClusterId();
        for (InitialNode node : options.initialNodes()) {
            TopologyResponse response = answers.responsesByNode().get(node.rpcAddress());
            if (response == null) {
                throw new UnavailableException(
                        "no cluster was created: " + node.name() + " does not answer at " + node.rpcAddress()
                                + ", and may belong to an existing one; start every node of cluster.storage_nodes",
                        false);
            }
            if (response.getHoldsReplicas()) {
                throw createRefusal(node.name() + " holds replicas of an existing one; start that cluster's other"
                        + " nodes, or give " + node.name() + " an empty data directory");
            }
            if (!response.getInitialClusterId().equals(initialClusterId)) {
                throw createRefusal("cluster.storage_nodes or cluster.shard_count differs between " + node.name()
                        + " and the node at " + self + "; make them equal, and restart the changed node");
            }
        }
        // Retryable, so that the client tries its next node. The initial nodes ask only each other for the topology.
        if (!seeds.contains(self)) {
            throw new UnavailableException(
                    "no cluster was created: cluster.storage_nodes does not list " + self
                            + "; send the request to a node that it lists",
                    false);
        }
    }

    /** Concurrent requests to several nodes must compute the same topology, so each takes the oldest release's level. */
    private Topology computeInitialTopology(TopologyDiscovery.Answers answers, int shardCount) {
        int commonLevel = answers.responsesByNode().values().stream()
                .mapToInt(TopologyResponse::getSupportedFeatureLevel)
                .reduce(FeatureLevel.LATEST.getNumber(), Math::min);
        return InitialTopology.create(options.describeInitialNodes(), shardCount, FeatureLevel.fromNumber(commonLevel));
    }

    private static RefusedException createRefusal(String reason) {
        return new RefusedException(FailureCode.FAILURE_CODE_NOT_PERMITTED, "no cluster was created: " + reason);
    }
}
