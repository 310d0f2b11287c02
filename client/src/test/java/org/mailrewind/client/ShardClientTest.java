package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.ConfirmSeenRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.rpc.RpcException;

class ShardClientTest {
    private final RecordingRpcClient rpc = new RecordingRpcClient();
    private final ShardClient client = new ShardClient(rpc, new SimpleMeterRegistry());

    @AfterEach
    void closeClient() {
        client.close();
    }

    @ParameterizedTest
    @EnumSource
    void writeHasOnlyTheFieldsOfTheClusterLevel(FeatureLevel level) {
        setLevel(level);
        CompleteDelivery completion = CompleteDelivery.newBuilder()
                .setEmailId(7)
                .setIdentifiedFingerprint(ByteString.copyFromUtf8("fingerprint"))
                .build();

        client.call(createRequest().setCompleteDelivery(completion).build());

        assertThat(((MailboxRequest) rpc.sentCalls.getFirst().request()).getCompleteDelivery())
                .isEqualTo(
                        level == FeatureLevel.RELEASE_0_1
                                ? completion.toBuilder()
                                        .clearIdentifiedFingerprint()
                                        .build()
                                : completion);
    }

    @Test
    void writeOfALaterKindIsRefusedAsRetryable() {
        setLevel(FeatureLevel.RELEASE_0_1);

        var result = client.call(createRequest()
                .setConfirmSeen(ConfirmSeenRequest.getDefaultInstance())
                .build());

        assertThat(rpc.sentCalls).isEmpty();
        assertThat(result.exceptionNow())
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("confirm_seen");
    }

    @Test
    void pagesOfACopyOutlastTheTimeoutOfOtherWrites() {
        setLevel(FeatureLevel.LATEST);
        CompletableFuture<?> firstPage = startCopy(MailboxClient.MIN_PAGE_MESSAGE_COUNT + 1, false);
        CompletableFuture<?> lastPage = startCopy(1, true);
        rpc.sentCalls
                .getLast()
                .response()
                .completeExceptionally(new RpcException(RpcException.Reason.UNREACHABLE, "down"));

        assertThat(startCopy(MailboxClient.MIN_PAGE_MESSAGE_COUNT, false))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withCauseInstanceOf(UnavailableException.class);
        assertThat(List.of(firstPage, lastPage)).noneMatch(CompletableFuture::isDone);
    }

    private CompletableFuture<?> startCopy(int messageCount, boolean resumed) {
        MailboxRequest.Builder request = createRequest();
        request.getCopyBuilder()
                .getSelectionBuilder()
                .setUids(UidSet.ofRange(1, messageCount).toProto())
                .setResumed(resumed);
        return client.call(request.build());
    }

    private void setLevel(FeatureLevel level) {
        ShardMap.Builder map = ShardMap.newBuilder().setEpoch(1).setFeatureLevel(level.getFieldValue());
        map.addShardsBuilder().addReplicas("127.0.0.1:1");
        client.updateShardMap(map.build());
    }

    private static MailboxRequest.Builder createRequest() {
        return MailboxRequest.newBuilder().setAddress("user@example.org");
    }
}
