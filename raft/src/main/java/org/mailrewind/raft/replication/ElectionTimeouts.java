package org.mailrewind.raft.replication;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.rpc.NodeAddress;

/**
 * For how long each peer node may be silent, in all groups. The configured timeout doubles whenever a peer that was
 * given up answers soon afterwards, and halves after a minute without a long silence. Thread-safe.
 */
public final class ElectionTimeouts {
    /** Below half of the demotion timeout. A higher configured timeout never grows. */
    private static final Duration MAX_GROWN_TIMEOUT = Duration.ofSeconds(4);

    public static final int STABLE_TICKS = 600;
    private static final long NEVER = Integer.MIN_VALUE;

    private final Duration configuredTimeout;
    private final Map<NodeAddress, Peer> peers = new HashMap<>();
    private long tick;

    private static final class Peer {
        Duration timeout;
        long suspicionTick = NEVER;
        long growthTick = NEVER;
        long heartbeatTick = NEVER;
        long responseTick = NEVER;
        long stableSinceTick;

        Peer(Duration timeout) {
            this.timeout = timeout;
        }
    }

    public ElectionTimeouts(Duration configuredTimeout) {
        this.configuredTimeout = configuredTimeout;
    }

    private Peer getPeer(NodeAddress address) {
        return peers.computeIfAbsent(address, _ -> new Peer(configuredTimeout));
    }

    public synchronized Duration getTimeout(NodeAddress address) {
        return getPeer(address).timeout;
    }

    public int getConfiguredTicks() {
        return Ticks.toTicks(configuredTimeout);
    }

    public int getTimeoutTicks(NodeAddress address) {
        return Ticks.toTicks(getTimeout(address));
    }

    /** Returns whether the peer's timeout has grown within the last minute. */
    public synchronized boolean hasStalledRecently(NodeAddress address) {
        return tick - getPeer(address).growthTick < STABLE_TICKS;
    }

    public synchronized void onTick() {
        tick++;
        for (Peer peer : peers.values()) {
            if (tick - peer.stableSinceTick >= STABLE_TICKS) {
                peer.stableSinceTick = tick;
                peer.timeout = Collections.max(List.of(configuredTimeout, peer.timeout.dividedBy(2)));
            }
        }
    }

    /** Notes that a replica has given up its leader on {@code address} because of silence. */
    public synchronized void recordSilentLeader(NodeAddress address) {
        getPeer(address).suspicionTick = tick;
    }

    /** Notes that a leader has stepped down without acknowledgements from {@code address}, which may have refused them. */
    public synchronized void recordSilentFollower(NodeAddress address) {
        Peer peer = getPeer(address);
        if (tick - peer.responseTick >= Ticks.toTicks(peer.timeout)) {
            peer.suspicionTick = tick;
        }
    }

    /** Notes a heartbeat that {@code address} has sent as a leader. */
    public synchronized void recordHeartbeat(NodeAddress address) {
        Peer peer = getPeer(address);
        // A halved timeout would have been half used.
        if (4 * (tick - peer.heartbeatTick) > Ticks.toTicks(peer.timeout) + 4) {
            peer.stableSinceTick = tick;
        }
        peer.heartbeatTick = tick;
        growIfSuspected(peer);
    }

    /** Notes that {@code address} has answered a heartbeat or a probe. */
    public synchronized void recordResponse(NodeAddress address) {
        Peer peer = getPeer(address);
        peer.responseTick = tick;
        growIfSuspected(peer);
    }

    /** No timeout would have covered a longer silence. The groups that notice one silence count once. */
    private void growIfSuspected(Peer peer) {
        if (tick - peer.suspicionTick <= Ticks.toTicks(MAX_GROWN_TIMEOUT)
                && peer.timeout.compareTo(MAX_GROWN_TIMEOUT) < 0
                && 2 * (tick - peer.growthTick) >= Ticks.toTicks(peer.timeout)) {
            peer.timeout = Collections.min(List.of(MAX_GROWN_TIMEOUT, peer.timeout.multipliedBy(2)));
            peer.growthTick = tick;
            peer.stableSinceTick = tick;
        }
        peer.suspicionTick = NEVER;
    }
}
