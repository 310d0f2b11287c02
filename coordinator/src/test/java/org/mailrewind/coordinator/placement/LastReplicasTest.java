package org.mailrewind.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mailrewind.coordinator.proto.NodeReport;
import org.mailrewind.coordinator.proto.Placement;
import org.mailrewind.coordinator.proto.ReplicaReport;
import org.mailrewind.coordinator.proto.Topology;

class LastReplicasTest {
    private static final Placement PLACEMENT =
            Placement.newBuilder().addAllReplicas(List.of(2, 3, 4)).build();
    private static final Topology TOPOLOGY =
            Topology.newBuilder().setEpoch(7).addShards(PLACEMENT).build();
    private static final NodeReport FORMER_HOST =
            NodeReport.newBuilder().setEpoch(7).addUndeletedShards(0).build();

    @Test
    void formerHostRunsItsReplicaBesideAnEmptyHost() {
        assertThat(LastReplicas.planUpdate(TOPOLOGY, Map.of(1, FORMER_HOST, 2, describeHost(0)))
                        .orElseThrow()
                        .getPlacementsOrThrow(0))
                .isEqualTo(PLACEMENT.toBuilder().addDeparting(1).build());
    }

    @Test
    void formerHostStaysOutWhileAHostHasData() {
        assertThat(LastReplicas.planUpdate(TOPOLOGY, Map.of(1, FORMER_HOST, 2, describeHost(5))))
                .isEmpty();
    }

    private static NodeReport describeHost(long lastLogIndex) {
        return NodeReport.newBuilder()
                .addReplicas(ReplicaReport.newBuilder().setLastLogIndex(lastLogIndex))
                .build();
    }
}
