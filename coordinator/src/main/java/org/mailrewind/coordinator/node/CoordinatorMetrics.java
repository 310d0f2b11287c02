package org.mailrewind.coordinator.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.mailrewind.coordinator.placement.LostPlacements;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.model.FeatureLevel;

/** Gauges for membership and undo. Those of the coordinator are zero except on its leader, so they can be summed. */
final class CoordinatorMetrics {
    private CoordinatorMetrics() {}

    static void registerFailedCommands(MeterRegistry registry, GroupHost groupHost) {
        FunctionCounter.builder(
                        "mailrewind.coordinator.failed.commands",
                        groupHost,
                        host -> host.findCoordinator()
                                .map(replica -> replica.getStateMachine().getFailedCommandCount())
                                .orElse(0))
                .description("Logged commands that threw an unexpected exception on this replica and were refused")
                .register(registry);
    }

    /** The logged state lists blocked shards only once a step has ended, so the gauge asks the running step. */
    static void registerBlockedShards(MeterRegistry registry, GroupHost groupHost) {
        Gauge.builder(
                        "mailrewind.coordinator.blocked.shards",
                        () -> groupHost
                                .findCoordinator()
                                .map(coordinator -> coordinator
                                        .countBlockedShards()
                                        .thenApply(Integer::doubleValue)
                                        .completeOnTimeout(Double.NaN, 1, TimeUnit.SECONDS)
                                        .join())
                                .orElse(0.0))
                .description("Shards that an undo waits for")
                .register(registry);
    }

    static void register(
            MeterRegistry registry,
            Supplier<Topology> topology,
            Supplier<Optional<CoordinatorState>> leaderState,
            Supplier<Number> clockOffsetMs,
            ReplicaReconciler replicas,
            LongSupplier liveFrontendCount) {
        Gauge.builder("mailrewind.topology.shards", () -> topology.get().getShardsCount())
                .description("Shards in the cluster")
                .register(registry);
        Gauge.builder("mailrewind.shard.leaders", replicas::countShardLeaders)
                .description("Shards that this node leads")
                .register(registry);
        Gauge.builder("mailrewind.failed.replicas", replicas::countFailedReplicas)
                .description("Replicas on this node that are out of service, for example after an unknown record")
                .register(registry);
        Gauge.builder("mailrewind.under.replicated.groups", () -> replicas.countUnderReplicatedGroups(topology.get()))
                .description("Raft groups that this node leads and that have a replica down or catching up")
                .register(registry);
        Gauge.builder(
                        "mailrewind.feature.level",
                        () -> Topologies.getFeatureLevel(topology.get()).getNumber())
                .description("The cluster's feature level")
                .register(registry);
        Gauge.builder("mailrewind.supported.feature.level", FeatureLevel.LATEST::getNumber)
                .description("The highest feature level of this node's release")
                .register(registry);
        Gauge.builder(
                        "mailrewind.topology.epoch",
                        () -> LostPlacements.getCounter(topology.get().getEpoch()))
                .register(registry);
        Gauge.builder("mailrewind.clock.offset", () -> clockOffsetMs.get().doubleValue() / 1_000)
                .baseUnit("seconds")
                .register(registry);
        BiFunction<String, ToLongFunction<CoordinatorState>, Gauge.Builder<?>> leaderGauge =
                (name, value) -> Gauge.builder(
                        "mailrewind.coordinator." + name,
                        () -> leaderState.get().map(value::applyAsLong).orElse(0L));
        leaderGauge.apply("leader", _ -> 1).register(registry);
        leaderGauge.apply("frontends.up", _ -> liveFrontendCount.getAsLong()).register(registry);
        leaderGauge
                .apply(
                        "shared.zone.groups",
                        state -> Topologies.findGroupsSharingZones(state.getTopology()).values().stream()
                                .mapToInt(List::size)
                                .sum())
                .description("Raft groups with two or more replicas in one zone")
                .register(registry);
        leaderGauge
                .apply(
                        "open.undo.start",
                        state -> States.findOpenUndo(state)
                                .map(undo -> undo.getOrigin().getTimeMs() / 1_000)
                                .orElse(0L))
                .description("When the oldest open undo was started, in Unix time; zero if none is open")
                .baseUnit("seconds")
                .register(registry);
        leaderGauge
                .apply("filter.version", state -> States.getActiveFilter(state).getVersion())
                .register(registry);
        leaderGauge
                .apply(
                        "dead.nodes",
                        state -> state.getTopology().getNodesList().stream()
                                .filter(Node::getDead)
                                .count())
                .register(registry);
        leaderGauge
                .apply(
                        "moving.shards",
                        state -> state.getTopology().getShardsList().stream()
                                .filter(placement -> placement.getDepartingCount() > 0)
                                .count())
                .register(registry);
        for (UndoState undoState : EnumSet.complementOf(EnumSet.of(UndoState.UNRECOGNIZED))) {
            leaderGauge
                    .apply(
                            "undo.state",
                            state -> States.findCurrentUndo(state).filter(undo -> undo.getState() == undoState).stream()
                                    .count())
                    .tag("state", Names.formatState(undoState))
                    .register(registry);
        }
    }
}
