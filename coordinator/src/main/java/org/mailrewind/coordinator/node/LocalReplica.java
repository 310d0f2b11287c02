package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running replica. While it leads, it takes its group to the required membership and the assigned or preferred leader. */
final class LocalReplica {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplica.class);
    private static final long MAX_CURRENT_LAG_ENTRIES = 1_000;
    private static final long MAX_CURRENT_SILENCE_MS = 1_500;

    private record Change(Set<NodeAddress> members, CompletableFuture<Void> completion) {}

    private final int number;
    private final RaftGroup<?, ?> group;
    private final NodeAddress self;
    private final TransferPolicy transferPolicy;
    private volatile @Nullable Change change;
    private CompletableFuture<Void> transfer = CompletableFuture.completedFuture(null);

    LocalReplica(int number, RaftGroup<?, ?> group, NodeAddress self, SlowNodes slowNodes, long nowMs) {
        this.number = number;
        this.group = group;
        this.self = self;
        this.transferPolicy =
                new TransferPolicy(node -> number != Topologies.COORDINATOR_GROUP && slowNodes.contains(node), nowMs);
    }

    RaftGroup<?, ?> getGroup() {
        return group;
    }

    /**
     * Starts the next step towards {@code required}, whose first element is the preferred leader. The other parameters
     * are those of {@link TransferPolicy#chooseSuccessor}.
     */
    void reconcile(
            List<NodeAddress> required,
            @Nullable NodeAddress assigned,
            IntSupplier returnRank,
            boolean undoRunning,
            long nowMs) {
        if (!group.isLeader()) {
            transferPolicy.onFollowing();
            return;
        }
        GroupStatus status = group.getStatus();
        Set<NodeAddress> members = Set.copyOf(required);
        Change running = findRunningChange();
        if (running == null
                ? !listMembers(status).equals(members)
                : !running.members().equals(members)) {
            LOG.info("Changing the replicas of {} to {}", Topologies.describeGroup(number), required);
            change = new Change(members, group.changeReplicas(required));
            return;
        }
        // A move can take hours. The coordinator assigns a successor meanwhile only if this node is slow.
        if (!transfer.isDone() || (running != null && assigned == null)) {
            return;
        }
        List<NodeAddress> currentVoters =
                required.stream().filter(node -> isCurrent(status, node)).toList();
        transferPolicy
                .chooseSuccessor(
                        required.getFirst(),
                        assigned,
                        preferSteadyNodes(currentVoters, status.followers()),
                        returnRank,
                        undoRunning,
                        nowMs)
                .ifPresent(successor -> {
                    LOG.info("Transferring the leadership of {} to {}", Topologies.describeGroup(number), successor);
                    transfer = transferPolicy.isUrgent(undoRunning, nowMs)
                            ? group.transferLeadershipUrgently(successor)
                            : group.transferLeadership(successor);
                    transfer.exceptionally(failure -> {
                        LOG.info("The transfer has failed: {}", failure.getMessage());
                        return null;
                    });
                });
    }

    /** A node that stalls again and again would otherwise lead with a timeout that covers its stalls. */
    static List<NodeAddress> preferSteadyNodes(List<NodeAddress> candidates, List<GroupStatus.Follower> followers) {
        List<NodeAddress> steady = candidates.stream()
                .filter(node -> followers.stream()
                        .noneMatch(follower -> follower.address().equals(node) && follower.recentlySilent()))
                .toList();
        return steady.isEmpty() ? candidates : steady;
    }

    /** Any thread may call. */
    ReplicaReport createReport(List<NodeAddress> required) {
        boolean changing = findRunningChange() != null;
        GroupStatus status = group.getStatus();
        boolean leader = group.isLeader();
        LogPosition lastEntry =
                group.findBackupEntry().orElse(new LogPosition(status.lastLogTerm(), status.lastLogIndex()));
        return ReplicaReport.newBuilder()
                .setGroup(number)
                .setLeader(leader)
                .setTerm(status.term())
                .setRecovering(isRecovering(status))
                .setFailure(group.findFailure().orElse(""))
                .setOutOfService(status.role() == GroupStatus.Role.RECOVERING)
                .setStateIndex(group.getStateIndex())
                .setDamaged(group.isDamaged())
                .setIncomplete(group.isIncomplete())
                .setConflicting(group.hasConflictingHistory())
                .setLastLogTerm(lastEntry.term())
                .setLastLogIndex(lastEntry.index())
                .setMembershipSettled(leader && !changing && listMembers(status).equals(Set.copyOf(required)))
                .setMemberLacksConfiguration(
                        !status.followers().stream().allMatch(GroupStatus.Follower::hasConfiguration))
                .setFollowersCurrent(
                        leader && required.stream().allMatch(node -> node.equals(self) || isCurrent(status, node)))
                .build();
    }

    boolean isServing() {
        GroupStatus status = group.getStatus();
        return !isRecovering(status)
                && status.leader().isPresent()
                && !group.isCatchingUp()
                && group.findFailure().isEmpty();
    }

    private @Nullable Change findRunningChange() {
        Change latest = change;
        return latest == null || latest.completion().isDone() ? null : latest;
    }

    private static boolean isRecovering(GroupStatus status) {
        return status.fenced()
                || status.role() == GroupStatus.Role.RECOVERING
                || status.role() == GroupStatus.Role.STOPPED;
    }

    /** Includes learners: a voter that was demoted for silence is still a member, and regains its vote by itself. */
    private static Set<NodeAddress> listMembers(GroupStatus status) {
        return Stream.concat(status.voters().stream(), status.learners().stream())
                .collect(Collectors.toSet());
    }

    private static boolean isCurrent(GroupStatus status, NodeAddress node) {
        return status.voters().contains(node)
                && status.followers().stream()
                        .anyMatch(follower -> follower.address().equals(node)
                                && !follower.stalled()
                                && follower.lagEntries() <= MAX_CURRENT_LAG_ENTRIES
                                && follower.silentMillis() <= MAX_CURRENT_SILENCE_MS);
    }
}
