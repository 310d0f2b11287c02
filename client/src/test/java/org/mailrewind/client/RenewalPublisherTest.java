package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RenewalBound;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.rpc.NodeAddress;

class RenewalPublisherTest {
    private static final NodeAddress RUNNING_NODE = NodeAddress.parse("a:1");
    private static final NodeAddress STOPPED_NODE = NodeAddress.parse("b:1");
    private static final MailboxResponse RENEWED_RESPONSE = MailboxResponse.newBuilder()
            .setRenewal(RenewalBound.newBuilder().setSkippedCount(5).setMinValue(10))
            .build();

    private long nowNanos;
    private final RecordingRpcClient rpc = new RecordingRpcClient();
    private final RenewalWitness witness = new RenewalWitness();
    private final RenewalPublisher publisher = new RenewalPublisher(rpc, witness, () -> nowNanos);

    @BeforeEach
    void setNodes() {
        publisher.setNodes(List.of(RUNNING_NODE, STOPPED_NODE));
    }

    @Test
    void responseWaitsUntilTheFrontendsCanHavePolledItsRenewal() {
        CompletableFuture<?> publication = witness.recordResponse(3, RENEWED_RESPONSE);
        publisher.tick();
        acknowledgeCall(RUNNING_NODE);
        advanceClock();
        failCall(STOPPED_NODE);
        publisher.tick();

        assertThat(publication).isNotDone();
        assertThat(witness.recordResponse(4, MailboxResponse.getDefaultInstance()))
                .isDone();
        advanceClock();
        assertThat(publication).isDone();
    }

    @Test
    void boundsAreRepeatedUntilANodeHasStoredThem() {
        advanceClock();
        assertThat(rpc.sentCalls).isEmpty();
        witness.recordResponse(3, RENEWED_RESPONSE);
        publisher.tick();
        acknowledgeCall(RUNNING_NODE);
        failCall(STOPPED_NODE);
        advanceClock();
        rpc.takeCall(STOPPED_NODE).response().complete(ShardMap.getDefaultInstance());
        advanceClock();
        acknowledgeCall(STOPPED_NODE);
        advanceClock();

        assertThat(rpc.sentCalls).isEmpty();
    }

    private void advanceClock() {
        nowNanos += RenewalPublisher.POLLING_DELAY.toNanos();
        publisher.tick();
    }

    private void acknowledgeCall(NodeAddress node) {
        rpc.takeCall(node)
                .response()
                .complete(ShardMap.newBuilder()
                        .setWitnessedRenewals(witness.getBounds())
                        .build());
    }

    private void failCall(NodeAddress node) {
        rpc.takeCall(node).response().completeExceptionally(new IOException("connection refused"));
    }
}
