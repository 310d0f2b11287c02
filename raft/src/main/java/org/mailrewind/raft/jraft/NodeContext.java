package org.mailrewind.raft.jraft;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.wal.LogWriter;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** What the replicas of one node share. */
record NodeContext(
        NodeAddress address,
        RaftSettings settings,
        RpcClient client,
        HeartbeatSender heartbeats,
        LogWriter logWriter,
        RuntimeRecord runtimeRecord,
        DiskMonitor disk,
        SyncMonitor syncMonitor,
        DownloadLimiter downloadLimiter,
        ApplyMonitor applyMonitor,
        TransferThrottle transferThrottle,
        Map<String, List<NodeAddress>> hostsByGroup,
        AtomicReference<String> installationId,
        MeterRegistry registry) {

    /**
     * The period of heartbeats and of all timeouts. Timeouts count ticks, not elapsed time, so a pause of this process
     * is not mistaken for the silence of its peers, and no clock adjustment affects them.
     */
    static final Duration TICK = Duration.ofMillis(100);

    static int toTicks(Duration duration) {
        return (int) Math.ceilDiv(duration.toMillis(), TICK.toMillis());
    }

    int getElectionTicks() {
        return toTicks(settings.electionTimeout());
    }

    String getInstallationId() {
        return Objects.requireNonNull(installationId.get());
    }
}
