package org.mailrewind.coordinator.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the replicas that the topology places on this node, the coordinator's included.
 *
 * <p>Starting a replica is always safe. Deleting one or changing a membership is not safe on an outdated topology, so
 * these wait for a {@link Confirmation}.
 */
final class ReplicaReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
    private static final long CONFIRMATION_LIFETIME_MS = 3_000;
    private static final int MAX_CONCURRENT_START_COUNT = 8;

    private static final String UNPLACED_CONFLICT_DESCRIPTION = "its history conflicts with the group's, which runs on"
            + " other nodes and lacks the forced recovery from this replica; it keeps its data until"
            + " `cluster force-recover` writes its additional mail to files";

    /** The coordinator's leader had nothing newer than {@code epoch} when it received a heartbeat sent at {@code timeMs}. */
    record Confirmation(long epoch, long timeMs, boolean undoRunning, Map<Integer, NodeAddress> assignedLeaders) {}

    private final NodeAddress self;
    private final ShardReplicas storage;
    private final SlowNodes slowNodes;
    private final LongSupplier monotonicMs;
    private final Map<Integer, LocalReplica> replicas = new ConcurrentHashMap<>();
    /** The last log terms of the replicas that have moved, and stay until an operator discards them. */
    private final Map<Integer, Long> conflictingTermsByGroup = new ConcurrentHashMap<>();

    private final Set<Integer> discardedGroups = ConcurrentHashMap.newKeySet();
    private final Set<Integer> undeletedGroups = ConcurrentHashMap.newKeySet();
    private volatile Confirmation confirmation = new Confirmation(0, 0, false, Map.of());
    private long cleanedEpoch;

    /** {@code storage} also hosts {@link Topologies#COORDINATOR_GROUP}. */
    ReplicaReconciler(NodeAddress self, ShardReplicas storage, SlowNodes slowNodes, LongSupplier monotonicMs) {
        this.slowNodes = slowNodes;
        this.self = self;
        this.storage = storage;
        this.monotonicMs = monotonicMs;
    }

    void confirm(Confirmation newConfirmation) {
        confirmation = newConfirmation;
    }

    /**
     * Blocks on disk I/O. Call it repeatedly, from one thread.
     *
     * @param silentSeeds the seeds that may have a newer topology than {@code topology}
     */
    void reconcile(Topology topology, List<NodeAddress> silentSeeds) {
        List<Integer> hostedGroups = listHostedGroups(topology);
        Stream.concat(hostedGroups.stream(), replicas.keySet().stream())
                .distinct()
                .forEach(group -> storage.setHosts(group, listPossibleHosts(topology, group, silentSeeds)));
        // A start mostly waits for the disk. Closing the executor waits for all.
        try (ExecutorService starters = Executors.newFixedThreadPool(
                MAX_CONCURRENT_START_COUNT,
                Thread.ofPlatform().name("replica-start-", 1).factory())) {
            hostedGroups.stream()
                    .filter(group -> !replicas.containsKey(group))
                    .forEach(group -> starters.execute(() -> startReplica(topology, group)));
        }

        Confirmation latest = confirmation;
        long nowMs = monotonicMs.getAsLong();
        if (!isConfirmed(topology)) {
            return;
        }
        for (int group : hostedGroups) {
            findReplica(group)
                    .ifPresent(replica -> replica.reconcile(
                            listRequired(topology, group),
                            latest.assignedLeaders().get(group),
                            () -> Topologies.getLeaderRank(topology, group),
                            latest.undoRunning(),
                            nowMs));
        }
        if ((cleanedEpoch != topology.getEpoch() || !discardedGroups.isEmpty())
                && deleteReplicasExcept(hostedGroups, topology)) {
            cleanedEpoch = topology.getEpoch();
        }
    }

    private boolean isConfirmed(Topology topology) {
        Confirmation latest = confirmation;
        return topology.getEpoch() > 0
                && latest.epoch() == topology.getEpoch()
                && monotonicMs.getAsLong() - latest.timeMs() <= CONFIRMATION_LIFETIME_MS;
    }

    /** See {@link RaftGroup#halt}. */
    void haltReplicas(String reason) {
        replicas.values().forEach(replica -> replica.getGroup().halt(reason));
    }

    Optional<LocalReplica> findReplica(int group) {
        return Optional.ofNullable(replicas.get(group));
    }

    RaftGroup<?, ?> getGroup(int group) {
        return findReplica(group)
                .orElseThrow(() ->
                        new IllegalStateException("this node has no replica of " + Topologies.describeGroup(group)))
                .getGroup();
    }

    List<ReplicaReport> createReports(Topology topology) {
        Stream<ReplicaReport> running = replicas.entrySet().stream()
                .map(entry -> entry.getValue().createReport(listRequired(topology, entry.getKey())));
        Stream<ReplicaReport> unplaced = conflictingTermsByGroup.entrySet().stream()
                .map(entry -> ReplicaReport.newBuilder()
                        .setGroup(entry.getKey())
                        .setLastLogTerm(entry.getValue())
                        .setUnplaced(true)
                        .setConflicting(true)
                        .setRecovering(true)
                        .setOutOfService(true)
                        .setFailure(UNPLACED_CONFLICT_DESCRIPTION)
                        .build());
        return Stream.concat(running, unplaced).toList();
    }

    /** Returns the shards that have moved, and whose replicas here wait for their leader's consent to be deleted. */
    List<Integer> listUndeletedShards() {
        return undeletedGroups.stream()
                .filter(group -> group != Topologies.COORDINATOR_GROUP)
                .toList();
    }

    /** Permits the deletion of a conflicting replica that has moved. Returns false if {@code group} has none here. */
    boolean discardUnplacedReplica(int group) {
        boolean isConflicting = conflictingTermsByGroup.containsKey(group);
        if (isConflicting) {
            discardedGroups.add(group);
        }
        return isConflicting;
    }

    Map<Integer, RaftGroup<?, ?>> getLedGroups() {
        return replicas.entrySet().stream()
                .filter(entry -> entry.getValue().getGroup().isLeader())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().getGroup()));
    }

    /** Returns the number of shards that this node leads. The coordinator's group is not a shard. */
    long countShardLeaders() {
        return replicas.entrySet().stream()
                .filter(entry -> entry.getKey() != Topologies.COORDINATOR_GROUP
                        && entry.getValue().getGroup().isLeader())
                .count();
    }

    /** Returns the number of groups that this node leads and that have a required replica down or catching up. */
    long countUnderReplicatedGroups(Topology topology) {
        return createReports(topology).stream()
                .filter(report -> report.getLeader() && !report.getFollowersCurrent())
                .count();
    }

    long countFailedReplicas() {
        return replicas.values().stream()
                .filter(replica -> replica.getGroup().findFailure().isPresent())
                .count();
    }

    boolean areAllServing(Topology topology) {
        return listHostedGroups(topology).stream()
                .allMatch(group ->
                        findReplica(group).filter(LocalReplica::isServing).isPresent());
    }

    private List<Integer> listHostedGroups(Topology topology) {
        return Topologies.findByAddress(topology, self.toString())
                .map(node -> Topologies.listHostedGroups(topology, node.getId()))
                .orElse(List.of());
    }

    private void startReplica(Topology topology, int group) {
        undeletedGroups.remove(group);
        forgetConflict(group);
        boolean initial = Topologies.getPlacement(topology, group).getChangedEpoch() == Topologies.INITIAL_EPOCH;
        List<NodeAddress> initialVoters = initial ? listRequired(topology, group) : List.of();
        try {
            replicas.put(
                    group,
                    new LocalReplica(
                            group,
                            storage.start(group, topology.getShardsCount(), initialVoters),
                            self,
                            slowNodes,
                            monotonicMs.getAsLong()));
        } catch (IOException | RuntimeException e) {
            LOG.error("Cannot start the replica of {}; retrying", Topologies.describeGroup(group), e);
        }
    }

    /** Returns false if it has stopped early, because a deletion can outlast the confirmation of {@code topology}. */
    private boolean deleteReplicasExcept(List<Integer> hostedGroups, Topology topology) {
        try {
            Set<Integer> obsoleteGroups = new TreeSet<>(storage.list());
            obsoleteGroups.addAll(replicas.keySet());
            hostedGroups.forEach(obsoleteGroups::remove);
            undeletedGroups.addAll(obsoleteGroups);
            for (int group : obsoleteGroups) {
                if (!isConfirmed(topology)) {
                    return false;
                }
                deleteUnlessConflicting(group);
                undeletedGroups.remove(group);
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete a replica that has moved", e);
        }
    }

    private void deleteUnlessConflicting(int group) throws IOException {
        replicas.remove(group);
        OptionalLong conflictingTerm =
                discardedGroups.contains(group) ? OptionalLong.empty() : storage.findUnsharedRecoveryTerm(group);
        if (conflictingTerm.isPresent()) {
            LOG.error("Keeping the replica of {}: {}", Topologies.describeGroup(group), UNPLACED_CONFLICT_DESCRIPTION);
            conflictingTermsByGroup.put(group, conflictingTerm.getAsLong());
        } else {
            LOG.info("Deleting the replica of {}, which has moved", Topologies.describeGroup(group));
            storage.delete(group);
            forgetConflict(group);
        }
    }

    private void forgetConflict(int group) {
        conflictingTermsByGroup.remove(group);
        discardedGroups.remove(group);
    }

    /** A placement on one node may come from a backup of the time before the cluster grew, which only a seed can tell. */
    private static List<NodeAddress> listPossibleHosts(Topology topology, int group, List<NodeAddress> silentSeeds) {
        List<NodeAddress> hosts =
                Topologies.listAddresses(topology, Topologies.listHosts(Topologies.getPlacement(topology, group)));
        return hosts.size() > 1
                ? hosts
                : Stream.concat(hosts.stream(), silentSeeds.stream()).distinct().toList();
    }

    private static List<NodeAddress> listRequired(Topology topology, int group) {
        return Topologies.listAddresses(
                topology, Topologies.getPlacement(topology, group).getReplicasList());
    }
}
