package org.mailrewind.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.GroupBackup;
import org.mailrewind.backup.catalog.LogVerification;
import org.mailrewind.backup.catalog.Progress;
import org.mailrewind.backup.catalog.Verification;
import org.mailrewind.backup.restore.ClusterRestore;
import org.mailrewind.backup.restore.NodeRestore;
import org.mailrewind.backup.restore.ShardCopy;
import org.mailrewind.backup.restore.ValueSearch;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.backup.upload.UploadService;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.model.Address;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.ShardHost;

/** The backup of one storage node: its uploads, its part in a restore, and what operators ask of it. Thread-safe. */
public final class BackupService implements AutoCloseable {
    private static final Duration COPY_IDLE_TIMEOUT = Duration.ofMinutes(10);

    /** {@code directory} takes temporary files, and is on the file system of the shards. {@code lagFile} outlasts a restart. */
    public record Options(EncryptedStore store, Duration retention, Path directory, Path lagFile) {}

    private final Options options;
    private final StorageAgent agent;
    private final RaftNode raft;
    private final ShardHost shards;
    private final ClusterRestore restore;
    private final UploadService uploads;
    private final Lock restoreLock = new ReentrantLock();
    private final Map<String, ShardCopy> copiesById = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("backup-copies").daemon().factory());

    @SuppressWarnings("FutureReturnValueIgnored")
    public BackupService(Options options, StorageAgent agent, RaftNode raft, ShardHost shards, RpcServer server)
            throws IOException {
        this.options = options;
        this.agent = agent;
        this.raft = raft;
        this.shards = shards;
        restore = new ClusterRestore(agent);
        FileUtils.deleteDirectory(options.directory().toFile());
        server.register(
                NodeRestore.PREPARE,
                new NodeRestore(options.store(), options.directory(), agent, raft, shards)::prepareReplicas);
        shards.setBackupValues((shard, pointer) -> new ValueSearch(
                        new ClusterBackup(options.store(), agent.getTopology().getInstallationId()).getGroup(shard),
                        pointer,
                        options.directory().resolve(UUID.randomUUID().toString()),
                        this::checkSpaceForValueSearch,
                        checkpoint -> shards.findCheckpointPointer(shard, pointer, checkpoint))
                .findValue());
        new CommitWitness(options.store(), agent.getTopology().getInstallationId(), raft).reportCommits();
        uploads = new UploadService(options.store(), options.retention(), options.lagFile(), agent, raft);
        timer.scheduleWithFixedDelay(this::deleteIdleCopies, 1, 1, TimeUnit.MINUTES);
    }

    private void checkSpaceForValueSearch(long sizeBytes) {
        if (raft.measureAvailableBytes() < sizeBytes) {
            throw new BackupException(
                    "the search of the backup needs " + sizeBytes + " bytes above storage.disk_reserve");
        }
    }

    public double getLagSeconds() {
        return uploads.getLag().toMillis() / 1000.0;
    }

    /** See {@link UploadService#findWarning}. */
    public Optional<String> findWarning() {
        return uploads.findWarning();
    }

    /** Returns the backup {@code id}. The default is this cluster's own, or on a node without a cluster the store's only one. */
    public ClusterBackup selectBackup(@Nullable String id) {
        return id == null && agent.getTopology().getEpoch() > 0
                ? new ClusterBackup(options.store(), agent.getTopology().getInstallationId())
                : ClusterBackup.selectBackup(options.store(), id);
    }

    /** Damaged blocks and log batches of this cluster's own backup are replaced afterwards. */
    public Verification.Result verifyBackup(ClusterBackup backup, LongConsumer progress) {
        return Verification.verifyBackup(
                backup,
                (group, objectId) -> {
                    if (backup.id().equals(agent.getTopology().getInstallationId())) {
                        // The store of `backup` only reads.
                        new GroupBackup(options.store(), backup.id(), group.groupId()).putDamageMarker(objectId);
                    }
                },
                progress);
    }

    /** Reads the log batches of this cluster's own backup that a restore of {@code timeMs} needs. Damaged ones are replaced afterwards. */
    public LogVerification.Result verifyLog(long timeMs, BooleanSupplier isTimedOut) {
        ClusterBackup backup = selectBackup(null);
        return LogVerification.verifyLog(
                backup.withRetries(),
                timeMs,
                // The store of `withRetries` only reads.
                (group, objectId) ->
                        new GroupBackup(options.store(), backup.id(), group.groupId()).putDamageMarker(objectId),
                isTimedOut);
    }

    public ClusterRestore.Result restoreCluster(
            @Nullable String id, OptionalLong timeMs, Origin origin, Progress progress) throws InterruptedException {
        if (!restoreLock.tryLock()) {
            throw new BackupException("a restore with other options is running; to end it, restart this node");
        }
        try {
            return restore.restoreCluster(selectBackup(id).withRetries(), timeMs, origin, progress);
        } finally {
            restoreLock.unlock();
        }
    }

    /** Returns the id of a new {@link ShardCopy}. */
    public String createCopy(@Nullable String backupId, Address address, OptionalLong timeMs, Progress progress)
            throws IOException {
        String id = UUID.randomUUID().toString();
        copiesById.put(
                id,
                ShardCopy.downloadShard(
                        selectBackup(backupId).withRetries(),
                        address,
                        timeMs,
                        options.directory().resolve(id),
                        shards,
                        raft,
                        progress));
        return id;
    }

    public Optional<ShardCopy> findCopy(String id) {
        return Optional.ofNullable(copiesById.get(id));
    }

    public void deleteCopy(String id) {
        Optional.ofNullable(copiesById.remove(id)).ifPresent(ShardCopy::close);
    }

    private void deleteIdleCopies() {
        copiesById.forEach((id, copy) -> {
            if (copy.getIdleNanos() > COPY_IDLE_TIMEOUT.toNanos()) {
                deleteCopy(id);
            }
        });
    }

    @Override
    public void close() {
        timer.close();
        uploads.close();
        copiesById.keySet().forEach(this::deleteCopy);
        options.store().close();
    }
}
