package org.mailrewind.raft.node;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.raft.DiscardSafeguard;
import org.mailrewind.raft.HaltException;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.checkpoint.Checkpoint;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.disk.DiskOperation;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.RecoveryFence;
import org.mailrewind.raft.integrity.CommitHistory;
import org.mailrewind.raft.integrity.Continuity;
import org.mailrewind.raft.integrity.EpochConflictException;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.proto.ProbeResponse;
import org.mailrewind.raft.recovery.DiscardOrder;
import org.mailrewind.raft.recovery.HistoryBackup;
import org.mailrewind.raft.recovery.PendingDiscard;
import org.mailrewind.raft.recovery.ReplicaStorage;
import org.mailrewind.raft.recovery.UnsharedEntries;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.WriteAheadLog;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link Incarnation} of a replica after another, and repairs the replica's storage in between. */
final class ReplicaSupervisor<A, R> {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final int MAX_RESTART_DELAY_TICKS = 100;
    /** A replica that has run this long starts again without delay after its next failure. */
    private static final int STABLE_TICKS = 300;
    /** Damaged data is read again, since a read error may pass, after this multiple of the time that the reading took. */
    private static final int RECHECK_DELAY_FACTOR = 10;

    private static final String CONFLICT_DESCRIPTION =
            "its history conflicts with the group's, after a forced recovery or"
                    + " a restore, and may hold acknowledged writes that the group lacks; it keeps its data, so copy that if"
                    + " needed, then see `cluster force-recover`";

    private final NodeContext context;
    private final String groupId;
    private final List<NodeAddress> initialVoters;
    private final StateMachine<A, R> stateMachine;
    private final GroupLog log;
    private final GroupDirectory directory;
    private final ReplicaStorage storage;
    private final HistoryBackup backup;
    private final UnsharedEntries unsharedEntries;
    private final Continuity continuity;
    private final AtomicReference<@Nullable RecoveryAction> neededAction = new AtomicReference<>();
    private final AtomicBoolean restartScheduled = new AtomicBoolean();
    /** The highest term of a history with which the replica has conflicted. A forced recovery exceeds its epoch. */
    private final AtomicLong conflictingTerm = new AtomicLong();

    private final AtomicBoolean verifying = new AtomicBoolean();

    private volatile @Nullable Incarnation<A, R> incarnation;
    private volatile @Nullable PendingDiscard pendingDiscard;
    private volatile @Nullable DiscardOrder discardOrder;
    /** The last entry of the data that is kept because of {@link RecoveryAction#KEEP_CONFLICTING_HISTORY}. */
    private volatile @Nullable LogPosition conflictingEntry;

    private volatile String failureReason = "it is starting";
    private volatile @Nullable Membership lastMembership;
    private volatile @Nullable RecoveryAction attemptedAction;
    private volatile boolean diverged;
    private volatile boolean salvageFailed;
    private @Nullable LogPosition finalCommit;
    private long recheckNanos;
    private volatile boolean stopped;
    private int ticksInState;
    private int restartDelayTicks;

    ReplicaSupervisor(
            NodeContext context,
            String groupId,
            List<NodeAddress> initialVoters,
            StateMachine<A, R> stateMachine,
            GroupLog log,
            GroupDirectory directory) {
        this.context = context;
        this.groupId = groupId;
        this.initialVoters = List.copyOf(initialVoters);
        this.stateMachine = stateMachine;
        this.log = log;
        this.directory = directory;
        this.storage = new ReplicaStorage(stateMachine, log, directory);
        this.backup = new HistoryBackup(storage);
        this.unsharedEntries = new UnsharedEntries(storage);
        this.continuity = new Continuity(context.runtimeRecord(), groupId);
    }

    /** Returns the current incarnation, unless it has failed or stopped. */
    @Nullable
    Incarnation<A, R> getRunning() {
        Incarnation<A, R> current = incarnation;
        return current != null && current.isInService() ? current : null;
    }

    /** Returns the voters and learners as of the replica's last tick in service. */
    List<NodeAddress> listLastKnownReplicas() {
        Membership membership = lastMembership;
        return membership == null ? List.of() : membership.listReplicas();
    }

    ReplicaStorage getStorage() {
        return storage;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Notes that {@code peer} runs a replica whose log ends at or before {@code peerEntry}. Never blocks. */
    void onPeerContact(NodeAddress peer, LogPosition peerEntry, boolean holdsAllCommittedEntries) {
        PendingDiscard pending = pendingDiscard;
        if (pending == null) {
            return;
        }
        if (Epochs.getEpoch(peerEntry.term()) > Epochs.getEpoch(getStoredTerm())) {
            recordFailure(
                    RecoveryAction.KEEP_CONFLICTING_HISTORY,
                    new EpochConflictException(peer + " has the history of a forced recovery", peerEntry.term()));
        } else {
            pending.requestProof(context, groupId, peer, peerEntry, holdsAllCommittedEntries);
        }
    }

    /** Returns the answer to a probe, without which the fences of restarted peers would wait. Never blocks. */
    ProbeResponse createOutOfServiceResponse() {
        PendingDiscard pending = pendingDiscard;
        if (pending == null || stopped) {
            return ProbeResponse.getDefaultInstance();
        }
        return pending.getReport().toBuilder()
                .addAllHosts(context.hostsByGroup().getOrDefault(groupId, List.of()).stream()
                        .map(NodeAddress::toString)
                        .toList())
                .setInstallationId(context.getInstallationId())
                .build();
    }

    private ProbeResponse createDamageReport(LogPosition requiredEntry) throws IOException {
        LogPosition discardedEntry = requiredEntry.max(directory.readDiscardedEntry());
        CommitHistory history = directory.getCommitHistory();
        long appliedIndex = stateMachine.getAppliedIndex();
        LogPosition committedEntry =
                history.getLastEntry().max(new LogPosition(history.findTerm(appliedIndex), appliedIndex));
        return ProbeResponse.newBuilder()
                .setAwaitsProof(true)
                .setTerm(Math.max(
                        log.getTerm(), discardedEntry.max(committedEntry).term()))
                .setIncomplete(true)
                .setDiscardedTerm(discardedEntry.term())
                .setDiscardedIndex(discardedEntry.index())
                .setCommittedTerm(committedEntry.term())
                .setCommittedIndex(committedEntry.index())
                .setStartedEmpty(directory.isRestored() || directory.hasStartedEmpty())
                .setStoredIndexes(directory.getStoredIndexes().getIndexes())
                .build();
    }

    private long getStoredTerm() {
        return Math.max(log.getTerm(), getSalvageableEntry().term());
    }

    boolean hasConflictingHistory() {
        return conflictingEntry != null;
    }

    /** See {@link RaftGroup#discardConflictingHistory}. */
    void discardConflictingHistory(long leaderTerm) {
        if (conflictsWith(leaderTerm)) {
            fail(
                    RecoveryAction.ADOPT_NEW_HISTORY,
                    new IOException("an operator has discarded its conflicting history"));
        }
    }

    /** See {@link RaftGroup#discardAfterVerification}. */
    CompletableFuture<Void> discardAfterVerification(NodeAddress leader, long leaderTerm, DiscardSafeguard safeguard) {
        if (!conflictsWith(leaderTerm)) {
            return CompletableFuture.completedFuture(null);
        }
        DiscardOrder order = new DiscardOrder(context, groupId, leader, leaderTerm, safeguard);
        replaceDiscardOrder(order);
        // The replicas of the old history must not elect a leader meanwhile.
        fail(
                RecoveryAction.KEEP_CONFLICTING_HISTORY,
                new EpochConflictException(leader + " leads another history", leaderTerm));
        // The discard proceeds if the caller cancels its future.
        return executeDiscardOrder(order).copy();
    }

    private CompletableFuture<Void> executeDiscardOrder(DiscardOrder order) {
        return order.awaitPreconditions().thenRun(() -> discardConflictingHistory(order.getLeaderTerm()));
    }

    private void replaceDiscardOrder(@Nullable DiscardOrder order) {
        Optional.ofNullable(discardOrder).ifPresent(DiscardOrder::cancel);
        discardOrder = order;
    }

    /** See {@link RaftGroup#findBackupEntry}. */
    Optional<LogPosition> findBackupEntry() {
        return Optional.ofNullable(getRunning())
                .filter(Incarnation::isDamaged)
                .flatMap(running -> backup.findNeededEntry(running.node.getLastEntry(), log.getTerm()));
    }

    private boolean conflictsWith(long leaderTerm) {
        long term = getStoredTerm();
        return neededAction.get() == RecoveryAction.KEEP_CONFLICTING_HISTORY
                || (term > 0 && !Epochs.isSameEpoch(term, leaderTerm));
    }

    /** Returns the last entry of the damaged or conflicting data that a forced recovery could use, or {@link LogPosition#EMPTY}. */
    LogPosition getSalvageableEntry() {
        LogPosition conflicting = conflictingEntry;
        if (conflicting != null) {
            return conflicting;
        }
        PendingDiscard pending = pendingDiscard;
        return pending == null || salvageFailed ? LogPosition.EMPTY : pending.getSalvageableEntry();
    }

    Optional<String> findFailure() {
        Incarnation<A, R> running = getRunning();
        if (running != null) {
            return running.findFailure().map(failure -> failure + backup.describeBackup());
        }
        if (hasConflictingHistory() && !stopped) {
            return Optional.ofNullable(discardOrder)
                    .flatMap(DiscardOrder::findObstacle)
                    .or(() -> Optional.of(CONFLICT_DESCRIPTION));
        }
        if (log.hasFailed() && !stopped) {
            return Optional.of(WriteAheadLog.FAILURE_DESCRIPTION);
        }
        String suffix = pendingDiscard == null
                ? ""
                : "; the damaged data is kept until another replica proves an intact copy that is as current";
        return stopped ? Optional.empty() : Optional.of(failureReason + suffix);
    }

    /** See {@link RaftGroup#rebuildFromPeers}. */
    void rebuildFromPeers(String reason) {
        diverged = true;
        fail(RecoveryAction.REBUILD_FROM_PEERS, new IOException(reason));
    }

    /** Takes the replica out of service; never blocks. */
    void fail(RecoveryAction action, Throwable cause) {
        Incarnation<A, R> current = incarnation;
        if (current != null) {
            current.fail(action, cause);
        } else {
            recordFailure(action, cause);
        }
    }

    private void recordFailure(RecoveryAction requested, Throwable cause) {
        if (cause instanceof EpochConflictException conflict) {
            conflictingTerm.accumulateAndGet(conflict.getPeerTerm(), Math::max);
        }
        RecoveryAction action = cause instanceof HaltException ? RecoveryAction.HALT : requested;
        RecoveryAction previous =
                neededAction.getAndUpdate(old -> old == null || action.compareTo(old) > 0 ? action : old);
        if (previous == null || action.compareTo(previous) > 0) {
            failureReason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            context.registry()
                    .counter("mailrewind.raft.failures", "repair", action.name())
                    .increment();
            LOG.error("Replica of group {} on {} is out of service: {}", groupId, context.address(), action, cause);
        }
    }

    /** Returns the leadership that needs a heartbeat, if any. Called by one thread. */
    @Nullable
    Leadership onTick() {
        // An idle replica would look healthy until its next write.
        if (log.hasFailed() && neededAction.get() == null) {
            fail(RecoveryAction.RESTART, new IOException(WriteAheadLog.FAILURE_DESCRIPTION));
        }
        Incarnation<A, R> running = getRunning();
        ticksInState++;
        if (running != null && neededAction.get() == null) {
            restartDelayTicks = ticksInState > STABLE_TICKS ? 0 : restartDelayTicks;
            lastMembership = running.node.getMembership();
            if (!running.isDamaged()) {
                backup.scheduleDeletion();
            }
            return running.onTick();
        }
        PendingDiscard pending = pendingDiscard;
        if (neededAction.get() != null
                && (ticksInState > restartDelayTicks
                        || (pending != null && pending.isProven())
                        || isHistoryDecisionPending())
                && restartScheduled.compareAndSet(false, true)) {
            ticksInState = 0;
            restartDelayTicks = Math.min(2 * restartDelayTicks + 1, MAX_RESTART_DELAY_TICKS);
            Workers.runBlocking(() -> {
                restart();
                restartScheduled.set(false);
            });
        }
        return null;
    }

    /** Returns whether a conflict or its discard has yet to be stored. A failed attempt waits like any restart. */
    private boolean isHistoryDecisionPending() {
        RecoveryAction action = neededAction.get();
        return action != attemptedAction
                && (action == RecoveryAction.KEEP_CONFLICTING_HISTORY || action == RecoveryAction.ADOPT_NEW_HISTORY);
    }

    /** Stops the current incarnation, if any, and starts the next one once the storage is fit for it. Blocks. */
    synchronized void restart() {
        attemptedAction = neededAction.get();
        try {
            Incarnation<A, R> previous = incarnation;
            RecoveryFence fence = previous == null || previous.isReverted() ? null : previous.elector.getFence();
            LogPosition lastEntry =
                    previous != null && fence != null && fence.lifted() ? previous.node.getLastEntry() : null;
            stopIncarnation();
            if (!stopped && log.hasFailed()) {
                recordFailure(RecoveryAction.RESTART, new IOException(WriteAheadLog.FAILURE_DESCRIPTION));
                return;
            }
            if (stopped) {
                return;
            }
            backup.load();
            storage.clearAbandonedHistory();
            if (!repairStorage()) {
                return;
            }
            if (storage.isEmpty()) {
                directory.markStartedEmpty();
                storage.recoverAppliedTerm();
            }
            if (directory.isRestored()
                    || ((directory.isRolledBack() || directory.hasStartedEmpty())
                            && directory.readDiscardedEntry().index() == 0)) {
                continuity.recordLoss();
            }
            Incarnation<A, R> next = new Incarnation<>(
                    context, groupId, log, directory, continuity, unsharedEntries, stateMachine, this::recordFailure);
            next.start(initialVoters);
            if (next.isInService()) {
                lastMembership = next.node.getMembership();
            }
            // The log has stayed open, so the disk cannot have been exchanged. If the log is also complete, the replica
            // has forgotten no promise, and need not wait for a voter that may be down.
            if (fence != null
                    && lastEntry != null
                    && next.isInService()
                    && !directory.isRolledBack()
                    && next.node.getLastEntry().isAtLeast(lastEntry)) {
                next.elector.adoptFence(fence);
            }
            incarnation = next;
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.error("Failed to restart the replica of group {}; trying again later", groupId, e);
            neededAction.compareAndSet(null, RecoveryAction.RESTART);
        }
    }

    private void stopIncarnation() throws IOException, InterruptedException {
        Incarnation<A, R> current = incarnation;
        if (current != null) {
            current.stop();
            if (current.isReverted()) {
                continuity.recordLoss();
            }
            finalCommit = current.findFinalCommit().orElse(null);
            incarnation = null;
            directory.closePositionFiles();
        }
    }

    /** Returns false if the replica has to stay out of service. */
    private boolean repairStorage() throws IOException {
        if (diverged) {
            directory.markDiverged();
            diverged = false;
        }
        Optional<? extends Throwable> openFailure = stateMachine.findOpenFailure();
        if (openFailure.isPresent()) {
            recordFailure(RecoveryAction.RESET_STATE, openFailure.get());
            storage.recordMissingLog();
        }
        if (directory.isDiverged()) {
            recordFailure(
                    RecoveryAction.REBUILD_FROM_PEERS, new IOException("its data differs from that of its peers"));
        }
        if (directory.isConflicting()) {
            recordFailure(RecoveryAction.KEEP_CONFLICTING_HISTORY, new IOException(CONFLICT_DESCRIPTION));
        }
        if (!keepsOrDiscardsAllData(neededAction.get()) && unsharedEntries.saveEntries()) {
            recordFailure(RecoveryAction.RESET_STATE, new IOException(Incarnation.UNSHARED_ENTRIES_DESCRIPTION));
        }
        RecoveryAction action = neededAction.get();
        if (keepsOrDiscardsAllData(action)) {
            pendingDiscard = null;
        }
        if (action == RecoveryAction.HALT) {
            return false;
        }
        PendingDiscard pending = pendingDiscard;
        if (pending != null
                && (pending.isRequestInFlight() || System.nanoTime() - recheckNanos < 0)
                && !pending.isProven()) {
            return false;
        }
        if (pending != null && pending.isProven()) {
            // If the repair fails, the next attempt needs a new proof.
            pendingDiscard = null;
            continuity.recordDiscard();
            pending.discardData();
        } else if (!repairLocally(action == null ? RecoveryAction.RESTART : action, action == null)) {
            return false;
        }
        pendingDiscard = null;
        salvageFailed = false;
        unsharedEntries.clearMarker();
        return neededAction.compareAndSet(action, null);
    }

    private static boolean keepsOrDiscardsAllData(@Nullable RecoveryAction action) {
        return action != null && action.compareTo(RecoveryAction.KEEP_CONFLICTING_HISTORY) >= 0;
    }

    /** Returns false, with {@link #pendingDiscard} set, if the repair would destroy data. */
    private boolean repairLocally(RecoveryAction action, boolean firstStart) throws IOException {
        long startNanos = System.nanoTime();
        try {
            switch (action) {
                case RESTART, HALT -> storage.verifyCheckpointListing();
                case REPAIR_LOG -> {
                    storage.verifyCheckpointListing();
                    storage.dropCheckpointedEntries();
                    storage.verifyLog();
                }
                case RESET_STATE -> {
                    stateMachine.retryOpen();
                    storage.checkLogCoversState();
                    storage.verifyCheckpoint();
                    storage.verifyLog();
                    stateMachine.reset();
                    return true;
                }
                case REBUILD_FROM_PEERS -> throw new Checkpoint.DamagedException(failureReason, null);
                case KEEP_CONFLICTING_HISTORY, ADOPT_NEW_HISTORY -> {
                    continuity.recordLoss();
                    syncConflictingTerm();
                    LogPosition lastEntry = storage.getLastEntry();
                    boolean hasEntries = lastEntry.index() > 0;
                    conflictingEntry = hasEntries ? lastEntry : null;
                    directory.markConflicting();
                    if (action == RecoveryAction.KEEP_CONFLICTING_HISTORY && hasEntries) {
                        return false;
                    }
                    storage.keepDiscardedState();
                    DiscardOrder order = hasEntries ? discardOrder : null;
                    if (order != null && order.needsBackup()) {
                        backup.create(context.address());
                    }
                    if (order != null && order.isLeaderLost()) {
                        LOG.warn("Group {} keeps its conflicting history: the leader no longer answers", groupId);
                        neededAction.compareAndSet(action, RecoveryAction.KEEP_CONFLICTING_HISTORY);
                        attemptedAction = null;
                        // The leader may only be paused. A wait here would block a forced recovery from this replica.
                        var _ = executeDiscardOrder(order);
                        return false;
                    }
                    conflictingEntry = null;
                    storage.discardHistory();
                    return true;
                }
            }
        } catch (Checkpoint.DamagedException | DamagedLogException e) {
            recheckNanos = System.nanoTime() + RECHECK_DELAY_FACTOR * (System.nanoTime() - startNanos);
            deferDiscard(action, e);
            return false;
        }
        if (!firstStart) {
            resetInMemoryState();
        }
        return true;
    }

    /** Raises {@link #conflictingTerm} and its file to their maximum, and returns it. An I/O error must not block a recovery. */
    private long syncConflictingTerm() {
        try {
            long storedTerm = directory.readConflictingTerm();
            long term = conflictingTerm.accumulateAndGet(storedTerm, Math::max);
            if (term > storedTerm) {
                directory.writeConflictingTerm(term);
            }
        } catch (IOException e) {
            LOG.warn("Failed to read or write the conflicting term of group {}", groupId, e);
        }
        return conflictingTerm.get();
    }

    /** An in-memory state reports index 0 whatever it holds, so the log would apply to it a second time. */
    private void resetInMemoryState() throws IOException {
        if (stateMachine.getAppliedIndex() == 0) {
            stateMachine.reset();
        }
    }

    private void deferDiscard(RecoveryAction action, IOException damage) throws IOException {
        recordFailure(action, damage);
        failureReason = String.valueOf(damage.getMessage());
        // No peer may have received a failed leader's last entries, and no client was told of them.
        LogPosition entry = finalCommit != null ? finalCommit : storage.findLastPossibleEntry();
        LogPosition salvageableEntry = finalCommit != null ? finalCommit : storage.getLastEntry();
        if (pendingDiscard == null) {
            LOG.error(
                    "Group {} keeps its data on {} until a peer proves an intact copy up to {}",
                    groupId,
                    context.address(),
                    entry,
                    damage);
        }
        pendingDiscard = new PendingDiscard(entry, salvageableEntry, createDamageReport(entry), () -> {
            if (action == RecoveryAction.REPAIR_LOG
                    && damage instanceof DamagedLogException logDamage
                    && neededAction.get() == action) {
                storage.discardLogSuffix(logDamage.getIndex(), entry);
                resetInMemoryState();
            } else {
                storage.discardAll(entry);
            }
        });
    }

    /** Reads the checkpoint and the log. Returns the running incarnation if both are intact, and fails it on damage. Blocks. */
    @Nullable
    Incarnation<A, R> verifyCopy() {
        Incarnation<A, R> running = getRunning();
        if (running == null) {
            return null;
        }
        // While it is open, a newer checkpoint does not delete this one.
        try (SnapshotReader checkpoint = running.openCheckpoint()) {
            if (checkpoint == null) {
                storage.verifyCheckpoint();
            } else if (!storage.verifyCheckpoint(new Checkpoint(Path.of(checkpoint.getPath())))) {
                // A peer of release 0.2.0 cannot download a file with an outdated checksum.
                var _ = running.writeCheckpoint();
            }
            storage.verifyLog();
        } catch (Checkpoint.DamagedException e) {
            running.fail(RecoveryAction.RESET_STATE, e);
        } catch (DamagedLogException e) {
            running.fail(RecoveryAction.REPAIR_LOG, e);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Failed to verify the data of group {}", groupId, e);
            return null;
        }
        return running.isInService() ? running : null;
    }

    void scheduleVerification() {
        if (verifying.compareAndSet(false, true)) {
            Workers.runBlocking(() -> {
                try {
                    verifyCopy();
                } finally {
                    verifying.set(false);
                }
            });
        }
    }

    /** Returns the incarnation that campaigns as the only voter, or null if the local data is unusable. Blocks. */
    synchronized @Nullable Incarnation<A, R> forceElection() throws IOException {
        replaceDiscardOrder(null);
        if (neededAction.get() != RecoveryAction.HALT && hasConflictingHistory()) {
            directory.clearConflictingMarker();
            conflictingEntry = null;
            neededAction.set(RecoveryAction.RESTART);
            restart();
        }
        Incarnation<A, R> running = getRunning();
        if (findBackupEntry().isPresent()) {
            salvageStorage(backup::restore);
        } else if (!stopped && (running == null ? pendingDiscard != null : running.isStateAheadOfLog())) {
            salvageStorage(() -> storage.salvage(context.address()));
        }
        running = getRunning();
        if (running != null) {
            running.forceElection(syncConflictingTerm());
        }
        return running;
    }

    private void salvageStorage(DiskOperation salvage) {
        LOG.warn("Salvaging the damaged data of group {} on {}", groupId, context.address());
        try {
            stopIncarnation();
            continuity.recordLoss();
            salvage.run();
            pendingDiscard = null;
            neededAction.set(null);
            restart();
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.error("Failed to salvage the data of group {}", groupId, e);
            recordFailure(RecoveryAction.RESET_STATE, e);
            failureReason = "its damaged data cannot be salvaged: " + e.getMessage();
            // After a shortage, the next forced recovery must not prefer a replica with fewer entries.
            salvageFailed = !ResourceErrors.isCausedByShortage(e);
        }
    }

    /** Hands over leadership and stops for good. Blocks. */
    void stop() {
        Incarnation<A, R> running = getRunning();
        if (running != null) {
            running.elector.retire();
            running.handOver.handOverBeforeStop();
            running.clearLossMarkersIfUnfenced();
        }
        stopped = true;
        replaceDiscardOrder(null);
        restart();
    }
}
