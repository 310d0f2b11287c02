package org.mailrewind.shard.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.proto.Command;
import org.mailrewind.shard.proto.DigestRange;
import org.mailrewind.shard.proto.DigestReference;
import org.mailrewind.shard.replica.NodeResources;
import org.mailrewind.shard.replica.Proposer;
import org.mailrewind.store.database.RangeDigest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicas of the shards that this node leads, one range of rows at a time. It logs a {@link DigestRange},
 * so every replica digests its rows at the same index, and then collects the digests. One thread at a time calls {@link
 * #compareNextRange}.
 */
public final class ConsistencyChecker {
    public static final Duration RANGE_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(ConsistencyChecker.class);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(30);
    private static final Duration DIGEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A node digests the ranges of three leaders, and stays below the scrub's rate with this share for each. */
    private static final int SCRUB_RATE_DIVISOR = 4;

    private static final RpcMethod<DigestReference, BytesValue> GET_DIGEST =
            RpcMethod.of("shard.GetDigest", DigestReference.parser(), BytesValue.parser());
    private static final RpcMethod<DigestReference, Empty> REJECT_DIGEST =
            RpcMethod.of("shard.RejectDigest", DigestReference.parser(), Empty.parser());
    private static final RpcMethod<DigestReference, Empty> CONFIRM_DIGEST =
            RpcMethod.of("shard.ConfirmDigest", DigestReference.parser(), Empty.parser());
    private static final RpcMethod<DigestReference, BoolValue> IS_DIGEST_INDEPENDENT =
            RpcMethod.of("shard.IsDigestIndependent", DigestReference.parser(), BoolValue.parser());

    /** Fewer voters that agree may be one replica and its copy. */
    private static final int MIN_CONFIRMING_VOTER_COUNT = 3;

    private final Map<Integer, ? extends MaintainedReplica> replicas;
    private final NodeResources resources;
    private final long rangeBytes;
    private final Counter comparedRanges;
    private final long startNanos = System.nanoTime();

    /** Relative to {@link #startNanos}. */
    private final Map<Integer, Long> dueNanosByShard = new HashMap<>();

    /** Takes a live view of the node's {@code replicas}, and serves their digests to the leaders. */
    public ConsistencyChecker(
            Map<Integer, ? extends MaintainedReplica> replicas, NodeResources resources, RpcServer server) {
        this.replicas = replicas;
        this.resources = resources;
        rangeBytes = resources.options.scrubBytesPerSecond()
                / SCRUB_RATE_DIVISOR
                / Duration.ofSeconds(1).dividedBy(RANGE_INTERVAL);
        comparedRanges = Counter.builder("mailrewind.shard.compared.ranges")
                .description("Ranges of rows whose checksums this node has compared between replicas")
                .register(resources.registry);
        server.register(GET_DIGEST, reference -> completedFuture(BytesValue.of(getOwnDigest(reference))));
        server.register(REJECT_DIGEST, reference -> {
            rebuildOwnReplica(reference);
            return completedFuture(Empty.getDefaultInstance());
        });
        server.register(
                CONFIRM_DIGEST,
                reference -> supplyAsync(
                        () -> {
                            findDigests(reference).ifPresent(digests -> digests.confirmDigest(reference.getId()));
                            return Empty.getDefaultInstance();
                        },
                        resources.requestPool));
        server.register(
                IS_DIGEST_INDEPENDENT,
                reference -> supplyAsync(
                        () -> BoolValue.of(findDigests(reference)
                                .filter(digests -> digests.isIndependent(reference.getId()))
                                .isPresent()),
                        resources.requestPool));
    }

    /** Blocks until the voters have answered or timed out. Call it again after {@link #RANGE_INTERVAL}. */
    public void compareNextRange() {
        long nowNanos = System.nanoTime() - startNanos;
        MaintainedReplica replica = replicas.values().stream()
                .filter(candidate -> candidate.isLeading()
                        && candidate.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_2)
                        && getDueNanos(candidate) <= nowNanos)
                .min(Comparator.comparingLong(this::getDueNanos))
                .orElse(null);
        if (replica == null) {
            return;
        }
        dueNanosByShard.put(replica.getShard(), nowNanos);
        try {
            List<NodeAddress> voters = replica.getGroup().getStatus().voters();
            if (voters.size() > 1) {
                compareRange(replica, voters);
                if (replica.getDigests().getNextStart().equals(RangeDigest.Start.FIRST)) {
                    dueNanosByShard.put(replica.getShard(), nowNanos + PASS_INTERVAL.toNanos());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("Shard {} did not log a comparison; it is attempted again", replica.getShard(), e);
        } catch (RuntimeException e) {
            LOG.error("The comparison of shard {} failed; it is attempted again", replica.getShard(), e);
        }
    }

    private long getDueNanos(MaintainedReplica replica) {
        return dueNanosByShard.getOrDefault(replica.getShard(), 0L);
    }

    private void compareRange(MaintainedReplica replica, List<NodeAddress> voters)
            throws InterruptedException, ExecutionException, TimeoutException {
        RangeDigest.Start start = replica.getDigests().getNextStart();
        DigestRange.Builder range = DigestRange.newBuilder()
                .setId(ThreadLocalRandom.current().nextLong())
                .setFamily(start.family().name())
                .setKey(start.key())
                .setMaxBytes(rangeBytes);
        replica.getProposer()
                .submit(Command.newBuilder().setDigestRange(range).build(), Proposer.Priority.WRITE, null)
                .get(DIGEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        DigestReference reference = DigestReference.newBuilder()
                .setShard(replica.getShard())
                .setId(range.getId())
                .build();
        Map<NodeAddress, ByteString> digests = collectDigests(reference, voters);
        if (digests.size() < 2) {
            return;
        }
        List<List<NodeAddress>> partitions =
                digests.keySet().stream().collect(Collectors.groupingBy(digests::get)).values().stream()
                        .sorted(Comparator.comparingInt(List::size))
                        .toList();
        if (partitions.size() > 1) {
            handleMismatch(reference, start, partitions);
        } else if (digests.size() >= Math.max(voters.size(), MIN_CONFIRMING_VOTER_COUNT)
                && replica.getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_3)) {
            // If a call is lost, the next pass repeats it.
            voters.forEach(voter -> resources.rpcClient.call(voter, CONFIRM_DIGEST, reference, DIGEST_TIMEOUT));
        }
        comparedRanges.increment();
    }

    /** Leaves out a voter that is unreachable, or that lags for longer than {@link #DIGEST_TIMEOUT}. */
    private Map<NodeAddress, ByteString> collectDigests(DigestReference reference, List<NodeAddress> voters)
            throws InterruptedException {
        Map<NodeAddress, ByteString> digests = new LinkedHashMap<>();
        List<NodeAddress> pendingVoters = new ArrayList<>(voters);
        long deadlineNanos = System.nanoTime() + DIGEST_TIMEOUT.toNanos();
        while (!pendingVoters.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            for (NodeAddress voter : List.copyOf(pendingVoters)) {
                try {
                    ByteString digest = resources
                            .rpcClient
                            .call(voter, GET_DIGEST, reference, DIGEST_TIMEOUT)
                            .get()
                            .getValue();
                    if (!digest.isEmpty()) {
                        digests.put(voter, digest);
                        pendingVoters.remove(voter);
                    }
                } catch (ExecutionException _) {
                    pendingVoters.remove(voter);
                }
            }
        }
        return digests;
    }

    /** @param partitions the voters with equal digests, the smallest set first */
    private void handleMismatch(
            DigestReference reference, RangeDigest.Start start, List<List<NodeAddress>> partitions) {
        boolean hasSingleOutlier = partitions.size() == 2
                && partitions.getFirst().size() == 1
                && partitions.getLast().size() >= 2;
        NodeAddress outlier = partitions.getFirst().getFirst();
        boolean isOutvoted = hasSingleOutlier && countIndependentVoters(reference, partitions.getLast()) >= 2;
        String action = "no replica is rebuilt unless the two others agree. Start any that is down";
        if (isOutvoted) {
            action = "the replica on " + outlier + " is rebuilt from the others. Check that machine's memory and disk";
        } else if (hasSingleOutlier) {
            action = "no replica is rebuilt, because one of those that agree may have copied these rows from the other."
                    + " Check the memory and disks of all, and drain the faulty node";
        }
        resources.alerts.reportMismatch(
                reference.getShard(),
                "the rows of shard " + reference.getShard() + " from key " + start + " differ between " + partitions
                        + "; " + action);
        if (isOutvoted) {
            // If this call is lost, the next pass repeats it.
            var _ = resources.rpcClient.call(outlier, REJECT_DIGEST, reference, DIGEST_TIMEOUT);
        }
    }

    /** A voter that does not answer, as one of release 0.2.0, does not count. */
    private long countIndependentVoters(DigestReference reference, List<NodeAddress> voters) {
        return voters.stream()
                .filter(voter -> resources
                        .rpcClient
                        .call(voter, IS_DIGEST_INDEPENDENT, reference, DIGEST_TIMEOUT)
                        .thenApply(BoolValue::getValue)
                        .exceptionally(_ -> false)
                        .join())
                .count();
    }

    private Optional<ReplicaDigests> findDigests(DigestReference reference) {
        return Optional.ofNullable(replicas.get(reference.getShard())).map(MaintainedReplica::getDigests);
    }

    private ByteString getOwnDigest(DigestReference reference) {
        return findDigests(reference)
                .map(digests -> digests.getDigest(reference.getId()))
                .orElse(ByteString.EMPTY);
    }

    /** The local checkpoint may hold the same rows, so the state must come from a peer. */
    private void rebuildOwnReplica(DigestReference reference) {
        MaintainedReplica replica = replicas.get(reference.getShard());
        if (replica != null && !getOwnDigest(reference).isEmpty()) {
            replica.getGroup().rebuildFromPeers("its rows differ from those on which the other replicas agree");
        }
    }
}
