package org.mailrewind.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.placement.InitialTopology;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.NodeDescription;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.NodeRole;
import org.mailrewind.coordinator.state.Commands;

class NodeMonitorTest implements Scheduler {
    private long nowMs;
    private CoordinatorState state = CoordinatorState.newBuilder()
            .setTopology(InitialTopology.create(
                    List.of(NodeDescription.newBuilder()
                            .setName("storage1")
                            .setRpcAddress("host:1")
                            .build()),
                    1))
            .build();
    private final NodeMonitor monitor = new NodeMonitor(
            new Environment(this, (_, _) -> new CompletableFuture<>(), () -> state, command -> {
                state = Commands.apply(state, command.build()).state();
                return new CompletableFuture<>();
            }),
            Duration.ofMinutes(10));

    @Test
    void secondFrontendWithTheSameNameChangesTheTopologyOnlyOnceTheFirstIsSilent() {
        sendHeartbeat(143);
        long epoch = state.getTopology().getEpoch();
        for (int count = 0; count < 10; count++) {
            sendHeartbeat(143);
            sendHeartbeat(1143);
        }
        assertThat(state.getTopology().getEpoch()).isEqualTo(epoch);

        nowMs += NodeMonitor.DOWN_TIMEOUT_MS;
        sendHeartbeat(1143);

        assertThat(state.getTopology().getNodes(1).getDescription().getImapPort())
                .isEqualTo(1143);
    }

    private void sendHeartbeat(int imapPort) {
        nowMs += 250;
        monitor.onHeartbeat(NodeReport.newBuilder()
                .setDescription(NodeDescription.newBuilder()
                        .setName("frontend1")
                        .setRole(NodeRole.NODE_ROLE_FRONTEND)
                        .setImapPort(imapPort))
                .build());
    }

    @Override
    public long getTimeMs() {
        return nowMs;
    }

    @Override
    public long getMonotonicMs() {
        return nowMs;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
