package org.mailrewind.raft.node;

import com.alipay.sofa.jraft.NodeManager;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.mailrewind.model.ResourceErrors;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.RaftSettings;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.checkpoint.Checkpoint;
import org.mailrewind.raft.checkpoint.GroupDirectory;
import org.mailrewind.raft.concurrent.Ticks;
import org.mailrewind.raft.concurrent.Workers;
import org.mailrewind.raft.disk.BallastFile;
import org.mailrewind.raft.disk.DiskMonitor;
import org.mailrewind.raft.disk.DiskOperation;
import org.mailrewind.raft.disk.DownloadLimiter;
import org.mailrewind.raft.disk.SyncMonitor;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.WitnessedCommits;
import org.mailrewind.raft.integrity.RecoveryAction;
import org.mailrewind.raft.jraft.LibrarySetup;
import org.mailrewind.raft.membership.Membership;
import org.mailrewind.raft.recovery.LogRepairer;
import org.mailrewind.raft.recovery.RaftDirectory;
import org.mailrewind.raft.recovery.ReplicaStorage;
import org.mailrewind.raft.replication.ApplyMonitor;
import org.mailrewind.raft.replication.ElectionTimeouts;
import org.mailrewind.raft.replication.HeartbeatSender;
import org.mailrewind.raft.replication.Leadership;
import org.mailrewind.raft.replication.NodeContext;
import org.mailrewind.raft.replication.TransferThrottle;
import org.mailrewind.raft.wal.DamagedLogException;
import org.mailrewind.raft.wal.DurableFiles;
import org.mailrewind.raft.wal.GroupLog;
import org.mailrewind.raft.wal.LogWriter;
import org.mailrewind.raft.wal.RuntimeRecord;
import org.mailrewind.raft.wal.WriteAheadLog;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production {@link RaftNode}. */
public final class JRaftNode implements RaftNode {
    private static final Logger LOG = LoggerFactory.getLogger(JRaftNode.class);
    private static final String GROUP_ID_PATTERN = "[A-Za-z][A-Za-z0-9_-]{0,63}";
    private static final long MAINTENANCE_INTERVAL_MILLIS = 200;

    static {
        ResourceErrors.disableMessageTranslation();
        LibrarySetup.initialize();
    }

    private final NodeContext context;
    private volatile Function<BooleanSupplier, Optional<String>> proposalGuard = _ -> Optional.empty();
    private final RaftDirectory raftDirectory;
    private final WriteAheadLog log;
    private final Map<String, ReplicaSupervisor<?, ?>> replicas = new ConcurrentHashMap<>();
    private final ScheduledExecutorService tickThread = Workers.createTimerThread("raft-tick");
    private final ScheduledExecutorService maintenanceThread = Workers.createTimerThread("raft-log-maintenance");
    private boolean maintenanceFailing;

    private JRaftNode(NodeContext context, RaftDirectory raftDirectory, WriteAheadLog log) {
        this.context = context;
        this.raftDirectory = raftDirectory;
        this.log = log;
    }

    /**
     * Recovers the write-ahead log and registers the Raft methods on {@code server}. No group runs yet. The caller
     * ensures that no other process uses the directory.
     */
    public static JRaftNode open(RaftSettings settings, RpcServer server, RpcClient client, MeterRegistry registry)
            throws IOException {
        return open(
                settings,
                server,
                client,
                registry,
                settings.directory().toFile()::getUsableSpace,
                RuntimeRecord.createInSharedMemory(server.getAddress()));
    }

    static JRaftNode open(
            RaftSettings settings,
            RpcServer server,
            RpcClient client,
            MeterRegistry registry,
            LongSupplier freeBytes,
            RuntimeRecord runtimeRecord)
            throws IOException {
        RaftDirectory raftDirectory = new RaftDirectory(settings.directory());
        DurableFiles.createDirectories(raftDirectory.getGroupsDirectory());
        boolean isCopy = raftDirectory.getInodeRecord().isCopy();
        WriteAheadLog log = WriteAheadLog.open(
                raftDirectory.getLogDirectory(),
                settings.getSegmentBytes(),
                runtimeRecord,
                verdict -> markRestoredOrCopied(raftDirectory, verdict, isCopy),
                (description, lostEntries) -> markAllRolledBack(raftDirectory, description, lostEntries),
                registry);
        raftDirectory.getInodeRecord().recordInode();
        LogWriter logWriter = new LogWriter(log);
        DiskMonitor disk = new DiskMonitor(freeBytes, settings.diskReserveBytes());
        ElectionTimeouts electionTimeouts = new ElectionTimeouts(settings.electionTimeout());
        NodeContext context = new NodeContext(
                server.getAddress(),
                settings,
                client,
                electionTimeouts,
                new HeartbeatSender(server.getAddress(), client, electionTimeouts),
                logWriter,
                runtimeRecord,
                disk,
                new BallastFile(settings.directory().resolve("ballast"), settings.diskReserveBytes()),
                new SyncMonitor(logWriter, settings.electionTimeout()),
                new DownloadLimiter(disk),
                new ApplyMonitor(),
                new TransferThrottle(settings.transferBytesPerSecond()),
                new ConcurrentHashMap<>(),
                new AtomicReference<>(""),
                new AtomicBoolean(),
                new AtomicBoolean(),
                new WitnessedCommits(),
                registry);
        JRaftNode node = new JRaftNode(context, raftDirectory, log);
        NodeManager.getInstance()
                .addAddress(Membership.toPeerId(server.getAddress()).getEndpoint());
        new InboundMessages(context, node.replicas).register(server);
        long tickMillis = Ticks.TICK.toMillis();
        node.tickThread.scheduleWithFixedDelay(node::tick, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
        node.maintenanceThread.scheduleWithFixedDelay(
                () -> node.maintainLog(node::reclaimSegments), 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        node.maintenanceThread.scheduleWithFixedDelay(
                runtimeRecord::refreshTime, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        node.maintenanceThread.scheduleWithFixedDelay(
                new LogRepairer(log)::repairIfDue, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        long expiryMillis = settings.checkpointInterval().toMillis();
        node.maintenanceThread.scheduleWithFixedDelay(
                () -> node.maintainLog(node::expireSegments), expiryMillis, expiryMillis, TimeUnit.MILLISECONDS);
        return node;
    }

    private static void markAllRolledBack(
            RaftDirectory raftDirectory, String description, Map<String, LogPosition> lostEntries) throws IOException {
        LOG.error("Cutting the write-ahead log, since {}. The replicas will catch up from their peers.", description);
        for (String groupId : raftDirectory.listGroupIds()) {
            raftDirectory.getGroup(groupId).markRolledBack(lostEntries.getOrDefault(groupId, LogPosition.EMPTY));
        }
    }

    private static void markRestoredOrCopied(RaftDirectory raftDirectory, RuntimeRecord.Verdict verdict, boolean isCopy)
            throws IOException {
        if (verdict == RuntimeRecord.Verdict.RESTORED) {
            LOG.warn(
                    "The data directory is a copy that lacks later writes. The replicas will catch up from their peers.");
            raftDirectory.markRestored();
        } else if (isCopy && verdict != RuntimeRecord.Verdict.CURRENT) {
            LOG.warn(
                    "The data directory is a copy, and may lack later writes. The replicas will catch up from their peers.");
            raftDirectory.markCopied();
        }
    }

    private void tick() {
        context.electionTimeouts().onTick();
        context.applyMonitor().onTick();
        context.syncMonitor().onTick();
        List<Leadership> leaderships = new ArrayList<>();
        replicas.forEach((groupId, replica) -> {
            try {
                Optional.ofNullable(replica.onTick()).ifPresent(leaderships::add);
            } catch (RuntimeException e) {
                replica.fail(RecoveryAction.RESTART, e);
            }
        });
        context.heartbeats().broadcast(leaderships);
    }

    private void reclaimSegments() throws IOException {
        context.disk().refresh();
        context.ballast().updateFile(context.disk().isLow());
        // Only a stopped replica, or one whose checkpoint is being copied, still has older entries than this.
        long maxAgeBytes =
                (RaftSettings.LAGGING_LOG_FACTOR + 1) * context.settings().logBytes();
        log.reclaimSegments(context.disk().isLow() ? 0 : maxAgeBytes);
    }

    private void expireSegments() throws IOException {
        // A segment is written for one interval, and a running replica keeps an entry for two checkpoints.
        log.expireSegments(
                context.settings().checkpointInterval().multipliedBy(1 + 2 * RaftSettings.LAGGING_LOG_FACTOR));
        // Until every replica has caught up, the damaged files may hold the only copy of some entries.
        if (raftDirectory.listGroupIds().stream().map(this::getDirectory).noneMatch(GroupDirectory::isRolledBack)) {
            log.deleteDamagedSegments();
        }
    }

    private void maintainLog(DiskOperation operation) {
        try {
            operation.run();
            maintenanceFailing = false;
        } catch (IOException | RuntimeException e) {
            if (e instanceof DamagedLogException damage) {
                Optional.ofNullable(replicas.get(damage.getGroupId()))
                        .map(ReplicaSupervisor::getRunning)
                        .ifPresent(replica -> replica.storedEntries.reportReadFailure(damage));
            }
            if (!maintenanceFailing) {
                LOG.error("Failed to recycle or allocate a log segment; trying again periodically", e);
            }
            maintenanceFailing = true;
        }
    }

    NodeContext getContext() {
        return context;
    }

    @Override
    public NodeAddress getAddress() {
        return context.address();
    }

    @Override
    public <A, R> RaftGroup<A, R> startGroup(
            String groupId, List<NodeAddress> initialVoters, StateMachine<A, R> stateMachine) throws IOException {
        Replica.checkReplicaList(initialVoters);
        GroupDirectory directory = getDirectory(groupId);
        directory.create();
        ReplicaSupervisor<A, R> supervisor = new ReplicaSupervisor<>(
                context, groupId, initialVoters, stateMachine, log.openGroup(groupId), directory);
        if (tickThread.isShutdown() || replicas.putIfAbsent(groupId, supervisor) != null) {
            throw new IllegalStateException("group " + groupId + " is already running, or the node is closed");
        }
        runToCompletion(List.of(supervisor::restart));
        return new Replica<>(context, groupId, supervisor, isSoleVoter -> proposalGuard.apply(isSoleVoter));
    }

    @Override
    public void setHosts(String groupId, List<NodeAddress> hosts) {
        context.hostsByGroup().put(groupId, List.copyOf(hosts));
    }

    @Override
    public void addWitnessedCommit(String groupId, LogPosition entry) {
        context.witnessedCommits().addEntry(groupId, entry);
    }

    @Override
    public Map<String, LogPosition> listLedCommits() {
        Map<String, LogPosition> entriesByGroup = new HashMap<>();
        replicas.forEach((groupId, replica) -> {
            Incarnation<?, ?> running = replica.getRunning();
            if (running != null && running.getServingLeadership() != null) {
                entriesByGroup.put(
                        groupId,
                        replica.getStorage().directory().getCommitHistory().getLastEntry());
            }
        });
        return entriesByGroup;
    }

    @Override
    public void setInstallationId(String installationId) {
        context.installationId().set(installationId);
    }

    private GroupDirectory getDirectory(String groupId) {
        if (!groupId.matches(GROUP_ID_PATTERN)) {
            throw new IllegalArgumentException("group id '" + groupId + "' does not match " + GROUP_ID_PATTERN);
        }
        return raftDirectory.getGroup(groupId);
    }

    /** Runs tasks in parallel, on threads that no caller can interrupt in the middle of log I/O. */
    private static void runToCompletion(List<Runnable> tasks) {
        CompletableFuture.allOf(tasks.stream()
                        .map(task -> CompletableFuture.runAsync(task, Workers::runBlocking))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    @Override
    public void stopGroup(String groupId) {
        ReplicaSupervisor<?, ?> supervisor = replicas.get(groupId);
        if (supervisor != null) {
            runToCompletion(List.of(supervisor::stop));
            replicas.remove(groupId, supervisor);
        }
    }

    @Override
    public long getLastLogTerm(String groupId) throws IOException {
        GroupDirectory directory = getDirectory(groupId);
        directory.create();
        GroupLog groupLog = log.openGroup(groupId);
        return Math.max(
                groupLog.getEntryTerm(groupLog.getLastIndex()),
                directory.findLatestCheckpoint().flatMap(Checkpoint::findTerm).orElse(0L));
    }

    @Override
    public void keepDiscardedState(String groupId, StateMachine<?, ?> stateMachine) throws IOException {
        GroupDirectory directory = getDirectory(groupId);
        directory.create();
        new ReplicaStorage(stateMachine, log.openGroup(groupId), directory).keepDiscardedState();
    }

    @Override
    public void seedGroup(String groupId, List<NodeAddress> voters, StateMachine<?, ?> stateMachine, LogPosition entry)
            throws IOException {
        GroupDirectory directory = getDirectory(groupId);
        directory.create();
        new ReplicaStorage(stateMachine, log.openGroup(groupId), directory).seedReplica(voters, entry);
    }

    @Override
    public void deleteGroup(String groupId) throws IOException {
        GroupDirectory directory = getDirectory(groupId);
        stopGroup(groupId);
        context.runtimeRecord().clearUnfenced(groupId);
        try {
            runToCompletion(List.of(() -> deleteLog(groupId)));
        } catch (CompletionException e) {
            throw new IOException("failed to delete the log of group " + groupId, e.getCause());
        }
        directory.delete();
    }

    private void deleteLog(String groupId) {
        try {
            log.deleteGroup(groupId);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isDiskCurrent() {
        return context.runtimeRecord().getVerdict() == RuntimeRecord.Verdict.CURRENT;
    }

    @Override
    public Set<String> listGroups() {
        Set<String> groupIds = new TreeSet<>(log.listGroups());
        try {
            groupIds.addAll(raftDirectory.listGroupIds());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return groupIds;
    }

    @Override
    public Duration takeLogSyncDelay() {
        return context.syncMonitor().takeMeanDelay();
    }

    @Override
    public Optional<String> findDiskShortage() {
        return context.disk().findShortage();
    }

    @Override
    public boolean lacksDownloadSpace() {
        return context.downloadLimiter().lacksSpace();
    }

    @Override
    public void setProposalGuard(Function<BooleanSupplier, Optional<String>> guard) {
        proposalGuard = guard;
    }

    @Override
    public void setCheckpointsDeferred(boolean isDeferred) {
        context.defersCheckpoints().set(isDeferred);
    }

    @Override
    public void holdEntriesForBackup() {
        context.hasBackup().set(true);
    }

    @Override
    public long measureAvailableBytes() {
        return context.disk().measureAvailableBytes();
    }

    @Override
    public void setUnflushedBytesProbe(LongSupplier probe) {
        context.disk().setUnflushedBytesProbe(probe);
    }

    @Override
    public long getMinFreeBytes() {
        return context.disk().getMinFreeBytes();
    }

    @Override
    public void close() {
        runToCompletion(replicas.values().stream()
                .<Runnable>map(supervisor -> supervisor::stop)
                .toList());
        replicas.clear();
        runToCompletion(List.of(tickThread::close, maintenanceThread::close));
        runToCompletion(List.of(context.logWriter()::close));
        try {
            log.close();
        } catch (IOException e) {
            LOG.warn("Failed to close the write-ahead log", e);
        }
    }
}
