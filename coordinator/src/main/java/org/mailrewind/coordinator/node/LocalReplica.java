package org.mailrewind.coordinator.node;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running replica. While it leads, it takes its group to the required membership and the preferred leader. */
final class LocalReplica {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplica.class);
    private static final long MAX_CURRENT_LAG_ENTRIES = 1_000;
    private static final long MAX_CURRENT_SILENCE_MS = 1_500;
    /** The preferred leader must be current for this long first, so that a node that is stopping gets no leaderships. */
    private static final long TRANSFER_DELAY_MS = 3_000;

    private record Change(Set<NodeAddress> members, CompletableFuture<Void> completion) {}

    private final int number;
    private final RaftGroup<?, ?> group;
    private final NodeAddress self;
    private volatile @Nullable Change change;
    private long transferDueMs = Long.MAX_VALUE;

    LocalReplica(int number, RaftGroup<?, ?> group, NodeAddress self) {
        this.number = number;
        this.group = group;
        this.self = self;
    }

    RaftGroup<?, ?> getGroup() {
        return group;
    }

    /** Starts the next step towards {@code required}, whose first element is the preferred leader. */
    void reconcile(List<NodeAddress> required, boolean transferAllowed, long nowMs) {
        if (!group.isLeader()) {
            transferDueMs = Long.MAX_VALUE;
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
        NodeAddress preferred = required.getFirst();
        if (!transferAllowed || running != null || preferred.equals(self) || !isCurrent(status, preferred)) {
            transferDueMs = Long.MAX_VALUE;
        } else if (nowMs >= transferDueMs) {
            transferDueMs = Long.MAX_VALUE;
            LOG.info("Transferring the leadership of {} to {}", Topologies.describeGroup(number), preferred);
            group.transferLeadership(preferred);
        } else {
            transferDueMs = Math.min(transferDueMs, nowMs + TRANSFER_DELAY_MS);
        }
    }

    /** Any thread may call. */
    ReplicaReport createReport(List<NodeAddress> required) {
        boolean changing = findRunningChange() != null;
        GroupStatus status = group.getStatus();
        boolean leader = group.isLeader();
        return ReplicaReport.newBuilder()
                .setGroup(number)
                .setLeader(leader)
                .setTerm(status.term())
                .setRecovering(isRecovering(status))
                .setFailure(group.findFailure().orElse(""))
                .setOutOfService(status.role() == GroupStatus.Role.RECOVERING)
                .setLastLogTerm(status.lastLogTerm())
                .setLastLogIndex(status.lastLogIndex())
                .setMembershipSettled(leader && !changing && listMembers(status).equals(Set.copyOf(required)))
                .setFollowersCurrent(
                        leader && required.stream().allMatch(node -> node.equals(self) || isCurrent(status, node)))
                .build();
    }

    boolean isServing() {
        GroupStatus status = group.getStatus();
        return !isRecovering(status) && status.leader().isPresent();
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
                                && follower.lagEntries() <= MAX_CURRENT_LAG_ENTRIES
                                && follower.silentMillis() <= MAX_CURRENT_SILENCE_MS);
    }
}
