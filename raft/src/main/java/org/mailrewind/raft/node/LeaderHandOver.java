package org.mailrewind.raft.node;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.election.Elector;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.membership.MembershipPlanner;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way in which a replica passes on its leadership. Service pauses only once the successor has applied its log
 * and has reached a quorum, and no proposal ends with an unknown outcome. A successor that fails is passed over for a
 * time that doubles.
 */
final class LeaderHandOver {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandOver.class);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(300);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration OFFER_TIMEOUT = Elector.PROBE_TIMEOUT.plusSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAX_RETRY_DOUBLINGS = 6;

    private record Backoff(int failureCount, long endNanos) {}

    private final NodeContext context;
    private final Incarnation<?, ?> replica;
    private final Map<NodeAddress, Backoff> backoffs = new ConcurrentHashMap<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    LeaderHandOver(NodeContext context, Incarnation<?, ?> replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Hands over to the voter that lags least, if this replica leads. An election would be no faster. Blocks. */
    synchronized void handOverBeforeStop() {
        Leadership leadership = replica.getServingLeadership();
        if (leadership != null) {
            for (NodeAddress target : listCaughtUpVoters(leadership, leadership.listFollowerAddresses())) {
                if (replica.getServingLeadership() == null
                        || transfer(leadership, target).isEmpty()) {
                    return;
                }
            }
        }
    }

    /** Starts to hand over {@code leadership}, which need not serve yet, if one of {@code candidates} is ready. */
    void scheduleHandOver(Leadership leadership, List<NodeAddress> candidates) {
        Optional<NodeAddress> successor = listCaughtUpVoters(leadership, candidates).stream()
                .filter(peer -> leadership.hasAppliedLog(peer) && !isBackingOff(peer))
                .findFirst();
        if (successor.isPresent() && isScheduled.compareAndSet(false, true)) {
            Workers.runBlocking(() -> {
                try {
                    var _ = transfer(leadership, successor.get());
                } finally {
                    isScheduled.set(false);
                }
            });
        }
    }

    /** Throws {@link RaftException} unless {@code target} becomes the leader. Blocks. */
    void handOver(Leadership leadership, NodeAddress target, boolean isUrgent) {
        String group = "group " + replica.node.getGroupId();
        if (isBackingOff(target)) {
            throw new RaftException(Reason.OVERLOADED, target + " has just failed to take over " + group);
        }
        if (!waitUntil(() -> isCaughtUp(leadership, target) && leadership.hasAppliedLog(target), DRAIN_TIMEOUT)) {
            throw new RaftException(
                    Reason.OVERLOADED, target + " is not a caught-up voter with free disk space in " + group);
        }
        if (!isUrgent && leadership.getFollower(target).applyBacklog()) {
            throw new RaftException(
                    Reason.OVERLOADED,
                    target + " is still applying a backlog of entries, so it cannot take over " + group);
        }
        Optional<RaftException> failure = transfer(leadership, target);
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    /** The best successor is first. */
    private List<NodeAddress> listCaughtUpVoters(Leadership leadership, List<NodeAddress> candidates) {
        return candidates.stream()
                .filter(peer -> isCaughtUp(leadership, peer))
                .sorted(Comparator.comparing(this::isBackingOff)
                        .thenComparing(this::hasStalledRecently)
                        .thenComparing(peer -> leadership.getFollower(peer).applyBacklog())
                        .thenComparingLong(peer -> leadership.getFollower(peer).getBacklogEntries()))
                .toList();
    }

    private boolean isCaughtUp(Leadership leadership, NodeAddress target) {
        return replica.node.getMembership().voters().contains(target)
                && MembershipPlanner.isCaughtUp(leadership.getFollower(target))
                && !leadership.getFollower(target).diskLow();
    }

    private boolean hasStalledRecently(NodeAddress peer) {
        return context.electionTimeouts().hasStalledRecently(peer);
    }

    private boolean isBackingOff(NodeAddress target) {
        Backoff backoff = backoffs.get(target);
        return backoff != null && System.nanoTime() - backoff.endNanos() < 0;
    }

    private synchronized Optional<RaftException> transfer(Leadership leadership, NodeAddress target) {
        String group = "group " + replica.node.getGroupId();
        Optional<RaftException> failure = offerLeadership(target)
                .map(obstacle ->
                        new RaftException(Reason.OVERLOADED, target + " cannot take over " + group + ": " + obstacle));
        if (failure.isEmpty() && replica.node.getLeaderTerm() != leadership.getTerm()) {
            return Optional.of(new RaftException(Reason.NOT_LEADER, context.address() + " no longer leads " + group));
        }
        if (failure.isEmpty() && !runElection(leadership, target)) {
            failure = Optional.of(
                    new RaftException(Reason.OUTCOME_UNKNOWN, target + " has not become the leader of " + group));
        }
        if (failure.isEmpty()) {
            backoffs.remove(target);
        } else {
            LOG.warn("A hand-over has failed: {}", failure.get().getMessage());
            backoffs.compute(target, (_, earlier) -> extendBackoff(earlier == null ? 0 : earlier.failureCount()));
        }
        return failure;
    }

    private static Backoff extendBackoff(int earlierFailureCount) {
        long delayNanos = FIRST_RETRY_DELAY.toNanos() << Math.min(earlierFailureCount, MAX_RETRY_DOUBLINGS);
        return new Backoff(earlierFailureCount + 1, System.nanoTime() + delayNanos);
    }

    /** Returns why {@code target} cannot take over. */
    private Optional<String> offerLeadership(NodeAddress target) {
        ProbeRequest offer = Elector.createProbeRequest(
                        context.address(), replica.node.getGroupId(), replica.node.getLastEntry())
                .setOffersLeadership(true)
                .build();
        return context.client()
                .call(target, LibraryProtocol.PROBE, offer, OFFER_TIMEOUT)
                .thenApply(response -> response.getRunning() ? response.getHandOverObstacle() : "it is out of service")
                .exceptionally(Throwable::toString)
                .thenApply(obstacle -> Optional.of(obstacle).filter(text -> !text.isEmpty()))
                .join();
    }

    private boolean runElection(Leadership leadership, NodeAddress target) {
        replica.redirectRequests(target);
        try {
            waitUntil(() -> !replica.hasPendingProposals(), DRAIN_TIMEOUT);
            return startElection(leadership, target)
                    && waitUntil(() -> replica.elector.getRemoteLeader() != null, ELECTION_TIMEOUT)
                    && target.equals(replica.elector.getRemoteLeader());
        } finally {
            replica.redirectRequests(null);
        }
    }

    /** The library refuses a transfer until the leader has applied its own first entry. It appends no other meanwhile. */
    private boolean startElection(Leadership leadership, NodeAddress target) {
        if (replica.hasStartedToServe()) {
            return replica.node
                    .transferLeadershipTo(Membership.toPeerId(target))
                    .isOk();
        }
        if (!waitUntil(() -> leadership.getFollower(target).lagEntries() == 0, DRAIN_TIMEOUT)) {
            return false;
        }
        TimeoutNowRequest request =
                replica.node.createCampaignRequest(Membership.toPeerId(target), leadership.getTerm());
        var _ = context.client().call(target, LibraryProtocol.TIMEOUT_NOW, request, ELECTION_TIMEOUT);
        return true;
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
