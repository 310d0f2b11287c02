package org.mailrewind.backup.upload;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.proto.ClusterDescriptor;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.RaftNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link GroupUploader} for each group that this node leads. Mail never waits for its threads. */
public final class UploadService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);
    private static final Duration INTERVAL = Duration.ofSeconds(3);
    private static final Duration WARNING_LAG = Duration.ofSeconds(30);
    private static final int LOG_THREAD_COUNT = 4;
    private static final int MAINTENANCE_THREAD_COUNT = 2;

    private record Task(GroupUploader uploader, ExecutorService executor) {}

    private interface Step {
        /** Returns false if nothing was attempted, so that an earlier failure stands. */
        boolean run() throws IOException;
    }

    private final EncryptedStore store;
    private final UploadOptions options;
    private final StorageAgent agent;
    private final RaftNode raft;
    private final LagMonitor lagMonitor;
    private final Map<Integer, GroupUploader> uploadersByGroup = new ConcurrentHashMap<>();
    private final Set<Task> runningTasks = ConcurrentHashMap.newKeySet();
    private final Map<Task, String> failuresByTask = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(createFactory("timer"));
    private final ScheduledExecutorService lagTimer = Executors.newSingleThreadScheduledExecutor(createFactory("lag"));
    private final ExecutorService logExecutor = Executors.newFixedThreadPool(LOG_THREAD_COUNT, createFactory("log"));
    private final ExecutorService checkpointExecutor = Executors.newSingleThreadExecutor(createFactory("checkpoint"));
    private final ExecutorService maintenanceExecutor =
            Executors.newFixedThreadPool(MAINTENANCE_THREAD_COUNT, createFactory("maintenance"));

    /** {@code lagFile} keeps the lag across a restart. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public UploadService(EncryptedStore store, Duration retention, Path lagFile, StorageAgent agent, RaftNode raft) {
        this.store = store;
        this.agent = agent;
        this.raft = raft;
        options = new UploadOptions(
                retention,
                agent.getClock(),
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                () -> describeCluster(agent.getTopology()),
                Executors.newCachedThreadPool(createFactory("block")));
        lagMonitor = new LagMonitor(options, lagFile);
        raft.holdEntriesForBackup();
        timer.scheduleWithFixedDelay(this::startTasks, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        lagTimer.scheduleWithFixedDelay(this::measureLag, 0, 1, TimeUnit.SECONDS);
    }

    private static ThreadFactory createFactory(String name) {
        return Thread.ofPlatform().name("backup-" + name + "-", 0).daemon().factory();
    }

    /** Describes a lag, a failure or a missing object, for an operator. */
    public Optional<String> findWarning() {
        Optional<String> failure = failuresByTask.values().stream().findAny();
        Duration lag = getLag();
        if (lag.compareTo(WARNING_LAG) >= 0) {
            return Optional.of("the backup is " + lag.toSeconds() + " s behind"
                    + failure.or(lagMonitor::findCause)
                            .map(cause -> ": " + cause)
                            .orElse(""));
        }
        return failure.map(cause -> "the backup has failed, and is retried: " + cause)
                .or(() -> listUploaders()
                        .flatMap(uploader -> uploader.findWarning().stream())
                        .findAny());
    }

    /** Returns how far the backup of the groups that this node leads or {@linkplain LagMonitor monitors} is behind. */
    public Duration getLag() {
        long nowMs = agent.getClock().millis();
        return Duration.ofMillis(listUploaders()
                .mapToLong(uploader -> nowMs - uploader.getCompleteMs())
                .reduce(lagMonitor.getLagMs(), Math::max));
    }

    private Stream<GroupUploader> listUploaders() {
        return uploadersByGroup.values().stream().filter(GroupUploader::isLeading);
    }

    /** Entries of a lower level may come from a release that cannot read the backup. */
    private static boolean isBackedUp(Topology topology) {
        return !topology.getInstallationId().isEmpty()
                && Topologies.getFeatureLevel(topology).isAtLeast(FeatureLevel.RELEASE_0_4);
    }

    /** The coordinator's replicas monitor all groups, and the other nodes the coordinator's. */
    private void measureLag() {
        Topology topology = agent.getTopology();
        if (isBackedUp(topology)) {
            boolean hostsCoordinator = Topologies.findByAddress(
                            topology, raft.getAddress().toString())
                    .filter(node ->
                            Topologies.listHostedGroups(topology, node.getId()).contains(Topologies.COORDINATOR_GROUP))
                    .isPresent();
            lagMonitor.measureLagIfDue(
                    new ClusterBackup(store, topology.getInstallationId()),
                    hostsCoordinator
                            ? IntStream.of(Topologies.listGroups(topology))
                                    .boxed()
                                    .toList()
                            : List.of(Topologies.COORDINATOR_GROUP));
        }
    }

    private void startTasks() {
        Topology topology = agent.getTopology();
        if (!isBackedUp(topology)) {
            return;
        }
        ClusterBackup backup = new ClusterBackup(store, topology.getInstallationId());
        failuresByTask.keySet().removeIf(task -> !task.uploader().isLeading());
        agent.getLedGroups().forEach((number, group) -> {
            // A term has one uploader, even if a failed hand-over has interrupted the leadership.
            GroupUploader uploader = uploadersByGroup.compute(
                    number,
                    (_, known) -> known != null && known.belongsTo(group)
                            ? known
                            : new GroupUploader(group, backup.getGroup(number), options));
            startTask(new Task(uploader, logExecutor), () -> {
                uploadGroup(backup, topology.getBackupStoreId(), number, uploader);
                return true;
            });
        });
    }

    private void uploadGroup(ClusterBackup backup, String storeId, int number, GroupUploader uploader)
            throws IOException {
        if (storeId.isEmpty()) {
            if (number == Topologies.COORDINATOR_GROUP) {
                registerFirstStore(backup);
            } else if (getLag().compareTo(WARNING_LAG) >= 0) {
                throw new BackupException("the coordinator's leader has not written to its backup.url");
            }
            return;
        }
        backup.checkStoreMarker(storeId);
        try {
            uploader.uploadLog();
        } finally {
            startTask(new Task(uploader, maintenanceExecutor), uploader::maintainStoreIfDue);
        }
        startTask(new Task(uploader, checkpointExecutor), () -> uploader.uploadCheckpointIfDue(this::checkDiskSpace));
        if (number == Topologies.COORDINATOR_GROUP) {
            updateDescriptor(backup);
        }
    }

    private void registerFirstStore(ClusterBackup backup) throws InterruptedIOException {
        CoordinatorRequest request = CoordinatorRequest.newBuilder()
                .setCommand(Command.newBuilder().setRegisterBackupStore(backup.createStoreMarker()))
                .build();
        try {
            agent.getCoordinatorClient().call(request, INTERVAL);
        } catch (InterruptedException e) {
            throw new InterruptedIOException(e.toString());
        }
    }

    private static ClusterDescriptor describeCluster(Topology topology) {
        return ClusterDescriptor.newBuilder()
                .setShardCount(topology.getShardsCount())
                .setFeatureLevel(topology.getFeatureLevel())
                .addAllNodeNames(Topologies.listStorageNodes(topology).stream()
                        .map(node -> node.getDescription().getName())
                        .toList())
                .build();
    }

    /** A late write is harmless, because the number of shards never changes. */
    private void updateDescriptor(ClusterBackup backup) {
        ClusterDescriptor descriptor = options.cluster().get();
        try {
            if (backup.readDescriptorObject().equals(descriptor)) {
                return;
            }
        } catch (BackupException.DamagedException _) {
            // It is written again.
        }
        backup.putDescriptor(descriptor);
    }

    /** A checkpoint's hard links keep files that the replica has since deleted. */
    private void checkDiskSpace() {
        if (raft.findDiskShortage().isPresent()) {
            throw new BackupException("no checkpoint is uploaded while this node lacks disk space");
        }
    }

    private void startTask(Task task, Step step) {
        if (timer.isShutdown() || !runningTasks.add(task)) {
            return;
        }
        task.executor().execute(() -> {
            try {
                if (!timer.isShutdown() && step.run()) {
                    failuresByTask.remove(task);
                }
            } catch (IOException | RuntimeException e) {
                String failure = BackupException.describeFailure(e);
                if (task.uploader().isLeading() && failuresByTask.put(task, failure) == null) {
                    LOG.warn("The backup has failed, and is retried every {} s: {}", INTERVAL.toSeconds(), failure);
                }
            } finally {
                runningTasks.remove(task);
            }
        });
    }

    /** Does not wait for the store. An interrupt would close the log's files, so the running tasks end by themselves. */
    @Override
    public void close() {
        timer.close();
        lagTimer.shutdown();
    }
}
