package org.mailrewind.raft.replication;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.membership.MembershipPlanner;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a leader's configuration through the steps of {@link MembershipPlanner}. */
public final class MembershipChanges {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipChanges.class);

    private record Request(List<NodeAddress> replicas, CompletableFuture<Void> result) {}

    private final NodeContext context;
    private final PatchedNodeImpl node;
    private final LongPredicate allowsPromotionInTerm;
    private final AtomicReference<@Nullable Request> request = new AtomicReference<>();

    /** The configuration that the library is changing to. */
    private volatile @Nullable Membership pendingStep;

    public MembershipChanges(NodeContext context, PatchedNodeImpl node, LongPredicate allowsPromotionInTerm) {
        this.allowsPromotionInTerm = allowsPromotionInTerm;
        this.context = context;
        this.node = node;
    }

    public CompletableFuture<Void> request(List<NodeAddress> replicas) {
        Request next = new Request(List.copyOf(replicas), new CompletableFuture<>());
        Request previous = request.getAndSet(next);
        if (previous != null && Set.copyOf(previous.replicas()).equals(Set.copyOf(replicas))) {
            next.result().whenComplete((_, failure) -> finish(previous, failure));
        } else if (previous != null) {
            finish(previous, new RaftException(Reason.OUTCOME_UNKNOWN, "superseded by a change to " + replicas));
        }
        return next.result();
    }

    private void finish(Request finished, @Nullable Throwable failure) {
        request.compareAndSet(finished, null);
        if (failure == null) {
            finished.result().complete(null);
        } else {
            finished.result().completeExceptionally(failure);
        }
    }

    /** Fails the open request, unless a step is in progress, which may complete it. */
    public void onTickWithoutLeadership() {
        if (pendingStep == null) {
            abandonRequest();
        }
    }

    public void abandonRequest() {
        Request open = request.get();
        if (open != null) {
            finish(open, new RaftException(Reason.OUTCOME_UNKNOWN, "leadership ended during the membership change"));
        }
    }

    /** A leader never removes itself: it passes the remaining voters to {@code handOver}, and its successor does. */
    public void onTick(Leadership leadership, Consumer<List<NodeAddress>> handOver) {
        Membership pending = pendingStep;
        if (pending != null) {
            Workers.runBlocking(() -> node.recheckCatchUp(pending));
            return;
        }
        Membership current = node.getMembership();
        Request open = request.get();
        if (current.isJoint()) {
            return;
        }
        if (open != null && isReached(open, current)) {
            finish(open, null);
            return;
        }
        Membership next = MembershipPlanner.planNextStep(
                current,
                open == null ? null : open.replicas(),
                leadership::getFollower,
                leadership::hasAppliedLog,
                Ticks.toTicks(context.settings().demotionTimeout()));
        boolean isPromotion = !current.voters().containsAll(next.voters());
        if (!next.voters().contains(context.address())) {
            handOver.accept(next.voters());
        } else if (!next.equals(current) && (!isPromotion || allowsPromotionInTerm.test(leadership.getTerm()))) {
            pendingStep = next;
            LOG.info(
                    "Group {} changes to voters {} and learners {}", node.getGroupId(), next.voters(), next.learners());
            Workers.runBlocking(() -> node.changeMembership(leadership.getTerm(), next, status -> {
                if (status.isOk() && open != null && isReached(open, next)) {
                    finish(open, null);
                }
                pendingStep = null;
            }));
        }
    }

    private static boolean isReached(Request request, Membership membership) {
        return membership.learners().isEmpty()
                && Set.copyOf(membership.voters()).equals(Set.copyOf(request.replicas()));
    }
}
