package org.mailrewind.raft.node;

import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.membership.MembershipPlanner;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.rpc.NodeAddress;

/** Transfers leadership so that no proposal ends with an unknown outcome. All methods block. */
final class LeaderHandOver {
    private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(300);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private LeaderHandOver() {}

    /** Hands over to the voter that lags least, if this replica leads and any voter is ready. */
    static void handOverToAnyVoter(Incarnation<?, ?> replica) {
        Leadership leadership = replica.getServingLeadership();
        if (leadership != null) {
            handOverToAnyVoter(replica, leadership);
        }
    }

    /** Hands over {@code leadership}, which need not have started to serve. */
    static void handOverToAnyVoter(Incarnation<?, ?> replica, Leadership leadership) {
        leadership.listFollowerAddresses().stream()
                .filter(peer -> isReady(replica, leadership, peer))
                .min(Comparator.comparingLong(
                        peer -> leadership.getFollower(peer).getBacklogEntries()))
                .ifPresent(target -> transfer(replica, target));
    }

    /** Throws {@link RaftException} unless {@code target} becomes the leader. */
    static void handOver(Incarnation<?, ?> replica, Leadership leadership, NodeAddress target) {
        String group = "group " + replica.node.getGroupId();
        if (!waitUntil(() -> isReady(replica, leadership, target), DRAIN_TIMEOUT)) {
            throw new RaftException(
                    Reason.OVERLOADED, target + " is not a caught-up voter with free disk space in " + group);
        }
        if (leadership.getFollower(target).applyBacklog()) {
            throw new RaftException(
                    Reason.OVERLOADED,
                    target + " is still applying a backlog of entries, so it cannot take over " + group);
        }
        if (!transfer(replica, target)) {
            throw new RaftException(Reason.OUTCOME_UNKNOWN, target + " has not become the leader of " + group);
        }
    }

    private static boolean isReady(Incarnation<?, ?> replica, Leadership leadership, NodeAddress target) {
        return replica.node.getMembership().voters().contains(target)
                && MembershipPlanner.isCaughtUp(leadership.getFollower(target))
                && !leadership.getFollower(target).diskLow();
    }

    private static boolean transfer(Incarnation<?, ?> replica, NodeAddress target) {
        replica.redirectRequests(target);
        try {
            waitUntil(() -> !replica.hasPendingProposals(), DRAIN_TIMEOUT);
            return replica.node
                            .transferLeadershipTo(Membership.toPeerId(target))
                            .isOk()
                    && waitUntil(() -> replica.elector.getRemoteLeader() != null, ELECTION_TIMEOUT)
                    && target.equals(replica.elector.getRemoteLeader());
        } finally {
            replica.redirectRequests(null);
        }
    }

    /** Polls {@code condition}, and returns whether it became true within {@code timeout}. */
    static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }
}
