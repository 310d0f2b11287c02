package org.mailrewind.raft.node;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftException.Reason;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.checkpoint.CheckpointDownload;
import org.mailrewind.raft.checkpoint.CheckpointScheduler;
import org.mailrewind.raft.checkpoint.CheckpointVerifier;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.concurrent.GroupExecutor;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.disk.DiskFullRetrier;
import org.mailrewind.raft.disk.DiskPressure;
import org.mailrewind.raft.disk.SyncMonitor;
import org.mailrewind.raft.election.Elector;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.integrity.Continuity;
import org.mailrewind.raft.integrity.HistoryGuard;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.integrity.StoredIndexes;
import org.mailrewind.raft.jraft.LibraryOptions;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.jraft.PatchedNodeImpl;
import org.mailrewind.raft.jraft.StoredEntries;
import org.mailrewind.raft.jraft.WalLogManager;
import org.mailrewind.raft.jraft.WalVoteStorage;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.proto.VerifyCheckpointRequest;
import org.mailrewind.raft.proto.WitnessedState;
import org.mailrewind.raft.recovery.UnsharedEntries;
import org.mailrewind.raft.replication.ApplyMonitor;
import org.mailrewind.raft.replication.ApplyPacer;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.raft.replication.MembershipChanges;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.replication.OutboundMessages;
import org.mailrewind.raft.replication.Proposals;
import org.mailrewind.raft.replication.ReplicationPacer;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a replica, from its start behind the fence until it stops or fails. */
final class Incarnation<A, R> implements StateMachineDriver.Listener, CheckpointDownload.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Incarnation.class);
    /** A leader repeats a refused offer of its checkpoint well within this time. */
    private static final Duration SHORTAGE_LIFETIME = Duration.ofSeconds(10);

    private static final int STORED_INDEX_INTERVAL_TICKS = 10;

    static final String UNSHARED_ENTRIES_DESCRIPTION =
            "it is saving the log entries that the group has resumed without";

    private record SpaceShortage(long bytes, long expiryNanos) {}

    final PatchedNodeImpl node;
    final Elector elector;
    final HistoryGuard historyGuard;
    final ApplyPacer applyPacer = new ApplyPacer();
    final StoredEntries storedEntries;
    final StoredIndexes storedIndexes;
    final GroupExecutor executor;
    final LeaderHandOver handOver;

    private final NodeContext context;
    private final GroupLog log;
    private final GroupDirectory directory;
    private final Continuity continuity;
    private final UnsharedEntries unsharedEntries;
    private final RecoveryAction.Trigger supervisor;
    private final StateMachineDriver<A, R> driver;
    private final DiskFullRetrier diskFullRetrier;

    private final WalVoteStorage voteStorage;
    private final ReplicationPacer replicationPacer;
    private final OutboundMessages outbound;
    private final Proposals<A, R> proposals;
    private final MembershipChanges membershipChanges;
    private final CheckpointScheduler checkpoints;
    private final CheckpointDownload.Storage checkpointStorage;
    private final ApplyMonitor.Probe applyProbe;
    private final StartupBacklog startupBacklog;
    private final LogPosition discardedEntry;
    private final AtomicBoolean clearingMarkers = new AtomicBoolean();
    private final AtomicBoolean writingIndexes = new AtomicBoolean();

    private @Nullable Leadership previousTickLeadership;
    private long criticalDiskTicks;
    private int tickCount;
    private boolean continuityRecorded;

    private volatile boolean inService = true;
    private volatile boolean catchingUp;
    private volatile boolean requiredForQuorum;
    private volatile boolean rolledBack;
    private volatile boolean restored;
    private volatile boolean reverted;
    /** Set from a loss of data, or a start without any, until the replica has caught up. */
    private volatile boolean incomplete;

    private volatile @Nullable SpaceShortage spaceShortage;
    /** The last committed entry, if the replica was the serving leader when it failed. */
    private volatile @Nullable LogPosition finalCommit;
    /** Set from the library's election until it steps down. */
    private volatile @Nullable Leadership leadership;
    /** The same object, but only while the state machine is told that it leads. */
    private volatile @Nullable Leadership serving;
    /** While set, requests are redirected to it. */
    private volatile @Nullable NodeAddress successor;

    Incarnation(
            NodeContext context,
            String groupId,
            GroupLog log,
            GroupDirectory directory,
            Continuity continuity,
            UnsharedEntries unsharedEntries,
            StateMachine<A, R> stateMachine,
            RecoveryAction.Trigger supervisor)
            throws IOException {
        this.context = context;
        this.log = log;
        this.directory = directory;
        this.supervisor = supervisor;
        this.rolledBack = directory.isRolledBack();
        this.continuity = continuity;
        this.unsharedEntries = unsharedEntries;
        this.storedIndexes = directory.getStoredIndexes();
        this.restored = directory.isRestored();
        this.incomplete = rolledBack || restored || directory.hasStartedEmpty();
        this.discardedEntry = directory.readDiscardedEntry();
        this.driver = new StateMachineDriver<>(stateMachine, log, directory, this);
        this.diskFullRetrier = new DiskFullRetrier(groupId, context.disk(), this::isInService);
        stateMachine.setWriteRetrier(diskFullRetrier::runWrite);
        this.node = new PatchedNodeImpl(groupId, context.address());
        this.historyGuard = new HistoryGuard(directory.getCommitHistory(), () -> getDataTerm() >= 0, this);
        this.elector = new Elector(
                context,
                node,
                () -> isStorageComplete() && !context.syncMonitor().isHung(),
                this::getStorageState,
                historyGuard,
                continuity,
                this::stopIfReverted);
        this.storedEntries = new StoredEntries(log, this);
        this.executor = new GroupExecutor(groupId);
        this.replicationPacer = new ReplicationPacer(node, executor, context.heartbeats());
        this.voteStorage = new WalVoteStorage(log, context.address(), elector::mayCampaign, this::getDataTerm, this);
        this.outbound = new OutboundMessages(context, executor, replicationPacer);
        this.proposals = new Proposals<>(node, executor);
        this.membershipChanges = new MembershipChanges(context, node, stateMachine::allowsPromotion);
        this.handOver = new LeaderHandOver(context, this);
        this.applyProbe = context.applyMonitor().new Probe();
        this.startupBacklog = new StartupBacklog(node, context.applyMonitor());
        this.checkpoints = new CheckpointScheduler(context, node, log, directory);
        this.checkpointStorage = new CheckpointDownload.Storage(
                new CheckpointVerifier(stateMachine, directory), new RaftOptions(), context.downloadLimiter(), this);
    }

    /** Loads the checkpoint and the log; on failure the replica is out of service. Blocks. */
    void start(List<NodeAddress> initialVoters) {
        // A replica that is known to have lost data must not found the group again.
        List<NodeAddress> voters = rolledBack || restored ? List.of() : initialVoters;
        WalLogManager logManager = new WalLogManager(
                log, storedEntries, context.logWriter(), executor, this, replicationPacer, node::getCommitIndex);
        try {
            if (node.init(new LibraryOptions(
                    voters,
                    context.settings().electionTimeout(),
                    driver,
                    () -> node.installLogManager(logManager),
                    voteStorage,
                    outbound,
                    directory.getCheckpointRoot(),
                    checkpointStorage))) {
                node.getFsmCaller().addLastAppliedLogIndexListener(_ -> releaseReadBarriers());
                startupBacklog.startApplying(
                        incomplete
                                ? LogPosition.EMPTY
                                : directory.getCommitHistory().getLastEntry());
            } else if (inService) {
                fail(
                        RecoveryAction.REBUILD_FROM_PEERS,
                        new IOException("the checkpoint is unreadable or does not meet the log"));
            }
        } catch (RuntimeException e) {
            fail(RecoveryAction.RESTART, e);
        }
    }

    /** Blocks until the library makes no more calls to the state machine or the log. */
    void stop() throws InterruptedException {
        leaveService();
        // Callers are answered first, because the library cannot stop while the disk hangs.
        proposals.close();
        membershipChanges.abandonRequest();
        node.shutdown();
        node.join();
    }

    private void leaveService() {
        inService = false;
        elector.retire();
        onServingStop();
    }

    @Override
    public void fail(RecoveryAction action, Throwable cause) {
        boolean wasInService = inService;
        Leadership current = serving;
        leaveService();
        if (current != null) {
            LogPosition commit = new LogPosition(current.getTerm(), node.getCommitIndex());
            finalCommit = node.getLeaderTerm() == commit.term() ? commit : null;
        }
        // The library's errors while it stops are only echoes.
        if (wasInService || action != RecoveryAction.RESTART) {
            supervisor.fail(action, cause);
        }
    }

    @Override
    public boolean isInService() {
        return inService;
    }

    /** Returns the last entry that a client may have seen acknowledged, which only a leader knows. */
    Optional<LogPosition> findFinalCommit() {
        return Optional.ofNullable(finalCommit);
    }

    private Elector.StorageState getStorageState() {
        boolean lacksEntries = incomplete || isStateAheadOfLog();
        return new Elector.StorageState(
                lacksEntries,
                lacksEntries ? discardedEntry : LogPosition.EMPTY,
                directory.getCommitHistory().getLastEntry().max(findStateEntry()),
                restored || (!rolledBack && incomplete),
                storedIndexes.getIndexes());
    }

    /** Returns a lower bound on the position of the last command that the state machine contains. */
    LogPosition findStateEntry() {
        long index = driver.getCommandIndex();
        LogPosition lastEntry = node.getLastEntry();
        long loggedTerm = index > lastEntry.index() ? lastEntry.term() : 0;
        return new LogPosition(Math.max(loggedTerm, directory.getCommitHistory().findTerm(index)), index);
    }

    /** Leaves service if a peer proves that the machine was reverted with its memory. Returns whether it has. */
    boolean stopIfReverted(WitnessedState witnessed) {
        // Proposals can lengthen a reverted leader's log. A peer that is still in its term has elected no successor.
        boolean lacksOwnCommit =
                witnessed.getCommitIndex() > node.getCommitIndex() && witnessed.getTerm() == node.getLeaderTerm();
        if (!incomplete
                && elector.getFence().lifted()
                && (lacksOwnCommit || continuity.provesRevert(witnessed, node.getLastEntry()))) {
            reverted = true;
            fail(
                    RecoveryAction.RESTART,
                    new IOException("a peer has seen a later state of this machine than its memory holds"));
        }
        return reverted;
    }

    boolean isReverted() {
        return reverted;
    }

    /** Returns whether the log from {@code firstIndex} on may be replaced by entries of {@code term}, or else stops. */
    boolean admitOverwrite(long firstIndex, long term) {
        long firstTerm = node.getLogManager().getTerm(firstIndex);
        boolean admitted = unsharedEntries.admitOverwrite(firstIndex, firstTerm, node.getLastEntry(), term);
        if (!admitted) {
            fail(RecoveryAction.RESTART, new IOException(UNSHARED_ENTRIES_DESCRIPTION));
        }
        return admitted;
    }

    /** Returns the index of the first entry that this replica does not know to be committed. */
    long findFirstUncommittedIndex() {
        long appliedIndex = Math.max(directory.getCommitHistory().getLastEntry().index(), driver.getCommandIndex());
        return Math.max(appliedIndex, Math.max(node.getCommitIndex(), node.getCheckpointIndex())) + 1;
    }

    /** See {@link org.mailrewind.raft.RaftGroup#isDamaged}. */
    boolean isDamaged() {
        return rolledBack || isStateAheadOfLog();
    }

    /** Returns what keeps this running replica from making progress. */
    Optional<String> findFailure() {
        if (context.syncMonitor().isHung()) {
            return Optional.of(SyncMonitor.HUNG_DESCRIPTION);
        }
        if (diskFullRetrier.isWaiting()) {
            return Optional.of("it needs free disk space to apply its log");
        }
        SpaceShortage shortage = spaceShortage;
        if (shortage != null && System.nanoTime() - shortage.expiryNanos() < 0) {
            return Optional.of("it needs " + Math.ceilDiv(shortage.bytes(), 1 << 20)
                    + " MiB more free disk space to download the leader's checkpoint");
        }
        if (findLeader().isPresent()) {
            return Optional.empty();
        }
        boolean logLacksCommittedEntry = elector.listAwaitedVoters().isEmpty()
                && !node.getLastEntry().isAtLeast(directory.getCommitHistory().getLastEntry());
        return isDamaged() || logLacksCommittedEntry
                ? Optional.of("it has lost log entries, and no leader supplies them")
                : elector.findFenceObstacle().or(this::findRestoreObstacle);
    }

    private Optional<String> findRestoreObstacle() {
        return restored && isSoleVoter()
                ? Optional.of(
                        "its data directory is a copy that may lack later writes, and no other replica supplies them;"
                                + " put the original back, run `disk mark-moved` if it was only moved, or see `cluster force-recover`")
                : Optional.empty();
    }

    /** Returns the latest checkpoint, whose files stay until it is closed, or null if there is no readable one. Blocks. */
    @Nullable
    SnapshotReader openCheckpoint() {
        return checkpointStorage.open();
    }

    @Override
    public boolean isLatestDownload(SnapshotReader checkpoint) {
        return checkpointStorage.isLatestDownload(checkpoint);
    }

    boolean isTransferringCheckpoint() {
        return outbound.isTransferringCheckpoint();
    }

    /** A log that ends before the state machine's last command would reuse the indexes of applied entries. */
    boolean isStateAheadOfLog() {
        return driver.getCommandIndex() > node.getLastIndex();
    }

    private boolean isStorageComplete() {
        return !isStateAheadOfLog() && !((rolledBack || restored) && isSoleVoter());
    }

    private boolean isSoleVoter() {
        return node.getMembership().listAllVoters().equals(List.of(context.address()));
    }

    /** Notes what the latest heartbeat says about this replica. */
    void setCatchingUp(boolean newCatchingUp) {
        catchingUp = newCatchingUp;
    }

    void setRequiredForQuorum(boolean required) {
        requiredForQuorum = required;
    }

    /** Returns whether the leader has asked this replica to accept entries on an exhausted disk. */
    boolean isRequiredForQuorum() {
        return requiredForQuorum;
    }

    /** A checkpoint keeps replaced files on disk until the next one, which the library writes only after a new entry. */
    boolean needsEntryForCheckpoint() {
        return node.getLastIndex() <= node.getCheckpointIndex();
    }

    boolean isCatchingUp() {
        return catchingUp && node.getLeaderTerm() == 0;
    }

    boolean isFenced() {
        return !elector.getFence().lifted() || !isStorageComplete();
    }

    private long getDataTerm() {
        LogPosition lastEntry = node.getLastEntry();
        return lastEntry.index() > 0 || driver.getCommandIndex() > 0 ? lastEntry.term() : -1;
    }

    /** Returns the leadership that needs a heartbeat, if any. */
    @Nullable
    Leadership onTick() {
        Leadership current = refreshLeadership();
        Leadership previous = previousTickLeadership;
        previousTickLeadership = current;
        if (previous != null && current == null && previous.hasFailedToCommit()) {
            // Its unreplicated entries would otherwise win it the next election too.
            elector.onStalledLeadership();
        }
        elector.onTick();
        criticalDiskTicks = context.disk().getState().pressure() == DiskPressure.CRITICAL ? criticalDiskTicks + 1 : 0;
        applyProbe.onTick(node.getCommitIndex(), node.getFsmCaller().getLastAppliedIndex());
        if (current != null) {
            current.onTick(elector::onStalledLeadership);
            if (current.isApplyStalled() || diskFullRetrier.isRefusedDespiteSpace()) {
                handOver.scheduleHandOver(current, current.listFollowerAddresses());
            }
        }
        Leadership servingNow = getServingLeadership();
        if (servingNow != null) {
            membershipChanges.onTick(servingNow, voters -> handOver.scheduleHandOver(servingNow, voters));
            handOverIfDiskIsLow(servingNow);
            // A hand-over would need this disk, to store the next term. The followers elect a successor instead.
            if (context.syncMonitor().isHung() && servingNow.isReplaceable()) {
                fail(RecoveryAction.RESTART, new IOException(SyncMonitor.HUNG_DESCRIPTION));
                return null;
            }
        } else if (current == null) {
            membershipChanges.onTickWithoutLeadership();
        } else if (diskFullRetrier.isWaiting()) {
            // This leader cannot start to serve before its state machine has applied the earlier entries.
            handOverIfDiskIsLow(current);
            if (context.disk().isLow()) {
                context.ballast().requestRelease();
            }
        } else if (startupBacklog.isApplying()) {
            // Only the longest log can win the first election, but a peer that has started earlier may be ready.
            context.applyMonitor().recordStartingLeader();
            handOver.scheduleHandOver(current, current.listFollowerAddresses());
        }
        checkpoints.onTick(current, outbound.isTransferringCheckpoint());
        if (incomplete && !isFenced() && clearingMarkers.compareAndSet(false, true)) {
            Workers.runBlocking(this::clearLossMarkers);
        }
        if (!continuityRecorded
                && !incomplete
                && !isFenced()
                && log.getTerm() >= elector.getFence().getTermFloor()) {
            continuityRecorded = true;
            Workers.runBlocking(this::recordContinuity);
        }
        if (++tickCount % STORED_INDEX_INTERVAL_TICKS == 0) {
            if (servingNow != null) {
                servingNow.distributeStoredIndexes(storedIndexes);
            }
            if (writingIndexes.compareAndSet(false, true)) {
                Workers.runBlocking(() -> {
                    storedIndexes.writeIndexes(this::isInService);
                    writingIndexes.set(false);
                });
            }
        }
        return current;
    }

    private void recordContinuity() {
        try {
            // The entries and the term that lifted the fence must be durable first.
            node.getLogManager().getLastLogId(true);
            continuity.recordLiftedFence(this::isInService);
        } catch (IllegalStateException e) {
            fail(RecoveryAction.RESTART, e);
        }
    }

    /**
     * A leader without space refuses writes that the other replicas could take. After a sudden loss of space it waits for
     * new heartbeats, because a successor that has just run out too could not start to serve reads.
     */
    private void handOverIfDiskIsLow(Leadership current) {
        boolean awaitsHeartbeats = criticalDiskTicks > 0 && criticalDiskTicks <= context.getElectionTicks();
        if (context.disk().isLow() && !awaitsHeartbeats) {
            handOver.scheduleHandOver(current, current.listFollowerAddresses());
        }
    }

    /** Call before a graceful stop, which can precede the tick that clears the markers of a complete replica. Blocks. */
    void clearLossMarkersIfUnfenced() {
        if (incomplete && !isFenced()) {
            clearLossMarkers();
        }
    }

    private void clearLossMarkers() {
        try {
            // The entries that lifted the fence must be durable first.
            node.getLogManager().getLastLogId(true);
            // The supervisor writes a new marker only after this incarnation has left service, under the same monitor.
            synchronized (directory) {
                if (inService) {
                    directory.clearLossMarkers();
                    incomplete = false;
                    rolledBack = false;
                    restored = false;
                }
            }
        } catch (IOException | IllegalStateException e) {
            fail(RecoveryAction.RESTART, e);
        }
    }

    private synchronized @Nullable Leadership refreshLeadership() {
        long term = node.getLeaderTerm();
        Leadership current = leadership;
        if (current == null ? term != 0 : current.getTerm() != term) {
            if (current != null) {
                current.end();
            }
            leadership = term == 0 ? null : new Leadership(context, node, term, this::stopIfReverted);
        }
        return leadership;
    }

    @Override
    public void awaitTurnToApply(long index) {
        startupBacklog.yieldToLeaders(index, this::isInService);
    }

    @Override
    public void onServingStart(long term) {
        Leadership current = refreshLeadership();
        if (current != null && current.getTerm() == term) {
            LOG.info("{} leads group {} in term {}", context.address(), node.getGroupId(), term);
            serving = current;
            context.heartbeats().broadcast(List.of(current));
        }
    }

    /** Completes once a quorum has confirmed this replica's leadership, or at once if it does not lead. */
    CompletableFuture<Void> confirmIfLeading() {
        Leadership current = leadership;
        return current == null ? CompletableFuture.completedFuture(null) : current.requestConfirmation();
    }

    @Override
    public synchronized void onServingStop() {
        serving = null;
        Leadership current = leadership;
        if (current != null) {
            leadership = null;
            current.end();
        }
    }

    @Override
    public void onSpaceShortage(long shortageBytes, boolean fitsWithoutLocalCopy) {
        spaceShortage = new SpaceShortage(shortageBytes, System.nanoTime() + SHORTAGE_LIFETIME.toNanos());
        if (fitsWithoutLocalCopy) {
            fail(
                    RecoveryAction.REBUILD_FROM_PEERS,
                    new IOException("the leader's checkpoint does not fit beside the outdated local copy"));
        } else {
            context.downloadLimiter().recordShortage(shortageBytes);
        }
    }

    @Override
    public void onDamagedDownload() {
        NodeAddress source = elector.getRemoteLeader();
        if (source != null) {
            VerifyCheckpointRequest request = VerifyCheckpointRequest.newBuilder()
                    .setGroupId(node.getGroupId())
                    .build();
            context.client().call(source, LibraryProtocol.VERIFY_CHECKPOINT, request, Duration.ofSeconds(5));
        }
    }

    private void releaseReadBarriers() {
        Leadership current = serving;
        if (current != null) {
            current.releaseAppliedRounds();
        }
    }

    @Nullable
    Leadership getServingLeadership() {
        Leadership current = serving;
        return current != null && inService && successor == null && node.getLeaderTerm() == current.getTerm()
                ? current
                : null;
    }

    <T> CompletableFuture<T> runAsLeader(Function<Leadership, CompletableFuture<T>> operation) {
        Leadership current = getServingLeadership();
        if (current != null) {
            return operation.apply(current);
        }
        NodeAddress next = successor;
        String message = context.address() + " does not lead group " + node.getGroupId();
        return CompletableFuture.failedFuture(
                new RaftException(Reason.NOT_LEADER, message, next != null ? next : elector.getRemoteLeader()));
    }

    /** Refuses the command if the disk of the leader, or of every quorum, exceeds {@code maxPressure}. */
    CompletableFuture<R> propose(ByteString command, @Nullable A attachment, DiskPressure maxPressure) {
        return runAsLeader(current -> {
            DiskPressure limit =
                    maxPressure == DiskPressure.LOW && needsEntryForCheckpoint() ? DiskPressure.EXHAUSTED : maxPressure;
            if (context.disk().getState().pressure().exceeds(limit)
                    || current.getQuorumPressure().exceeds(limit)) {
                String message = "the leader or a quorum of group " + node.getGroupId() + " has less than "
                        + context.settings().diskReserveBytes() + " bytes of free disk space";
                return CompletableFuture.failedFuture(new RaftException(Reason.DISK_FULL, message));
            }
            return proposals.submit(command, attachment, current.getTerm());
        });
    }

    CompletableFuture<Void> changeReplicas(List<NodeAddress> replicas) {
        return runAsLeader(_ -> membershipChanges.request(replicas));
    }

    CompletableFuture<Void> writeCheckpoint() {
        return checkpoints.writeCheckpoint();
    }

    /** Redirects new requests to {@code target}, or with null serves them again. */
    void redirectRequests(@Nullable NodeAddress target) {
        successor = target;
        replicationPacer.setSuspended(target != null);
    }

    /** Returns whether this replica leads, and has applied the entries of earlier terms. */
    boolean hasStartedToServe() {
        return serving != null;
    }

    boolean hasPendingProposals() {
        return !proposals.isEmpty();
    }

    /** Makes this replica the only voter of a new epoch, which exceeds that of {@code conflictingTerm}, and campaigns. Blocks. */
    void forceElection(long conflictingTerm) throws IOException {
        LOG.warn("Forcing the recovery of group {} from its entry {}", node.getGroupId(), node.getLastEntry());
        clearLossMarkers();
        long appliedTerm = directory.getCommitHistory().getLastEntry().term();
        directory.clearPositions();
        long term = voteStorage.startEpochAfter(
                Math.max(elector.getHighestTerm(), Math.max(log.getTerm(), appliedTerm)), conflictingTerm);
        node.stepDownTo(term, "forced recovery");
        node.overrideMembership(Membership.of(List.of(context.address()), List.of()));
        elector.overrideFence();
        node.campaignAfter(node.getTerm());
    }

    GroupStatus getStatus() {
        Leadership current = leadership;
        boolean leading = node.getLeaderTerm() != 0;
        boolean campaigning = node.getNodeState() == State.STATE_CANDIDATE;
        // A replica counts as a voter only once the group could do without one of the others.
        Membership membership = leading ? node.getCommittedMembership() : node.getMembership();
        List<NodeAddress> voters = membership.isJoint() ? membership.oldVoters() : membership.voters();
        LogPosition lastEntry = isStateAheadOfLog() ? findStateEntry() : node.getLastEntry();
        return new GroupStatus(
                node.getGroupId(),
                leading
                        ? GroupStatus.Role.LEADER
                        : campaigning ? GroupStatus.Role.CANDIDATE : GroupStatus.Role.FOLLOWER,
                node.getTerm(),
                findLeader(),
                isFenced(),
                elector.listAwaitedVoters(),
                voters,
                membership.listReplicas().stream()
                        .filter(replica -> !voters.contains(replica))
                        .toList(),
                lastEntry.term(),
                lastEntry.index(),
                node.getCommitIndex(),
                node.getFsmCaller().getLastAppliedIndex(),
                leading && current != null ? describeFollowers(current, lastEntry.index()) : List.of());
    }

    Optional<NodeAddress> findLeader() {
        return Optional.ofNullable(node.getLeaderTerm() != 0 ? context.address() : elector.getRemoteLeader());
    }

    private List<GroupStatus.Follower> describeFollowers(Leadership current, long lastIndex) {
        return current.listFollowerAddresses().stream()
                .map(peer -> new GroupStatus.Follower(
                        peer,
                        Math.min(current.getFollower(peer).getBacklogEntries(), lastIndex),
                        current.getFollower(peer).silentTicks() * Ticks.TICK.toMillis(),
                        current.isStalled(peer),
                        context.electionTimeouts().hasStalledRecently(peer),
                        current.hasConfiguration(peer)))
                .toList();
    }
}
