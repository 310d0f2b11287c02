package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcException;
import org.mailrewind.rpc.RpcMethod;

class ShardRouteTest {
    private static final NodeAddress FIRST = new NodeAddress("first", 1);
    private static final NodeAddress SECOND = new NodeAddress("second", 1);
    private static final long SUSPECT_NANOS = 200;
    private static final long DEADLINE_NANOS = 2000;

    private record SentCall(NodeAddress node, MessageLite request, CompletableFuture<Object> response) {}

    private final List<SentCall> sentCalls = new ArrayList<>();
    private long nowNanos;

    private final RpcClient rpc = new RpcClient() {
        @Override
        @SuppressWarnings("unchecked") // Each test answers with the method's response type.
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
            CompletableFuture<Object> response = new CompletableFuture<>();
            sentCalls.add(new SentCall(address, request, response));
            return response.thenApply(value -> (R) value);
        }

        @Override
        public void close() {}
    };
    private final ShardRoute route = new ShardRoute(0, List.of(FIRST, SECOND), rpc, () -> nowNanos);

    @Test
    void resendsTheSameRequestToTheNewLeaderWhileTheOldOneIsFrozen() {
        CompletableFuture<MailboxResponse> result = startWrite();
        SentCall firstAttempt = takeCall(FIRST);

        tickAt(SUSPECT_NANOS);
        takeCall(SECOND).response().complete(ControlResponse.getDefaultInstance());
        SentCall secondAttempt = takeCall(SECOND);
        secondAttempt.response().complete(MailboxResponse.getDefaultInstance());

        assertThat(secondAttempt.request()).isEqualTo(firstAttempt.request());
        assertThat(result).isCompleted();
    }

    @Test
    void reportsAKnownOutcomeIfEveryAttemptWasRejected() {
        CompletableFuture<MailboxResponse> result = startWrite();
        takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_DISK_FULL));
        tickAt(1);
        takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_DISK_FULL));

        tickAt(DEADLINE_NANOS);

        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isFalse();
    }

    @Test
    void reportsAnUnknownOutcomeIfAnyAttemptWasLost() {
        CompletableFuture<MailboxResponse> result = startWrite();
        takeCall(FIRST).response().completeExceptionally(new RpcException(RpcException.Reason.CONNECTION_LOST, "lost"));
        takeCall(SECOND).response().complete(ControlResponse.getDefaultInstance());
        takeCall(SECOND).response().complete(createFailure(FailureCode.FAILURE_CODE_OVERLOADED));

        tickAt(DEADLINE_NANOS);

        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isTrue();
    }

    @Test
    void doesNotRetryARefusal() {
        CompletableFuture<MailboxResponse> result = startWrite();
        takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_OVER_QUOTA));
        tickAt(1);

        assertThat(((RefusedException) result.exceptionNow()).getCode()).isEqualTo(FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertThat(sentCalls).isEmpty();
    }

    @Test
    void keepsCompletedBelowAtTheOldestPendingWrite() {
        startWrite();
        startWrite();
        SentCall oldest = takeCall(FIRST);
        takeCall(FIRST).response().complete(MailboxResponse.getDefaultInstance());
        assertThat(route.allocateRequestId(7).getCompletedBelow()).isEqualTo(1);

        oldest.response().complete(MailboxResponse.getDefaultInstance());

        assertThat(route.allocateRequestId(7).getCompletedBelow()).isEqualTo(3);
    }

    private CompletableFuture<MailboxResponse> startWrite() {
        RequestId id = route.allocateRequestId(7);
        var call = new ShardCall<>(
                ShardMethods.MAILBOX,
                MailboxRequest.newBuilder().setRequestId(id).build(),
                response -> response.hasFailure() ? response.getFailure() : null,
                id.getSequence(),
                SUSPECT_NANOS,
                DEADLINE_NANOS);
        route.start(call);
        return call.result;
    }

    private void tickAt(long timeNanos) {
        nowNanos = timeNanos;
        route.tick();
    }

    private SentCall takeCall(NodeAddress node) {
        SentCall call = sentCalls.stream()
                .filter(sent -> sent.node().equals(node))
                .findFirst()
                .orElseThrow();
        sentCalls.remove(call);
        return call;
    }

    private static MailboxResponse createFailure(FailureCode code) {
        return MailboxResponse.newBuilder()
                .setFailure(Failure.newBuilder().setCode(code))
                .build();
    }
}
