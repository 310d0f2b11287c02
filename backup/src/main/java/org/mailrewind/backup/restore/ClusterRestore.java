package org.mailrewind.backup.restore;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.mailrewind.backup.catalog.ClusterBackup;
import org.mailrewind.backup.catalog.Progress;
import org.mailrewind.backup.proto.GroupSource;
import org.mailrewind.backup.proto.PrepareRequest;
import org.mailrewind.backup.proto.PrepareResponse;
import org.mailrewind.backup.store.BackupException;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.Origin;
import org.mailrewind.coordinator.proto.Topology;

/** Creates a cluster from a backup. No node gets a topology, and so none serves, until all have written their replicas. */
public final class ClusterRestore {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    /** Every write that was acknowledged before {@code timeMs} is in the cluster. */
    public record Result(String sourceId, long timeMs, Topology topology) {}

    private ClusterRestore() {}

    /** Without {@code timeMs}, each group is restored as far as its backup reaches. */
    public static Result restoreCluster(
            ClusterBackup backup, OptionalLong timeMs, Origin origin, StorageAgent agent, Progress progress)
            throws InterruptedException {
        Topology topology = agent.planRestoredCluster(backup.readDescriptor().getShardCount());
        Map<Integer, GroupSource> sources = backup.listGroups().stream()
                .gather(Gatherers.mapConcurrent(
                        ClusterBackup.READ_CONCURRENCY, group -> Map.entry(group, backup.selectSource(group, timeMs))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        Map<Node, PrepareRequest> requests = new HashMap<>();
        for (Node node : Topologies.listStorageNodes(topology)) {
            PrepareRequest.Builder request = PrepareRequest.newBuilder()
                    .setSourceId(backup.id())
                    .setTopology(topology)
                    .setOrigin(origin);
            timeMs.ifPresent(request::setTimeMs);
            Topologies.listHostedGroups(topology, node.getId())
                    .forEach(group -> request.putGroups(group, Objects.requireNonNull(sources.get(group))));
            requests.put(node, request.build());
        }
        long totalBytes = requests.values().stream()
                .flatMap(request -> request.getGroupsMap().values().stream())
                .mapToLong(GroupReplay::estimateSizeBytes)
                .sum();
        while (true) {
            List<PrepareResponse> responses = requests.entrySet().stream()
                    .map(entry -> pollNode(agent, entry.getKey(), entry.getValue()))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
            if (responses.stream().allMatch(PrepareResponse::getIsDone)) {
                break;
            }
            progress.update(
                    responses.stream()
                            .mapToLong(PrepareResponse::getDownloadedBytes)
                            .sum(),
                    totalBytes);
            Thread.sleep(POLL_INTERVAL);
        }
        agent.adoptTopology(topology);
        long completeMs = sources.values().stream()
                .mapToLong(source -> source.getRun().getCompleteMs())
                .min()
                .orElseThrow();
        return new Result(backup.id(), timeMs.orElse(completeMs), topology);
    }

    private static CompletableFuture<PrepareResponse> pollNode(StorageAgent agent, Node node, PrepareRequest request) {
        return agent.getRpcClient()
                .call(Topologies.getAddress(node), NodeRestore.PREPARE, request, CALL_TIMEOUT)
                .handle((response, failure) -> {
                    if (failure == null && response.getFailure().isEmpty()) {
                        return response;
                    }
                    throw new BackupException("nothing was restored, because of "
                            + node.getDescription().getName() + ": "
                            + (failure == null
                                    ? response.getFailure()
                                    : "it is down or has no backup section (" + BackupException.describeFailure(failure)
                                            + ")"));
                });
    }
}
