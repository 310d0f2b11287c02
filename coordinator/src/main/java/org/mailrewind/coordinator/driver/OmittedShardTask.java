package org.mailrewind.coordinator.driver;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.CoordinatorState;
import org.mailrewind.coordinator.proto.Undo;
import org.mailrewind.coordinator.state.UndoDirectives;

/**
 * Delivers the directive of a finished rewind or replay to the shards that it has omitted. A shard that returns while the undo
 * awaits the operator then pins its history, which would otherwise expire before the commit.
 */
final class OmittedShardTask implements ShardTask {
    private final Undo undo;
    private final Environment environment;

    /** The shards whose last request may have overtaken the snapshot or filter version that it names. */
    private final BitSet shardsAwaitingPoints = new BitSet();

    OmittedShardTask(Undo undo, Environment environment) {
        this.undo = undo;
        this.environment = environment;
    }

    /** Returns whether the open {@code undo} needs this task. */
    static boolean isNeeded(Undo undo) {
        return !undo.getStepPending()
                && undo.getCommitStartedMs() == 0
                && undo.getSummary().getUnavailableShardsCount() > 0;
    }

    @Override
    public int[] listShards() {
        return undo.getSummary().getUnavailableShardsList().stream()
                .mapToInt(Integer::intValue)
                .toArray();
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        CoordinatorState state = environment.state().get();
        shardsAwaitingPoints.set(shard, UndoTask.hasPendingPoints(state));
        return ControlRequest.newBuilder()
                .setDirectUndo(UndoDirectives.restrictToShard(UndoDirectives.create(undo, state), shard, state));
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        return response.getUndoProgress().getAwaitedUndo() != 0 ? Next.POLL : Next.NOTHING;
    }

    /** The undo's next step gets the same refusal, and reports it. */
    @Override
    public Next onRefusal(int shard, RefusedException refusal) {
        return shardsAwaitingPoints.get(shard) ? Next.POLL : Next.NOTHING;
    }

    @Override
    public Command.@Nullable Builder createResult() {
        return null;
    }
}
