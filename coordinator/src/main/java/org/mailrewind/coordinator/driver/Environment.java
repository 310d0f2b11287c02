package org.mailrewind.coordinator.driver;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.mailrewind.client.ControlClient;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorResponse;
import org.mailrewind.coordinator.proto.CoordinatorState;

/**
 * Everything outside the leader's own memory.
 *
 * @param state returns the replicated state after the last applied command
 * @param log appends a command; call it on the scheduler's thread
 */
record Environment(
        Scheduler scheduler,
        ControlClient shards,
        Supplier<CoordinatorState> state,
        Function<Command.Builder, CompletableFuture<CoordinatorResponse>> log) {

    int getShardCount() {
        return state.get().getTopology().getShardsCount();
    }

    int[] listShards() {
        return IntStream.range(0, getShardCount()).toArray();
    }
}
