package org.mailrewind.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.PrepareRequest;
import org.mailrewind.backup.proto.PrepareResponse;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.state.CoordinatorStateMachine;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.StateMachine;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.shard.ShardHost;
import org.mailrewind.shard.StoppedReplica;

/**
 * Writes this node's replicas of a restored cluster. Every replica of a group replays the same entries, and starts in the same term
 * of a new epoch, so its first leader skips the identifiers that the source may have used later.
 */
public final class NodeRestore {
    public static final RpcMethod<PrepareRequest, PrepareResponse> PREPARE =
            RpcMethod.of("backup.Prepare", PrepareRequest.parser(), PrepareResponse.parser());

    private static final int GROUP_CONCURRENCY = 4;

    private record Attempt(
            String id, AtomicLong downloadedBytes, AtomicBoolean isCancelled, CompletableFuture<Void> result) {}

    private final EncryptedStore store;
    private final Path directory;
    private final StorageAgent agent;
    private final RaftNode raft;
    private final ShardHost shards;
    private Attempt attempt =
            new Attempt("", new AtomicLong(), new AtomicBoolean(), CompletableFuture.completedFuture(null));

    /** {@code directory} takes the downloads, and is on the file system of the shards. */
    public NodeRestore(EncryptedStore store, Path directory, StorageAgent agent, RaftNode raft, ShardHost shards) {
        this.store = store;
        this.directory = directory;
        this.agent = agent;
        this.raft = raft;
        this.shards = shards;
    }

    /** Starts the attempt of {@code request} in place of any other, or returns its progress. Does not block. */
    public synchronized CompletableFuture<PrepareResponse> prepareReplicas(PrepareRequest request) {
        String id = request.getTopology().getInstallationId();
        if (!attempt.id().equals(id)) {
            attempt.isCancelled().set(true);
            AtomicLong downloadedBytes = new AtomicLong();
            AtomicBoolean isCancelled = new AtomicBoolean();
            attempt = new Attempt(
                    id,
                    downloadedBytes,
                    isCancelled,
                    attempt.result()
                            .exceptionally(_ -> null)
                            .thenRunAsync(
                                    () -> restoreGroups(request, downloadedBytes, isCancelled),
                                    task -> Thread.ofPlatform()
                                            .name("backup-restore")
                                            .daemon()
                                            .start(task)));
        }
        PrepareResponse.Builder response = PrepareResponse.newBuilder()
                .setDownloadedBytes(attempt.downloadedBytes().get());
        switch (attempt.result().state()) {
            case SUCCESS -> response.setIsDone(true);
            case FAILED ->
                response.setFailure(
                        BackupException.describeFailure(attempt.result().exceptionNow()));
            case RUNNING, CANCELLED -> {}
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private void restoreGroups(PrepareRequest request, AtomicLong downloadedBytes, AtomicBoolean isCancelled) {
        agent.beginRestore();
        ClusterBackup backup = new ClusterBackup(store, request.getSourceId());
        OptionalLong timeMs = request.hasTimeMs() ? OptionalLong.of(request.getTimeMs()) : OptionalLong.empty();
        CompletableFuture<Void> firstFailure = new CompletableFuture<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                GROUP_CONCURRENCY,
                Thread.ofPlatform().name("backup-restore-", 0).daemon().factory())) {
            request.getGroupsMap()
                    .forEach((group, source) -> executor.execute(() -> {
                        try {
                            restoreGroup(request, group, new GroupReplay(backup, source, timeMs, sizeBytes -> {
                                downloadedBytes.addAndGet(sizeBytes);
                                if (isCancelled.get() || firstFailure.isDone()) {
                                    throw new BackupException("the restore was cancelled");
                                }
                            }));
                        } catch (Throwable e) {
                            // An Error must not let an incomplete node pass for a restored one either.
                            firstFailure.completeExceptionally(e);
                        }
                    }));
        }
        firstFailure.getNow(null);
    }

    private void restoreGroup(PrepareRequest request, int group, GroupReplay replay) throws IOException {
        Path downloadDirectory = directory.resolve(replay.source().getGroupId());
        if (group == Topologies.COORDINATOR_GROUP) {
            CoordinatorStateMachine coordinator = CoordinatorStateMachine.createStopped();
            long index = replay.replayInto(
                    coordinator,
                    payload -> LogRecords.parseRecord(Command.parser(), payload)
                            .getOrigin()
                            .getTimeMs(),
                    downloadDirectory);
            coordinator.moveToCluster(request.getTopology(), request.getOrigin(), "from " + request.getSourceId());
            seedGroup(request, group, coordinator, index);
        } else {
            try (StoppedReplica replica = shards.openStoppedReplica(group)) {
                long index = replay.replayInto(
                        replica.getStateMachine(), StoppedReplica::readEntryTimeMs, downloadDirectory);
                seedGroup(request, group, replica.getStateMachine(), index);
            }
        }
    }

    private void seedGroup(PrepareRequest request, int group, StateMachine<?, ?> stateMachine, long index)
            throws IOException {
        GroupSource source = request.getGroupsOrThrow(group);
        List<Integer> nodeIds =
                Topologies.getPlacement(request.getTopology(), group).getReplicasList();
        raft.seedGroup(
                source.getGroupId(),
                Topologies.listAddresses(request.getTopology(), nodeIds),
                stateMachine,
                new LogPosition(source.getNewTerm(), index));
    }
}
