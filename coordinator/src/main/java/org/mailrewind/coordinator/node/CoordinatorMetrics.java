package org.mailrewind.coordinator.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Node;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.Names;
import org.mailrewind.coordinator.state.States;

/** Gauges for membership and undo. Those of the coordinator are zero except on its leader, so they can be summed. */
final class CoordinatorMetrics {
    private CoordinatorMetrics() {}

    static void register(
            MeterRegistry registry,
            Supplier<Topology> topology,
            Supplier<Optional<CoordinatorState>> leaderState,
            Supplier<Number> clockOffsetMs,
            Supplier<Number> shardLeaderCount) {
        Gauge.builder("mailrewind.topology.shards", () -> topology.get().getShardsCount())
                .description("Shards in the cluster")
                .register(registry);
        Gauge.builder("mailrewind.shard.leaders", shardLeaderCount)
                .description("Shards that this node leads")
                .register(registry);
        Gauge.builder("mailrewind.topology.epoch", () -> topology.get().getEpoch())
                .register(registry);
        Gauge.builder("mailrewind.clock.offset", () -> clockOffsetMs.get().doubleValue() / 1_000)
                .baseUnit("seconds")
                .register(registry);
        BiFunction<String, ToLongFunction<CoordinatorState>, Gauge.Builder<?>> leaderGauge =
                (name, value) -> Gauge.builder(
                        "mailrewind.coordinator." + name,
                        () -> leaderState.get().map(value::applyAsLong).orElse(0L));
        leaderGauge.apply("leader", _ -> 1).register(registry);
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
        leaderGauge
                .apply(
                        "blocked.shards",
                        state -> States.findLatestUndo(state)
                                .filter(undo -> undo.getFinishedMs() == 0)
                                .map(undo -> undo.getSummary().getBlockedShardsCount())
                                .orElse(0))
                .register(registry);
        for (UndoState undoState : EnumSet.complementOf(EnumSet.of(UndoState.UNRECOGNIZED))) {
            leaderGauge
                    .apply(
                            "undo.state",
                            state -> States.findLatestUndo(state).filter(undo -> undo.getState() == undoState).stream()
                                    .count())
                    .tag("state", Names.formatState(undoState))
                    .register(registry);
        }
    }
}
