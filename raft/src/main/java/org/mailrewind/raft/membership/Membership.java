package org.mailrewind.raft.membership;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mailrewind.rpc.NodeAddress;

/**
 * A group's configuration.
 *
 * @param oldVoters empty except during a joint change
 */
public record Membership(List<NodeAddress> voters, List<NodeAddress> oldVoters, List<NodeAddress> learners) {
    static final Membership EMPTY = new Membership(List.of(), List.of(), List.of());

    /**
     * The library fixes a peer's role when it starts replicating to it, so a node appears under another peer index as
     * a learner. That makes a promotion or a demotion one atomic change.
     */
    private static final int LEARNER_PEER_INDEX = 1;

    public static Membership of(List<NodeAddress> voters, List<NodeAddress> learners) {
        return new Membership(List.copyOf(voters), List.of(), List.copyOf(learners));
    }

    public static Membership from(ConfigurationEntry entry) {
        return new Membership(
                toAddresses(entry.getConf().getPeers()),
                toAddresses(entry.getOldConf().getPeers()),
                toAddresses(entry.getConf().getLearners()));
    }

    public Configuration toConfiguration() {
        return new Configuration(
                voters.stream().map(Membership::toPeerId).toList(),
                learners.stream()
                        .map(learner -> new PeerId(toPeerId(learner).getEndpoint(), LEARNER_PEER_INDEX))
                        .toList());
    }

    public static PeerId toPeerId(NodeAddress address) {
        return PeerId.parsePeer(address.toString());
    }

    private static List<NodeAddress> toAddresses(Collection<PeerId> peers) {
        return peers.stream()
                .map(peer -> NodeAddress.parse(peer.getEndpoint().toString()))
                .toList();
    }

    public boolean isJoint() {
        return !oldVoters.isEmpty();
    }

    public List<NodeAddress> listAllVoters() {
        return isJoint()
                ? Stream.concat(voters.stream(), oldVoters.stream()).distinct().toList()
                : voters;
    }

    public List<NodeAddress> listReplicas() {
        return Stream.concat(listAllVoters().stream(), learners.stream())
                .distinct()
                .toList();
    }

    /** Returns whether the nodes that satisfy {@code agrees} are a majority, of both sets during a joint change. */
    public boolean hasQuorum(Predicate<NodeAddress> agrees) {
        return hasMajority(voters, agrees) && (!isJoint() || hasMajority(oldVoters, agrees));
    }

    private static boolean hasMajority(List<NodeAddress> nodes, Predicate<NodeAddress> agrees) {
        int count = 0;
        for (NodeAddress node : nodes) {
            count += agrees.test(node) ? 1 : 0;
        }
        return count > nodes.size() / 2;
    }
}
