package org.mailrewind.shard.undo.rescan;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.proto.ScanClaim;
import org.mailrewind.shard.proto.ScanClaims;
import org.mailrewind.shard.proto.ScanLocation;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.shard.undo.worker.ShardContext;
import org.mailrewind.store.ShardView;

/** One node's part in scanning each email once in the cluster: it decides claims, and serves its shards' answers. Thread-safe. */
final class ScanDirectory {
    /** Returns the winning claim for each record hash. */
    static final RpcMethod<ScanClaims, ScanClaims> CLAIM =
            RpcMethod.of("scanner.Claim", ScanClaims.parser(), ScanClaims.parser());

    /** Returns the answers at this node's locations. */
    static final RpcMethod<ScanClaims, ScanClaims> FETCH =
            RpcMethod.of("scanner.Fetch", ScanClaims.parser(), ScanClaims.parser());

    /** About 25 MB of heap. */
    private static final int MAX_CLAIM_COUNT = 100_000;

    private static final Duration CLAIM_LIFETIME = Duration.ofMinutes(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** A leader's rescan. {@code pendingIds} are the emails that it has claimed and will answer. */
    record Source(ShardContext shard, Set<Long> pendingIds) {}

    private record ClaimKey(long rescanId, ByteString recordHash) {}

    private record SourceKey(long rescanId, int shard) {}

    private final RpcClient client;
    private final Supplier<List<NodeAddress>> storageNodes;
    private final Map<ClaimKey, ScanLocation> locationsByKey = createCache();
    private final Map<SourceKey, Source> sourcesByKey = createCache();

    ScanDirectory(RpcServer server, RpcClient client, Supplier<List<NodeAddress>> storageNodes, Executor readThreads) {
        this.client = client;
        this.storageNodes = storageNodes;
        server.register(CLAIM, request -> CompletableFuture.completedFuture(decideClaims(request)));
        server.register(FETCH, request -> CompletableFuture.supplyAsync(() -> readAnswers(request), readThreads));
    }

    private static <K, V> Map<K, V> createCache() {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .scheduler(Scheduler.systemScheduler())
                .maximumSize(MAX_CLAIM_COUNT)
                .expireAfterAccess(CLAIM_LIFETIME)
                .<K, V>build()
                .asMap();
    }

    void registerSource(long rescanId, Source source) {
        sourcesByKey.put(new SourceKey(rescanId, source.shard().getShard()), source);
    }

    List<NodeAddress> listNodes() {
        return storageNodes.get();
    }

    /** Sends each claim to its node, and returns the responses in order. A claim whose call fails is returned as it is. */
    List<ScanClaim> callNodes(
            RpcMethod<ScanClaims, ScanClaims> method,
            long rescanId,
            List<ScanClaim> claims,
            Function<ScanClaim, NodeAddress> selectNode) {
        ScanClaim[] results = claims.toArray(ScanClaim[]::new);
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        IntStream.range(0, results.length)
                .boxed()
                .collect(Collectors.groupingBy(index -> selectNode.apply(claims.get(index))))
                .forEach((node, indexes) -> {
                    ScanClaims.Builder request = ScanClaims.newBuilder().setRescanId(rescanId);
                    indexes.forEach(index -> request.addClaims(claims.get(index)));
                    ScanClaims sent = request.build();
                    calls.add(client.call(node, method, sent, CALL_TIMEOUT)
                            .exceptionally(_ -> sent)
                            .thenAccept(response -> {
                                for (int index = 0; index < indexes.size(); index++) {
                                    results[indexes.get(index)] = response.getClaims(index);
                                }
                            }));
                });
        calls.forEach(CompletableFuture::join);
        return List.of(results);
    }

    /** A shard's claim replaces its own earlier one, which a previous leader may have made. */
    private ScanClaims decideClaims(ScanClaims request) {
        ScanClaims.Builder response = ScanClaims.newBuilder();
        for (ScanClaim claim : request.getClaimsList()) {
            response.addClaimsBuilder()
                    .setLocation(locationsByKey.merge(
                            new ClaimKey(request.getRescanId(), claim.getRecordHash()),
                            claim.getLocation(),
                            (first, next) -> first.getShard() == next.getShard() ? next : first));
        }
        return response.build();
    }

    private ScanClaims readAnswers(ScanClaims request) {
        ScanClaims.Builder response = request.toBuilder();
        for (ScanClaim.Builder claim : response.getClaimsBuilderList()) {
            Source source = sourcesByKey.get(
                    new SourceKey(request.getRescanId(), claim.getLocation().getShard()));
            if (source == null) {
                continue;
            }
            // An email stops being pending after its answer is logged, so this must precede the view.
            boolean isPending = source.pendingIds().contains(claim.getLocation().getEmailId());
            try (ShardView view = source.shard().openView()) {
                ScanAnswer answer = RescanRows.findRow(
                        view, request.getRescanId(), claim.getLocation().getEmailId());
                claim.setIsPending(isPending && answer == null);
                if (answer != null && answer.getIsShareable()) {
                    claim.setAnswer(answer);
                }
            }
        }
        return response.build();
    }
}
