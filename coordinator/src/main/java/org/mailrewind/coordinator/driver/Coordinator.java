package org.mailrewind.coordinator.driver;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.ControlClient;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorRequest;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.state.CoordinatorStateMachine;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.rpc.NodeAddress;

/**
 * One replica of the coordinator. While it leads, it answers requests and drives the shards. Thread-safe and
 * non-blocking: all its work runs on the scheduler.
 */
public final class Coordinator {
    /**
     * What a replica needs from its node.
     *
     * @param storedTopology returns the node's latest topology
     * @param rebuildDelay how long a storage node may be silent before its replicas are rebuilt on other nodes
     */
    public record Options(
            Scheduler scheduler, ControlClient shards, Supplier<Topology> storedTopology, Duration rebuildDelay) {}

    private final Options options;
    private final Scheduler scheduler;
    private final CoordinatorStateMachine stateMachine = new CoordinatorStateMachine(new StateListener());
    private @Nullable RaftGroup<Command, CoordinatorResponse> group;
    private boolean leading;
    private @Nullable Leadership leadership;

    public Coordinator(Options options) {
        this.options = options;
        this.scheduler = options.scheduler();
    }

    public CoordinatorStateMachine getStateMachine() {
        return stateMachine;
    }

    /** Supplies the Raft group that was started with {@link #getStateMachine()}. */
    public void attach(RaftGroup<Command, CoordinatorResponse> startedGroup) {
        scheduler.execute(() -> {
            group = startedGroup;
            setLeading(leading);
        });
    }

    /** Ends the replica's work. Call it after its Raft group has stopped. */
    public void detach() {
        scheduler.execute(() -> setLeading(false));
    }

    /** The future always completes normally; a response with a {@code failure} says why there is no result. */
    public CompletableFuture<CoordinatorResponse> handle(CoordinatorRequest request) {
        return CompletableFuture.supplyAsync(() -> startRequest(request), scheduler)
                .thenCompose(response -> response)
                .exceptionally(Coordinator::toResponse);
    }

    public CompletableFuture<HeartbeatResponse> handleHeartbeat(NodeReport report) {
        return CompletableFuture.supplyAsync(
                () -> leadership != null
                        ? leadership.answerHeartbeat(report)
                        : HeartbeatResponse.newBuilder()
                                .setLeader(
                                        findLeader().map(NodeAddress::toString).orElse(""))
                                .build(),
                scheduler);
    }

    /** Completes with the number of shards that an undo waits for; zero unless this replica leads. */
    public CompletableFuture<Integer> countBlockedShards() {
        return CompletableFuture.supplyAsync(() -> leadership == null ? 0 : leadership.countBlockedShards(), scheduler);
    }

    private CompletableFuture<CoordinatorResponse> startRequest(CoordinatorRequest request) {
        Leadership current = leadership;
        if (current == null || group == null || !stateMachine.getState().hasTopology()) {
            throw new RaftException(
                    RaftException.Reason.NOT_LEADER,
                    "this node does not lead the coordinator",
                    findLeader().orElse(null));
        }
        Optional<Failure> refusal = UpgradePlanner.findRefusal(stateMachine.getState(), request.getCommand());
        if (refusal.isPresent()) {
            return CompletableFuture.completedFuture(
                    CoordinatorResponse.newBuilder().setFailure(refusal.get()).build());
        }
        return request.hasCommand()
                ? current.logOperatorCommand(request.getCommand().toBuilder())
                : group.readBarrier().thenComposeAsync(_ -> current.answerQuery(request.getQuery()), scheduler);
    }

    private Optional<NodeAddress> findLeader() {
        return group == null ? Optional.empty() : group.getLeader();
    }

    private void setLeading(boolean newLeading) {
        leading = newLeading;
        if (leadership != null) {
            leadership.stop();
            leadership = null;
        }
        if (leading && group != null) {
            leadership = new Leadership(group, stateMachine::getState, options);
            leadership.start();
        }
    }

    private static CoordinatorResponse toResponse(Throwable error) {
        Failure.Builder failure = Failure.newBuilder().setMessage(error.toString());
        RaftException.findIn(error)
                .ifPresent(cause -> failure.setMessage(String.valueOf(cause.getMessage()))
                        .setLeader(
                                cause.getLeaderHint().map(NodeAddress::toString).orElse(""))
                        .setCode(
                                cause.isOutcomeUnknown()
                                        ? FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN
                                        : FailureCode.FAILURE_CODE_NOT_LEADER));
        return CoordinatorResponse.newBuilder().setFailure(failure).build();
    }

    private final class StateListener implements CoordinatorStateMachine.Listener {
        @Override
        public void onStateChange() {
            scheduler.execute(() -> {
                if (leadership != null) {
                    leadership.onStateChange();
                }
            });
        }

        @Override
        public void onLeaderStart() {
            scheduler.execute(() -> setLeading(true));
        }

        @Override
        public void onLeaderStop() {
            scheduler.execute(() -> setLeading(false));
        }
    }
}
