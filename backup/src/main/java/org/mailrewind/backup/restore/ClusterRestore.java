package org.mailrewind.backup.restore;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
import org.mailrewind.raft.fence.Epochs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a cluster from a backup. No node gets a topology, and so none serves, until all have written their replicas. After a failure,
 * the next restore has the same topology, so the nodes keep the groups that they have finished. One thread at a time may use it.
 */
public final class ClusterRestore {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRestore.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration NODE_TIMEOUT = Duration.ofMinutes(5);

    /** Every write that was acknowledged before {@code timeMs} is in the cluster. */
    public record Result(String sourceId, long timeMs, Topology topology) {}

    private final StorageAgent agent;
    private final String installationId = UUID.randomUUID().toString();

    /** The terms are random, so a repetition takes them from here. */
    private final Map<Long, Long> newTermsByRecoveryCount = new HashMap<>();

    private final Map<Node, Long> answerNanosByNode = new ConcurrentHashMap<>();
    private long attemptCount;

    public ClusterRestore(StorageAgent agent) {
        this.agent = agent;
    }

    /** Without {@code timeMs}, each group is restored as far as its backup reaches. */
    public Result restoreCluster(ClusterBackup backup, OptionalLong timeMs, Origin origin, Progress progress)
            throws InterruptedException {
        Topology topology = agent.planRestoredCluster(backup.readDescriptor().getShardCount()).toBuilder()
                .setInstallationId(installationId)
                .build();
        Map<Integer, Deque<GroupSource>> sourcesByGroup = backup.listGroups().stream()
                .gather(Gatherers.mapConcurrent(
                        ClusterBackup.READ_CONCURRENCY, group -> Map.entry(group, backup.listSources(group, timeMs))))
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> new ArrayDeque<>(entry.getValue())));
        PrepareRequest.Builder template = PrepareRequest.newBuilder()
                .setSourceId(backup.id())
                .setTopology(topology)
                .setOrigin(origin);
        timeMs.ifPresent(template::setTimeMs);
        answerNanosByNode.clear();
        while (true) {
            template.setAttemptNumber(++attemptCount);
            Map<Integer, String> failures = prepareNodes(createRequests(template.build(), sourcesByGroup), progress);
            if (failures.isEmpty()) {
                break;
            }
            // All replicas of a group change to the earlier checkpoint, so that they start at the same index.
            failures.forEach((group, failure) -> {
                Deque<GroupSource> sources = Objects.requireNonNull(sourcesByGroup.get(group));
                sources.remove();
                if (sources.isEmpty()) {
                    throw new BackupException("nothing was restored, because " + failure);
                }
                LOG.warn("Restoring from an earlier checkpoint, because {}", failure);
            });
        }
        agent.adoptTopology(topology);
        long completeMs = sourcesByGroup.values().stream()
                .mapToLong(sources -> sources.element().getRun().getCompleteMs())
                .min()
                .orElseThrow();
        return new Result(backup.id(), timeMs.orElse(completeMs), topology);
    }

    private Map<Node, PrepareRequest> createRequests(
            PrepareRequest template, Map<Integer, Deque<GroupSource>> sourcesByGroup) {
        Map<Node, PrepareRequest> requests = new HashMap<>();
        for (Node node : Topologies.listStorageNodes(template.getTopology())) {
            PrepareRequest.Builder request = template.toBuilder();
            for (int group : Topologies.listHostedGroups(template.getTopology(), node.getId())) {
                GroupSource source =
                        Objects.requireNonNull(sourcesByGroup.get(group)).element();
                long newTerm = newTermsByRecoveryCount.computeIfAbsent(
                        Epochs.countRecoveries(source.getNewTerm()), _ -> source.getNewTerm());
                request.putGroups(group, source.toBuilder().setNewTerm(newTerm).build());
            }
            requests.put(node, request.build());
        }
        return requests;
    }

    /** Returns the errors of the groups whose checkpoint is unusable, or none if all nodes have finished. */
    private Map<Integer, String> prepareNodes(Map<Node, PrepareRequest> requests, Progress progress)
            throws InterruptedException {
        long totalBytes = requests.values().stream()
                .flatMap(request -> request.getGroupsMap().values().stream())
                .mapToLong(GroupReplay::estimateSizeBytes)
                .sum();
        while (true) {
            List<PrepareResponse> responses =
                    requests.entrySet().stream()
                            .map(entry -> pollNode(entry.getKey(), entry.getValue()))
                            .toList()
                            .stream()
                            .map(CompletableFuture::join)
                            .toList();
            Map<Integer, String> failures = new HashMap<>();
            responses.forEach(response -> failures.putAll(response.getCheckpointFailuresMap()));
            if (!failures.isEmpty() || responses.stream().allMatch(PrepareResponse::getIsDone)) {
                return failures;
            }
            progress.update(
                    responses.stream()
                            .mapToLong(PrepareResponse::getDownloadedBytes)
                            .sum(),
                    totalBytes);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** A node that has answered before may be silent for {@link #NODE_TIMEOUT}. After a restart, it begins again. */
    private CompletableFuture<PrepareResponse> pollNode(Node node, PrepareRequest request) {
        return agent.getRpcClient()
                .call(Topologies.getAddress(node), NodeRestore.PREPARE, request, CALL_TIMEOUT)
                .handle((response, failure) -> {
                    if (failure == null && response.getFailure().isEmpty()) {
                        answerNanosByNode.put(node, System.nanoTime());
                        return response;
                    }
                    Long answerNanos = answerNanosByNode.get(node);
                    if (failure != null
                            && answerNanos != null
                            && System.nanoTime() - answerNanos < NODE_TIMEOUT.toNanos()) {
                        return PrepareResponse.getDefaultInstance();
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
