package org.mailrewind.coordinator.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;

/**
 * Chooses the next changes of placement. In order of priority: replace the replicas of dead and draining nodes, put a
 * group's replicas in different zones, equalize the replicas per node, and equalize the preferred leaders per node.
 * One call starts a bounded number of moves; repeated calls reach a placement that no call changes.
 */
public final class PlacementPlanner {
    /** A node receives at most this many replicas at once, so that transfers leave bandwidth for clients. */
    static final int MAX_INCOMING_REPLICA_COUNT = 4;

    /**
     * Two nodes that fail together stop a shard only if they share a replica set, so there should be few sets. But a
     * dead node's replicas are copied from the other members of its sets (journal/design/replica-sets.md).
     */
    private static final int REPLICA_SETS_PER_NODE = 4;

    /** What the heartbeats say about a group. */
    public enum GroupCondition {
        /** Its membership cannot change. */
        LEADERLESS,
        /** It has a leader that has not reached the required membership. */
        CHANGING,
        /**
         * It has the required membership, but a member may not know that. The former replicas keep their data, since
         * empty ones could elect that member in its outdated configuration.
         */
        UNCONFIRMED,
        SETTLED
    }

    /**
     * The coordinator leader's view of the nodes.
     *
     * @param upNodes the ids of the nodes with a recent heartbeat
     * @param deadNodes the ids of the nodes that have been silent for the rebuild delay
     * @param fullNodes the ids of the nodes that lack the disk space to download a replica
     */
    public record Observations(
            Set<Integer> upNodes,
            Set<Integer> deadNodes,
            Set<Integer> fullNodes,
            IntFunction<GroupCondition> conditions) {
        public Observations(Set<Integer> upNodes, Set<Integer> deadNodes, IntFunction<GroupCondition> conditions) {
            this(upNodes, deadNodes, Set.of(), conditions);
        }
    }

    private static final class Host {
        final int id;
        final String zone;
        final boolean leaving;
        final boolean up;
        final boolean full;
        final List<Group> shards = new ArrayList<>();
        int leaderCount;
        int incomingCount;

        Host(Node node, Observations observations) {
            id = node.getId();
            String configuredZone = node.getDescription().getZone();
            zone = configuredZone.isEmpty() ? "node " + id : "zone " + configuredZone;
            leaving = node.getDraining() || observations.deadNodes().contains(id);
            up = observations.upNodes().contains(id);
            full = observations.fullNodes().contains(id);
        }

        Map<Set<Host>, Long> countShardsByPeers() {
            return shards.stream()
                    .collect(Collectors.groupingBy(group -> group.getPeersOf(this), Collectors.counting()));
        }

        boolean isEligible() {
            return up && !leaving;
        }
    }

    private static final class Group {
        final int number;
        final GroupCondition condition;
        final List<Host> replicas = new ArrayList<>();
        boolean moving;
        boolean awaitsConfirmation;

        Group(int number, GroupCondition condition) {
            this.number = number;
            this.condition = condition;
        }

        /** Returns whether a replica other than {@code ignored} is in the zone of {@code host}. */
        boolean occupiesZone(Host host, @Nullable Host ignored) {
            for (Host replica : replicas) {
                if (replica != ignored && replica.zone.equals(host.zone)) {
                    return true;
                }
            }
            return false;
        }

        Set<Host> getPeersOf(Host host) {
            return replicas.stream().filter(replica -> replica != host).collect(Collectors.toSet());
        }

        /** An optional move waits until the group has no other move and all its replicas are up. */
        boolean isStable() {
            return !moving
                    && condition == GroupCondition.SETTLED
                    && replicas.stream().allMatch(Host::isEligible);
        }
    }

    private final Map<Integer, Host> hosts = new TreeMap<>();
    private final List<Host> eligibleHosts;
    private final List<Group> groups = new ArrayList<>();
    /** False for a new cluster, where a move copies no data. */
    private final boolean throttled;

    private PlacementPlanner(Topology topology, Observations observations, boolean throttled) {
        this.throttled = throttled;
        Topologies.listStorageNodes(topology).forEach(node -> hosts.put(node.getId(), new Host(node, observations)));
        eligibleHosts = hosts.values().stream().filter(Host::isEligible).toList();
        for (int number : Topologies.listGroups(topology)) {
            Placement placement = Topologies.getPlacement(topology, number);
            Group group = new Group(number, observations.conditions().apply(number));
            placement.getReplicasList().forEach(id -> addReplica(group, requireNonNull(hosts.get(id))));
            if (placement.getDepartingCount() > 0
                    && group.condition != GroupCondition.SETTLED
                    && group.condition != GroupCondition.UNCONFIRMED) {
                // The replica that a move adds stays last in the list until the move ends.
                group.moving = true;
                group.replicas.getLast().incomingCount++;
            }
            group.awaitsConfirmation =
                    placement.getDepartingCount() > 0 && group.condition == GroupCondition.UNCONFIRMED;
            groups.add(group);
        }
    }

    /** Returns the update to apply, or nothing if {@code topology} needs no change now. */
    public static Optional<PlacementUpdate> plan(Topology topology, Observations observations) {
        PlacementPlanner planner = new PlacementPlanner(topology, observations, true);
        planner.groups.forEach(planner::replaceLostReplicas);
        planner.groups.forEach(planner::separateZones);
        planner.balanceReplicas();
        planner.balanceLeaders();

        PlacementUpdate.Builder update = PlacementUpdate.newBuilder().setEpoch(topology.getEpoch());
        for (Group group : planner.groups) {
            Placement before = Topologies.getPlacement(topology, group.number);
            Placement after = toPlacement(group, before, topology.getEpoch() + 1, observations.deadNodes());
            if (!after.equals(before)) {
                update.putPlacements(group.number, after);
            }
        }
        boolean deathsChanged = topology.getNodesList().stream()
                .anyMatch(node -> node.getDead() != observations.deadNodes().contains(node.getId()));
        update.addAllDeadNodes(new TreeSet<>(observations.deadNodes()));
        return deathsChanged || update.getPlacementsCount() > 0 ? Optional.of(update.build()) : Optional.empty();
    }

    /** Returns the replicas of every group of a topology whose placements are empty, as its feature level's release does. */
    static Map<Integer, List<Integer>> placeNewGroups(Topology topology) {
        Set<Integer> nodeIds = topology.getNodesList().stream().map(Node::getId).collect(Collectors.toSet());
        PlacementPlanner planner =
                new PlacementPlanner(topology, new Observations(nodeIds, Set.of(), _ -> GroupCondition.SETTLED), false);
        int shardsPerSet = Topologies.getFeatureLevel(topology) == FeatureLevel.RELEASE_0_1
                        || nodeIds.size() <= 2 * REPLICA_SETS_PER_NODE + 1
                ? 1
                : Math.ceilDiv(
                        Topologies.REPLICA_COUNT * topology.getShardsCount(), REPLICA_SETS_PER_NODE * nodeIds.size());
        for (int index = 0; index < planner.groups.size(); index++) {
            Group group = planner.groups.get(index);
            int indexInSet = Math.max(0, group.number) % shardsPerSet;
            if (indexInSet == 0) {
                planner.replaceLostReplicas(group);
            } else {
                copyReplicaSet(planner.groups.get(index - indexInSet), group, indexInSet);
            }
        }
        planner.balanceReplicas();
        planner.balanceLeaders();
        return planner.groups.stream().collect(Collectors.toMap(group -> group.number, PlacementPlanner::listIds));
    }

    /** Permutes the members, so that each is the leader, and each leader's first successor, equally often. */
    private static void copyReplicaSet(Group source, Group target, int indexInSet) {
        List<Host> members = new ArrayList<>(source.replicas);
        Collections.rotate(members, indexInSet);
        Collections.rotate(members.subList(1, members.size()), indexInSet / members.size());
        members.forEach(host -> addReplica(target, host));
    }

    private static Placement toPlacement(Group group, Placement before, long nextEpoch, Set<Integer> deadNodes) {
        List<Integer> replicas = listIds(group);
        List<Integer> formerHosts = switch (group.condition) {
            case SETTLED -> before.getReplicasList();
            // A dead node must remain removable.
            case UNCONFIRMED ->
                Topologies.listHosts(before).stream()
                        .filter(id -> before.getReplicasList().contains(id) || !deadNodes.contains(id))
                        .toList();
            case CHANGING, LEADERLESS -> Topologies.listHosts(before);
        };
        boolean sameMembers = Set.copyOf(replicas).equals(Set.copyOf(before.getReplicasList()));
        return Placement.newBuilder()
                .addAllReplicas(replicas)
                .addAllDeparting(formerHosts.stream()
                        .filter(id -> !replicas.contains(id))
                        .toList())
                .setChangedEpoch(sameMembers ? before.getChangedEpoch() : nextEpoch)
                .build();
    }

    private static List<Integer> listIds(Group group) {
        return group.replicas.stream().map(host -> host.id).toList();
    }

    private void replaceLostReplicas(Group group) {
        if (group.condition == GroupCondition.LEADERLESS) {
            return;
        }
        Host incoming = group.moving ? group.replicas.getLast() : null;
        for (Host replica : List.copyOf(group.replicas)) {
            // A full member may accept no entry, so the former replicas would wait for its confirmation without end.
            if (replica.leaving || (replica.full && (replica == incoming || group.awaitsConfirmation))) {
                findDestination(group, replica).ifPresent(destination -> moveReplica(group, replica, destination));
            }
        }
        while (group.replicas.size() < Topologies.REPLICA_COUNT) {
            Optional<Host> destination = findDestination(group, null);
            if (destination.isEmpty()) {
                return;
            }
            moveReplica(group, null, destination.get());
        }
    }

    private void separateZones(Group group) {
        for (Host replica : List.copyOf(group.replicas).reversed()) {
            if (group.occupiesZone(replica, replica) && group.isStable()) {
                findDestination(group, replica)
                        .filter(destination -> !group.occupiesZone(destination, replica))
                        .ifPresent(destination -> moveReplica(group, replica, destination));
            }
        }
    }

    /** Finds the least loaded node with space, in a free zone if there is one. If that node is busy, the move waits for it. */
    private Optional<Host> findDestination(Group group, @Nullable Host source) {
        // A pseudo-random tie-break gives each node many different peers, which share its load when it fails.
        Comparator<Host> preference = group.number == Topologies.COORDINATOR_GROUP
                ? Comparator.comparingInt(host -> host.id)
                : Comparator.<Host>comparingInt(host -> host.shards.size())
                        .thenComparingLong(host -> hashPair(group.number, host.id));
        return eligibleHosts.stream()
                .filter(host -> !host.full && !group.replicas.contains(host))
                .min(Comparator.<Host, Boolean>comparing(host -> group.occupiesZone(host, source))
                        .thenComparing(preference))
                .filter(this::canReceive);
    }

    private void balanceReplicas() {
        List<Host> byLoad = new ArrayList<>(eligibleHosts);
        do {
            byLoad.sort(Comparator.comparingInt(host -> host.shards.size()));
        } while (moveToLighterHost(byLoad));
    }

    private boolean moveToLighterHost(List<Host> byLoad) {
        for (Host destination : byLoad) {
            for (Host source : byLoad.reversed()) {
                if (source.shards.size() - destination.shards.size() < 2
                        || destination.full
                        || !canReceive(destination)) {
                    break;
                }
                boolean sameZone = source.zone.equals(destination.zone);
                List<Group> movable = source.shards.stream()
                        .filter(group -> (sameZone || !group.occupiesZone(destination, source))
                                && !group.replicas.contains(destination)
                                && group.isStable())
                        .toList();
                if (!movable.isEmpty()) {
                    moveReplica(chooseGroupToMove(movable, source, destination), source, destination);
                    return true;
                }
            }
        }
        return false;
    }

    /** Prefers a move that joins an existing replica set, and then one that leaves the smallest set. */
    private Group chooseGroupToMove(List<Group> movable, Host source, Host destination) {
        if (!throttled) {
            // Nodes of release 0.1.0 must compute the same initial placement.
            return movable.getFirst();
        }
        Map<Set<Host>, Long> sourceSets = source.countShardsByPeers();
        Map<Set<Host>, Long> destinationSets = destination.countShardsByPeers();
        return Collections.min(
                movable,
                Comparator.<Group, Boolean>comparing(group -> !destinationSets.containsKey(group.getPeersOf(source)))
                        .thenComparingLong(group -> sourceSets.getOrDefault(group.getPeersOf(source), 0L)));
    }

    /** Passes leaderships along chains of shards, from each node to one that leads at least two fewer. */
    private void balanceLeaders() {
        hosts.values()
                .forEach(host -> host.leaderCount = (int) host.shards.stream()
                        .filter(group -> group.replicas.getFirst() == host)
                        .count());
        boolean changed = true;
        while (changed) {
            changed = false;
            int lowestCount = hosts.values().stream()
                    .filter(host -> !host.leaving)
                    .mapToInt(host -> host.leaderCount)
                    .min()
                    .orElse(0);
            for (Host host : hosts.values()) {
                changed |= host.leaderCount >= lowestCount + 2 && passLeadership(host);
            }
        }
    }

    /** Searches breadth first, so that as few shards as possible change their leader. */
    private static boolean passLeadership(Host source) {
        Map<Host, Group> reachedThrough = new HashMap<>();
        Deque<Host> queue = new ArrayDeque<>(List.of(source));
        while (!queue.isEmpty()) {
            Host host = queue.remove();
            if (host.leaderCount <= source.leaderCount - 2) {
                host.leaderCount++;
                source.leaderCount--;
                while (host != source) {
                    List<Host> replicas = requireNonNull(reachedThrough.get(host)).replicas;
                    Host formerLeader = replicas.getFirst();
                    Collections.swap(replicas, 0, replicas.indexOf(host));
                    host = formerLeader;
                }
                return true;
            }
            for (Group group : host.shards) {
                if (group.replicas.getFirst() == host && !group.moving) {
                    group.replicas.stream()
                            .filter(next -> next != source && !next.leaving)
                            .filter(next -> reachedThrough.putIfAbsent(next, group) == null)
                            .forEach(queue::add);
                }
            }
        }
        return false;
    }

    private boolean canReceive(Host host) {
        return !throttled || host.incomingCount < MAX_INCOMING_REPLICA_COUNT;
    }

    private void moveReplica(Group group, @Nullable Host source, Host destination) {
        if (source != null) {
            group.replicas.remove(source);
            source.shards.remove(group);
        }
        addReplica(group, destination);
        destination.incomingCount++;
        group.moving = throttled;
    }

    private static void addReplica(Group group, Host host) {
        group.replicas.add(host);
        if (group.number != Topologies.COORDINATOR_GROUP) {
            host.shards.add(group);
        }
    }

    private static long hashPair(int group, int nodeId) {
        long hash = ((long) group << 32 | nodeId) * 0x9E3779B97F4A7C15L;
        return (hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L;
    }
}
