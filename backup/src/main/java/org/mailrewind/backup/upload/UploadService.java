package org.mailrewind.backup.upload;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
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
import org.mailrewind.raft.disk.DiskOperation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link GroupUploader} for each group that this node leads. Mail never waits for its threads. */
public final class UploadService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);
    private static final Duration INTERVAL = Duration.ofSeconds(3);
    private static final Duration WARNING_LAG = Duration.ofSeconds(30);
    private static final int LOG_THREAD_COUNT = 4;

    private record Task(GroupUploader uploader, ExecutorService executor) {}

    private final EncryptedStore store;
    private final Duration retention;
    private final StorageAgent agent;
    private final RaftNode raft;
    private final Map<Integer, GroupUploader> uploadersByGroup = new ConcurrentHashMap<>();
    private final Set<Task> runningTasks = ConcurrentHashMap.newKeySet();
    private final Map<Task, String> failuresByTask = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(createFactory("timer"));
    private final ExecutorService logExecutor = Executors.newFixedThreadPool(LOG_THREAD_COUNT, createFactory("log"));
    private final ExecutorService checkpointExecutor = Executors.newSingleThreadExecutor(createFactory("checkpoint"));
    private volatile ClusterDescriptor storedDescriptor = ClusterDescriptor.getDefaultInstance();

    @SuppressWarnings("FutureReturnValueIgnored")
    public UploadService(EncryptedStore store, Duration retention, StorageAgent agent, RaftNode raft) {
        this.store = store;
        this.retention = retention;
        this.agent = agent;
        this.raft = raft;
        timer.scheduleWithFixedDelay(this::startTasks, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static ThreadFactory createFactory(String name) {
        return Thread.ofPlatform().name("backup-" + name + "-", 0).daemon().factory();
    }

    /** Describes a lag or a failure, for an operator. */
    public Optional<String> findWarning() {
        Optional<String> failure = failuresByTask.values().stream().findAny();
        Duration lag = getLag();
        return lag.compareTo(WARNING_LAG) < 0
                ? failure.map(cause -> "the backup has failed, and is retried: " + cause)
                : Optional.of("the backup is " + lag.toSeconds() + " s behind"
                        + failure.map(cause -> ": " + cause).orElse(""));
    }

    /** Returns how far the backup of the groups that this node leads is behind. */
    public Duration getLag() {
        long nowMs = agent.getClock().millis();
        return Duration.ofMillis(uploadersByGroup.values().stream()
                .mapToLong(uploader -> nowMs - uploader.getCompleteMs())
                .reduce(0, Math::max));
    }

    private void startTasks() {
        Topology topology = agent.getTopology();
        // Entries of a lower level may come from a release that cannot read the backup.
        if (topology.getInstallationId().isEmpty()
                || !Topologies.getFeatureLevel(topology).isAtLeast(FeatureLevel.RELEASE_0_4)) {
            return;
        }
        ClusterBackup backup = new ClusterBackup(store, topology.getInstallationId());
        uploadersByGroup.values().removeIf(uploader -> !uploader.isLeading());
        failuresByTask.keySet().removeIf(task -> !task.uploader().isLeading());
        agent.getLedGroups().forEach((number, group) -> {
            GroupUploader uploader = uploadersByGroup.computeIfAbsent(
                    number, _ -> new GroupUploader(group, backup.getGroup(number), agent.getClock(), retention));
            startTask(new Task(uploader, logExecutor), () -> {
                if (topology.getBackupStoreId().isEmpty()) {
                    if (number == Topologies.COORDINATOR_GROUP) {
                        registerFirstStore(backup);
                    } else if (getLag().compareTo(WARNING_LAG) >= 0) {
                        throw new BackupException("the coordinator's leader has not written to its backup.url");
                    }
                    return;
                }
                backup.checkStoreMarker(topology.getBackupStoreId());
                if (number == Topologies.COORDINATOR_GROUP) {
                    updateDescriptor(backup, topology);
                }
                uploader.uploadLog();
                startTask(
                        new Task(uploader, checkpointExecutor),
                        () -> uploader.maintainCheckpoints(this::checkDiskSpace));
            });
        });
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

    private void updateDescriptor(ClusterBackup backup, Topology topology) {
        ClusterDescriptor descriptor = ClusterDescriptor.newBuilder()
                .setShardCount(topology.getShardsCount())
                .setFeatureLevel(topology.getFeatureLevel())
                .addAllNodeNames(Topologies.listStorageNodes(topology).stream()
                        .map(node -> node.getDescription().getName())
                        .toList())
                .build();
        if (!backup.hasDescriptor() || !descriptor.equals(storedDescriptor)) {
            backup.putDescriptor(descriptor);
            storedDescriptor = descriptor;
        }
    }

    /** A checkpoint's hard links keep files that the replica has since deleted. */
    private void checkDiskSpace() {
        if (raft.findDiskShortage().isPresent()) {
            throw new BackupException("no checkpoint is uploaded while this node lacks disk space");
        }
    }

    private void startTask(Task task, DiskOperation operation) {
        if (timer.isShutdown() || !runningTasks.add(task)) {
            return;
        }
        task.executor().execute(() -> {
            try {
                if (!timer.isShutdown()) {
                    operation.run();
                }
                failuresByTask.remove(task);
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
    }
}
