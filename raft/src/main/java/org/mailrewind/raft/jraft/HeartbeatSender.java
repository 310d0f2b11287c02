package org.mailrewind.raft.jraft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.mailrewind.raft.proto.HeartbeatRequest;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/**
 * Sends one heartbeat per peer node for all groups that this node leads, periodically and whenever read barriers wait.
 * While a read heartbeat to a peer is in flight, the groups that need the next one accumulate.
 */
final class HeartbeatSender {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final String self;
    private final RpcClient client;
    private final Map<NodeAddress, ReadQueue> readQueues = new ConcurrentHashMap<>();

    HeartbeatSender(NodeAddress self, RpcClient client) {
        this.self = self.toString();
        this.client = client;
    }

    void broadcast(List<Leadership> leaderships) {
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
            request.addGroups(leaderships.get(i).getHeartbeat());
        }
        return client.call(peer, LibraryProtocol.HEARTBEAT, request.build(), TIMEOUT)
                .thenAccept(response -> {
                    for (int i = 0; i < rounds.length; i++) {
                        leaderships.get(i).onResponse(peer, rounds[i], response.getGroups(i), response);
                    }
                });
    }

    private final class ReadQueue {
        private final NodeAddress peer;
        private final Set<Leadership> waiting = new LinkedHashSet<>();
        private boolean inFlight;

        ReadQueue(NodeAddress peer) {
            this.peer = peer;
        }

        void add(Leadership leadership) {
            synchronized (this) {
                waiting.add(leadership);
                if (inFlight) {
                    return;
                }
                inFlight = true;
            }
            sendWaiting();
        }

        private void sendWaiting() {
            List<Leadership> batch;
            synchronized (this) {
                inFlight = !waiting.isEmpty();
                if (!inFlight) {
                    return;
                }
                batch = List.copyOf(waiting);
                waiting.clear();
            }
            send(peer, batch).whenComplete((_, _) -> sendWaiting());
        }
    }
}
