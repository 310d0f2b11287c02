package org.mailrewind.client;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.legacy.UnstagedCopies;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.ReleasedSchema;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;
import org.mailrewind.rpc.RpcServer;

/** Routes requests to shard leaders by the latest shard map, and retries them across leader changes. */
public final class ShardClient implements MailboxClient, ControlClient, AutoCloseable {
    /**
     * How long a mailbox request waits for its shard, retries included. Tests that do not check timing raise it on every
     * node, so that a pause of their machine fails no request.
     */
    public static final Duration MAILBOX_TIMEOUT =
            Duration.ofMillis(Long.getLong("mailrewind.request_timeout_ms", 2000));

    /** Covers the wait for a turn or for memory, and the filtering of the largest email. */
    private static final Duration LARGE_EMAIL_TIMEOUT = Duration.ofSeconds(60);

    /** The last step of a delivery or COPY that may have applied is repeated this long, since a client's retry would apply again. */
    private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);

    public static final String REQUEST_TIMER_NAME = "mailrewind.shard.requests";

    static final Duration MAILBOX_SUSPECT_DELAY = Duration.ofMillis(200);

    /** Control requests include long polls and scans, so they are slow without a fault. */
    private static final Duration CONTROL_SUSPECT_DELAY = Duration.ofMillis(1500);

    private static final long TICK_INTERVAL_MS = 25;

    private final long clientId = new SecureRandom().nextLong();
    private final RpcClient directRpc;
    private final RelayingRpcClient rpc;
    private final RenewalWitness renewalWitness;
    private final RenewalPublisher renewalPublisher;
    private final AdmissionControl admission = new AdmissionControl(System::nanoTime);
    private final WatchSender watchSender;
    private final Timer readTimer;
    private final Timer writeTimer;
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("shard-client").daemon().factory());
    private volatile List<ShardRoute> routes = List.of();
    private final UndoActivity undoActivity = new UndoActivity(System::nanoTime);
    private volatile FeatureLevel featureLevel = FeatureLevel.RELEASE_0_1;
    private long mapEpoch = -1;

    /** Creates a client whose {@link RenewalWitness} stores nothing. */
    public ShardClient(RpcClient rpc, MeterRegistry registry) {
        this(rpc, new RenewalWitness(), registry);
    }

    /** Calls fail as unavailable until {@link #updateShardMap} has been called. */
    public ShardClient(RpcClient rpc, RenewalWitness renewalWitness, MeterRegistry registry) {
        this.renewalWitness = renewalWitness;
        this.renewalPublisher = new RenewalPublisher(rpc, renewalWitness, System::nanoTime);
        this.directRpc = rpc;
        this.rpc = new RelayingRpcClient(rpc, node -> routes.forEach(route -> route.repeatCalls(node)));
        this.watchSender = new WatchSender(this.rpc, System::nanoTime);
        this.readTimer = createTimer(registry, "read");
        this.writeTimer = createTimer(registry, "write");
        ticker.scheduleWithFixedDelay(this::tick, TICK_INTERVAL_MS, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Below {@link FeatureLevel#MIN_SERVING} the result has no shards, so that no request reaches one. */
    public static ShardMap restrictToServingLevel(ShardMap map) {
        return map.getFeatureLevel() >= FeatureLevel.MIN_SERVING.getNumber()
                ? map
                : map.toBuilder().clearShards().build();
    }

    /** Adopts {@code map} unless a map of the same or a higher epoch is in use. A map without shards gives only its level. */
    public synchronized void updateShardMap(ShardMap map) {
        featureLevel = featureLevel.max(FeatureLevel.fromNumber(map.getFeatureLevel()));
        if (map.getEpoch() <= mapEpoch || map.getShardsCount() == 0) {
            return;
        }
        List<ShardRoute> updated = new ArrayList<>(routes);
        for (int shard = 0; shard < map.getShardsCount(); shard++) {
            List<NodeAddress> replicas = map.getShards(shard).getReplicasList().stream()
                    .map(NodeAddress::parse)
                    .toList();
            if (shard < updated.size()) {
                updated.get(shard).setReplicas(replicas);
            } else {
                updated.add(new ShardRoute(shard, replicas, rpc, rpc::checkLink, admission, System::nanoTime));
            }
        }
        renewalWitness.setInstallationId(map.getInstallationId());
        List<NodeAddress> nodes = listNodes(map);
        renewalPublisher.setNodes(nodes);
        rpc.setNodes(nodes);
        mapEpoch = map.getEpoch();
        routes = List.copyOf(updated);
    }

    static List<NodeAddress> listNodes(ShardMap map) {
        return map.getShardsList().stream()
                .flatMap(placement -> placement.getReplicasList().stream())
                .distinct()
                .map(NodeAddress::parse)
                .toList();
    }

    @Override
    public int getShardCount() {
        return routes.size();
    }

    @Override
    public boolean isUndoActive() {
        return undoActivity.isActive();
    }

    public void setUndoActive(boolean active) {
        undoActivity.recordReport(active);
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    /**
     * Returns how long a caller waits for a reachable leader's answer. It is longer for the later steps with a large email,
     * whose failure would waste the earlier ones. The search for a leader always ends at {@link #MAILBOX_TIMEOUT}.
     */
    public static Duration getAnswerTimeout(MailboxRequest request) {
        boolean continuesLargeEmail = request.hasReadEmail()
                || request.getUploadChunk().getIndex() > 0
                || request.getDeliver().getContent().hasUploadId();
        return continuesLargeEmail ? LARGE_EMAIL_TIMEOUT : MAILBOX_TIMEOUT;
    }

    public RenewalWitness getRenewalWitness() {
        return renewalWitness;
    }

    /** Lets other nodes send their requests, and {@code otherMethods}, to storage nodes through {@code server}. */
    public void registerRelay(RpcServer server, RpcMethod<?, ?>... otherMethods) {
        Relay.registerMethod(server, directRpc, rpc::isStorageNode, List.of(otherMethods));
    }

    /** Returns a client that routes around a failed link to a storage node. It may send a request twice. */
    public RpcClient getIdempotentClient() {
        return new RpcClient() {
            @Override
            public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                    NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
                return rpc.callIdempotent(address, method, request, timeout);
            }

            @Override
            public void close() {}
        };
    }

    /** Tests the direct path to {@code node}, in the background. See {@link #listRelayedNodes}. */
    public void checkLink(NodeAddress node) {
        var _ = rpc.checkLink(node);
    }

    /** Returns the storage nodes that this node reaches only through another one. */
    public List<NodeAddress> listRelayedNodes() {
        return rpc.listRelayedTargets();
    }

    public boolean hasShardMap() {
        return !routes.isEmpty();
    }

    @Override
    public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
        return callPaced(request, null);
    }

    @Override
    public CompletableFuture<MailboxResponse> callPaced(
            MailboxRequest request, @Nullable CompletableFuture<?> responseConsumed) {
        return startCall(request, responseConsumed, getAnswerTimeout(request));
    }

    @Override
    public CompletableFuture<MailboxResponse> callWithin(MailboxRequest request, Duration timeout) {
        return startCall(request, null, Collections.min(List.of(timeout, getAnswerTimeout(request))));
    }

    private CompletableFuture<MailboxResponse> startCall(
            MailboxRequest request, @Nullable CompletableFuture<?> responseConsumed, Duration answerTimeout) {
        return OperationType.of(request) == OperationType.WRITE
                ? sendRestricted(
                        request, featureLevel, restricted -> sendRequest(restricted, responseConsumed, answerTimeout))
                : sendRequest(request, responseConsumed, answerTimeout);
    }

    /** A leader of an earlier release would refuse a request with a later field. */
    private static <M extends Message, R> CompletableFuture<R> sendRestricted(
            M request, FeatureLevel level, Function<M, CompletableFuture<R>> sender) {
        try {
            return sender.apply(ReleasedSchema.restrictToLevel(request, level));
        } catch (ReleasedSchema.LevelTooLowException e) {
            return CompletableFuture.failedFuture(
                    new UnavailableException(Objects.requireNonNull(e.getMessage()), false));
        }
    }

    private CompletableFuture<MailboxResponse> sendRequest(
            MailboxRequest request, @Nullable CompletableFuture<?> responseConsumed, Duration answerTimeout) {
        List<ShardRoute> knownRoutes = routes;
        if (knownRoutes.isEmpty()) {
            return failWithoutShardMap();
        }
        MailboxId mailbox = MailboxId.of(new Address(request.getAddress()));
        int shard = mailbox.getShardIndex(knownRoutes.size());
        ShardRoute route = knownRoutes.get(shard);
        MailboxRequest.Builder routed =
                request.toBuilder().setShard(shard).setFeatureLevel(featureLevel.getFieldValue());
        RenewalBound witnessedRenewal = renewalWitness.findBound(shard);
        if (witnessedRenewal != null && routed.getFeatureLevel() >= FeatureLevel.RELEASE_0_4.getNumber()) {
            routed.setWitnessedRenewal(witnessedRenewal);
        }
        if (request.hasWatch()) {
            return watchSender.startWatch(route, routed.build());
        }
        boolean write = OperationType.of(request) == OperationType.WRITE;
        RequestId requestId = write ? route.allocateRequestId(clientId) : RequestId.getDefaultInstance();
        long start = System.nanoTime();
        var call = new ShardCall<>(
                ShardMethods.MAILBOX,
                // A caller that may retry through another client supplies the id.
                (write && !request.hasRequestId() ? routed.setRequestId(requestId) : routed).build(),
                response -> response.hasFailure() ? response.getFailure() : null,
                requestId.getSequence(),
                start + MAILBOX_SUSPECT_DELAY.toNanos(),
                start + Math.min(MAILBOX_TIMEOUT.toNanos(), answerTimeout.toNanos()));
        call.answerDeadlineNanos = start + answerTimeout.toNanos();
        call.isUndoActive = this::isUndoActive;
        if (request.hasCompleteDelivery() || request.hasPublishCopy()) {
            call.resolutionDeadlineNanos = start + COMPLETION_TIMEOUT.toNanos();
        } else if (UnstagedCopies.isPage(request)) {
            call.resolutionDeadlineNanos = start + UnstagedCopies.PAGE_TIMEOUT.toNanos();
            call.continuesCommand = request.getCopy().getSelection().getResumed();
        }
        call.responseRecorder = response -> renewalWitness.recordResponse(shard, response);
        call.responseConsumed = responseConsumed;
        call.transfer = Transfer.of(mailbox, request);
        Timer timer = write ? writeTimer : readTimer;
        call.result.whenComplete((_, _) -> timer.record(System.nanoTime() - start, TimeUnit.NANOSECONDS));
        route.start(call);
        return call.result;
    }

    @Override
    public CompletableFuture<ControlResponse> call(ControlRequest request, Duration timeout) {
        List<ShardRoute> knownRoutes = routes;
        if (knownRoutes.isEmpty()) {
            return failWithoutShardMap();
        }
        ControlRequest routed = request.toBuilder()
                .setFeatureLevel(Math.max(request.getFeatureLevel(), featureLevel.getFieldValue()))
                .build();
        Function<ControlRequest, CompletableFuture<ControlResponse>> sender =
                sent -> knownRoutes.get(sent.getShard()).startControlCall(sent, CONTROL_SUSPECT_DELAY, timeout);
        return OperationType.of(routed) == OperationType.WRITE
                ? sendRestricted(routed, FeatureLevel.fromNumber(routed.getFeatureLevel()), sender)
                : sender.apply(routed);
    }

    /** Stops retries and deadlines. Close it after the sessions that use it. */
    @Override
    public void close() {
        ticker.shutdownNow();
    }

    private void tick() {
        routes.forEach(ShardRoute::tick);
        watchSender.tick();
        rpc.tick();
        renewalPublisher.tick();
    }

    /** The percentiles cover the last few seconds; heartbeats carry them to {@code cluster status}. */
    private static Timer createTimer(MeterRegistry registry, String kind) {
        return Timer.builder(REQUEST_TIMER_NAME)
                .tag("kind", kind)
                .publishPercentiles(0.5, 0.99)
                .distributionStatisticExpiry(Duration.ofSeconds(9))
                .register(registry);
    }

    private static <R> CompletableFuture<R> failWithoutShardMap() {
        return CompletableFuture.failedFuture(
                new UnavailableException("no storage node has sent the shard map yet", false));
    }
}
