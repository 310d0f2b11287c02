package org.mailrewind.coordinator.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.mailrewind.client.ShardMethods;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.client.proto.UndoProgress;
import org.mailrewind.client.proto.UndoStep;
import org.mailrewind.client.proto.UndoTotals;
import org.mailrewind.coordinator.node.NodeMethods;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.NettyTransport;
import org.mailrewind.rpc.NodeAddress;

/**
 * Storage nodes without data, each with a real RPC listener on a loopback address of its own. They send heartbeats,
 * complete every replica move at once, and take a fixed time for each undo step.
 */
final class SimulatedNodes implements AutoCloseable {
    private static final long HEARTBEAT_INTERVAL_MS = 500;
    /** A report of typical size: a dozen kinds of change, and the most changed mailboxes. */
    private static final UndoTotals TOTALS = createTotals();

    private final NettyTransport transport;
    private final List<NodeDescription> descriptions = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(4);
    private final Map<Long, Long> stepEndsMs = new ConcurrentHashMap<>();
    private final AtomicLong topologyBytes = new AtomicLong();
    private ByteString lastEncoded = ByteString.EMPTY;
    private Topology lastDecoded = Topology.getDefaultInstance();
    private volatile long stepDurationMs;

    SimulatedNodes(NettyTransport transport, int nodeCount, int port) throws IOException {
        this.transport = transport;
        for (int index = 0; index < nodeCount; index++) {
            NodeAddress address = new NodeAddress("127.1." + index / 250 + "." + (index % 250 + 1), port);
            transport
                    .listen(new InetSocketAddress(address.host(), port), address)
                    .register(ShardMethods.CONTROL, request -> answer(address, request));
            descriptions.add(NodeDescription.newBuilder()
                    .setName("storage" + index)
                    .setRpcAddress(address.toString())
                    .setZone("zone" + index % 4)
                    .build());
        }
    }

    List<NodeDescription> getDescriptions() {
        return descriptions;
    }

    void setStepDurationMs(long durationMs) {
        stepDurationMs = durationMs;
    }

    /** Returns the size of all topologies that heartbeat responses have carried. */
    long getTopologyBytes() {
        return topologyBytes.get();
    }

    void startHeartbeats(NodeAddress coordinator, Topology initial) {
        for (Node node : initial.getNodesList()) {
            AtomicReference<NodeReport> report = new AtomicReference<>(createReport(node, initial));
            timer.scheduleWithFixedDelay(
                    () -> sendHeartbeat(coordinator, node, report),
                    node.getId() % HEARTBEAT_INTERVAL_MS,
                    HEARTBEAT_INTERVAL_MS,
                    TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        transport.close();
    }

    private void sendHeartbeat(NodeAddress coordinator, Node node, AtomicReference<NodeReport> report) {
        transport
                .getClient()
                .call(coordinator, NodeMethods.HEARTBEAT, report.get(), Duration.ofSeconds(2))
                .thenAccept(response -> {
                    if (!response.getTopology().isEmpty()) {
                        topologyBytes.addAndGet(response.getTopology().size());
                        report.set(createReport(node, decodeOnce(response.getTopology())));
                    }
                });
    }

    /** Real nodes decode on their own machines, so here that work is shared. */
    private synchronized Topology decodeOnce(ByteString encoded) {
        if (!encoded.equals(lastEncoded)) {
            lastEncoded = encoded;
            lastDecoded = Topologies.decode(encoded);
        }
        return lastDecoded;
    }

    private static NodeReport createReport(Node node, Topology topology) {
        NodeReport.Builder report =
                NodeReport.newBuilder().setDescription(node.getDescription()).setEpoch(topology.getEpoch());
        for (int group : Topologies.listHostedGroups(topology, node.getId())) {
            boolean leader = Topologies.getPlacement(topology, group).getReplicas(0) == node.getId();
            report.addReplicasBuilder()
                    .setGroup(group)
                    .setTerm(topology.getEpoch())
                    .setLeader(leader)
                    .setMembershipSettled(leader);
        }
        return report.build();
    }

    private CompletableFuture<ControlResponse> answer(NodeAddress address, ControlRequest request) {
        if (!request.hasDirectUndo()) {
            return completedFuture(ControlResponse.getDefaultInstance());
        }
        UndoDirective directive = request.getDirectUndo();
        long nowMs = System.currentTimeMillis();
        long durationMs = directive.getStep() == UndoStep.UNDO_STEP_REWIND ? 0 : stepDurationMs;
        long remainingMs = stepEndsMs.computeIfAbsent(directive.getSequence(), _ -> nowMs + durationMs) - nowMs;
        UndoProgress.Builder progress = UndoProgress.newBuilder()
                .setSequence(directive.getSequence())
                .setDone(remainingMs <= directive.getWaitMs())
                .setNode(address.toString())
                .setTotals(TOTALS);
        return new CompletableFuture<ControlResponse>()
                .completeOnTimeout(
                        ControlResponse.newBuilder().setUndoProgress(progress).build(),
                        Math.clamp(remainingMs, 0, directive.getWaitMs()),
                        TimeUnit.MILLISECONDS);
    }

    private static UndoTotals createTotals() {
        UndoTotals.Builder totals = UndoTotals.newBuilder().setVerbsReplayed(1_500_000);
        for (int index = 0; index < 12; index++) {
            totals.addChangeTotalsBuilder()
                    .setChange("moved")
                    .setFromFolder("Junk")
                    .setToFolder("Folder" + index)
                    .setReason("filter")
                    .setCount(1);
            totals.addVerdictChangesBuilder()
                    .setOldFolder("Junk")
                    .setNewFolder("Folder" + index)
                    .setCount(1);
        }
        for (int index = 0; index < 20; index++) {
            totals.addMostChangedBuilder()
                    .setAddress("user" + index + "@example.com")
                    .setChanges(index);
        }
        return totals.build();
    }
}
