package org.mailrewind.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.PrepareRequest;
import org.mailrewind.backup.proto.PrepareResponse;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.backup.store.EncryptedStore;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.Topology;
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

    /** The work on one group. {@code input} is a request with only that group, and with only the fields that decide its replica. */
    private static final class GroupTask {
        final PrepareRequest input;
        final AtomicLong downloadedBytes = new AtomicLong();
        final CompletableFuture<Void> result = new CompletableFuture<>();
        volatile boolean isCancelled;

        GroupTask(PrepareRequest input) {
            this.input = input;
        }
    }

    private final EncryptedStore store;
    private final Path directory;
    private final StorageAgent agent;
    private final RaftNode raft;
    private final ShardHost shards;
    private final Executor executor = Executors.newFixedThreadPool(
            GROUP_CONCURRENCY,
            Thread.ofPlatform().name("backup-restore-", 0).daemon().factory());
    private final Map<Integer, GroupTask> tasksByGroup = new HashMap<>();
    private long attemptNumber;
    private Topology topology = Topology.getDefaultInstance();

    /** Ends when the replicas of earlier topologies are deleted. */
    private CompletableFuture<Void> cleanup = CompletableFuture.completedFuture(null);

    /** {@code directory} takes the downloads, and is on the file system of the shards. */
    public NodeRestore(EncryptedStore store, Path directory, StorageAgent agent, RaftNode raft, ShardHost shards) {
        this.store = store.withRetries();
        this.directory = directory;
        this.agent = agent;
        this.raft = raft;
        this.shards = shards;
    }

    /** Starts the attempt of {@code request} in place of any other, or returns its progress. Does not block. */
    public synchronized CompletableFuture<PrepareResponse> prepareReplicas(PrepareRequest request) {
        if (request.getAttemptNumber() > attemptNumber || !request.getTopology().equals(topology)) {
            startAttempt(request);
        }
        PrepareResponse.Builder response = PrepareResponse.newBuilder();
        tasksByGroup.forEach((group, task) -> {
            response.setDownloadedBytes(response.getDownloadedBytes() + task.downloadedBytes.get());
            if (task.result.isCompletedExceptionally()) {
                Throwable failure = task.result.exceptionNow();
                if (failure instanceof GroupReplay.CheckpointException) {
                    response.putCheckpointFailures(group, BackupException.describeFailure(failure));
                } else {
                    response.setFailure(BackupException.describeFailure(failure));
                }
            }
        });
        if (cleanup.isCompletedExceptionally()) {
            response.setFailure(BackupException.describeFailure(cleanup.exceptionNow()));
        }
        response.setIsDone(cleanup.state() == Future.State.SUCCESS
                && tasksByGroup.values().stream().allMatch(task -> task.result.state() == Future.State.SUCCESS));
        return CompletableFuture.completedFuture(response.build());
    }

    /** Keeps the tasks that have the same input, and have not failed. */
    private void startAttempt(PrepareRequest request) {
        attemptNumber = request.getAttemptNumber();
        if (!request.getTopology().equals(topology) || cleanup.isCompletedExceptionally()) {
            topology = request.getTopology();
            cleanup = CompletableFuture.allOf(Stream.concat(
                                    Stream.of(cleanup),
                                    tasksByGroup.values().stream().map(NodeRestore::cancelTask))
                            .toArray(CompletableFuture<?>[]::new))
                    .exceptionally(_ -> null)
                    .thenRunAsync(() -> agent.beginRestore(request.getTopology().getInstallationId()), executor);
            tasksByGroup.clear();
        }
        request.getGroupsMap().forEach((group, source) -> {
            PrepareRequest.Builder input =
                    request.toBuilder().clearAttemptNumber().clearGroups().putGroups(group, source);
            if (group != Topologies.COORDINATOR_GROUP) {
                input.clearOrigin();
            }
            GroupTask previous = tasksByGroup.get(group);
            if (previous == null
                    || previous.result.isCompletedExceptionally()
                    || !previous.input.equals(input.build())) {
                GroupTask task = new GroupTask(input.build());
                tasksByGroup.put(group, task);
                CompletableFuture<Void> ready = cleanup;
                var _ = (previous == null ? ready : CompletableFuture.allOf(ready, cancelTask(previous)))
                        .whenCompleteAsync((_, _) -> runTask(group, task, ready), executor);
            }
        });
    }

    private static CompletableFuture<Void> cancelTask(GroupTask task) {
        task.isCancelled = true;
        return task.result;
    }

    private void runTask(int group, GroupTask task, CompletableFuture<Void> ready) {
        PrepareRequest request = task.input;
        LongConsumer onDownload = sizeBytes -> {
            task.downloadedBytes.addAndGet(sizeBytes);
            if (task.isCancelled) {
                throw new BackupException("the restore was cancelled");
            }
        };
        try {
            ready.join();
            onDownload.accept(0);
            agent.beginGroupRestore(group);
            restoreGroup(
                    request,
                    group,
                    new GroupReplay(
                            new ClusterBackup(store, request.getSourceId()),
                            request.getGroupsOrThrow(group),
                            request.hasTimeMs() ? OptionalLong.of(request.getTimeMs()) : OptionalLong.empty(),
                            onDownload));
            task.result.complete(null);
        } catch (Throwable e) {
            // An Error must not let an incomplete node pass for a restored one either.
            task.result.completeExceptionally(e);
        }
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
