package org.mailrewind.raft.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mailrewind.raft.fence.LogPosition;
import org.mailrewind.raft.fence.ReplicaReport;
import org.mailrewind.rpc.NodeAddress;

class VoterReplacementTest {
    private static final NodeAddress FIRST = new NodeAddress("node", 1);
    private static final NodeAddress SECOND = new NodeAddress("node", 2);
    private static final List<NodeAddress> LEARNERS = List.of(SECOND, FIRST);

    private static ReplicaReport createReport(long lastIndex) {
        return new ReplicaReport(7, new LogPosition(7, lastIndex), List.of());
    }

    @Test
    void votersThatReachDifferentLearnersChooseNoTwo() {
        assertThat(VoterReplacement.chooseLearner(LEARNERS, Map.of(FIRST, createReport(5), SECOND, createReport(9)), 7))
                .contains(FIRST);
        assertThat(VoterReplacement.chooseLearner(LEARNERS, Map.of(SECOND, createReport(9)), 7))
                .isEmpty();
    }

    @Test
    void emptyLearnerIsSkipped() {
        assertThat(VoterReplacement.chooseLearner(LEARNERS, Map.of(FIRST, createReport(0), SECOND, createReport(9)), 7))
                .contains(SECOND);
    }
}
