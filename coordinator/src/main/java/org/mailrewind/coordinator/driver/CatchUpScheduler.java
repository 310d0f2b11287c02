package org.mailrewind.coordinator.driver;

import java.util.HashMap;
import java.util.Map;
import org.mailrewind.coordinator.placement.Topologies;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.fence.Epochs;

/** Runs a {@link CatchUpTask} for each term of a shard that has been recovered, and for all shards if the coordinator has. */
final class CatchUpScheduler {
    private record Run(long shardTerm, TaskRunner runner) {}

    private final Environment environment;
    private final boolean isCoordinatorRecovered;
    private final long recoveryEpoch;
    private final Map<Integer, Run> runsByShard = new HashMap<>();

    CatchUpScheduler(Environment environment, long coordinatorTerm) {
        this.environment = environment;
        isCoordinatorRecovered = Epochs.isGapBetween(0, coordinatorTerm);
        recoveryEpoch = Epochs.countRecoveries(coordinatorTerm);
    }

    void onHeartbeat(NodeReport report) {
        if (!Topologies.getFeatureLevel(environment.state().get().getTopology()).isAtLeast(FeatureLevel.RELEASE_0_3)) {
            return;
        }
        for (ReplicaReport replica : report.getReplicasList()) {
            if (replica.getLeader() && replica.getGroup() != Topologies.COORDINATOR_GROUP) {
                startIfDue(replica.getGroup(), replica.getTerm());
            }
        }
    }

    private void startIfDue(int shard, long term) {
        Run previous = runsByShard.get(shard);
        boolean isDue = previous == null
                ? isCoordinatorRecovered || Epochs.isGapBetween(0, term)
                : term != previous.shardTerm() && Epochs.isGapBetween(0, term);
        if (isDue) {
            if (previous != null) {
                previous.runner().cancel();
            }
            TaskRunner runner = new TaskRunner(new CatchUpTask(shard, recoveryEpoch, environment), environment);
            runsByShard.put(shard, new Run(term, runner));
            runner.start();
        }
    }

    void cancelAll() {
        runsByShard.values().forEach(run -> run.runner().cancel());
    }
}
