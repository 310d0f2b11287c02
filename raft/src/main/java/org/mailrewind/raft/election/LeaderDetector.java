package org.mailrewind.raft.election;

import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.replication.ElectionTimeouts;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException.PeerState;

/**
 * Decides when a follower has lost its leader: at once on evidence that it no longer leads, and after its {@linkplain
 * ElectionTimeouts timeout} if it is only silent. The owner serializes all calls but {@link #getLeader}.
 */
final class LeaderDetector {
    /** After this many ticks without a heartbeat a follower starts probing, which exposes a dead leader process. */
    private static final int SUSPICION_TICKS = 3;

    /** A leader is steady once it has led for this long without a silence of {@link #SUSPICION_TICKS}. */
    private static final int STEADY_LEADER_TICKS = 50;
    /** The share of the election timeout for which a steady leader may be silent (journal/design/failover.md). */
    private static final int STEADY_TIMEOUT_PERCENT = 80;

    /** Runs a task later, serialized with the detector's other calls. */
    interface Scheduler {
        void runAfter(long delayNanos, Runnable task);
    }

    private final ElectionTimeouts timeouts;
    private final LongSupplier nanoClock;
    private final Scheduler scheduler;
    private final Consumer<NodeAddress> onLeaderLoss;

    private volatile @Nullable NodeAddress leader;
    private long silentTicks = SUSPICION_TICKS;
    private long steadyTicks;
    private long lastHeartbeatNanos;

    LeaderDetector(
            ElectionTimeouts timeouts,
            LongSupplier nanoClock,
            Scheduler scheduler,
            Consumer<NodeAddress> onLeaderLoss) {
        this.timeouts = timeouts;
        this.nanoClock = nanoClock;
        this.scheduler = scheduler;
        this.onLeaderLoss = onLeaderLoss;
        this.lastHeartbeatNanos = nanoClock.getAsLong();
    }

    /** Returns the other node whose heartbeats are arriving. */
    @Nullable
    NodeAddress getLeader() {
        return leader;
    }

    /**
     * Notes that another voter has no leader. The configured timeout then suffices, because a longer one may have grown while
     * this node's own link was down.
     */
    void onLeaderlessVoter() {
        NodeAddress current = leader;
        if (current != null && silentTicks >= timeouts.getConfiguredTicks()) {
            expireLeader(current);
        }
    }

    boolean isHeartbeatLate() {
        return silentTicks >= SUSPICION_TICKS;
    }

    /** @param sender null while this replica leads */
    void onHeartbeat(@Nullable NodeAddress sender) {
        if (!Objects.equals(sender, leader) || isHeartbeatLate()) {
            steadyTicks = 0;
        }
        lastHeartbeatNanos = nanoClock.getAsLong();
        leader = sender;
        silentTicks = 0;
    }

    /** Forgets the leader because an election has replaced it. */
    void clearLeader() {
        leader = null;
    }

    void onTick() {
        silentTicks++;
        steadyTicks++;
        NodeAddress current = leader;
        if (current == null) {
            return;
        }
        Duration timeout = timeouts.getTimeout(current);
        Duration steadyTimeout = timeout.multipliedBy(STEADY_TIMEOUT_PERCENT).dividedBy(100);
        if (silentTicks > Ticks.toTicks(timeout)) {
            expireLeader(current);
        } else if (silentTicks == Ticks.toTicks(steadyTimeout) && steadyTicks >= STEADY_LEADER_TICKS) {
            // Ticks have counted all but the last fraction of a tick, so a local pause alone cannot expire the timeout.
            long silentSinceNanos = lastHeartbeatNanos;
            scheduler.runAfter(silentSinceNanos + steadyTimeout.toNanos() - nanoClock.getAsLong(), () -> {
                if (current.equals(leader) && lastHeartbeatNanos == silentSinceNanos) {
                    expireLeader(current);
                }
            });
        }
    }

    private void expireLeader(NodeAddress silentLeader) {
        timeouts.recordSilentLeader(silentLeader);
        leader = null;
        onLeaderLoss.accept(silentLeader);
    }

    /** Takes the answer to a probe that was sent at {@code sendNanos}. */
    void onProbeResponse(NodeAddress peer, long sendNanos, boolean peerLeads) {
        timeouts.recordResponse(peer);
        if (!peerLeads) {
            onLeadershipEnd(peer, sendNanos);
        }
    }

    void onProbeFailure(NodeAddress peer, long sendNanos, PeerState state) {
        switch (state) {
            case STOPPED, REJECTING -> onLeadershipEnd(peer, sendNanos);
            case SILENT, UNKNOWN -> {}
        }
    }

    private void onLeadershipEnd(NodeAddress peer, long sendNanos) {
        if (peer.equals(leader) && lastHeartbeatNanos - sendNanos < 0) {
            leader = null;
            onLeaderLoss.accept(peer);
        }
    }
}
