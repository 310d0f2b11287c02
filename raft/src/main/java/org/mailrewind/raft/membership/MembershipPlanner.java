package org.mailrewind.raft.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/** Chooses a leader's next configuration, one step at a time. A learner is always a replica that is meant to vote. */
public final class MembershipPlanner {
    private static final int MIN_VOTERS_AFTER_DEMOTION = 2;
    public static final long MAX_PROMOTION_LAG_ENTRIES = 1000;
    private static final long MAX_RESPONSIVE_SILENT_TICKS = 3;
    private static final long MAX_RESPONSIVE_STALLED_TICKS = 10;

    private MembershipPlanner() {}

    public static boolean isCaughtUp(FollowerState follower) {
        return !follower.fenced()
                && follower.silentTicks() <= MAX_RESPONSIVE_SILENT_TICKS
                && follower.stalledTicks() <= MAX_RESPONSIVE_STALLED_TICKS
                && follower.lagEntries() <= MAX_PROMOTION_LAG_ENTRIES;
    }

    /** Otherwise the demotion could never commit, and would stop the group even after {@code voter} has returned. */
    private static boolean hasSpaceOnQuorumWithout(
            NodeAddress voter, List<NodeAddress> voters, Function<NodeAddress, FollowerState> followers) {
        long voterCountWithSpace = voters.stream()
                .filter(other -> !other.equals(voter) && !followers.apply(other).diskLow())
                .count();
        return 2 * voterCountWithSpace > voters.size() - 1;
    }

    /**
     * Returns the next configuration, or {@code current} if there is nothing to do yet.
     *
     * @param target the replicas that the group should have, or null to keep the current ones
     * @param hasAppliedLog the old voters stay until it holds for a quorum of {@code target}
     */
    public static Membership planNextStep(
            Membership current,
            @Nullable List<NodeAddress> target,
            Function<NodeAddress, FollowerState> followers,
            Predicate<NodeAddress> hasAppliedLog,
            int demotionTicks) {
        List<NodeAddress> voters = new ArrayList<>(current.voters());
        List<NodeAddress> learners = new ArrayList<>(current.learners());
        if (target != null) {
            learners.retainAll(target);
            target.stream()
                    .filter(replica -> !current.listReplicas().contains(replica))
                    .forEach(learners::add);
        }
        // A restarting replica needs an answer from every voter, so a dead one must not remain a voter.
        for (NodeAddress voter : current.voters()) {
            if (followers.apply(voter).silentTicks() >= demotionTicks
                    && voters.size() > MIN_VOTERS_AFTER_DEMOTION
                    && hasSpaceOnQuorumWithout(voter, voters, followers)) {
                voters.remove(voter);
                learners.add(voter);
                return Membership.of(voters, learners);
            }
        }
        for (NodeAddress learner : learners) {
            if (current.learners().contains(learner) && isCaughtUp(followers.apply(learner))) {
                learners.remove(learner);
                voters.add(learner);
                return Membership.of(voters, learners);
            }
        }
        if (target != null
                && voters.containsAll(target)
                && voters.size() > target.size()
                && Membership.of(target, List.of()).hasQuorum(hasAppliedLog)) {
            return Membership.of(target, learners);
        }
        return Membership.of(voters, learners);
    }
}
