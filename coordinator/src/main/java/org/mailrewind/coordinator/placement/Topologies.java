package org.mailrewind.coordinator.placement;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;

/** Look-ups in a {@link Topology}. A group is a shard number or {@link #COORDINATOR_GROUP}. */
public final class Topologies {
    public static final int COORDINATOR_GROUP = -1;
    public static final int REPLICA_COUNT = 3;
    /** The epoch of the topology that the initial nodes compute. */
    public static final long INITIAL_EPOCH = 1;

    private Topologies() {}

    /** Empty bytes give the topology of epoch zero. */
    public static Topology decode(ByteString encoded) {
        try {
            return Topology.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("the coordinator sent an unreadable topology", e);
        }
    }

    public static FeatureLevel getFeatureLevel(Topology topology) {
        return FeatureLevel.fromNumber(topology.getFeatureLevel());
    }

    /** Returns whether the cluster has reached {@link FeatureLevel#MIN_SERVING}. */
    public static boolean hasServingLevel(Topology topology) {
        return topology.getFeatureLevel() >= FeatureLevel.MIN_SERVING.getNumber();
    }

    /** Returns the level below which a node refuses a peer. */
    public static FeatureLevel getRequiredPeerLevel(Topology topology) {
        int number = Math.max(topology.getFeatureLevel(), topology.getRequiredPeerLevel());
        // A later release may have stored a higher one for an upgrade that was then abandoned.
        return FeatureLevel.fromNumber(Math.min(number, FeatureLevel.LATEST.getNumber()));
    }

    /** Returns the groups that have two or more of their required replicas in one zone, by the name of that zone. */
    public static Map<String, List<Integer>> findGroupsSharingZones(Topology topology) {
        Map<Integer, String> zonesByNodeId = topology.getNodesList().stream()
                .collect(Collectors.toMap(
                        Node::getId, node -> node.getDescription().getZone()));
        Map<String, List<Integer>> groupsByZone = new TreeMap<>();
        for (int group : listGroups(topology)) {
            List<String> zones = getPlacement(topology, group).getReplicasList().stream()
                    .map(zonesByNodeId::get)
                    .toList();
            zones.stream()
                    .distinct()
                    .filter(zone -> !zone.isEmpty() && Collections.frequency(zones, zone) > 1)
                    .forEach(zone -> groupsByZone
                            .computeIfAbsent(zone, _ -> new ArrayList<>())
                            .add(group));
        }
        return groupsByZone;
    }

    public static int[] listGroups(Topology topology) {
        return IntStream.range(COORDINATOR_GROUP, topology.getShardsCount()).toArray();
    }

    public static Placement getPlacement(Topology topology, int group) {
        return group == COORDINATOR_GROUP ? topology.getCoordinator() : topology.getShards(group);
    }

    public static void setPlacement(Topology.Builder topology, int group, Placement placement) {
        if (group == COORDINATOR_GROUP) {
            topology.setCoordinator(placement);
        } else {
            topology.setShards(group, placement);
        }
    }

    /** Returns the nodes that run a replica: the required ones, then the departing ones. */
    public static List<Integer> listHosts(Placement placement) {
        return Stream.concat(placement.getReplicasList().stream(), placement.getDepartingList().stream())
                .toList();
    }

    public static boolean hasGroupOnOneNode(Topology topology) {
        return Arrays.stream(listGroups(topology))
                .anyMatch(group -> listHosts(getPlacement(topology, group)).size() == 1);
    }

    public static List<Node> listStorageNodes(Topology topology) {
        return topology.getNodesList().stream()
                .filter(node -> node.getDescription().getRole() == NodeRole.NODE_ROLE_STORAGE)
                .toList();
    }

    public static Optional<Node> findByName(Topology topology, String name) {
        return topology.getNodesList().stream()
                .filter(node -> node.getDescription().getName().equals(name))
                .findFirst();
    }

    public static Optional<Node> findByAddress(Topology topology, String rpcAddress) {
        return topology.getNodesList().stream()
                .filter(node -> node.getDescription().getRpcAddress().equals(rpcAddress))
                .findFirst();
    }

    public static NodeAddress getAddress(Node node) {
        return NodeAddress.parse(node.getDescription().getRpcAddress());
    }

    /** Returns the addresses of the storage nodes {@code nodeIds}, in the same order. */
    public static List<NodeAddress> listAddresses(Topology topology, List<Integer> nodeIds) {
        return nodeIds.stream()
                .flatMap(id -> topology.getNodesList().stream()
                        .filter(node -> node.getId() == id)
                        .limit(1))
                .map(Topologies::getAddress)
                .toList();
    }

    /** Returns the groups of which a node runs a replica, required or departing. */
    public static List<Integer> listHostedGroups(Topology topology, int nodeId) {
        return Arrays.stream(listGroups(topology))
                .filter(group -> {
                    Placement placement = getPlacement(topology, group);
                    return placement.getReplicasList().contains(nodeId)
                            || placement.getDepartingList().contains(nodeId);
                })
                .boxed()
                .toList();
    }

    /** Returns the other nodes that are required replicas of a group that {@code nodeId} hosts. */
    public static List<Integer> listPeers(Topology topology, int nodeId) {
        return listHostedGroups(topology, nodeId).stream()
                .flatMap(group -> getPlacement(topology, group).getReplicasList().stream())
                .filter(id -> id != nodeId)
                .distinct()
                .toList();
    }

    /** Returns the number of shards below {@code group} that have the same preferred leader. */
    public static int getLeaderRank(Topology topology, int group) {
        int leaderId = getPlacement(topology, group).getReplicas(0);
        return (int) IntStream.range(0, group)
                .filter(shard -> topology.getShards(shard).getReplicas(0) == leaderId)
                .count();
    }

    public static String describeGroup(int group) {
        return group == COORDINATOR_GROUP ? "the coordinator" : "shard " + group;
    }

    public static ShardMap toShardMap(Topology topology) {
        Map<Integer, String> addresses = topology.getNodesList().stream()
                .collect(Collectors.toMap(
                        Node::getId, node -> node.getDescription().getRpcAddress()));
        ShardMap.Builder map = ShardMap.newBuilder()
                .setEpoch(topology.getEpoch())
                .setClusterId(topology.getClusterId())
                .setInstallationId(topology.getInstallationId())
                .setFeatureLevel(topology.getFeatureLevel());
        for (Placement placement : topology.getShardsList()) {
            map.addShardsBuilder()
                    .addAllReplicas(
                            listHosts(placement).stream().map(addresses::get).toList());
        }
        return ShardClient.restrictToServingLevel(map.build());
    }
}
