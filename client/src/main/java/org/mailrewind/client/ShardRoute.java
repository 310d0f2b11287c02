package org.mailrewind.client;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.ConfirmLeader;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.TrafficClass;

/**
 * Gets the calls of one shard to its leader.
 *
 * <p>Calls never search for the leader themselves. When one fails or is slow, the route probes every replica with one
 * small request, and sends the pending calls again to the replica that a quorum confirms. A frozen leader therefore
 * costs no more than the election, and an outage causes no retry storm. Futures are completed and requests are sent
 * outside the lock.
 */
final class ShardRoute {
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

    private final int shard;
    private final RpcClient rpc;
    private final Consumer<NodeAddress> linkChecker;
    private final AdmissionControl admission;
    private final LongSupplier nanoClock;

    private final Set<ShardCall<?, ?>> pendingCalls = new LinkedHashSet<>();
    private final LongLinkedOpenHashSet pendingSequences = new LongLinkedOpenHashSet();
    private final Set<NodeAddress> probedNodes = new HashSet<>();
    private List<NodeAddress> replicas;
    private long lastSequence;

    /** Null after the presumed leader has failed a call, until a probe succeeds. */
    private @Nullable NodeAddress leader;

    /** The latest leader that a replica named; it may be missing from a stale shard map. */
    private @Nullable NodeAddress hintedLeader;

    /** {@code linkChecker} gets each presumed leader that fails a call or is slow. */
    ShardRoute(
            int shard,
            List<NodeAddress> replicas,
            RpcClient rpc,
            Consumer<NodeAddress> linkChecker,
            AdmissionControl admission,
            LongSupplier nanoClock) {
        this.shard = shard;
        this.replicas = replicas;
        this.rpc = rpc;
        this.linkChecker = linkChecker;
        this.admission = admission;
        this.nanoClock = nanoClock;
        this.leader = replicas.getFirst();
    }

    /** Forgets a leader that {@code replicas} lacks, since a removed node may have joined another cluster. */
    synchronized void setReplicas(List<NodeAddress> replicas) {
        this.replicas = replicas;
        if (leader != null && !replicas.contains(leader)) {
            leader = null;
        }
        hintedLeader = null;
    }

    synchronized NodeAddress getPresumedLeader() {
        return leader != null ? leader : replicas.getFirst();
    }

    /** Returns the id of a new write, which the caller must pass to {@link #start} as a call. */
    synchronized RequestId allocateRequestId(long clientId) {
        pendingSequences.add(++lastSequence);
        return RequestId.newBuilder()
                .setClient(clientId)
                .setSequence(lastSequence)
                .setCompletedBelow(pendingSequences.firstLong())
                .build();
    }

    void start(ShardCall<?, ?> call) {
        NodeAddress node;
        synchronized (this) {
            pendingCalls.add(call);
            node = leader;
            if (node == null) {
                return;
            }
            beginAttempt(call, node);
        }
        send(call, node);
    }

    /** Completes once a quorum has confirmed {@link #getPresumedLeader}, and fails like a mailbox request. */
    CompletableFuture<ControlResponse> confirmLeader() {
        return startControlCall(createConfirmRequest(), ShardClient.MAILBOX_SUSPECT_DELAY, ShardClient.MAILBOX_TIMEOUT);
    }

    /** Sends {@code request} to the leader, and probes the other replicas after {@code suspectDelay} without an answer. */
    CompletableFuture<ControlResponse> startControlCall(
            ControlRequest request, Duration suspectDelay, Duration timeout) {
        long now = nanoClock.getAsLong();
        var call = new ShardCall<>(
                ShardMethods.CONTROL,
                request,
                response -> response.hasFailure() ? response.getFailure() : null,
                0,
                now + suspectDelay.toNanos(),
                now + timeout.toNanos());
        start(call);
        return call.result;
    }

    /** Fails expired calls, retries refused ones, and probes if the leader is missing or slow. */
    void tick() {
        long now = nanoClock.getAsLong();
        List<Runnable> actions = new ArrayList<>();
        synchronized (this) {
            if (pendingCalls.isEmpty()) {
                return;
            }
            boolean leaderSuspect = leader == null;
            for (ShardCall<?, ?> call : List.copyOf(pendingCalls)) {
                call.extendIfUnresolved(now);
                boolean awaitsLeader = leader != null && leader.equals(call.target);
                if (call.result.isCancelled()
                        || now - (awaitsLeader ? call.answerDeadlineNanos : call.deadlineNanos) >= 0) {
                    UnavailableException failure = abandon(call, call.lastError);
                    actions.add(() -> call.result.completeExceptionally(failure));
                } else {
                    leaderSuspect |= now - call.suspectNanos >= 0;
                }
            }
            planRetries(actions);
            if (leaderSuspect) {
                planProbes(actions);
            }
        }
        actions.forEach(Runnable::run);
    }

    /** Makes the next tick send the calls again that await an answer from {@code node}. */
    synchronized void repeatCalls(NodeAddress node) {
        pendingCalls.stream().filter(call -> node.equals(call.target)).forEach(call -> call.target = null);
    }

    private void planRetries(List<Runnable> actions) {
        NodeAddress node = leader;
        if (node == null) {
            return;
        }
        long now = nanoClock.getAsLong();
        for (ShardCall<?, ?> call : pendingCalls) {
            if (!node.equals(call.target) && call.canRetry(now)) {
                beginAttempt(call, node);
                actions.add(() -> send(call, node));
            }
        }
    }

    private void planProbes(List<Runnable> actions) {
        NodeAddress suspect = leader != null ? leader : hintedLeader;
        if (suspect != null) {
            actions.add(() -> linkChecker.accept(suspect));
        }
        List<NodeAddress> candidates = new ArrayList<>(replicas);
        if (hintedLeader != null) {
            candidates.add(hintedLeader);
        }
        for (NodeAddress node : candidates) {
            if (!node.equals(leader) && probedNodes.add(node)) {
                actions.add(() -> probe(node));
            }
        }
    }

    private ControlRequest createConfirmRequest() {
        return ControlRequest.newBuilder()
                .setShard(shard)
                .setConfirmLeader(ConfirmLeader.getDefaultInstance())
                .build();
    }

    private void probe(NodeAddress node) {
        rpc.call(
                        node,
                        ShardMethods.CONTROL.withTrafficClass(TrafficClass.CONTROL),
                        createConfirmRequest(),
                        PROBE_TIMEOUT)
                .whenComplete((response, _) -> finishProbe(node, response));
    }

    private void finishProbe(NodeAddress node, @Nullable ControlResponse response) {
        List<Runnable> actions = new ArrayList<>();
        synchronized (this) {
            probedNodes.remove(node);
            if (response != null && response.hasFailure()) {
                recordHint(response.getFailure());
            } else if (response != null) {
                leader = node;
                planRetries(actions);
            }
        }
        actions.forEach(Runnable::run);
    }

    private static void beginAttempt(ShardCall<?, ?> call, NodeAddress node) {
        call.target = node;
        // A transfer may wait for its turn, and counts only once it is sent.
        call.unresolvedAttemptCount += call.transfer == null ? 1 : 0;
        call.lastError = "no answer from " + node;
    }

    private void send(ShardCall<?, ?> call, NodeAddress node) {
        if (call.transfer == null) {
            transmit(call, node);
        } else if (!admission.trySubmit(
                node, call.transfer, () -> confirmAttempt(call, node) ? transmitPaced(call, node) : null)) {
            call.result.completeExceptionally(abandon(call, node + " is overloaded"));
        }
    }

    private <R extends MessageLite> CompletableFuture<R> transmitPaced(ShardCall<?, R> call, NodeAddress node) {
        return transmit(call, node).thenCompose(call::awaitConsumption);
    }

    private synchronized boolean confirmAttempt(ShardCall<?, ?> call, NodeAddress node) {
        boolean current = node.equals(call.target) && pendingCalls.contains(call);
        call.unresolvedAttemptCount += current ? 1 : 0;
        return current;
    }

    private synchronized UnavailableException abandon(ShardCall<?, ?> call, String cause) {
        remove(call);
        return new UnavailableException(
                "shard " + shard + " is unavailable: " + cause, call.unresolvedAttemptCount > 0);
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> transmit(
            ShardCall<Q, R> call, NodeAddress node) {
        return call.send(rpc, node, nanoClock.getAsLong()).whenComplete((response, error) -> {
            Failure failure = error != null ? toFailure(error) : call.findFailure(response);
            if (failure == null) {
                remove(call);
                call.completeResult(response);
            } else {
                handleFailure(call, node, failure);
            }
        });
    }

    private void handleFailure(ShardCall<?, ?> call, NodeAddress node, Failure failure) {
        switch (failure.getCode()) {
            case FAILURE_CODE_NOT_LEADER -> suspendCall(call, node, failure, false, true);
            case FAILURE_CODE_OUTCOME_UNKNOWN -> suspendCall(call, node, failure, true, true);
            case FAILURE_CODE_OVERLOADED, FAILURE_CODE_DISK_FULL -> suspendCall(call, node, failure, false, false);
            case FAILURE_CODE_INTERNAL, UNRECOGNIZED -> {
                remove(call);
                call.result.completeExceptionally(
                        new UnavailableException("shard " + shard + " failed: " + failure.getMessage(), true));
            }
            default -> {
                remove(call);
                call.result.completeExceptionally(new RefusedException(failure));
            }
        }
    }

    /** Leaves the call for the next tick or confirmed leader. Only the first loss of a leader probes at once. */
    private void suspendCall(
            ShardCall<?, ?> call, NodeAddress node, Failure failure, boolean outcomeUnknown, boolean leaderLost) {
        List<Runnable> actions = new ArrayList<>();
        synchronized (this) {
            if (!outcomeUnknown) {
                call.unresolvedAttemptCount--;
            }
            if (node.equals(call.target)) {
                call.target = null;
                call.lastError = failure.getMessage();
            }
            if (failure.getIsInProgress()) {
                call.recordProgress(nanoClock.getAsLong());
            }
            if (!leaderLost) {
                call.recordRefusal(nanoClock.getAsLong());
            }
            recordHint(failure);
            if (leaderLost && node.equals(leader)) {
                leader = null;
                planProbes(actions);
            }
        }
        actions.forEach(Runnable::run);
    }

    private void recordHint(Failure failure) {
        if (!failure.getLeader().isEmpty()) {
            hintedLeader = NodeAddress.parse(failure.getLeader());
        }
    }

    private synchronized void remove(ShardCall<?, ?> call) {
        pendingCalls.remove(call);
        pendingSequences.remove(call.sequence);
    }

    static Failure toFailure(Throwable error) {
        RpcException cause = RpcException.findIn(error).orElseThrow();
        FailureCode code = switch (cause.getReason()) {
            case OVERLOADED -> FailureCode.FAILURE_CODE_OVERLOADED;
            case TOO_LARGE -> FailureCode.FAILURE_CODE_LIMIT_EXCEEDED;
            case HANDLER_FAILED -> FailureCode.FAILURE_CODE_INTERNAL;
            case TIMEOUT, CONNECTION_LOST -> FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
            case REFUSED, UNREACHABLE, UNAUTHORIZED, UNKNOWN_METHOD -> FailureCode.FAILURE_CODE_NOT_LEADER;
        };
        return Failure.newBuilder()
                .setCode(code)
                .setMessage(String.valueOf(cause.getMessage()))
                .build();
    }
}
