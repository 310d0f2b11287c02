package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Gap;
import org.mailrewind.coordinator.driver.Coordinator;
import org.mailrewind.coordinator.driver.ThreadScheduler;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.raft.RaftGroup;
import org.mailrewind.raft.RaftNode;
import org.mailrewind.raft.fence.Epochs;
import org.mailrewind.rpc.NodeAddress;

/** The deletion of a replica that has moved, and that may hold the last copy of mail that a recovery lost. */
class GroupHostTest implements ShardReplicas {
    private static final long RECOVERY_TERM = Epochs.createFirstTerm(0);

    @AutoClose
    private final ThreadScheduler scheduler = new ThreadScheduler("coordinator");

    private final List<String> calls = new ArrayList<>();
    private FeatureLevel level = FeatureLevel.RELEASE_0_3;

    @ParameterizedTest
    @EnumSource
    void mailIsKeptBeforeTheDeletionIfTheLeaderHasAGap(FeatureLevel clusterLevel) throws IOException {
        level = clusterLevel;
        deleteReplica(CompletableFuture.completedFuture(ControlResponse.newBuilder()
                .addGaps(Gap.newBuilder().setTerm(7))
                .build()));

        assertThat(calls).containsExactly("keep [7]", "delete");
    }

    @Test
    void mailIsKeptBeforeTheDeletionIfTheLeaderHasNoGap() throws IOException {
        deleteReplica(CompletableFuture.completedFuture(ControlResponse.getDefaultInstance()));

        assertThat(calls).containsExactly("keep []", "delete");
    }

    @Test
    void replicaStaysWithoutAnAnswerOfTheLeader() {
        assertThatThrownBy(() ->
                        deleteReplica(CompletableFuture.failedFuture(new UnavailableException("no leader", false))))
                .isInstanceOf(IOException.class);

        assertThat(calls).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void recoveryThatTheLeaderLacksIsReported(FeatureLevel clusterLevel) throws IOException {
        level = clusterLevel;
        ControlResponse.Builder response = ControlResponse.newBuilder();
        assertThat(createHost(CompletableFuture.completedFuture(response.build()))
                        .findUnsharedRecoveryTerm(0))
                .hasValue(RECOVERY_TERM);

        response.addGapsBuilder().setTerm(RECOVERY_TERM);
        assertThat(createHost(CompletableFuture.completedFuture(response.build()))
                        .findUnsharedRecoveryTerm(0))
                .isEmpty();
    }

    @Override
    public long stop(int shard) {
        return RECOVERY_TERM;
    }

    private void deleteReplica(CompletableFuture<ControlResponse> leaderResponse) throws IOException {
        createHost(leaderResponse).delete(0);
    }

    private GroupHost createHost(CompletableFuture<ControlResponse> leaderResponse) {
        Topology topology =
                Topology.newBuilder().setFeatureLevel(level.getNumber()).build();
        RaftNode raft = (RaftNode)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {RaftNode.class}, (_, method, _) -> {
                    throw new AssertionError("unexpected call of " + method);
                });
        return new GroupHost(
                this,
                raft,
                new Coordinator.Options(scheduler, (_, _) -> leaderResponse, () -> topology, Duration.ofHours(1)));
    }

    @Override
    public RaftGroup<?, ?> start(int shard, int shardCount, List<NodeAddress> initialVoters) {
        throw new AssertionError("shard " + shard + " is not placed on this node");
    }

    @Override
    public void keepUnsharedMail(int shard, List<Gap> leaderGaps) {
        calls.add("keep " + leaderGaps.stream().map(Gap::getTerm).toList());
    }

    @Override
    public void delete(int shard) {
        calls.add("delete");
    }

    @Override
    public Set<Integer> list() {
        return Set.of(0);
    }
}
