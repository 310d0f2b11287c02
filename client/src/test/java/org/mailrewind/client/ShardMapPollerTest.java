package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.CommittedEntries;
import org.mailrewind.client.proto.GetShardMap;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.rpc.NodeAddress;

class ShardMapPollerTest {
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 40)
            .mapToObj(port -> new NodeAddress("node", port))
            .toList();
    private static final CommittedEntries ENTRIES = CommittedEntries.newBuilder()
            .setInstallationId("installation")
            .putEntriesByGroupId(
                    "shard-0",
                    CommittedEntries.Entry.newBuilder().setTerm(2).setIndex(7).build())
            .build();

    private final RecordingRpcClient rpc = new RecordingRpcClient();

    @Test
    void everyStoppedNodeGetsTheCommittedEntriesInEachInterval() {
        List<NodeAddress> stoppedNodes = NODES.subList(0, 3);
        ShardMap response = ShardMap.newBuilder().setCommittedEntries(ENTRIES).build();
        try (ShardClient client = new ShardClient(new RecordingRpcClient(), new SimpleMeterRegistry());
                ShardMapPoller poller =
                        new ShardMapPoller(rpc, NODES, client, Executors.newSingleThreadScheduledExecutor())) {
            for (int interval = 0; interval < 5; interval++) {
                poller.pollNodes();
                boolean allRun = interval == 0;
                rpc.sentCalls.stream()
                        .filter(call -> allRun || !stoppedNodes.contains(call.node()))
                        .forEach(call -> call.response().complete(response));
                rpc.sentCalls.clear();
            }

            poller.pollNodes();

            assertThat(rpc.sentCalls)
                    .filteredOn(call ->
                            ((GetShardMap) call.request()).getCommittedEntries().equals(ENTRIES))
                    .extracting(RecordingRpcClient.SentCall::node)
                    .containsAll(stoppedNodes)
                    .hasSize(stoppedNodes.size() + 1);
        }
    }
}
