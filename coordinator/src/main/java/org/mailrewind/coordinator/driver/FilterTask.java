package org.mailrewind.coordinator.driver;

import java.util.BitSet;
import java.util.Optional;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.client.proto.UndoDirective;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.UndoState;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.coordinator.state.UndoDirectives;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Activates a filter on every shard. */
final class FilterTask implements ShardTask {
    private static final Logger LOG = LoggerFactory.getLogger(FilterTask.class);

    private final FilterScript script;
    private final Environment environment;
    private final BitSet directedShards = new BitSet();
    /**
     * A commit's directive, if this filter ends the range of that repair. It goes first: otherwise a delayed, older
     * directive could start a shard's cutover after the activation, and repair deliveries that this filter has judged.
     */
    private final Optional<UndoDirective> commitDirective;

    FilterTask(FilterScript script, Environment environment) {
        this.script = script;
        this.environment = environment;
        this.commitDirective = States.findLatestUndo(environment.state().get())
                .filter(undo -> undo.getState() == UndoState.UNDO_STATE_COMMITTING)
                .filter(undo -> undo.getRepair().getSupersedingFilterVersion() != 0)
                .map(undo -> UndoDirectives.create(undo, script));
    }

    @Override
    public int[] listShards() {
        return environment.listShards();
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        return needsDirective(shard)
                ? ControlRequest.newBuilder().setDirectUndo(commitDirective.orElseThrow())
                : ControlRequest.newBuilder().setActivateFilter(script);
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        if (!needsDirective(shard)) {
            return Next.NOTHING;
        }
        directedShards.set(shard);
        return Next.CONTINUE;
    }

    @Override
    public Next onRefusal(int shard, RefusedException refusal) {
        LOG.warn("Shard {} refused filter version {}: {}", shard, script.getVersion(), refusal.getMessage());
        directedShards.set(shard);
        return Next.POLL;
    }

    @Override
    public Command.Builder createResult() {
        return Command.newBuilder().setFilterActivated(script.getVersion());
    }

    private boolean needsDirective(int shard) {
        return commitDirective.isPresent() && !directedShards.get(shard);
    }
}
