package org.mailrewind.raft.election;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.TrafficClass;

/** Tests whether a replica could win an election and replicate entries, without disturbing the current leader. */
final class QuorumProbe {
    private QuorumProbe() {}

    /** Completes as soon as a quorum has answered a large request on this node's own replication connections. */
    static CompletableFuture<Optional<String>> findObstacle(
            NodeContext context, PatchedNodeImpl node, Duration timeout) {
        Membership membership = node.getMembership();
        ProbeRequest request = Elector.createProbeRequest(context.address(), node.getGroupId(), node.getLastEntry())
                .setPadding(RpcClient.PATH_TEST_PADDING)
                .build();
        Set<NodeAddress> reached = ConcurrentHashMap.newKeySet();
        reached.add(context.address());
        CompletableFuture<Optional<String>> result = new CompletableFuture<>();
        List<NodeAddress> voters = membership.listAllVoters();
        CompletableFuture.allOf(voters.stream()
                        .filter(voter -> !voter.equals(context.address()))
                        .map(voter -> context.client()
                                .call(
                                        voter,
                                        LibraryProtocol.PROBE.withTrafficClass(TrafficClass.REPLICATION),
                                        request,
                                        timeout)
                                .thenAccept(response -> {
                                    if (response.getRunning()
                                            && reached.add(voter)
                                            && membership.hasQuorum(reached::contains)) {
                                        result.complete(Optional.empty());
                                    }
                                }))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> result.complete(Optional.of("it cannot send entries to "
                        + voters.stream()
                                .filter(voter -> !reached.contains(voter))
                                .toList())));
        return result;
    }
}
