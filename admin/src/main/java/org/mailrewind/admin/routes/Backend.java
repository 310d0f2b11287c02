package org.mailrewind.admin.routes;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.mailrewind.admin.http.Request;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.coordinator.node.StorageAgent;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.AuditEntry;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Query;
import org.mailrewind.coordinator.proto.Subject;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.Address;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.MailboxId;

/** Blocking access to the coordinator and the shards, for request handlers. */
public sealed class Backend permits CopyBackend {
    static final Duration SHARD_TIMEOUT = Duration.ofSeconds(15);
    /** How long a response may wait for work that the cluster finishes by itself. */
    static final int COMPLETION_WAIT_MS = 15_000;

    private static final int MAX_WAIT_MS = 30_000;
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(10);

    @FunctionalInterface
    interface Precondition {
        void check() throws InterruptedException;
    }

    private final StorageAgent agent;
    private final ShardClient shards;

    public Backend(StorageAgent agent, ShardClient shards) {
        this.agent = agent;
        this.shards = shards;
    }

    Backend(Backend other) {
        this(other.agent, other.shards);
    }

    Topology getTopology() {
        Topology topology = agent.getTopology();
        if (topology.getEpoch() == 0) {
            throw new UnavailableException(StorageAgent.NO_CLUSTER_DESCRIPTION, false);
        }
        return topology;
    }

    /** Returns the cluster's time, which does not depend on this node's system clock. */
    long getTimeMs() {
        return agent.getClock().millis();
    }

    /** Refuses a change that depends on {@link #getTimeMs} while no majority of the clocks has confirmed that time. */
    void checkClockSynchronized() {
        if (!agent.getClock().isSynchronized()) {
            throw new UnavailableException(
                    "no majority of the storage nodes' clocks has agreed on the time since this node started;"
                            + " start the nodes that are down, or correct the clocks that `cluster status` names",
                    false);
        }
    }

    int getShardCount() {
        return getTopology().getShardsCount();
    }

    int findShard(String address) {
        return MailboxId.of(new Address(address)).getShardIndex(getShardCount());
    }

    /** Logs an operator's command once per idempotency key, and returns the id of what it created or changed. */
    long submit(Request request, Command.Builder command) throws InterruptedException {
        // A forced recovery, which the rise of the level may need, writes an audit entry.
        if (!hasServingLevel() && !command.hasRecordAction()) {
            throw new UnavailableException(ClusterDiagnosis.BELOW_SERVING_LEVEL, false);
        }
        if (command.getIdempotencyKey().isEmpty()) {
            command.setIdempotencyKey(request.idempotencyKey());
        }
        command.getOriginBuilder().setActor(request.getActor()).setClientAddress(request.clientAddress());
        if (command.hasOpenUndo() || command.hasChangeUndo()) {
            command.getOriginBuilder().setClientSession(request.clientSession());
        }
        return callCoordinator(CoordinatorRequest.newBuilder().setCommand(command))
                .getId();
    }

    /** Writes the audit entry of an action that is about to go to the shards directly. */
    void recordAction(Request request, String action, String detail) throws InterruptedException {
        submit(request, createAuditCommand(action, detail));
    }

    /**
     * Runs a check of the cluster's state that must pass before a change. Its {@link RefusedException} becomes the stored
     * outcome of the request, so that an attempt which is delayed on another node cannot succeed later. If the
     * coordinator has already accepted an attempt, the request continues as a repeat of that one.
     */
    void checkPrecondition(Request request, Precondition precondition) throws InterruptedException {
        try {
            precondition.check();
        } catch (RefusedException refusal) {
            submit(request, Command.newBuilder().setRefuse(refusal.getFailure()));
        }
    }

    /** Removes the entry of {@link #recordAction} if {@code failure} is a shard's refusal, and returns whether it did. */
    boolean withdrawIfRefused(Request request, CompletionException failure) throws InterruptedException {
        boolean withdraws = failure.getCause() instanceof RefusedException refusal
                && refusal.getCode() != FailureCode.FAILURE_CODE_INTERNAL;
        if (withdraws) {
            callCoordinator(CoordinatorRequest.newBuilder()
                    .setCommand(Command.newBuilder().setWithdrawAction(request.idempotencyKey())));
        }
        return withdraws;
    }

    FeatureLevel getFeatureLevel() {
        return Topologies.getFeatureLevel(getTopology());
    }

    boolean hasServingLevel() {
        return Topologies.hasServingLevel(getTopology());
    }

    /** Refuses {@code feature} as retryable until the cluster has reached this release's feature level. */
    void checkUpgradeFinished(String feature) {
        if (getFeatureLevel() != FeatureLevel.LATEST) {
            throw new UnavailableException(FeatureLevel.describeUpgradeRefusal(feature), false);
        }
    }

    /** Returns the id of the request's shard write number {@code sequence}, from 1. It is the same on every node. */
    static RequestId createRequestId(Request request, int sequence) {
        UUID key = UUID.fromString(request.idempotencyKey());
        return RequestId.newBuilder()
                .setClient(key.getMostSignificantBits() ^ key.getLeastSignificantBits())
                .setSequence(sequence)
                .build();
    }

    static Command.Builder createAuditCommand(String action, String detail) {
        return Command.newBuilder()
                .setRecordAction(AuditEntry.newBuilder().setAction(action).setDetail(detail));
    }

    static Query.Builder createQuery(Subject subject) {
        return Query.newBuilder().setSubject(subject);
    }

    static int getWaitMs(Request request) {
        return (int) request.getNumber("wait_ms", 0, MAX_WAIT_MS);
    }

    CoordinatorState query(Query.Builder query) throws InterruptedException {
        return callCoordinator(CoordinatorRequest.newBuilder().setQuery(query)).getState();
    }

    MailboxResponse callMailbox(String address, MailboxRequest.Builder request) {
        return shards.call(request.setAddress(address).build()).join();
    }

    EmailContent uploadEmail(String address, ByteString email) {
        return EmailUploader.upload(shards, address, email.asReadOnlyByteBuffer())
                .join();
    }

    CompletableFuture<ControlResponse> startCall(int shard, ControlRequest.Builder request, Duration timeout) {
        return shards.call(request.clone().setShard(shard).build(), timeout);
    }

    ControlResponse callShard(int shard, ControlRequest.Builder request) {
        return startCall(shard, request, SHARD_TIMEOUT).join();
    }

    List<CompletableFuture<ControlResponse>> startCallOnEveryShard(ControlRequest.Builder request, Duration timeout) {
        return IntStream.range(0, getShardCount())
                .mapToObj(shard -> startCall(shard, request, timeout))
                .toList();
    }

    /**
     * Reads {@code shardNumbers} in parallel, page by page. {@code pageConsumer} runs on the calling thread, and
     * may change {@code request} for the pages that follow.
     */
    void scanShards(IntStream shardNumbers, ControlRequest.Builder request, Consumer<ControlResponse> pageConsumer) {
        record Call(int shard, CompletableFuture<ControlResponse> response) {}
        Deque<Call> calls = new ArrayDeque<>();
        shardNumbers.forEach(shard -> calls.add(new Call(shard, startCall(shard, request, SHARD_TIMEOUT))));
        while (!calls.isEmpty()) {
            if (Thread.currentThread().isInterrupted()) {
                throw new UnavailableException("the client has closed its connection", false);
            }
            Call call = calls.remove();
            ControlResponse page = call.response().join();
            pageConsumer.accept(page);
            if (!page.getNextPage().isEmpty()) {
                calls.add(new Call(
                        call.shard(),
                        startCall(call.shard(), request.clone().setPage(page.getNextPage()), SHARD_TIMEOUT)));
            }
        }
    }

    void scanEveryShard(ControlRequest.Builder request, Consumer<ControlResponse> pageConsumer) {
        scanShards(IntStream.range(0, getShardCount()), request, pageConsumer);
    }

    private CoordinatorResponse callCoordinator(CoordinatorRequest.Builder request) throws InterruptedException {
        return agent.getCoordinatorClient().call(request.build(), COORDINATOR_TIMEOUT);
    }
}
