package org.mailrewind.coordinator.driver;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.mailrewind.client.ControlClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.HeartbeatResponse;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Query;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.Commands;
import org.mailrewind.coordinator.state.EventOrder;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.LogRecords;
import org.mailrewind.raft.RaftException;
import org.mailrewind.raft.RaftGroup;

/** One term of leadership: the tasks, the failure detector and the waiting queries. Runs on the scheduler's thread. */
final class Leadership {
    private static final long PLANNING_INTERVAL_MS = 500;
    private static final long CLOCK_OFFSET_POLL_INTERVAL_MS = 50;
    private static final int MAX_WAIT_MS = 60_000;
    private static final int MAX_WAITING_QUERY_COUNT = 1_000;

    private static final class WaitingQuery {
        final Query query;
        final CompletableFuture<CoordinatorResponse> response = new CompletableFuture<>();

        WaitingQuery(Query query) {
            this.query = query;
        }
    }

    private final RaftGroup<Command, CoordinatorResponse> group;
    private final Supplier<Topology> storedTopology;
    private final Environment environment;
    private final TaskSet tasks;
    private final NodeMonitor monitor;
    private final CatchUpScheduler catchUps;
    private final Set<WaitingQuery> waitingQueries = new LinkedHashSet<>();
    private final long startTimeMs;
    private long encodedEpoch;
    private ByteString encodedTopology = ByteString.EMPTY;
    private boolean stopped;

    Leadership(
            RaftGroup<Command, CoordinatorResponse> group,
            Supplier<CoordinatorState> state,
            Coordinator.Options options) {
        this.group = group;
        this.startTimeMs = options.scheduler().getTimeMs();
        this.storedTopology = options.storedTopology();
        // The nodes learn of a rise of the level by heartbeat, which can be later than the next request to a shard.
        ControlClient shards = (request, timeout) -> options.shards()
                .call(
                        request.toBuilder()
                                .setFeatureLevel(state.get().getTopology().getFeatureLevel())
                                .build(),
                        timeout);
        this.environment = new Environment(options.scheduler(), shards, state, this::logCommand);
        this.tasks = new TaskSet(environment);
        this.monitor = new NodeMonitor(environment, options.rebuildDelay());
        this.catchUps = new CatchUpScheduler(environment, group.getTerm());
    }

    void start() {
        planRepeatedly();
        planLeadersRepeatedly();
        onStateChange();
    }

    void stop() {
        stopped = true;
        tasks.cancelAll();
        catchUps.cancelAll();
        waitingQueries.forEach(waiting -> waiting.response.completeExceptionally(createLeaderChangeError()));
    }

    void onStateChange() {
        tasks.reconcile();
        CoordinatorState state = environment.state().get();
        waitingQueries.stream()
                .filter(waiting -> !Queries.isInProgress(Queries.select(state, waiting.query)))
                .toList()
                .forEach(this::endWait);
    }

    /** Like {@link #logCommand}, but a new leader delays a command that records the clock skew until it knows that. */
    CompletableFuture<CoordinatorResponse> logOperatorCommand(Command.Builder command) {
        if (stopped) {
            return CompletableFuture.failedFuture(createLeaderChangeError());
        }
        if (!(command.hasOpenUndo()
                        || command.hasPurge()
                        || command.hasDeleteMailbox()
                        || command.hasRestore()
                        || command.hasStartImport())
                || monitor.hasClockOffsets()) {
            return logCommand(command);
        }
        CompletableFuture<Void> delay = new CompletableFuture<>();
        environment.scheduler().schedule(CLOCK_OFFSET_POLL_INTERVAL_MS, () -> delay.complete(null));
        return delay.thenCompose(_ -> logOperatorCommand(command));
    }

    /** Returns the number of shards that an undo waits for at most, as {@code undo status} lists them. */
    int countBlockedShards() {
        return environment.state().get().getUndosList().stream()
                .map(tasks::addProgress)
                .mapToInt(undo -> undo.getFinishedMs() == 0
                        ? undo.getSummary().getBlockedShardsCount()
                        : undo.getStepPending() ? undo.getVerification().getBlockedShardsCount() : 0)
                .max()
                .orElse(0);
    }

    private static RaftException createLeaderChangeError() {
        return new RaftException(RaftException.Reason.NOT_LEADER, "the coordinator's leader has changed");
    }

    CompletableFuture<CoordinatorResponse> logCommand(Command.Builder command) {
        command.setClockSkewMs(monitor.getClockSkewMs())
                .setRecoveryEpoch(States.chooseRecoveryEpoch(environment.state().get(), group.getTerm()))
                .getOriginBuilder()
                .setTimeMs(environment.scheduler().getTimeMs());
        Command built = command.build();
        try {
            LogRecords.checkRequest(built);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(e);
        }
        // The commands are small, and those that add a node or purge mail are the remedy for a full disk.
        return group.proposeCritical(built.toByteString(), built);
    }

    /** Call it after a read barrier. */
    CompletableFuture<CoordinatorResponse> answerQuery(Query query) {
        if (stopped
                || query.getWaitMs() == 0
                || waitingQueries.size() >= MAX_WAITING_QUERY_COUNT
                || !Queries.isInProgress(Queries.select(environment.state().get(), query))) {
            return completedFuture(createResponse(query));
        }
        WaitingQuery waiting = new WaitingQuery(query);
        waitingQueries.add(waiting);
        environment.scheduler().schedule(Math.min(query.getWaitMs(), MAX_WAIT_MS), () -> endWait(waiting));
        return waiting.response;
    }

    HeartbeatResponse answerHeartbeat(NodeReport report) {
        CoordinatorState state = environment.state().get();
        HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder();
        if (state.hasTopology()) {
            monitor.onHeartbeat(report);
            catchUps.onHeartbeat(report);
            monitor.addVerdicts(report, response);
            response.setFromLeader(true)
                    .setClockMs(environment.scheduler().getTimeMs())
                    .setUndoActive(UndoDirectives.isAnyActive(
                            state,
                            tasks.getLastUndoProgressMs(),
                            environment.scheduler().getTimeMs()))
                    .setUndoRunning(isUndoRunning());
            States.listOpenUndos(state).stream()
                    .filter(Undo::getAllowsUnavailable)
                    .forEach(undo -> Arrays.stream(UndoDirectives.listShards(
                                    undo, state.getTopology().getShardsCount()))
                            .forEach(response.addDegradedUndosBuilder().setUndo(undo.getId())::addShards));
        }
        if (state.getTopology().getEpoch() > report.getEpoch()) {
            response.setTopology(encodeTopology(state.getTopology()));
        }
        return response.build();
    }

    private ByteString encodeTopology(Topology topology) {
        if (encodedEpoch != topology.getEpoch()) {
            encodedEpoch = topology.getEpoch();
            encodedTopology = topology.toByteString();
        }
        return encodedTopology;
    }

    private void endWait(WaitingQuery waiting) {
        if (waitingQueries.remove(waiting)) {
            waiting.response.complete(createResponse(waiting.query));
        }
    }

    private CoordinatorResponse createResponse(Query query) {
        CoordinatorState state = environment.state().get();
        if (query.hasCheckedRange()) {
            try {
                Commands.checkRange(
                        state, query.getCheckedRange(), environment.scheduler().getTimeMs(), monitor.getClockSkewMs());
            } catch (RefusedException refusal) {
                return CoordinatorResponse.newBuilder()
                        .setFailure(refusal.getFailure())
                        .build();
            }
        }
        CoordinatorState.Builder selection = Queries.select(state, query);
        if (selection.getOperationsCount() > 0) {
            EventOrder order = new EventOrder(state, environment.scheduler().getTimeMs());
            selection
                    .getOperationsBuilderList()
                    .forEach(operation -> operation.setRewindTimeMs(order.getRewindTimeMs(operation)));
        }
        for (int index = 0; index < selection.getUndosCount(); index++) {
            selection.setUndos(index, tasks.addProgress(selection.getUndos(index)));
        }
        return CoordinatorResponse.newBuilder()
                .setState(selection.setTimeMs(environment.scheduler().getTimeMs()))
                .build();
    }

    private boolean isUndoRunning() {
        return States.listPendingUndos(environment.state().get()).stream().anyMatch(UndoDirectives::isRunning);
    }

    private void planLeadersRepeatedly() {
        if (!stopped) {
            environment.scheduler().schedule(LeaderBalancer.PLANNING_INTERVAL_MS, this::planLeadersRepeatedly);
            monitor.planLeaders(isUndoRunning(), tasks.countUncommittedMailboxes());
        }
    }

    private void planRepeatedly() {
        if (stopped) {
            return;
        }
        environment.scheduler().schedule(PLANNING_INTERVAL_MS, this::planRepeatedly);
        Topology stored = storedTopology.get();
        Topology logged = environment.state().get().getTopology();
        Topology newest = stored.getEpoch() > logged.getEpoch() ? stored : logged;
        long recoveryCount = RaftGroup.getRecoveryEpoch(group.getTerm()) + newest.getAbandonedRecoveryCount();
        if (Topologies.getFeatureLevel(newest).isAtLeast(FeatureLevel.RELEASE_0_3)
                && LostPlacements.precedesRecovery(logged, recoveryCount)) {
            logCommand(
                    Command.newBuilder().setBootstrap(LostPlacements.raiseEpoch(newest, recoveryCount, startTimeMs)));
        } else if (newest.getInstallationId().isEmpty()
                && Topologies.getFeatureLevel(newest).compareTo(FeatureLevel.RELEASE_0_3) >= 0
                && (newest.getEpoch() == Topologies.INITIAL_EPOCH || monitor.haveAllStorageNodesReported(newest))) {
            logCommand(Command.newBuilder()
                    .setBootstrap(newest.toBuilder()
                            .setEpoch(newest.getEpoch() + 1)
                            .setInstallationId(UUID.randomUUID().toString())));
        } else if (stored.getEpoch() > logged.getEpoch()) {
            logCommand(Command.newBuilder().setBootstrap(stored));
        } else {
            monitor.updateTopology();
        }
    }
}
