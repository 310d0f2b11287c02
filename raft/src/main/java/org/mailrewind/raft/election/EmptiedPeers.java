package org.mailrewind.raft.election;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.rpc.NodeAddress;

/**
 * An emptied peer of an earlier release votes although a second voter is empty too. This class makes that check for a
 * candidate, whose own fence may be lifted. Not thread-safe.
 */
final class EmptiedPeers {
    private final NodeAddress self;

    /** By emptied peer: that peer, this replica, and the peers that have since reported no empty start. */
    private final Map<NodeAddress, Set<NodeAddress>> checkedNodesByPeer = new HashMap<>();

    EmptiedPeers(NodeAddress self) {
        this.self = self;
    }

    void recordResponse(NodeAddress peer, ProbeResponse response) {
        if (!Elector.hasStartedEmpty(response)) {
            checkedNodesByPeer.remove(peer);
            checkedNodesByPeer.values().forEach(checkedNodes -> checkedNodes.add(peer));
        } else if (Elector.isEarlierRelease(response)) {
            checkedNodesByPeer.computeIfAbsent(peer, _ -> new HashSet<>(List.of(self, peer)));
        } else {
            checkedNodesByPeer.remove(peer);
        }
    }

    List<NodeAddress> listEmptiedVoters(List<NodeAddress> voters) {
        return voters.stream().filter(checkedNodesByPeer::containsKey).toList();
    }

    boolean allowsVoteOf(NodeAddress peer, List<NodeAddress> voters) {
        Set<NodeAddress> checkedNodes = checkedNodesByPeer.get(peer);
        return checkedNodes == null || checkedNodes.containsAll(voters);
    }
}
