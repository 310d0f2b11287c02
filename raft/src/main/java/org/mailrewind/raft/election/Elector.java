package org.mailrewind.raft.election;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.RecoveryFence;
import org.mailrewind.raft.fence.ReplicaReport;
import org.mailrewind.raft.fence.WitnessedCommits;
import org.mailrewind.raft.integrity.Continuity;
import org.mailrewind.raft.integrity.HistoryGuard;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.proto.IndexesByNode;
import org.mailrewind.raft.proto.ProbeRequest;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.proto.WitnessedState;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException;

/**
 * Decides when a replica campaigns and whom it may support: failure detection, the pre-vote and the {@link
 * RecoveryFence}. One message, the probe, serves all three. No method blocks.
 */
public final class Elector {
    /** Keeps the connections to the voters open, so that their end is noticed and an election needs no handshake. */
    private static final int KEEPALIVE_PROBING_TICKS = 100;

    /** The voters notice a leader's loss at slightly different times, so at first a refused pre-vote is soon repeated. */
    private static final int RAPID_PROBING_TICKS = 3;

    private static final long RAPID_PROBING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int GRANT_LIFETIME_TICKS = 3;
    private static final int TICKS_PER_RANK = 2;
    /** A first election loads classes and opens connections. */
    private static final int TICKS_PER_RANK_AT_START = 5;

    /** A replica with more unapplied entries, as after a restart, would take seconds to serve as the leader. */
    private static final long MAX_PREFERRED_UNAPPLIED_ENTRIES = 1000;

    private static final int MAX_BACKOFF_FACTOR = 8;
    /** After 5 s without a leader, a replica probes once a second, or when a peer probes it. */
    private static final int EAGER_PROBING_TICKS = 50;

    private static final int SLOW_PROBING_TICKS = 10;
    private static final int MAX_CONTACT_COUNT = 16;
    public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private static final int STALL_CAMPAIGN_DELAY_TIMEOUTS = 6;
    private static final int STALL_HAND_OVER_DELAY_TICKS = 150;

    /** The fields of a {@link ReplicaReport} that the library does not know. */
    public record StorageState(
            boolean incomplete,
            LogPosition discardedEntry,
            LogPosition committedEntry,
            boolean startedEmpty,
            IndexesByNode storedIndexes) {}

    private final NodeContext context;
    private final PatchedNodeImpl node;
    private final BooleanSupplier storageAllowsCampaign;
    private final Supplier<StorageState> storageState;
    private final HistoryGuard historyGuard;
    private final Continuity continuity;
    /** Retires this elector if a peer has seen a later state of its replica. */
    private final Consumer<WitnessedState> revertCheck;

    private final LeaderDetector detector;
    /** Peers that addressed this group; an empty or outdated replica learns the voters from them. */
    private final Set<NodeAddress> contacts = new LinkedHashSet<>();

    private final Set<NodeAddress> probesInFlight = new HashSet<>();
    private final Map<NodeAddress, Long> grantTicks = new HashMap<>();

    /** The voters that campaign before this replica, less those whose log has turned out to be behind its own. */
    private final Set<NodeAddress> precedingVoters = new HashSet<>();

    private volatile RecoveryFence fence;
    /** The witnessed entry as of the last moment without a leader. */
    private volatile LogPosition leaderlessCommit = LogPosition.EMPTY;

    private volatile boolean retired;
    private long tick;
    private long rapidProbingEndTick;
    private long lastActivityTick;
    private long earliestCampaignTick;
    private long earliestHandOverTick;
    private long rankDeadlineTick;
    /** Until then an election is under way, and supporting another candidate would only depose its winner. */
    private long earliestGrantTick;

    private long highestTerm;
    private boolean termsSkipped;
    private int failedCampaignCount;
    /** Limits {@link #yieldToCandidate} to once per campaign, because the candidate may be unable to win. */
    private boolean hasYielded;

    public Elector(
            NodeContext context,
            PatchedNodeImpl node,
            BooleanSupplier storageAllowsCampaign,
            Supplier<StorageState> storageState,
            HistoryGuard historyGuard,
            Continuity continuity,
            Consumer<WitnessedState> revertCheck) {
        this.revertCheck = revertCheck;
        this.continuity = continuity;
        this.historyGuard = historyGuard;
        this.detector =
                new LeaderDetector(context.electionTimeouts(), System::nanoTime, this::runAfter, this::onLeaderLoss);
        this.storageState = storageState;
        this.context = context;
        this.node = node;
        this.storageAllowsCampaign = storageAllowsCampaign;
        this.fence = RecoveryFence.raise(context.address(), continuity.isContinuous());
    }

    public RecoveryFence getFence() {
        return fence;
    }

    /** Returns the other node whose heartbeats are arriving. */
    @Nullable
    public NodeAddress getRemoteLeader() {
        return detector.getLeader();
    }

    public synchronized long getHighestTerm() {
        return Math.max(
                Math.max(highestTerm, fence.getTermFloor()),
                Math.max(node.getTerm(), node.getLastEntry().term()));
    }

    /** See {@link HistoryGuard#admitTerm}. */
    public boolean admitTerm(long term, boolean senderLeads) {
        return term == node.getTerm() || historyGuard.admitTerm(getHighestTerm(), fence.lifted(), term, senderLeads);
    }

    public List<NodeAddress> listAwaitedVoters() {
        return fence.listAwaitedVoters(createOwnReport());
    }

    /** See {@link ReplicaReport#holdsAllCommittedEntries}. */
    public boolean holdsAllCommittedEntries() {
        return createOwnReport().holdsAllCommittedEntries(context.address());
    }

    /** See {@link RaftGroup#isIncomplete}. */
    public boolean isIncomplete() {
        ReplicaReport own = createOwnReport();
        return own.incomplete()
                || fence.isProvenRestored(context.address(), own)
                || (fence.listAwaitedVoters(own).isEmpty()
                        && findWitnessObstacle(own).isPresent());
    }

    private Optional<String> findWitnessObstacle(ReplicaReport own) {
        return WitnessedCommits.findObstacle(findWitnessedEntry(own.lastEntry()), fence, own);
    }

    /** No log of this epoch reaches the result if the disk may be a copy from before a witnessed forced recovery. */
    private LogPosition findWitnessedEntry(LogPosition lastEntry) {
        RecoveryFence current = fence;
        return !current.lifted() && !current.continuous() && hasWitnessedLaterRecovery(lastEntry)
                ? new LogPosition(Epochs.getLastTerm(Math.max(node.getTerm(), lastEntry.term())), lastEntry.index())
                : context.witnessedCommits().getEntry(node.getGroupId(), lastEntry);
    }

    private boolean hasWitnessedLaterRecovery(LogPosition lastEntry) {
        return lastEntry.index() > 0
                && getRemoteLeader() == null
                && context.witnessedCommits()
                        .hasLaterRecovery(node.getGroupId(), Math.max(node.getTerm(), lastEntry.term()));
    }

    /**
     * Returns the index of an entry of {@code term} that was committed before this replica last found a leader, or 0. A leader of
     * that term with a lower commit index has been deposed, or has resumed from a memory snapshot.
     */
    public long getWitnessedCommitIndex(long term) {
        LogPosition entry = getRemoteLeader() == null
                ? context.witnessedCommits().getEntry(node.getGroupId(), node.getLastEntry())
                : leaderlessCommit;
        return entry.term() == term ? entry.index() : 0;
    }

    /** Returns why the fence stays although no voter is missing, in words for an operator. */
    public Optional<String> findFenceObstacle() {
        RecoveryFence current = fence;
        if (current.lifted()) {
            return Optional.empty();
        }
        ReplicaReport own = createOwnReport();
        List<NodeAddress> awaited = current.listAwaitedVoters(own);
        if (!awaited.isEmpty()) {
            return current.findNewestVoters(own).equals(List.of(context.address()))
                    ? Optional.of("it was the only voter, and cannot tell whether its disk is current until " + awaited
                            + " answer; start them, or run `cluster resume` if this disk was not restored from a copy")
                    : Optional.empty();
        }
        if (current.findNewestVoters(own).isEmpty()
                && !own.hosts().isEmpty()
                && own.hosts().stream()
                        .allMatch(host -> host.equals(context.address())
                                || current.reports().containsKey(host))) {
            return Optional.of(
                    "no host of the group has its data; restore one of their disks, or see `cluster force-recover`");
        }
        List<NodeAddress> emptied = current.listEmptiedQuorum(own);
        if (!emptied.isEmpty() && current.floors() == null) {
            return Optional.of(describeEmptiedVoters(emptied));
        }
        return findWitnessObstacle(own);
    }

    private static String describeEmptiedVoters(List<NodeAddress> voters) {
        return "the voters " + voters + " have all lost their data or were restored from copies, and"
                + " may have held acknowledged writes that no other replica has; put one of their original disks"
                + " back, run `disk mark-moved` if they were only moved, or see `cluster force-recover`";
    }

    /** Stops campaigning for good, because the replica is about to stop. */
    public void retire() {
        retired = true;
    }

    public synchronized void adoptFence(RecoveryFence earlierFence) {
        fence = earlierFence;
    }

    public synchronized void overrideFence() {
        fence = fence.override();
        detector.clearLeader();
    }

    /** See {@link RaftGroup#resumeFromMajority}. */
    public synchronized Optional<String> resumeFromMajority() {
        ReplicaReport own = createOwnReport();
        // A sole voter lifts its fence without an answer, even if it knows of a loss.
        if (fence.lifted() ? own.incomplete() && own.voters().size() == 1 : !fence.isInIntactMajority(own)) {
            return Optional.of(
                    own.isIntact() && !isIncomplete()
                            ? "it is in no intact majority: the voters are " + fence.findNewestVoters(own)
                                    + ", and the intact ones that answer are " + fence.listIntactVoters(own)
                            : "it is empty, has lost data or was restored from a copy");
        }
        if (findWitnessObstacle(own).isPresent()) {
            return findWitnessObstacle(own);
        }
        replaceFence(fence.acceptMajority(own));
        if (!termsSkipped && getRemoteLeader() == null) {
            termsSkipped = true;
            highestTerm = getHighestTerm() + Epochs.SKIPPED_TERMS_AT_RESUME;
        }
        lastActivityTick = tick;
        return Optional.empty();
    }

    public boolean mayCampaign(long term) {
        // When the library asks, it has already entered the term in memory.
        return !retired && refreshFence(term - 1).allowsCampaign(term) && storageAllowsCampaign.getAsBoolean();
    }

    private synchronized RecoveryFence refreshFence(long ownTerm) {
        if (!fence.lifted()) {
            replaceFence(fence.withOwnState(createOwnReport(() -> ownTerm)));
        }
        return fence;
    }

    private void replaceFence(RecoveryFence next) {
        if (next.lifted() && !fence.lifted()) {
            deferCampaignByRank(null, TICKS_PER_RANK_AT_START);
        }
        fence = next;
    }

    private ReplicaReport createOwnReport() {
        return createOwnReport(node::getTerm);
    }

    /** The loss is read before the log, and the log before the configuration, so that each is at least as recent. */
    private ReplicaReport createOwnReport(LongSupplier term) {
        StorageState storage = storageState.get();
        LogPosition lastEntry = node.getLastEntry();
        Membership membership = node.getMembership();
        Set<NodeAddress> hosts = new LinkedHashSet<>(context.hostsByGroup().getOrDefault(node.getGroupId(), List.of()));
        if (membership.listAllVoters().equals(List.of(context.address()))) {
            hosts.addAll(membership.learners());
        }
        // A sole voter can commit entries of which this replica has not heard.
        boolean mayHaveSoleVoter = membership.isJoint()
                && Math.min(membership.voters().size(), membership.oldVoters().size()) == 1;
        return new ReplicaReport(
                term.getAsLong(),
                lastEntry,
                membership.listAllVoters(),
                storage.incomplete(),
                storage.discardedEntry(),
                storage.committedEntry().max(findWitnessedEntry(lastEntry)),
                storage.startedEmpty(),
                List.copyOf(hosts),
                fence.lifted() && !mayHaveSoleVoter,
                StoredIndexes.parseIndexes(storage.storedIndexes()));
    }

    public synchronized void onTick() {
        tick++;
        if (node.getLeaderTerm() != 0) {
            // Only a leader that has resumed from a memory snapshot lacks a committed entry of its own term.
            LogPosition witnessed = context.witnessedCommits().getEntry(node.getGroupId(), node.getLastEntry());
            if (witnessed.term() == node.getLeaderTerm()
                    && witnessed.index() > node.getLastEntry().index()) {
                revertCheck.accept(WitnessedState.newBuilder()
                        .setTerm(witnessed.term())
                        .setStoredIndex(witnessed.index())
                        .build());
            }
            recordLeaderContact(null, node.getTerm());
            deferCampaign(context.getElectionTicks() / 2);
            return;
        }
        refreshFence(node.getTerm());
        detector.onTick();
        boolean due = tick - lastActivityTick < EAGER_PROBING_TICKS || tick % SLOW_PROBING_TICKS == 0;
        if (due
                && (fence.floors() == null
                        || detector.isHeartbeatLate()
                        || isCampaignDue()
                        || tick % KEEPALIVE_PROBING_TICKS == 0)) {
            probePeers();
        }
        campaignIfSupported();
    }

    /** Runs {@code task} under this object's lock, unless the replica has retired by then. */
    private void runAfter(long delayNanos, Runnable task) {
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Workers::runBlocking)
                .execute(() -> {
                    synchronized (this) {
                        if (!retired) {
                            task.run();
                        }
                    }
                });
    }

    /** A leader whose process has died refuses the probe's new connection. */
    public synchronized void onDisconnect(NodeAddress peer) {
        if (peer.equals(getRemoteLeader())) {
            probe(peer, node.getLastEntry());
        }
    }

    private void recordLeaderContact(@Nullable NodeAddress remoteLeader, long term) {
        if (getRemoteLeader() == null) {
            leaderlessCommit = context.witnessedCommits().getEntry(node.getGroupId(), node.getLastEntry());
        }
        detector.onHeartbeat(remoteLeader);
        if (fence.lifted() && !retired) {
            context.witnessedCommits().clearEntries(node.getGroupId(), term);
        }
        lastActivityTick = tick;
        failedCampaignCount = 0;
        hasYielded = false;
        termsSkipped = false;
        earliestGrantTick = 0;
        grantTicks.clear();
    }

    private void onLeaderLoss(NodeAddress lostLeader) {
        deferCampaignByRank(lostLeader, TICKS_PER_RANK);
        rapidProbingEndTick = tick + RAPID_PROBING_TICKS;
        probePeers();
    }

    /**
     * Voters campaign in the order of the configuration, which avoids split votes and spreads the leaders. Those that
     * are still applying their log go last.
     */
    private void deferCampaignByRank(@Nullable NodeAddress lostLeader, int ticksPerRank) {
        List<NodeAddress> candidates = new ArrayList<>(node.getMembership().listAllVoters());
        candidates.remove(lostLeader);
        int rank = Math.max(0, candidates.indexOf(context.address()));
        boolean applying = lostLeader != null && node.countUnappliedEntries() > MAX_PREFERRED_UNAPPLIED_ENTRIES;
        rankDeadlineTick = tick + (long) (applying ? candidates.size() + rank : rank) * ticksPerRank;
        precedingVoters.clear();
        precedingVoters.addAll(applying ? candidates : candidates.subList(0, rank));
        precedingVoters.remove(context.address());
    }

    private void deferCampaign(int ticks) {
        earliestCampaignTick = Math.max(earliestCampaignTick, tick + ticks);
    }

    private void probePeers() {
        ReplicaReport own = createOwnReport();
        Set<NodeAddress> peers = new LinkedHashSet<>(own.voters());
        peers.addAll(fence.findNewestVoters(own));
        if (!fence.lifted()) {
            peers.addAll(contacts);
            peers.addAll(own.hosts());
            peers.addAll(fence.listAwaitedVoters(own));
            peers.addAll(fence.reports().keySet());
        }
        Optional.ofNullable(getRemoteLeader()).ifPresent(peers::add);
        peers.forEach(peer -> probe(peer, own.lastEntry()));
    }

    private void probe(NodeAddress peer, LogPosition lastEntry) {
        if (peer.equals(context.address()) || !probesInFlight.add(peer)) {
            return;
        }
        boolean isDue = isCampaignDue();
        ProbeRequest request = createProbeRequest(context.address(), node.getGroupId(), lastEntry)
                .setReceiverState(StoredIndexes.findWitnessedState(
                        storageState.get().storedIndexes(), peer.toString(), node.getTerm()))
                .setLeaderless(getRemoteLeader() == null)
                .setReadyToCampaign(isDue && fence.lifted() && !retired && storageAllowsCampaign.getAsBoolean())
                .setHoldsAllCommittedEntries(holdsAllCommittedEntries())
                .build();
        long sendNanos = System.nanoTime();
        context.client()
                .call(peer, LibraryProtocol.PROBE, request, PROBE_TIMEOUT)
                .whenCompleteAsync(
                        (response, failure) -> onProbeResult(peer, sendNanos, isDue, response, failure),
                        Workers::runBlocking);
    }

    public static ProbeRequest.Builder createProbeRequest(NodeAddress sender, String groupId, LogPosition lastEntry) {
        return ProbeRequest.newBuilder()
                .setGroupId(groupId)
                .setSender(sender.toString())
                .setLastLogTerm(lastEntry.term())
                .setLastLogIndex(lastEntry.index());
    }

    /** @param wasCampaignDue a grant counts only for a probe that has announced the campaign, so that one of two candidates yields */
    private synchronized void onProbeResult(
            NodeAddress peer,
            long sendNanos,
            boolean wasCampaignDue,
            @Nullable ProbeResponse response,
            @Nullable Throwable failure) {
        probesInFlight.remove(peer);
        if (!node.getNodeState().isActive()) {
            return;
        }
        if (response != null) {
            detector.onProbeResponse(peer, sendNanos, response.getLeader());
        } else {
            detector.onProbeFailure(peer, sendNanos, RpcException.findPeerState(failure));
        }
        grantTicks.remove(peer);
        if (response != null && (response.getRunning() || response.getAwaitsProof()) && admitResponse(peer, response)) {
            revertCheck.accept(StoredIndexes.findWitnessedState(
                    response.getStoredIndexes(), context.address().toString(), response.getTerm()));
            highestTerm = Math.max(highestTerm, response.getTerm());
            ReplicaReport report = parseReport(response);
            if (!fence.lifted() && continuity.revokeIfContradicted(context.address(), response)) {
                fence = fence.withoutContinuity();
            }
            replaceFence(fence.withReport(peer, report, createOwnReport()));
            if (!fence.lifted() && listAwaitedVoters().isEmpty() && continuity.confirmAfterLongStop()) {
                replaceFence(fence.withContinuity().withOwnState(createOwnReport()));
            }
            if (!report.lastEntry().isAtLeast(node.getLastEntry())) {
                // Typically the deferred follower, which would not get this replica's vote.
                precedingVoters.remove(peer);
            }
            if (response.getWouldVote()) {
                if (wasCampaignDue) {
                    grantTicks.put(peer, tick);
                } else if (isCampaignDue()) {
                    probe(peer, node.getLastEntry());
                }
            } else if (getRemoteLeader() == null && tick < rapidProbingEndTick) {
                runAfter(RAPID_PROBING_DELAY_NANOS, () -> probe(peer, node.getLastEntry()));
            }
        }
        campaignIfSupported();
    }

    public static ReplicaReport parseReport(ProbeResponse response) {
        return new ReplicaReport(
                response.getTerm(),
                new LogPosition(response.getLastLogTerm(), response.getLastLogIndex()),
                response.getVotersList().stream().map(NodeAddress::parse).toList(),
                response.getIncomplete(),
                new LogPosition(response.getDiscardedTerm(), response.getDiscardedIndex()),
                new LogPosition(response.getCommittedTerm(), response.getCommittedIndex()),
                response.getStartedEmpty(),
                response.getHostsList().stream().map(NodeAddress::parse).toList(),
                response.getUnfenced(),
                StoredIndexes.parseIndexes(response.getStoredIndexes()));
    }

    /** Returns whether {@code response} describes this replica's history. */
    private boolean admitResponse(NodeAddress peer, ProbeResponse response) {
        String ownId = context.getInstallationId();
        if (!ownId.isEmpty()
                && !response.getInstallationId().isEmpty()
                && !ownId.equals(response.getInstallationId())) {
            return false;
        }
        if (admitTerm(response.getTerm(), response.getLeader())) {
            return fence.lifted()
                    || response.getFirstIndexesByTermMap().entrySet().stream()
                            .allMatch(start -> historyGuard.admitEntry(
                                    new LogPosition(start.getKey(), start.getValue()), () -> true));
        }
        if (Epochs.countRecoveries(response.getTerm()) < Epochs.countRecoveries(getHighestTerm())) {
            // The peer has answered, and holds nothing of this history.
            List<NodeAddress> hosts =
                    response.getHostsList().stream().map(NodeAddress::parse).toList();
            ReplicaReport report = new ReplicaReport(
                    0, LogPosition.EMPTY, List.of(), true, LogPosition.EMPTY, LogPosition.EMPTY, true, hosts);
            replaceFence(fence.withReport(peer, report, createOwnReport()));
        }
        return false;
    }

    /** Returns whether no leader, rank or backoff defers this replica's campaign. */
    public synchronized boolean isCampaignDue() {
        boolean outranked = tick < rankDeadlineTick && !precedingVoters.isEmpty();
        return getRemoteLeader() == null && !outranked && tick >= earliestCampaignTick && node.getLeaderTerm() == 0;
    }

    /**
     * Defers this replica's campaign for a ready {@code candidate} that could get its vote. On a busy node the vote request can
     * take longer than a rank's delay, and a second campaign would split the vote (journal/bugs/zone-stall.md).
     */
    private void yieldToCandidate(NodeAddress candidate) {
        List<NodeAddress> voters = node.getMembership().listAllVoters();
        boolean precedesCandidate = isCampaignDue() && voters.indexOf(context.address()) < voters.indexOf(candidate);
        if (!hasYielded && !precedesCandidate && getRemoteLeader() == null) {
            hasYielded = true;
            deferCampaign(context.getElectionTicks());
        }
    }

    private void campaignIfSupported() {
        if (!isCampaignDue()) {
            return;
        }
        Membership membership = node.getMembership();
        long term = getHighestTerm();
        if (membership.listAllVoters().contains(context.address())
                && membership.hasQuorum(this::hasGranted)
                && (membership.listAllVoters().size() == 1
                        || context.witnessedCommits().allowsCandidate(node.getGroupId(), node.getLastEntry()))
                && mayCampaign(term + 1)) {
            // The backoff grows so that an election can finish even when syncing a vote is slow.
            int backoffTicks = context.getElectionTicks() / 2 * Math.min(++failedCampaignCount, MAX_BACKOFF_FACTOR);
            deferCampaign(backoffTicks + ThreadLocalRandom.current().nextInt(backoffTicks + 1));
            earliestGrantTick = tick + context.getElectionTicks() / 2;
            grantTicks.clear();
            hasYielded = false;
            context.registry().counter("mailrewind.raft.campaigns").increment();
            Workers.runBlocking(() -> node.campaignAfter(term));
        }
    }

    private boolean hasGranted(NodeAddress voter) {
        Long grantTick = grantTicks.get(voter);
        return voter.equals(context.address()) || (grantTick != null && tick - grantTick <= GRANT_LIFETIME_TICKS);
    }

    private void addContact(NodeAddress peer) {
        if (fence.floors() == null && !fence.reports().containsKey(peer)) {
            if (contacts.size() >= MAX_CONTACT_COUNT) {
                contacts.clear();
            }
            if (contacts.add(peer)) {
                probePeers();
            }
        }
    }

    public synchronized ProbeResponse onProbe(ProbeRequest request) {
        NodeAddress sender = NodeAddress.parse(request.getSender());
        addContact(sender);
        if (!fence.lifted() && !fence.reports().containsKey(sender)) {
            probe(sender, node.getLastEntry());
        }
        boolean isFromVoter = node.getMembership().listAllVoters().contains(sender);
        if (isFromVoter && request.getLeaderless()) {
            detector.onLeaderlessVoter();
        }
        if (isFromVoter && tick - lastActivityTick > 2 * EAGER_PROBING_TICKS) {
            lastActivityTick = tick;
        }
        ReplicaReport own = createOwnReport();
        LogPosition candidateEntry = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
        if (isFromVoter && request.getReadyToCampaign() && candidateEntry.isAtLeast(own.lastEntry())) {
            yieldToCandidate(sender);
        }
        boolean leading = node.getLeaderTerm() != 0;
        return ProbeResponse.newBuilder()
                .setRunning(true)
                .setTerm(Math.max(own.term(), fence.getTermFloor()))
                .setLastLogTerm(own.lastEntry().term())
                .setLastLogIndex(own.lastEntry().index())
                .addAllVoters(own.voters().stream().map(NodeAddress::toString).toList())
                .setIncomplete(own.incomplete())
                .setDiscardedTerm(own.discardedEntry().term())
                .setDiscardedIndex(own.discardedEntry().index())
                .setCommittedTerm(own.committedEntry().term())
                .setCommittedIndex(own.committedEntry().index())
                .setStartedEmpty(own.startedEmpty())
                .addAllHosts(own.hosts().stream().map(NodeAddress::toString).toList())
                .putAllFirstIndexesByTerm(
                        leading
                                ? historyGuard.commits().listTermStarts().stream()
                                        .collect(Collectors.toMap(LogPosition::term, LogPosition::index))
                                : Map.of())
                .setInstallationId(context.getInstallationId())
                .setUnfenced(own.unfenced())
                .setStoredIndexes(storageState.get().storedIndexes())
                .setTimeMs(System.currentTimeMillis())
                .setLeader(leading)
                .setWouldVote(!leading
                        && getRemoteLeader() == null
                        && tick >= earliestGrantTick
                        && candidateEntry.isAtLeast(own.lastEntry())
                        && context.witnessedCommits().allowsCandidate(node.getGroupId(), candidateEntry)
                        && fence.allowsVote(Long.MAX_VALUE, candidateEntry))
                .build();
    }

    /** Returns whether this replica supports {@code sender} as the leader of {@code term}. */
    public synchronized boolean onHeartbeat(NodeAddress sender, long term) {
        if (term < node.getTerm()) {
            return false;
        }
        boolean leaderChanged = !sender.equals(getRemoteLeader());
        recordLeaderContact(sender, term);
        if (leaderChanged) {
            // Opens the connections, as for KEEPALIVE_PROBING_TICKS.
            probePeers();
        }
        addContact(sender);
        return fence.allowsAcknowledgement(term);
    }

    /** Returns whether the library may decide on the vote. If so, the candidate gets time to finish its election. */
    public synchronized boolean onVoteRequest(RequestVoteRequest request) {
        LogPosition candidateEntry = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
        if (!admitTerm(request.getTerm(), false)
                || !refreshFence(node.getTerm()).allowsVote(request.getTerm(), candidateEntry)) {
            return false;
        }
        if (request.getTerm() > node.getTerm()) {
            detector.clearLeader();
            if (candidateEntry.isAtLeast(node.getLastEntry())) {
                deferCampaign(context.getElectionTicks());
                earliestGrantTick = tick + context.getElectionTicks();
            }
        }
        return true;
    }

    /** Lets the other voters go first, because this replica's entries have not reached them while it led. */
    public synchronized void onStalledLeadership() {
        deferCampaign(STALL_CAMPAIGN_DELAY_TIMEOUTS * context.getElectionTicks());
        earliestHandOverTick = tick + STALL_HAND_OVER_DELAY_TICKS;
    }

    /** Completes with the reason why a hand-over to this replica would interrupt the group's service, if it would. */
    public synchronized CompletableFuture<Optional<String>> findHandOverObstacle() {
        if (tick < earliestHandOverTick) {
            return CompletableFuture.completedFuture(Optional.of("its entries have recently failed to replicate"));
        }
        return mayCampaign(node.getTerm() + 1)
                ? QuorumProbe.findObstacle(context, node, PROBE_TIMEOUT)
                : CompletableFuture.completedFuture(Optional.of("it is fenced or stopping"));
    }

    /** Returns whether this replica accepts the leadership that the leader of {@code term} hands over. */
    public synchronized boolean onHandOver(long term) {
        deferCampaign(context.getElectionTicks());
        return admitTerm(term, true) && mayCampaign(term + 1);
    }
}
