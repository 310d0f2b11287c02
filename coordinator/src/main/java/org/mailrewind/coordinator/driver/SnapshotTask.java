package org.mailrewind.coordinator.driver;

import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.ControlRequest;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.Command;
import org.mailrewind.coordinator.proto.Snapshot;
import org.mailrewind.coordinator.state.States;
import org.mailrewind.model.FeatureLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records a snapshot on every shard. */
record SnapshotTask(Snapshot snapshot, Environment environment) implements ShardTask {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotTask.class);

    @Override
    public int[] listShards() {
        return environment.listShards();
    }

    @Override
    public ControlRequest.Builder createRequest(int shard) {
        ControlRequest.Builder request = ControlRequest.newBuilder().setCreateSnapshot(snapshot.getName());
        States.findCreationEpoch(environment.state().get(), snapshot).ifPresent(request::setSnapshotRecoveryEpoch);
        long timeMs = snapshot.getOrigin().getTimeMs();
        if (!snapshot.getIsAdopted()
                && Topologies.getFeatureLevel(environment.state().get().getTopology())
                        .isAtLeast(FeatureLevel.RELEASE_0_5)) {
            request.setSnapshotDelayMs(Math.max(0, environment.scheduler().getTimeMs() - timeMs));
        }
        return snapshot.getIsAdopted()
                ? request.setAdoptedSnapshotMs(timeMs).setAdoptionRecoveryEpoch(snapshot.getRecoveryEpoch())
                : request.setSnapshotAcceptedMs(timeMs);
    }

    @Override
    public Next onResponse(int shard, ControlResponse response) {
        return Next.NOTHING;
    }

    @Override
    public Next onRefusal(int shard, RefusedException refusal) {
        LOG.warn("Shard {} refused snapshot {}: {}", shard, snapshot.getName(), refusal.getMessage());
        return Next.POLL;
    }

    @Override
    public Command.Builder createResult() {
        return Command.newBuilder().setSnapshotRecorded(snapshot.getName());
    }
}
