package org.mailrewind.coordinator.state;

import java.util.Optional;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.proto.PlacementUpdate;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.LogRecords;

/** Changes the {@link Topology}. Every change raises its epoch. */
final class NodeCommands {
    static final int MAX_NODE_COUNT = 5_000;

    private final CoordinatorState.Builder state;
    private final Topology topology;

    NodeCommands(CoordinatorState.Builder state) {
        this.state = state;
        this.topology = state.getTopology();
    }

    /** Takes over the nodes' topology: in a new cluster, or after a forced recovery has dropped the end of this log. */
    void bootstrap(Topology stored) {
        if (stored.getEpoch() > topology.getEpoch()) {
            state.setTopology(stored);
        }
    }

    /** Does nothing unless {@code abandonedEpoch} is of a later generation. */
    void outrankTopology(long abandonedEpoch) {
        if (LostPlacements.getGeneration(abandonedEpoch) > LostPlacements.getGeneration(topology.getEpoch())) {
            state.setTopology(LostPlacements.outrankEpoch(topology, abandonedEpoch, States.getRecoveryEpoch(state)));
        }
    }

    /** Adds a storage node. Adding a draining node again ends the drain. */
    void add(NodeDescription description) {
        Names.checkName("node", description.getName());
        Optional<Node> sameName = Topologies.findByName(topology, description.getName());
        Optional<Node> sameAddress = Topologies.findByAddress(topology, description.getRpcAddress());
        if (sameName.isPresent() && sameName.equals(sameAddress)) {
            replace(sameName.get(), sameName.get().toBuilder().setDraining(false));
        } else if (sameName.isPresent() || sameAddress.isPresent()) {
            NodeDescription existing =
                    sameName.or(() -> sameAddress).orElseThrow().getDescription();
            throw Refusals.createConflict("the cluster already has node " + existing.getName() + " with RPC address '"
                    + existing.getRpcAddress() + "'; a new node needs a name and an address of its own");
        } else {
            append(description);
        }
    }

    void drain(String name) {
        Node node = getNode(name);
        if (node.getDescription().getRole() == NodeRole.NODE_ROLE_FRONTEND) {
            throw Refusals.createConflict(
                    name + " is a front-end and holds no replicas; stop it and run `cluster remove-node`");
        }
        long remainingCount = Topologies.listStorageNodes(topology).stream()
                .filter(other -> other.getId() != node.getId() && !other.getDraining() && !other.getDead())
                .count();
        int requiredCount = topology.getCoordinator().getReplicasCount();
        if (remainingCount < requiredCount
                && !Topologies.listHostedGroups(topology, node.getId()).isEmpty()) {
            throw Refusals.createConflict("draining " + name + " would leave " + remainingCount + " storage nodes for "
                    + requiredCount + " replicas of each shard; run `cluster add-node` first");
        }
        replace(node, node.toBuilder().setDraining(true));
    }

    void remove(String name) {
        Node node = getNode(name);
        int replicaCount = Topologies.listHostedGroups(topology, node.getId()).size();
        if (replicaCount > 0) {
            throw Refusals.createConflict(
                    "node " + name + " still holds " + replicaCount + " replicas; run `cluster drain-node " + name
                            + "` and wait until `cluster status` shows it as drained");
        }
        publish(topology.toBuilder().removeNodes(topology.getNodesList().indexOf(node)));
    }

    /** Records what a node's heartbeat says about it. A front-end joins the cluster this way. */
    void describe(NodeDescription description) {
        Optional<Node> known = Topologies.findByName(topology, description.getName());
        if (known.isEmpty() && description.getRole() == NodeRole.NODE_ROLE_FRONTEND) {
            append(description);
        }
        known.filter(node -> node.getDescription().getRpcAddress().equals(description.getRpcAddress()))
                .ifPresent(node -> replace(node, node.toBuilder().setDescription(description)));
    }

    void updatePlacement(PlacementUpdate update) {
        if (update.getEpoch() != topology.getEpoch()) {
            return;
        }
        Topology.Builder changed = topology.toBuilder();
        update.getPlacementsMap().forEach((group, placement) -> Topologies.setPlacement(changed, group, placement));
        changed.getNodesBuilderList()
                .forEach(node -> node.setDead(update.getDeadNodesList().contains(node.getId())));
        publish(changed);
    }

    /** Does nothing if the topology has changed since {@code epoch}. */
    void raiseFeatureLevel(long epoch) {
        if (epoch == topology.getEpoch()) {
            FeatureLevel level = LogRecords.parseFeatureLevel(topology.getRequiredPeerLevel());
            publish(topology.toBuilder()
                    .setFeatureLevel(
                            level.max(Topologies.getFeatureLevel(topology)).getNumber()));
        }
    }

    void registerBackupStore(String storeId) {
        if (topology.getBackupStoreId().isEmpty()) {
            replaceBackupStore(storeId);
        }
    }

    void replaceBackupStore(String storeId) {
        publish(topology.toBuilder().setBackupStoreId(storeId));
    }

    private Node getNode(String name) {
        return Topologies.findByName(topology, name)
                .orElseThrow(() -> Refusals.createInvalidArgument(
                        "there is no node '" + name + "'; `cluster status` lists the nodes"));
    }

    private void append(NodeDescription description) {
        if (topology.getNodesCount() >= MAX_NODE_COUNT) {
            throw Refusals.createConflict(
                    "the cluster has " + MAX_NODE_COUNT + " nodes; run `cluster remove-node` first");
        }
        int id = topology.getLastNodeId() + 1;
        publish(topology.toBuilder()
                .setLastNodeId(id)
                .addNodes(Node.newBuilder().setId(id).setDescription(description)));
    }

    private void replace(Node node, Node.Builder replacement) {
        if (!replacement.build().equals(node)) {
            publish(topology.toBuilder().setNodes(topology.getNodesList().indexOf(node), replacement));
        }
    }

    private void publish(Topology.Builder changed) {
        if (!state.hasTopology()) {
            throw new RefusedException(FailureCode.FAILURE_CODE_OVERLOADED, "the coordinator is starting; try again");
        }
        state.setTopology(changed.setEpoch(topology.getEpoch() + 1));
    }
}
