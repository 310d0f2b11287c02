package org.mailrewind.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.wal.WalEntry;
import org.mailrewind.rpc.NodeAddress;

/** A single replica without a log or a network, for unit tests and simulations of a state machine. */
public final class LocalRaftGroup<A, R> implements RaftGroup<A, R> {
    private final String id;
    private final NodeAddress address;
    private final StateMachine<A, R> stateMachine;
    private final Executor applyExecutor;
    private volatile long appliedIndex;
    private volatile long term;
    private volatile boolean leader;
    private volatile boolean diskFull;
    private volatile @Nullable String failure;

    /**
     * Creates a follower; call {@link #startLeadership()} next.
     *
     * @param applyExecutor runs its tasks one at a time and in order
     */
    public LocalRaftGroup(String id, NodeAddress address, StateMachine<A, R> stateMachine, Executor applyExecutor) {
        this.id = id;
        this.address = address;
        this.stateMachine = stateMachine;
        this.applyExecutor = applyExecutor;
        this.appliedIndex = stateMachine.getAppliedIndex();
    }

    /** Becomes the leader of the next term. */
    public CompletableFuture<Void> startLeadership() {
        return startLeadership(0);
    }

    /** Like {@link #startLeadership()}, in a term of at least {@code minTerm}. */
    public CompletableFuture<Void> startLeadership(long minTerm) {
        return CompletableFuture.runAsync(
                () -> {
                    long nextTerm = Math.max(term + 1, minTerm);
                    term = nextTerm;
                    leader = true;
                    stateMachine.onLeaderStart(nextTerm);
                },
                applyExecutor);
    }

    /** While {@code isFull}, every proposal fails with {@code DISK_FULL}. */
    public void setDiskFull(boolean isFull) {
        diskFull = isFull;
    }

    /** Becomes a follower; later proposals fail with {@code NOT_LEADER}. */
    public CompletableFuture<Void> stopLeadership() {
        return CompletableFuture.runAsync(
                () -> {
                    leader = false;
                    stateMachine.onLeaderStop();
                },
                applyExecutor);
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public CompletableFuture<R> propose(ByteString command, @Nullable A attachment) {
        return CompletableFuture.supplyAsync(() -> applyCommand(command, attachment), applyExecutor);
    }

    private R applyCommand(ByteString command, @Nullable A attachment) {
        checkLeader();
        if (diskFull) {
            throw new RaftException(RaftException.Reason.DISK_FULL, address + " has no space for group " + id);
        }
        long index = appliedIndex + 1;
        R result = stateMachine.apply(index, command, attachment);
        try {
            stateMachine.endBatch(index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        appliedIndex = index;
        return result;
    }

    private void checkLeader() {
        if (!leader) {
            throw new RaftException(RaftException.Reason.NOT_LEADER, address + " does not lead group " + id);
        }
    }

    @Override
    public CompletableFuture<R> proposeEssential(ByteString command, @Nullable A attachment) {
        return propose(command, attachment);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return CompletableFuture.runAsync(this::checkLeader, applyExecutor);
    }

    @Override
    public boolean isLeader() {
        return leader;
    }

    @Override
    public Optional<NodeAddress> getLeader() {
        return leader ? Optional.of(address) : Optional.empty();
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public GroupStatus getStatus() {
        GroupStatus.Role role = leader ? GroupStatus.Role.LEADER : GroupStatus.Role.FOLLOWER;
        long index = appliedIndex;
        return new GroupStatus(
                id,
                role,
                term,
                getLeader(),
                false,
                List.of(),
                List.of(address),
                List.of(),
                term,
                index,
                index,
                index,
                List.of());
    }

    @Override
    public CommittedData getCommittedData() {
        return new CommittedData() {
            @Override
            public long getFirstIndex() {
                return 1;
            }

            @Override
            public List<WalEntry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
                return List.of();
            }

            @Override
            public Optional<CheckpointLinks> linkLatestCheckpoint() {
                return Optional.empty();
            }
        };
    }

    @Override
    public CompletableFuture<Void> transferLeadership(NodeAddress target) {
        return changeReplicas(List.of(target));
    }

    @Override
    public CompletableFuture<Void> changeReplicas(List<NodeAddress> replicas) {
        if (!replicas.equals(List.of(address))) {
            throw new IllegalArgumentException("a local group has the single replica " + address + ", not " + replicas);
        }
        return readBarrier();
    }

    @Override
    public CompletableFuture<Void> forceRecover() {
        return leader ? readBarrier() : startLeadership();
    }

    /** Completes at once, because there is no log to cut. */
    @Override
    public CompletableFuture<Void> writeCheckpoint() {
        return CompletableFuture.completedFuture(null);
    }

    /** Stops leading, because there is no peer to rebuild from. */
    @Override
    public void reportCorruption(Throwable cause) {
        stopLeadership();
    }

    @Override
    public void rebuildFromPeers(String reason) {
        halt(reason);
    }

    @Override
    public void halt(String reason) {
        failure = reason;
        stopLeadership();
    }

    @Override
    public Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    @Override
    public Optional<String> resumeFromMajority() {
        return findFailure();
    }
}
