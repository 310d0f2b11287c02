package org.mailrewind.raft.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.mailrewind.raft.jraft.LibraryProtocol;
import org.mailrewind.raft.proto.HeartbeatRequest;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/**
 * Sends one heartbeat per peer node for all groups that this node leads, periodically and whenever read barriers wait.
 * While the limit of read heartbeats to a peer is in flight, the groups that need the next one accumulate.
 */
public final class HeartbeatSender {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private static final long NEARBY_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_READS_IN_FLIGHT_TO_DISTANT_PEER = 16;

    /** Slow enough that the estimate follows the network, and not the queues of a saturated node. */
    private static final int ROUND_TRIP_RISE_DIVISOR = 1024;

    private final Map<NodeAddress, Long> minRoundTripNanos = new ConcurrentHashMap<>();
    private final String self;
    private final RpcClient client;
    private final ElectionTimeouts timeouts;
    private final Map<NodeAddress, ReadQueue> readQueues = new ConcurrentHashMap<>();

    public HeartbeatSender(NodeAddress self, RpcClient client, ElectionTimeouts timeouts) {
        this.timeouts = timeouts;
        this.self = self.toString();
        this.client = client;
    }

    /**
     * Returns whether the round trip to {@code peer} is short enough to trade latency for fewer messages. Over a slower
     * network, waiting for an earlier message or relying on one follower costs milliseconds
     * (journal/design/raft-round-cost.md).
     */
    boolean isNearby(NodeAddress peer) {
        return minRoundTripNanos.getOrDefault(peer, Long.MAX_VALUE) < NEARBY_ROUND_TRIP_NANOS;
    }

    private void recordRoundTrip(NodeAddress peer, long nanos) {
        minRoundTripNanos.merge(
                peer, nanos, (old, latest) -> Math.min(latest, old + (latest - old) / ROUND_TRIP_RISE_DIVISOR));
    }

    public void broadcast(List<Leadership> leaderships) {
        Map<NodeAddress, List<Leadership>> byPeer = new HashMap<>();
        for (Leadership leadership : leaderships) {
            for (NodeAddress peer : leadership.listFollowerAddresses()) {
                byPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(leadership);
            }
        }
        byPeer.forEach(this::send);
    }

    /** Has {@code peer} confirm {@code leadership} with a heartbeat that is sent after this call began. */
    void requestConfirmation(NodeAddress peer, Leadership leadership) {
        readQueues.computeIfAbsent(peer, ReadQueue::new).add(leadership);
    }

    private CompletableFuture<?> send(NodeAddress peer, List<Leadership> leaderships) {
        HeartbeatRequest.Builder request = HeartbeatRequest.newBuilder().setLeader(self);
        long[] rounds = new long[leaderships.size()];
        for (int i = 0; i < rounds.length; i++) {
            rounds[i] = leaderships.get(i).startRound();
            request.addGroups(leaderships.get(i).getHeartbeat(peer));
        }
        long sendNanos = System.nanoTime();
        return client.call(peer, LibraryProtocol.HEARTBEAT, request.build(), TIMEOUT)
                .thenAccept(response -> {
                    timeouts.recordResponse(peer);
                    recordRoundTrip(peer, System.nanoTime() - sendNanos);
                    for (int i = 0; i < rounds.length; i++) {
                        leaderships.get(i).onResponse(peer, rounds[i], response.getGroups(i), response);
                    }
                });
    }

    private final class ReadQueue {
        private final NodeAddress peer;
        private final Set<Leadership> waiting = new LinkedHashSet<>();
        private int inFlightCount;

        ReadQueue(NodeAddress peer) {
            this.peer = peer;
        }

        void add(Leadership leadership) {
            synchronized (this) {
                waiting.add(leadership);
            }
            sendWaiting();
        }

        private void sendWaiting() {
            List<Leadership> batch;
            synchronized (this) {
                if (waiting.isEmpty() || inFlightCount >= (isNearby(peer) ? 1 : MAX_READS_IN_FLIGHT_TO_DISTANT_PEER)) {
                    return;
                }
                inFlightCount++;
                batch = List.copyOf(waiting);
                waiting.clear();
            }
            send(peer, batch).whenComplete((_, _) -> {
                synchronized (this) {
                    inFlightCount--;
                }
                sendWaiting();
            });
        }
    }
}
