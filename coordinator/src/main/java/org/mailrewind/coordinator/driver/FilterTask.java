package org.mailrewind.coordinator.driver;

import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.FilterScript;
import org.mailrewind.coordinator.proto.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Activates a filter on every shard. */
record FilterTask(FilterScript script, Environment environment) implements ShardTask {
    private static final Logger LOG = LoggerFactory.getLogger(FilterTask.class);

    @Override
    public int[] listShards() {
        return environment.listShards();
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        return ControlRequest.newBuilder().setActivateFilter(script);
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        return Next.NOTHING;
    }

    @Override
    public Next onRefusal(int shard, RefusedException refusal) {
        LOG.warn("Shard {} refused filter version {}: {}", shard, script.getVersion(), refusal.getMessage());
        return Next.POLL;
    }

    @Override
    public Command.Builder createResult() {
        return Command.newBuilder().setFilterActivated(script.getVersion());
    }
}
