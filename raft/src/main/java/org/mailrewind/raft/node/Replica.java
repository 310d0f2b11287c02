package org.mailrewind.raft.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.CommittedData;
import org.mailrewind.raft.DiscardSafeguard;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.HaltException;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.disk.DiskPressure;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.recovery.CommittedDataReader;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.rpc.NodeAddress;

/** The handle of a replica, which stays valid while the replica restarts underneath it. */
final class Replica<A, R> implements RaftGroup<A, R> {
    private static final Duration FORCED_ELECTION_TIMEOUT = Duration.ofMinutes(5);

    private final NodeContext context;
    private final String groupId;
    private final ReplicaSupervisor<A, R> supervisor;
    private final Function<BooleanSupplier, Optional<String>> proposalGuard;

    Replica(
            NodeContext context,
            String groupId,
            ReplicaSupervisor<A, R> supervisor,
            Function<BooleanSupplier, Optional<String>> proposalGuard) {
        this.proposalGuard = proposalGuard;
        this.context = context;
        this.groupId = groupId;
        this.supervisor = supervisor;
    }

    static void checkReplicaList(List<NodeAddress> replicas) {
        if (Set.copyOf(replicas).size() != replicas.size()) {
            throw new IllegalArgumentException("the replica list " + replicas + " names a node twice");
        }
    }

    private <T> CompletableFuture<T> runIfInService(Function<Incarnation<A, R>, CompletableFuture<T>> operation) {
        Incarnation<A, R> running = supervisor.getRunning();
        return running != null
                ? operation.apply(running)
                : CompletableFuture.failedFuture(createOutOfServiceException());
    }

    private RaftException createOutOfServiceException() {
        return new RaftException(
                Reason.NOT_LEADER,
                "the replica of group " + groupId + " on " + context.address() + " is out of service"
                        + findFailure().map(reason -> ": " + reason).orElse(""));
    }

    @Override
    public String getId() {
        return groupId;
    }

    @Override
    public CompletableFuture<R> propose(ByteString command, @Nullable A attachment) {
        return propose(command, attachment, DiskPressure.NONE);
    }

    private CompletableFuture<R> propose(ByteString command, @Nullable A attachment, DiskPressure maxPressure) {
        if (command.isEmpty() || command.size() > MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException(
                    "a command must have 1 to " + MAX_COMMAND_BYTES + " bytes, not " + command.size());
        }
        Optional<String> refusal =
                proposalGuard.apply(() -> getStatus().voters().size() == 1);
        return refusal.isPresent() && isLeader()
                ? CompletableFuture.failedFuture(new RaftException(Reason.OVERLOADED, refusal.get()))
                : runIfInService(running -> running.propose(command, attachment, maxPressure));
    }

    @Override
    public CompletableFuture<R> proposeEssential(ByteString command, @Nullable A attachment) {
        return propose(command, attachment, DiskPressure.LOW);
    }

    @Override
    public CompletableFuture<R> proposeCritical(ByteString command, @Nullable A attachment) {
        return propose(command, attachment, DiskPressure.EXHAUSTED);
    }

    @Override
    public long getSpareDiskBytes() {
        return measureAsLeader(Leadership::computeQuorumSpareBytes);
    }

    @Override
    public long getWritableDiskBytes() {
        return measureAsLeader(Leadership::computeBestQuorumSpareBytes)
                - context.disk().getMinFreeBytes();
    }

    private long measureAsLeader(Function<Leadership, Long> measure) {
        return Optional.ofNullable(supervisor.getRunning())
                .map(Incarnation::getServingLeadership)
                .map(measure)
                .orElse(0L);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return runIfInService(running -> running.runAsLeader(Leadership::requestBarrier));
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        return runIfInService(running -> running.runAsLeader(Leadership::requestConfirmation));
    }

    @Override
    public void learnCommit(long term, long index) {
        Incarnation<A, R> running = supervisor.getRunning();
        if (running != null && !running.isFenced()) {
            running.node.learnCommit(term, index);
        }
    }

    @Override
    public boolean isLeader() {
        Incarnation<A, R> running = supervisor.getRunning();
        return running != null && running.getServingLeadership() != null;
    }

    @Override
    public Optional<NodeAddress> getLeader() {
        return Optional.ofNullable(supervisor.getRunning()).flatMap(Incarnation::findLeader);
    }

    @Override
    public long getTerm() {
        Incarnation<A, R> running = supervisor.getRunning();
        return running == null ? 0 : running.node.getTerm();
    }

    @Override
    public GroupStatus getStatus() {
        Incarnation<A, R> running = supervisor.getRunning();
        if (running != null) {
            return running.getStatus();
        }
        GroupStatus.Role role = supervisor.isStopped() ? GroupStatus.Role.STOPPED : GroupStatus.Role.RECOVERING;
        LogPosition lastEntry = supervisor.getSalvageableEntry();
        return new GroupStatus(
                groupId,
                role,
                0,
                Optional.empty(),
                true,
                List.of(),
                List.of(),
                List.of(),
                lastEntry.term(),
                lastEntry.index(),
                0,
                0,
                List.of());
    }

    @Override
    public List<NodeAddress> listLastKnownReplicas() {
        return supervisor.listLastKnownReplicas();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(NodeAddress target) {
        return handOver(target, false);
    }

    @Override
    public CompletableFuture<Void> transferLeadershipUrgently(NodeAddress target) {
        return handOver(target, true);
    }

    private CompletableFuture<Void> handOver(NodeAddress target, boolean isUrgent) {
        return runIfInService(running -> running.runAsLeader(leadership -> target.equals(context.address())
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                        () -> running.handOver.handOver(leadership, target, isUrgent), Workers::runBlocking)));
    }

    @Override
    public CompletableFuture<Void> changeReplicas(List<NodeAddress> replicas) {
        checkReplicaList(replicas);
        if (replicas.isEmpty()) {
            throw new IllegalArgumentException("group " + groupId + " needs at least one replica");
        }
        return runIfInService(running -> running.changeReplicas(replicas));
    }

    @Override
    public CompletableFuture<Void> forceRecover() {
        if (getLeader().isPresent()) {
            return readBarrier();
        }
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        if (supervisor.forceElection() == null) {
                            throw createOutOfServiceException();
                        }
                    } catch (IOException e) {
                        throw new RaftException(
                                Reason.OUTCOME_UNKNOWN, "group " + groupId + " failed to recover: " + e);
                    }
                    if (!LeaderHandOver.waitUntil(this::isLeader, FORCED_ELECTION_TIMEOUT)) {
                        throw new RaftException(Reason.OUTCOME_UNKNOWN, "group " + groupId + " has no leader yet");
                    }
                },
                Workers::runBlocking);
    }

    @Override
    public boolean hasConflictingHistory() {
        return supervisor.hasConflictingHistory();
    }

    @Override
    public void discardConflictingHistory(long leaderTerm) {
        supervisor.discardConflictingHistory(leaderTerm);
    }

    @Override
    public CompletableFuture<Void> discardAfterVerification(
            NodeAddress leader, long leaderTerm, DiscardSafeguard safeguard) {
        return supervisor.discardAfterVerification(leader, leaderTerm, safeguard);
    }

    @Override
    public Optional<LogPosition> findBackupEntry() {
        return supervisor.findBackupEntry();
    }

    @Override
    public CommittedData getCommittedData() {
        return new CommittedDataReader(supervisor.getStorage(), this::repairDamage);
    }

    private void repairDamage(IOException damage) {
        if (!(damage instanceof DamagedLogException)) {
            supervisor.scheduleVerification();
        } else if (getStatus().voters().size() > 1) {
            supervisor.fail(RecoveryAction.REPAIR_LOG, damage);
        } else {
            // No peer has the entry, but the repair drops it once a checkpoint includes it.
            var _ = writeCheckpoint().thenRun(() -> supervisor.fail(RecoveryAction.REPAIR_LOG, damage));
        }
    }

    @Override
    public CompletableFuture<Void> writeCheckpoint() {
        return runIfInService(Incarnation::writeCheckpoint);
    }

    @Override
    public void reportCorruption(Throwable cause) {
        supervisor.fail(RecoveryAction.RESET_STATE, cause);
    }

    @Override
    public void rebuildFromPeers(String reason) {
        supervisor.rebuildFromPeers(reason);
    }

    @Override
    public void halt(String reason) {
        supervisor.fail(RecoveryAction.HALT, new HaltException(reason));
    }

    @Override
    public boolean isCatchingUp() {
        Incarnation<A, R> running = supervisor.getRunning();
        return running != null && running.isCatchingUp();
    }

    @Override
    public long getStateIndex() {
        Incarnation<A, R> running = supervisor.getRunning();
        return running == null ? 0 : running.findStateEntry().index();
    }

    @Override
    public boolean isDamaged() {
        Incarnation<A, R> running = supervisor.getRunning();
        return running == null || running.isDamaged();
    }

    @Override
    public boolean isIncomplete() {
        Incarnation<A, R> running = supervisor.getRunning();
        return running != null && running.elector.isIncomplete();
    }

    @Override
    public Optional<String> findFailure() {
        return supervisor.findFailure();
    }

    @Override
    public Optional<String> resumeFromMajority() {
        Incarnation<A, R> running = supervisor.getRunning();
        if (running == null) {
            return Optional.of(findFailure().orElse("it has stopped"));
        }
        Optional<String> refusal = running.elector.resumeFromMajority();
        if (refusal.isEmpty()) {
            Workers.runBlocking(new VoterReplacement(context, running)::replaceFailedVoter);
        }
        return refusal;
    }
}
