package org.mailrewind.raft.replication;

import com.alipay.sofa.jraft.core.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.disk.DiskPressure;
import org.mailrewind.raft.disk.DiskState;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.membership.FollowerState;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.membership.MembershipPlanner;
import org.mailrewind.raft.proto.HeartbeatRequest;
import org.mailrewind.raft.proto.HeartbeatResponse;
import org.mailrewind.raft.proto.IndexesByNode;
import org.mailrewind.raft.proto.WitnessedState;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of a replica's leadership: what its followers last answered, and the read barriers that wait for them.
 *
 * <p>Heartbeats are numbered in rounds. A barrier belongs to the first round that starts after it was requested. It
 * passes once a quorum has acknowledged that round or a later one, and the entries that were committed when the round
 * started have been applied (ReadIndex, section 6.4 of Ongaro's dissertation).
 */
public final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private static final class Round {
        final CompletableFuture<Void> confirmation = new CompletableFuture<>();
        final CompletableFuture<Void> barrier = new CompletableFuture<>();
        final long requestNanos = System.nanoTime();
        long number;
        long commitIndex;
        boolean hedged;
        boolean hasBarrier;

        CompletableFuture<Void> copyFuture(boolean isBarrier) {
            return (isBarrier ? barrier : confirmation).copy();
        }
    }

    private final NodeContext context;
    private final PatchedNodeImpl node;
    private final long term;
    private final LeaderProgress progress;
    private final Predicate<WitnessedState> stopsIfReverted;
    private final HeartbeatRequest.Group heartbeat;
    private final Map<NodeAddress, FollowerState> followers = new ConcurrentHashMap<>();
    private final Map<NodeAddress, Long> storedIndexes = new ConcurrentHashMap<>();
    private final Map<NodeAddress, Long> recordedTimesMs = new ConcurrentHashMap<>();
    private final Map<NodeAddress, IndexesByNode> unsentIndexes = new ConcurrentHashMap<>();
    private final Deque<Round> unconfirmedRounds = new ArrayDeque<>();
    private final Deque<Round> unappliedRounds = new ArrayDeque<>();

    /** Barriers ask only as many nearby followers as a quorum needs, and all of them once a round is late. */
    private final LatencyEstimate latency = new LatencyEstimate();

    private @Nullable Round nextRound;
    private long lastRoundNumber;
    private List<NodeAddress> fastestVoters = List.of();
    private boolean ended;
    private volatile DiskPressure quorumPressure = DiskPressure.NONE;
    private int transferTicks;

    public Leadership(NodeContext context, PatchedNodeImpl node, long term, Predicate<WitnessedState> stopsIfReverted) {
        this.stopsIfReverted = stopsIfReverted;
        this.context = context;
        this.node = node;
        this.term = term;
        this.progress = new LeaderProgress(node.getLastIndex(), context.getElectionTicks());
        this.heartbeat = HeartbeatRequest.Group.newBuilder()
                .setId(node.getGroupId())
                .setTerm(term)
                .build();
    }

    public long getTerm() {
        return term;
    }

    HeartbeatRequest.Group getHeartbeat(NodeAddress peer) {
        FollowerState follower = getFollower(peer);
        boolean behind = follower.lagEntries() != FollowerState.UNKNOWN.lagEntries()
                && (follower.lagEntries() > MembershipPlanner.MAX_PROMOTION_LAG_ENTRIES
                        || follower.lastLogIndex() + 1 < node.getLogManager().getFirstLogIndex());
        boolean catchingUp = behind || !node.getMembership().listAllVoters().contains(peer);
        boolean requiresEntries = requiresEntriesOn(peer);
        HeartbeatRequest.Group group = catchingUp || requiresEntries
                ? heartbeat.toBuilder()
                        .setCatchingUp(catchingUp)
                        .setRequiresEntries(requiresEntries)
                        .build()
                : heartbeat;
        IndexesByNode indexes = unsentIndexes.remove(peer);
        return indexes == null
                ? group
                : group.toBuilder().setStoredIndexes(indexes).build();
    }

    /** Merges what the replicas have reported into {@code known}, and sends the result with the next heartbeats. */
    public void distributeStoredIndexes(StoredIndexes known) {
        recordStoredIndex(context.address(), node.getLogManager().getStoredIndex());
        List<NodeAddress> members = node.getMembership().listReplicas();
        storedIndexes.keySet().retainAll(members);
        recordedTimesMs.put(context.address(), context.runtimeRecord().getRecordedTimeMs());
        known.mergeIndexes(members, storedIndexes, recordedTimesMs);
        excludeSelf(members).forEach(peer -> unsentIndexes.put(peer, known.getIndexes()));
    }

    private void recordStoredIndex(NodeAddress replica, long index) {
        if (index > 0) {
            storedIndexes.put(replica, index);
        }
    }

    /** Returns whether the log of {@code peer} is known to reach the latest configuration. */
    public boolean hasConfiguration(NodeAddress peer) {
        return getFollower(peer).lastLogIndex()
                >= node.getLogManager()
                        .getConfiguration(node.getLastIndex())
                        .getId()
                        .getIndex();
    }

    /**
     * A critical disk is asked only for what lets this leader start to serve, or gain a voter with space. A move ends only
     * when every member has the new configuration, so one that lacks few entries is asked for those too.
     */
    private boolean requiresEntriesOn(NodeAddress peer) {
        FollowerState follower = getFollower(peer);
        if (follower.diskLow()
                && follower.lagEntries() <= MembershipPlanner.MAX_PROMOTION_LAG_ENTRIES
                && !hasConfiguration(peer)) {
            return true;
        }
        if (!quorumPressure.exceeds(DiskPressure.LOW)) {
            return false;
        }
        Membership membership = node.getMembership();
        return membership.listAllVoters().contains(peer)
                && (getFollower(peer).disk().pressure() != DiskPressure.CRITICAL
                        || node.getLogManager().getTerm(node.getCommitIndex()) != term
                        || !membership.equals(node.getCommittedMembership()));
    }

    public List<NodeAddress> listFollowerAddresses() {
        return excludeSelf(node.getMembership().listReplicas());
    }

    private List<NodeAddress> excludeSelf(List<NodeAddress> nodes) {
        return nodes.stream().filter(peer -> !peer.equals(context.address())).toList();
    }

    public FollowerState getFollower(NodeAddress peer) {
        return followers.getOrDefault(peer, FollowerState.UNKNOWN);
    }

    /** Returns the last index that every follower is known to store. */
    public long getLowestFollowerIndex() {
        return followers.values().stream()
                .mapToLong(FollowerState::lastLogIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether the other voters could elect a leader and commit without this replica. */
    public boolean isReplaceable() {
        return node.getMembership()
                .hasQuorum(peer ->
                        !getFollower(peer).fenced() && getFollower(peer).silentTicks() <= context.getElectionTicks());
    }

    /** Returns the lowest pressure that enough responsive followers for a quorum stay within. */
    public DiskPressure getQuorumPressure() {
        return quorumPressure;
    }

    /** Returns the largest {@link DiskState#spareBytes} that the leader and a quorum have. */
    public long computeQuorumSpareBytes() {
        return Math.min(computeBestQuorumSpareBytes(), context.disk().getState().spareBytes());
    }

    /** Returns the largest {@link DiskState#spareBytes} that a responsive quorum has, with or without the leader. */
    public long computeBestQuorumSpareBytes() {
        Membership membership = node.getMembership();
        ToLongFunction<NodeAddress> getSpareBytes = voter -> (voter.equals(context.address())
                        ? context.disk().getState()
                        : getFollower(voter).disk())
                .spareBytes();
        return membership.listAllVoters().stream()
                .mapToLong(getSpareBytes)
                .filter(bytes ->
                        membership.hasQuorum(voter -> isResponsive(voter) && getSpareBytes.applyAsLong(voter) >= bytes))
                .max()
                .orElse(0);
    }

    private boolean isResponsive(NodeAddress peer) {
        return getFollower(peer).silentTicks() <= 2L * getTimeoutTicks(peer);
    }

    /** The leader counts as responsive, with {@link DiskState#UNKNOWN}. */
    private boolean hasResponsiveQuorum(Membership membership, Predicate<DiskState> condition) {
        return membership.hasQuorum(
                peer -> isResponsive(peer) && condition.test(getFollower(peer).disk()));
    }

    /**
     * Steps down when a quorum has been silent for two election timeouts, or a hand-over has lasted for one. It also does,
     * after running {@code onStall}, when followers that are a quorum by themselves receive no entries.
     */
    public void onTick(Runnable onStall) {
        List<NodeAddress> peers = listFollowerAddresses();
        followers.keySet().retainAll(peers);
        for (NodeAddress peer : peers) {
            followers.compute(peer, (_, known) -> (known == null ? FollowerState.UNKNOWN : known).advanceTick());
        }
        progress.onTick(node.getCommitIndex(), node.getFsmCaller().getLastAppliedIndex());
        Membership membership = node.getMembership();
        boolean connected = hasResponsiveQuorum(membership, _ -> true);
        quorumPressure = Arrays.stream(DiskPressure.values())
                .filter(limit ->
                        hasResponsiveQuorum(membership, disk -> !disk.pressure().exceeds(limit)))
                .findFirst()
                .orElse(DiskPressure.NONE);
        transferTicks = node.getNodeState() == State.STATE_TRANSFERRING ? transferTicks + 1 : 0;
        if (!connected) {
            peers.forEach(context.electionTimeouts()::recordSilentFollower);
            stepDown("a quorum is silent");
        } else if (transferTicks > context.getElectionTicks()) {
            stepDown("the hand-over timed out");
        } else if (membership.hasQuorum(this::isStarved)) {
            LOG.warn(
                    "{} gives up the leadership of group {}: its heartbeats reach {}, but its entries do not; check the network's MTU",
                    context.address(),
                    node.getGroupId(),
                    peers.stream().filter(this::isStarved).toList());
            onStall.run();
            stepDown("its entries reach no quorum");
        }
    }

    private void stepDown(String reason) {
        Workers.runBlocking(() -> node.stepDownTo(term, reason));
    }

    private int getTimeoutTicks(NodeAddress peer) {
        return context.electionTimeouts().getTimeoutTicks(peer);
    }

    /** A follower that needs a checkpoint receives no entry during its download. */
    private boolean isStarved(NodeAddress peer) {
        FollowerState follower = getFollower(peer);
        return progress.isStarved(follower, getTimeoutTicks(peer))
                && follower.lastLogIndex() + 1 >= node.getLogManager().getFirstLogIndex();
    }

    /** Returns whether {@code peer} has long lacked entries without receiving one. */
    public boolean isStalled(NodeAddress peer) {
        return progress.isStalled(getFollower(peer), getTimeoutTicks(peer));
    }

    /** Returns whether this leader has committed nothing, although followers that are a quorum have answered it. */
    public boolean hasFailedToCommit() {
        return progress.hasFailedToCommit()
                && node.getMembership().hasQuorum(peer -> !getFollower(peer).fenced());
    }

    /** Returns whether {@code peer} could serve soon after an election. */
    public boolean hasAppliedLog(NodeAddress peer) {
        return peer.equals(context.address()) || progress.hasAppliedLog(getFollower(peer));
    }

    /** Returns whether this leader has long applied none of its committed entries. */
    public boolean isApplyStalled() {
        return progress.isApplyStalled(context.getElectionTicks());
    }

    public CompletableFuture<Void> requestBarrier() {
        return joinRound(true);
    }

    /** Completes once a quorum has acknowledged the round, whatever has been applied. */
    public CompletableFuture<Void> requestConfirmation() {
        return joinRound(false);
    }

    private CompletableFuture<Void> joinRound(boolean isBarrier) {
        Round round;
        List<NodeAddress> targets;
        synchronized (this) {
            if (ended) {
                return CompletableFuture.failedFuture(createEndedException());
            }
            Round oldest = unconfirmedRounds.isEmpty() ? nextRound : unconfirmedRounds.getFirst();
            boolean slow = oldest != null && System.nanoTime() - oldest.requestNanos > latency.getHedgeDelayNanos();
            if (nextRound != null && (nextRound.hedged || !slow)) {
                nextRound.hasBarrier |= isBarrier;
                return nextRound.copyFuture(isBarrier);
            }
            round = nextRound != null ? nextRound : new Round();
            round.hedged =
                    slow || fastestVoters.isEmpty() || !context.heartbeats().isNearby(fastestVoters.getFirst());
            round.hasBarrier |= isBarrier;
            nextRound = round;
            targets = round.hedged ? excludeSelf(node.getMembership().listAllVoters()) : fastestVoters;
        }
        if (targets.isEmpty()) {
            startRound();
            confirmRounds();
        }
        for (NodeAddress peer : targets) {
            context.heartbeats().requestConfirmation(peer, this);
        }
        return round.copyFuture(isBarrier);
    }

    /** Returns the round number of a heartbeat that is about to be sent. */
    synchronized long startRound() {
        if (nextRound != null) {
            nextRound.number = ++lastRoundNumber;
            nextRound.commitIndex = node.getCommitIndex();
            unconfirmedRounds.add(nextRound);
            nextRound = null;
        }
        return lastRoundNumber;
    }

    void onResponse(NodeAddress peer, long round, HeartbeatResponse.Group response, HeartbeatResponse nodeState) {
        if (response.getTerm() > term && node.getTerm() == term) {
            stepDown(peer + " has seen a later term");
        } else if (response.getAcknowledged() && !stopsIfReverted.test(response.getLeaderState())) {
            if (!response.getFenced()) {
                recordStoredIndex(peer, response.getStoredIndex());
                recordedTimesMs.put(peer, nodeState.getRecordedTimeMs());
            }
            long lagEntries = Math.max(0, node.getLastIndex() - response.getLastLogIndex());
            followers.compute(peer, (_, old) -> {
                long acknowledgedRound = old == null ? round : Math.max(round, old.acknowledgedRound());
                return new FollowerState(
                        acknowledgedRound,
                        0,
                        old == null || old.lastLogIndex() != response.getLastLogIndex() ? 0 : old.stalledTicks(),
                        response.getLastLogIndex(),
                        lagEntries,
                        response.getUnappliedEntries(),
                        response.getFenced(),
                        DiskState.readFrom(nodeState),
                        nodeState.getApplyBacklog());
            });
            confirmRounds();
        }
    }

    private void confirmRounds() {
        List<Round> confirmed = new ArrayList<>();
        synchronized (this) {
            if (unconfirmedRounds.isEmpty() || node.getTerm() != term) {
                return;
            }
            Membership membership = node.getMembership();
            long confirmedNumber = 0;
            for (Round round; (round = unconfirmedRounds.peekFirst()) != null; ) {
                long number = round.number;
                if (!membership.hasQuorum(peer -> hasAcknowledged(peer, number))) {
                    break;
                }
                latency.record(System.nanoTime() - round.requestNanos);
                unconfirmedRounds.removeFirst();
                // The others would accumulate while the state machine waits for disk space.
                if (round.hasBarrier) {
                    unappliedRounds.add(round);
                }
                confirmed.add(round);
                // If a periodic heartbeat confirmed the round, the voters that it asked may be unreachable.
                if (round.hedged || !fastestVoters.stream().allMatch(peer -> hasAcknowledged(peer, number))) {
                    confirmedNumber = number;
                }
            }
            if (confirmedNumber > 0) {
                long number = confirmedNumber;
                fastestVoters = excludeSelf(membership.listAllVoters()).stream()
                        .filter(peer -> hasAcknowledged(peer, number))
                        .toList();
            }
        }
        confirmed.forEach(round -> round.confirmation.complete(null));
        releaseAppliedRounds();
    }

    private boolean hasAcknowledged(NodeAddress peer, long round) {
        return peer.equals(context.address()) || getFollower(peer).acknowledgedRound() >= round;
    }

    /** Called whenever the applied index advances. */
    public void releaseAppliedRounds() {
        for (Round round; (round = pollAppliedRound()) != null; ) {
            round.barrier.complete(null);
        }
    }

    private synchronized @Nullable Round pollAppliedRound() {
        Round round = unappliedRounds.peekFirst();
        return round != null && round.commitIndex <= node.getFsmCaller().getLastAppliedIndex()
                ? unappliedRounds.removeFirst()
                : null;
    }

    /** Fails all waiting and future barriers. */
    public void end() {
        List<Round> failed = new ArrayList<>();
        synchronized (this) {
            ended = true;
            startRound();
            failed.addAll(unappliedRounds);
            failed.addAll(unconfirmedRounds);
            unappliedRounds.clear();
            unconfirmedRounds.clear();
        }
        Workers.runBlocking(() -> failed.forEach(round -> {
            round.confirmation.completeExceptionally(createEndedException());
            round.barrier.completeExceptionally(createEndedException());
        }));
    }

    private RaftException createEndedException() {
        return new RaftException(
                RaftException.Reason.NOT_LEADER,
                context.address() + " no longer leads group " + node.getGroupId() + " in term " + term);
    }
}
