package org.mailrewind.coordinator.placement;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.Topology;

/**
 * Reconciles a recovered coordinator's topology with one of the history that it lost. The upper bits of an epoch are its
 * <em>generation</em>: the number of recoveries and the time of the last, which orders two recoveries from the same state.
 * The recovered topology is therefore the newer one. A shard that has had no leader under it still follows the lost
 * topology, because its data is there.
 */
public final class LostPlacements {
    private static final int COUNTER_BITS = 24;
    private static final int TIME_BITS = 29;
    private static final long TIME_UNIT_MS = 8_000;
    private static final long MAX_RECOVERY_COUNT = 1_000;

    private LostPlacements() {}

    public static long getGeneration(long epoch) {
        return epoch >> COUNTER_BITS;
    }

    /** Returns {@code epoch} without its generation. */
    public static long getCounter(long epoch) {
        return epoch - (getGeneration(epoch) << COUNTER_BITS);
    }

    /** Returns whether the epoch of {@code logged} precedes the last of the coordinator's {@code recoveryCount} recoveries. */
    public static boolean precedesRecovery(Topology logged, long recoveryCount) {
        return countRecoveries(logged.getEpoch()) < Math.min(recoveryCount, MAX_RECOVERY_COUNT);
    }

    /** Returns {@code topology} with the first epoch of a new generation. */
    public static Topology raiseEpoch(Topology topology, long recoveryCount, long timeMs) {
        long generation = (Math.min(recoveryCount, MAX_RECOVERY_COUNT) << TIME_BITS)
                + Math.clamp(timeMs / TIME_UNIT_MS, 0, (1 << TIME_BITS) - 1);
        return topology.toBuilder()
                .setEpoch(Math.max(generation, getGeneration(topology.getEpoch()) + 1) << COUNTER_BITS)
                .build();
    }

    private static long countRecoveries(long epoch) {
        return getGeneration(epoch) >> TIME_BITS;
    }

    /**
     * Returns the successor of {@code topology} that replaces the one with {@code abandonedEpoch} on every node, placements included.
     *
     * @param recoveryCount the forced recoveries of the coordinator that has {@code topology}
     */
    public static Topology outrankEpoch(Topology topology, long abandonedEpoch, long recoveryCount) {
        long epoch = (getGeneration(abandonedEpoch) + 1) << COUNTER_BITS;
        Topology.Builder raised = topology.toBuilder()
                .setEpoch(epoch)
                .setAbandonedRecoveryCount(Math.max(0, countRecoveries(epoch) - recoveryCount));
        raised.getShardsBuilderList().stream()
                .filter(placement -> placement.getChangedEpoch() != Topologies.INITIAL_EPOCH)
                .forEach(placement -> placement.setChangedEpoch(epoch));
        return raised.build();
    }

    /** Returns the shards whose placement in {@code lost} is later than the one that {@code recovered} has. */
    public static List<Integer> listShards(Topology recovered, Topology lost) {
        if (getGeneration(lost.getEpoch()) >= getGeneration(recovered.getEpoch())
                || !lost.getClusterId().equals(recovered.getClusterId())) {
            return List.of();
        }
        return IntStream.range(0, lost.getShardsCount())
                .filter(shard -> lost.getShards(shard).getChangedEpoch()
                        > recovered.getShards(shard).getChangedEpoch())
                .boxed()
                .toList();
    }

    /** Gives a present epoch to each placement from before the recovery whose shard has a leader under {@code topology}. */
    public static Optional<PlacementUpdate> planConfirmation(Topology topology, IntPredicate hasLeader) {
        PlacementUpdate.Builder update = PlacementUpdate.newBuilder().setEpoch(topology.getEpoch());
        topology.getNodesList().stream().filter(Node::getDead).forEach(node -> update.addDeadNodes(node.getId()));
        for (int shard = 0; shard < topology.getShardsCount(); shard++) {
            Placement placement = topology.getShards(shard);
            if (getGeneration(placement.getChangedEpoch()) < getGeneration(topology.getEpoch())
                    && hasLeader.test(shard)) {
                update.putPlacements(
                        shard,
                        placement.toBuilder()
                                .setChangedEpoch(topology.getEpoch() + 1)
                                .build());
            }
        }
        return update.getPlacementsCount() == 0 ? Optional.empty() : Optional.of(update.build());
    }

    /** Returns the successor of {@code recovered} with the placements of {@link #listShards} and their nodes, if there are any. */
    public static Optional<Topology> mergePlacements(Topology recovered, Topology lost) {
        List<Integer> shards = listShards(recovered, lost);
        if (shards.isEmpty()) {
            return Optional.empty();
        }
        Topology.Builder merged = recovered.toBuilder().setEpoch(recovered.getEpoch() + 1);
        for (int shard : shards) {
            Placement placement = lost.getShards(shard);
            Placement.Builder translated = placement.toBuilder().clearReplicas().clearDeparting();
            placement.getReplicasList().forEach(id -> translated.addReplicas(mergeNode(merged, lost, id)));
            placement.getDepartingList().forEach(id -> translated.addDeparting(mergeNode(merged, lost, id)));
            merged.setShards(shard, translated);
        }
        return Optional.of(merged.build());
    }

    /** Returns the id in {@code merged} of the node {@code lostId}. The two histories can use an id or a name for different nodes. */
    private static int mergeNode(Topology.Builder merged, Topology lost, int lostId) {
        Node.Builder node = lost.getNodesList().stream()
                .filter(candidate -> candidate.getId() == lostId)
                .findFirst()
                .orElseThrow()
                .toBuilder();
        for (Node known : merged.getNodesList()) {
            if (known.getDescription()
                    .getRpcAddress()
                    .equals(node.getDescription().getRpcAddress())) {
                return known.getId();
            }
        }
        int id = merged.getLastNodeId() + 1;
        String name = node.getDescription().getName();
        if (Topologies.findByName(merged.build(), name).isPresent()) {
            node.getDescriptionBuilder().setName(name + "-" + id);
        }
        merged.setLastNodeId(id).addNodes(node.setId(id));
        return id;
    }
}
