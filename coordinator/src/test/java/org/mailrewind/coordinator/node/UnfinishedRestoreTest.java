package org.mailrewind.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.coordinator.proto.Topology;
import org.mailrewind.raft.RaftNode;

final class UnfinishedRestoreTest {
    private final Set<Integer> storedShards = new HashSet<>();

    private <T> T createStub(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> switch (method.getName()) {
                    case "list" -> Set.copyOf(storedShards);
                    case "delete" -> storedShards.remove((Integer) arguments[0]);
                    case "deleteGroup" -> null;
                    default -> throw new UnsupportedOperationException(method.getName());
                }));
    }

    @ParameterizedTest
    @CsvSource({"restored, 1", "other, 0", "'', 0"})
    void replicasOutlastARestartOnlyForTheirOwnTopology(
            String installationId, int expectedCount, @TempDir Path directory) throws IOException {
        GroupHost groups = new GroupHost(createStub(ShardReplicas.class), createStub(RaftNode.class), null);
        new UnfinishedRestore(directory).beginRestore(groups, "restored");
        storedShards.add(0);

        UnfinishedRestore restarted = new UnfinishedRestore(directory);
        restarted.endRestore(groups, Topology.getDefaultInstance());
        assertThat(restarted.isAwaitingTopology()).isTrue();
        restarted.endRestore(
                groups,
                Topology.newBuilder()
                        .setEpoch(2)
                        .setInstallationId(installationId)
                        .build());

        assertThat(storedShards).hasSize(expectedCount);
        assertThat(new UnfinishedRestore(directory).isAwaitingTopology()).isFalse();
    }
}
