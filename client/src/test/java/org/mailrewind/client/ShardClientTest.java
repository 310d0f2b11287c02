package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.ConfirmSeenRequest;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.ShardMap;
import org.mailrewind.model.FeatureLevel;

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

    private void setLevel(FeatureLevel level) {
        ShardMap.Builder map = ShardMap.newBuilder().setEpoch(1).setFeatureLevel(level.getFieldValue());
        map.addShardsBuilder().addReplicas("127.0.0.1:1");
        client.updateShardMap(map.build());
    }

    private static MailboxRequest.Builder createRequest() {
        return MailboxRequest.newBuilder().setAddress("user@example.org");
    }
}
