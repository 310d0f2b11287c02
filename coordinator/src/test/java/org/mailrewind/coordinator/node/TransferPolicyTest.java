package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.mailrewind.raft.GroupStatus;
import org.mailrewind.rpc.NodeAddress;

class TransferPolicyTest {
    private static final NodeAddress SELF = new NodeAddress("host", 1);
    private static final NodeAddress SECOND = new NodeAddress("host", 2);
    private static final NodeAddress THIRD = new NodeAddress("host", 3);
    private static final int RETURN_RANK = 4;

    private final Set<NodeAddress> slowNodes = new HashSet<>();
    private final TransferPolicy policy = new TransferPolicy(slowNodes::contains, 0);
    private @Nullable NodeAddress assigned;
    private boolean undoRunning;
    private long nowMs;

    @Test
    void leaderHandsOverToTheAssignedNodeAtOnceDuringAnUndo() {
        assigned = THIRD;
        undoRunning = true;
        assertThat(recordTransfers(SECOND, 1_000)).containsExactly(entry(0L, THIRD), entry(500L, THIRD));
    }

    @Test
    void handOverIsUrgentOnlyDuringAnUndoAndNotAfterARestart() {
        assertThat(policy.isUrgent(true, 59_000)).isFalse();
        assertThat(policy.isUrgent(false, 60_000)).isFalse();
        assertThat(policy.isUrgent(true, 60_000)).isTrue();
    }

    @Test
    void recentlySilentNodeIsACandidateOnlyIfAllAre() {
        List<GroupStatus.Follower> followers = List.of(
                new GroupStatus.Follower(SECOND, 0, 0, false, true, true),
                new GroupStatus.Follower(THIRD, 0, 0, false, false, true));
        assertThat(LocalReplica.preferSteadyNodes(List.of(SECOND, THIRD), followers))
                .containsExactly(THIRD);
        assertThat(LocalReplica.preferSteadyNodes(List.of(SECOND), followers)).containsExactly(SECOND);
    }

    @Test
    void assignedLeaderDoesNotReturnTheShard() {
        assigned = SELF;
        assertThat(recordTransfers(SECOND, 60_000)).isEmpty();
    }

    @Test
    void leadershipReturnsToARecoveredNodeInItsTurn() {
        slowNodes.add(SECOND);
        assertThat(recordTransfers(SECOND, 60_000)).isEmpty();
        slowNodes.clear();
        assertThat(recordTransfers(SECOND, 10_000)).containsExactly(entry(9_000L, SECOND));
    }

    @Test
    void leadershipReturnsToARestartedNodeAfterTheUndo() {
        undoRunning = true;
        assertThat(recordTransfers(SECOND, 60_000)).isEmpty();
        undoRunning = false;
        assertThat(recordTransfers(SECOND, 4_000)).containsExactly(entry(3_000L, SECOND));
    }

    /** Returns the successors by the time since this call. Every transfer fails. */
    private Map<Long, NodeAddress> recordTransfers(NodeAddress preferred, long durationMs) {
        Map<Long, NodeAddress> transfers = new TreeMap<>();
        long startMs = nowMs;
        for (; nowMs < startMs + durationMs; nowMs += 250) {
            policy.chooseSuccessor(preferred, assigned, List.of(SECOND, THIRD), () -> RETURN_RANK, undoRunning, nowMs)
                    .ifPresent(successor -> transfers.put(nowMs - startMs, successor));
        }
        return transfers;
    }
}
