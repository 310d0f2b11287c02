package org.mailrewind.raft.jraft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.RecoveryFence;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.rpc.NodeAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link Incarnation} of a replica after another, and repairs the replica's storage in between. */
final class ReplicaSupervisor<A, R> {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final int MAX_RESTART_DELAY_TICKS = 100;
    /** A replica that has run this long starts again without delay after its next failure. */
    private static final int STABLE_TICKS = 300;

    private final NodeContext context;
    private final String groupId;
    private final List<NodeAddress> initialVoters;
    private final StateMachine<A, R> stateMachine;
    private final GroupLog log;
    private final GroupDirectory directory;
    private final AtomicReference<@Nullable RecoveryAction> neededAction = new AtomicReference<>();
    private final AtomicBoolean restartScheduled = new AtomicBoolean();
    private final AtomicBoolean verifying = new AtomicBoolean();

    private volatile @Nullable Incarnation<A, R> incarnation;
    private volatile boolean peerHasData;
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
    }

    /** Returns the current incarnation, unless it has failed or stopped. */
    @Nullable
    Incarnation<A, R> getRunning() {
        Incarnation<A, R> current = incarnation;
        return current != null && current.isInService() ? current : null;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Notes that another replica is running with data, so that discarding the local copy does not destroy the last. */
    void recordPeerWithData() {
        peerHasData = true;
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

    private void recordFailure(RecoveryAction action, Throwable cause) {
        RecoveryAction previous =
                neededAction.getAndUpdate(old -> old == null || action.compareTo(old) > 0 ? action : old);
        if (previous == null || action.compareTo(previous) > 0) {
            peerHasData = false;
            context.registry()
                    .counter("mailrewind.raft.failures", "repair", action.name())
                    .increment();
            LOG.error("Replica of group {} on {} is out of service: {}", groupId, context.address(), action, cause);
        }
    }

    /** Returns the leadership that needs a heartbeat, if any. Called by one thread. */
    @Nullable
    Leadership onTick() {
        Incarnation<A, R> running = getRunning();
        ticksInState++;
        if (running != null && neededAction.get() == null) {
            restartDelayTicks = ticksInState > STABLE_TICKS ? 0 : restartDelayTicks;
            return running.onTick();
        }
        if (neededAction.get() != null
                && ticksInState > restartDelayTicks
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

    /** Stops the current incarnation, if any, and starts the next one once the storage is fit for it. Blocks. */
    synchronized void restart() {
        try {
            Incarnation<A, R> previous = incarnation;
            RecoveryFence fence = previous == null ? null : previous.elector.getFence();
            LogPosition lastEntry =
                    previous != null && fence != null && fence.lifted() ? previous.node.getLastEntry() : null;
            stopIncarnation();
            if (stopped || !repairStorage()) {
                return;
            }
            Incarnation<A, R> next =
                    new Incarnation<>(context, groupId, log, directory, stateMachine, this::recordFailure);
            next.start(initialVoters);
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
            long damagedIndex = current.storedEntries.getFirstDamagedIndex();
            if (damagedIndex <= log.getLastIndex()) {
                directory.markRolledBack();
                log.truncateSuffix(damagedIndex - 1);
            }
            incarnation = null;
        }
    }

    /** Returns false if the replica has to wait for a peer. */
    private boolean repairStorage() throws IOException {
        if (neededAction.get() == RecoveryAction.RESET_STATE) {
            verifyCheckpoint();
        } else if (neededAction.get() == null || neededAction.get() == RecoveryAction.RESTART) {
            verifyCheckpointListing();
        }
        RecoveryAction action = neededAction.get();
        if (action == RecoveryAction.REBUILD_FROM_PEERS && !peerHasData) {
            LOG.error(
                    "Group {} keeps its damaged data on {} until another replica is running",
                    groupId,
                    context.address());
            return false;
        }
        if (action == RecoveryAction.REBUILD_FROM_PEERS || action == RecoveryAction.ADOPT_NEW_HISTORY) {
            directory.markRolledBack();
            stateMachine.reset();
            directory.deleteCheckpoints();
            log.reset(1);
        } else if (action == RecoveryAction.RESET_STATE
                || (action == RecoveryAction.RESTART && stateMachine.getAppliedIndex() == 0)) {
            // An in-memory state reports index 0 whatever it holds, so the log would apply to it a second time.
            stateMachine.reset();
        }
        return neededAction.compareAndSet(action, null);
    }

    private void verifyCheckpointListing() throws IOException {
        Optional<Checkpoint> checkpoint = directory.findLatestCheckpoint();
        try {
            if (checkpoint.isPresent()) {
                checkpoint.get().verifyLibraryListing();
            }
        } catch (Checkpoint.DamagedException e) {
            fail(RecoveryAction.REBUILD_FROM_PEERS, e);
        }
    }

    /** Reads the whole latest checkpoint, and fails the replica if it is damaged. Blocks. */
    void verifyCheckpoint() throws IOException {
        Optional<Checkpoint> checkpoint = directory.findLatestCheckpoint();
        try {
            if (checkpoint.isPresent()) {
                checkpoint.get().verify();
            }
        } catch (Checkpoint.DamagedException e) {
            // A newer checkpoint may have replaced this one meanwhile.
            if (checkpoint.equals(directory.findLatestCheckpoint())) {
                fail(RecoveryAction.REBUILD_FROM_PEERS, e);
            }
        }
    }

    void scheduleCheckpointVerification() {
        if (verifying.compareAndSet(false, true)) {
            Workers.runBlocking(() -> {
                try {
                    verifyCheckpoint();
                } catch (IOException e) {
                    LOG.warn("Failed to verify the checkpoint of group {}", groupId, e);
                } finally {
                    verifying.set(false);
                }
            });
        }
    }

    /** Returns the incarnation that campaigns as the only voter, or null if the local data is unusable. Blocks. */
    synchronized @Nullable Incarnation<A, R> forceElection() {
        Incarnation<A, R> running = getRunning();
        if (running != null && running.isStateAheadOfLog()) {
            running.fail(
                    RecoveryAction.RESET_STATE,
                    new IOException("the state is ahead of the log that is being recovered"));
            restart();
            running = getRunning();
        }
        if (running != null) {
            running.forceElection();
        }
        return running;
    }

    /** Hands over leadership and stops for good. Blocks. */
    void stop() {
        Incarnation<A, R> running = getRunning();
        if (running != null) {
            running.elector.retire();
            LeaderHandOver.handOverToAnyVoter(running);
        }
        stopped = true;
        restart();
    }
}
