package org.mailrewind.raft.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mailrewind.raft.election.Elector;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.ReplicaReport;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resumes a group whose demotion has left two voters, after one of those has failed. The other took part in every commit and
 * every election, so it can make an intact learner a voter in place of the failed one without losing an entry. Only an
 * operator may ask for it: a later restore of this replica's disk would bring the old configuration back.
 */
record VoterReplacement(NodeContext context, Incarnation<?, ?> replica) {
    private static final Logger LOG = LoggerFactory.getLogger(VoterReplacement.class);

    /** Does nothing unless this replica holds all committed entries, the other voter is down and a learner is intact. Blocks. */
    void replaceFailedVoter() {
        Membership membership = replica.node.getMembership();
        if (!isApplicable(membership)) {
            return;
        }
        Map<NodeAddress, ReplicaReport> reports = probeRunningPeers(membership);
        Optional<NodeAddress> learner = chooseLearner(membership.learners(), reports, replica.node.getTerm());
        if (learner.isEmpty() || membership.voters().stream().anyMatch(reports::containsKey)) {
            return;
        }
        List<NodeAddress> voters = List.of(context.address(), learner.get());
        List<NodeAddress> learners = new ArrayList<>(membership.listReplicas());
        learners.removeAll(voters);
        // From then on no earlier leader can append an entry here, and so none can change the configuration.
        replica.node.stepDownTo(replica.elector.getHighestTerm() + 1, "resuming without the other voter");
        if (isApplicable(membership)) {
            LOG.warn("Group {} resumes with the voters {}", replica.node.getGroupId(), voters);
            replica.node.overrideMembership(Membership.of(voters, learners));
        }
    }

    /**
     * The other voter may only be cut off, and run the same step. Both must then choose the same learner, whose one vote decides
     * between them. So the order is fixed, and a learner that is missing from {@code reports} is not skipped.
     */
    static Optional<NodeAddress> chooseLearner(
            List<NodeAddress> learners, Map<NodeAddress, ReplicaReport> reports, long term) {
        for (NodeAddress learner : learners.stream()
                .sorted(Comparator.comparing(NodeAddress::toString))
                .toList()) {
            ReplicaReport report = reports.get(learner);
            if (report == null) {
                return Optional.empty();
            }
            if (report.isIntact() && Epochs.isSameEpoch(report.term(), term)) {
                return Optional.of(learner);
            }
        }
        return Optional.empty();
    }

    private boolean isApplicable(Membership membership) {
        return replica.isInService()
                && replica.findLeader().isEmpty()
                && replica.elector.holdsAllCommittedEntries()
                && !membership.isJoint()
                && membership.equals(replica.node.getMembership());
    }

    private Map<NodeAddress, ReplicaReport> probeRunningPeers(Membership membership) {
        ProbeRequest request = Elector.createProbeRequest(
                        context.address(), replica.node.getGroupId(), replica.node.getLastEntry())
                .build();
        Map<NodeAddress, CompletableFuture<ProbeResponse>> responses = new HashMap<>();
        for (NodeAddress peer : membership.listReplicas()) {
            if (!peer.equals(context.address())) {
                responses.put(
                        peer,
                        context.client()
                                .call(peer, LibraryProtocol.PROBE, request, Elector.PROBE_TIMEOUT)
                                .exceptionally(_ -> ProbeResponse.getDefaultInstance()));
            }
        }
        Map<NodeAddress, ReplicaReport> reports = new HashMap<>();
        responses.forEach((peer, response) -> {
            if (response.join().getRunning()) {
                reports.put(peer, Elector.parseReport(response.join()));
            }
        });
        return reports;
    }
}
