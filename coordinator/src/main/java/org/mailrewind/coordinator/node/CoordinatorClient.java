package org.mailrewind.coordinator.node;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;

/** Finds the coordinator's leader and calls it. Thread-safe. The methods block. */
public final class CoordinatorClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
    private static final Set<FailureCode> RETRYABLE_CODES =
            EnumSet.of(FailureCode.FAILURE_CODE_NOT_LEADER, FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);

    private final RpcClient rpc;
    private final Supplier<Topology> topology;
    private final AtomicInteger rotation = new AtomicInteger();
    private volatile @Nullable NodeAddress presumedLeader;

    public CoordinatorClient(RpcClient rpc, Supplier<Topology> topology) {
        this.rpc = rpc;
        this.topology = topology;
    }

    /**
     * Sends {@code request}, retrying across leader changes for {@code timeout}. A command needs an idempotency key.
     *
     * @throws RefusedException if the coordinator refused it
     * @throws UnavailableException if no leader answered in time
     */
    public CoordinatorResponse call(CoordinatorRequest request, Duration timeout) throws InterruptedException {
        long deadline = System.nanoTime() + timeout.toNanos();
        Duration attemptTimeout = ATTEMPT_TIMEOUT.plusMillis(request.getQuery().getWaitMs());
        do {
            Optional<CoordinatorResponse> response =
                    awaitInterruptibly(send(NodeMethods.COORDINATOR, request, attemptTimeout));
            if (response.isPresent()) {
                Failure failure = response.get().getFailure();
                if (!response.get().hasFailure()) {
                    return response.get();
                } else if (!RETRYABLE_CODES.contains(failure.getCode())) {
                    throw new RefusedException(failure);
                }
                followHint(failure.getLeader());
            }
            Thread.sleep(RETRY_DELAY);
        } while (System.nanoTime() - deadline < 0);
        throw new UnavailableException(
                "the coordinator has no reachable leader; run `cluster status` and restart the storage nodes that are down",
                request.hasCommand());
    }

    /** Makes one attempt, and returns nothing if the node did not answer. */
    Optional<HeartbeatResponse> sendHeartbeat(NodeReport report) {
        Optional<HeartbeatResponse> response =
                send(NodeMethods.HEARTBEAT, report, NodeMethods.PROBE_TIMEOUT).join();
        response.filter(answer -> !answer.getFromLeader()).ifPresent(answer -> followHint(answer.getLeader()));
        return response;
    }

    /** The future completes with nothing if the node does not answer. */
    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Optional<R>> send(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        return Optional.ofNullable(presumedLeader)
                .or(this::chooseNextReplica)
                .map(address -> rpc.call(address, method, request, timeout).handle((answer, _) -> {
                    presumedLeader = answer != null ? address : null;
                    return Optional.ofNullable(answer);
                }))
                .orElse(CompletableFuture.completedFuture(Optional.empty()));
    }

    /** Unlike {@code join}, it lets the admin API end a long poll whose client has left. */
    private static <T> T awaitInterruptibly(CompletableFuture<T> result) throws InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        }
    }

    private Optional<NodeAddress> chooseNextReplica() {
        Topology current = topology.get();
        List<NodeAddress> replicas = Topologies.listAddresses(current, Topologies.listHosts(current.getCoordinator()));
        return replicas.isEmpty()
                ? Optional.empty()
                : Optional.of(replicas.get(Math.floorMod(rotation.getAndIncrement(), replicas.size())));
    }

    private void followHint(String leader) {
        presumedLeader = leader.isEmpty() ? null : NodeAddress.parse(leader);
    }
}
