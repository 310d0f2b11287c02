package org.mailrewind.raft.recovery;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.mailrewind.raft.DiscardSafeguard;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException;

/** An operator's order to replace a replica's conflicting history by a leader's, and its preconditions. Thread-safe. */
public final class DiscardOrder {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final Executor PROBE_DELAY = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);
    /** Calls to a silent peer fail at once, so these retries take at least 15 s. */
    private static final int MAX_VERIFICATION_RETRY_COUNT = 60;

    private final NodeContext context;
    private final String groupId;
    private final NodeAddress leader;
    private final long leaderTerm;
    private final DiscardSafeguard safeguard;
    private volatile boolean hasSecondCopy;
    private volatile boolean cancelled;

    public DiscardOrder(
            NodeContext context, String groupId, NodeAddress leader, long leaderTerm, DiscardSafeguard safeguard) {
        this.context = context;
        this.groupId = groupId;
        this.leader = leader;
        this.leaderTerm = leaderTerm;
        this.safeguard = safeguard;
    }

    public long getLeaderTerm() {
        return leaderTerm;
    }

    /** Completes once the replica may erase its data, and fails if the leader's copy is not intact. */
    public CompletableFuture<Void> awaitPreconditions() {
        return awaitSecondCopy()
                .thenCompose(_ -> requestVerification(MAX_VERIFICATION_RETRY_COUNT))
                .thenAccept(response -> {
                    checkNotCancelled();
                    if (!hasLeaderHistory(response)) {
                        throw new RaftException(
                                RaftException.Reason.NOT_LEADER,
                                leader + " has not verified an intact copy of group " + groupId);
                    }
                    hasSecondCopy = showsSecondCopy(response);
                });
    }

    /** A pause of the leader of one second fails the call, which can run for hours. */
    private CompletableFuture<ProbeResponse> requestVerification(int retryCount) {
        return PendingDiscard.requestVerification(context, groupId, leader)
                .exceptionallyComposeAsync(
                        failure -> retryCount > 0
                                        && !cancelled
                                        && RpcException.findPeerState(failure) == RpcException.PeerState.SILENT
                                ? requestVerification(retryCount - 1)
                                : CompletableFuture.failedFuture(failure),
                        PROBE_DELAY);
    }

    /** A later order or a forced recovery from this replica supersedes this one. */
    public void cancel() {
        cancelled = true;
    }

    /** Returns what the order waits for, in words for an operator, if that is another replica. */
    public Optional<String> findObstacle() {
        return isWaiting() && !cancelled
                ? Optional.of("it keeps its conflicting history until another replica has copied that of " + leader
                        + "; if either is lost, repeat `cluster force-recover`")
                : Optional.empty();
    }

    public boolean needsBackup() {
        return safeguard == DiscardSafeguard.KEEP_BACKUP && !hasSecondCopy;
    }

    /** A discard can wait for disk space long after the verification. Blocks. */
    public boolean isLeaderLost() {
        return !hasLeaderHistory(probeLeader().join());
    }

    private boolean isWaiting() {
        return safeguard == DiscardSafeguard.AWAIT_SECOND_COPY && !hasSecondCopy;
    }

    private CompletableFuture<Void> awaitSecondCopy() {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        pollLeader(ended);
        return ended.thenRun(this::checkNotCancelled);
    }

    private void pollLeader(CompletableFuture<Void> ended) {
        if (cancelled || !isWaiting()) {
            ended.complete(null);
            return;
        }
        var _ = probeLeader()
                .thenAccept(response -> hasSecondCopy = showsSecondCopy(response))
                .thenRunAsync(() -> pollLeader(ended), PROBE_DELAY);
    }

    private void checkNotCancelled() {
        if (cancelled) {
            throw new RaftException(
                    RaftException.Reason.NOT_LEADER, "a later request supersedes the discard of group " + groupId);
        }
    }

    /** The response is empty if the leader does not answer. */
    private CompletableFuture<ProbeResponse> probeLeader() {
        ProbeRequest request = ProbeRequest.newBuilder()
                .setGroupId(groupId)
                .setSender(context.address().toString())
                .build();
        return context.client()
                .call(leader, LibraryProtocol.PROBE, request, PROBE_TIMEOUT)
                .exceptionally(_ -> ProbeResponse.getDefaultInstance());
    }

    private boolean hasLeaderHistory(ProbeResponse response) {
        return response.getRunning() && Epochs.isSameEpoch(response.getTerm(), leaderTerm);
    }

    /** A replica becomes a voter only after it has caught up. */
    private boolean showsSecondCopy(ProbeResponse response) {
        String self = context.address().toString();
        return hasLeaderHistory(response)
                && response.getVotersList().stream()
                                .filter(voter -> !voter.equals(self))
                                .count()
                        > 1;
    }
}
