package org.mailrewind.raft.replication;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.disk.BallastFile;
import org.mailrewind.raft.disk.DiskMonitor;
import org.mailrewind.raft.disk.DownloadLimiter;
import org.mailrewind.raft.disk.SyncMonitor;
import org.mailrewind.raft.fence.WitnessedCommits;
import org.mailrewind.raft.wal.LogWriter;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;

/** What the replicas of one node share. */
public record NodeContext(
        NodeAddress address,
        RaftSettings settings,
        RpcClient client,
        ElectionTimeouts electionTimeouts,
        HeartbeatSender heartbeats,
        LogWriter logWriter,
        RuntimeRecord runtimeRecord,
        DiskMonitor disk,
        BallastFile ballast,
        SyncMonitor syncMonitor,
        DownloadLimiter downloadLimiter,
        ApplyMonitor applyMonitor,
        TransferThrottle transferThrottle,
        Map<String, List<NodeAddress>> hostsByGroup,
        AtomicReference<String> installationId,
        AtomicBoolean defersCheckpoints,
        AtomicBoolean hasBackup,
        WitnessedCommits witnessedCommits,
        MeterRegistry registry) {

    public int getElectionTicks() {
        return Ticks.toTicks(settings.electionTimeout());
    }

    public String getInstallationId() {
        return Objects.requireNonNull(installationId.get());
    }
}
