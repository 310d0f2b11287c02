package org.mailrewind.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mailrewind.client.RecordingRpcClient.SentCall;
import org.mailrewind.client.proto.ControlResponse;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.RequestId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcException;

class ShardRouteTest {
    private static final NodeAddress FIRST = new NodeAddress("first", 1);
    private static final NodeAddress SECOND = new NodeAddress("second", 1);
    private static final long SUSPECT_NANOS = 200;
    private static final long DEADLINE_NANOS = 2000;

    private long nowNanos;

    private final RecordingRpcClient rpc = new RecordingRpcClient();
    private final AdmissionControl admission = new AdmissionControl(() -> nowNanos);
    private final ShardRoute route = new ShardRoute(0, List.of(FIRST, SECOND), rpc, _ -> {}, admission, () -> nowNanos);

    @Test
    void resendsTheSameRequestToTheNewLeaderWhileTheOldOneIsFrozen() {
        CompletableFuture<MailboxResponse> result = startWrite();
        SentCall firstAttempt = rpc.takeCall(FIRST);

        tickAt(SUSPECT_NANOS);
        rpc.takeCall(SECOND).response().complete(ControlResponse.getDefaultInstance());
        SentCall secondAttempt = rpc.takeCall(SECOND);
        secondAttempt.response().complete(MailboxResponse.getDefaultInstance());

        assertThat(secondAttempt.request()).isEqualTo(firstAttempt.request());
        assertThat(result).isCompleted();
    }

    @Test
    void reportsAKnownOutcomeIfEveryAttemptWasRejected() {
        CompletableFuture<MailboxResponse> result = startWrite();
        rpc.takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_DISK_FULL));
        tickAt(1);
        rpc.takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_DISK_FULL));

        tickAt(DEADLINE_NANOS);

        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isFalse();
    }

    @Test
    void reportsAnUnknownOutcomeIfAnyAttemptWasLost() {
        CompletableFuture<MailboxResponse> result = startWrite();
        rpc.takeCall(FIRST)
                .response()
                .completeExceptionally(new RpcException(RpcException.Reason.CONNECTION_LOST, "lost"));
        rpc.takeCall(SECOND).response().complete(ControlResponse.getDefaultInstance());
        rpc.takeCall(SECOND).response().complete(createFailure(FailureCode.FAILURE_CODE_OVERLOADED));

        tickAt(DEADLINE_NANOS);

        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isTrue();
    }

    @Test
    void repeatsACallWithAnUnknownOutcomeUntilItsResolutionDeadline() {
        CompletableFuture<MailboxResponse> result = startWrite(call -> call.resolutionDeadlineNanos = 1L << 40);
        SentCall firstAttempt = rpc.takeCall(FIRST);

        tickAt(DEADLINE_NANOS);
        assertThat(result).isNotDone();
        rpc.takeCall(SECOND).response().complete(ControlResponse.getDefaultInstance());
        assertThat(rpc.takeCall(SECOND).request()).isEqualTo(firstAttempt.request());

        tickAt(1L << 40);
        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isTrue();
    }

    @Test
    void refusedCallKeepsItsKnownOutcomeAtTheDeadline() {
        CompletableFuture<MailboxResponse> result = startWrite();
        rpc.takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_OVERLOADED));
        tickAt(1);
        rpc.takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_OVERLOADED));

        tickAt(DEADLINE_NANOS - 1);
        tickAt(DEADLINE_NANOS);

        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 60, 65", "true, 0, 2"})
    void repeatsACallThatIsInProgressForAMinuteExceptDuringAnUndo(
            boolean isUndoActive, long minSeconds, long maxSeconds) {
        MailboxResponse.Builder progress = createFailure(FailureCode.FAILURE_CODE_OVERLOADED).toBuilder();
        progress.getFailureBuilder().setIsInProgress(true);
        CompletableFuture<MailboxResponse> result = startWrite(call -> call.isUndoActive = () -> isUndoActive);
        rpc.takeCall(FIRST).response().complete(progress.build());
        tickAt(1);
        assertThat(rpc.sentCalls).isEmpty();

        long nowNanos = 0;
        while (!result.isDone()) {
            nowNanos += Duration.ofMillis(200).toNanos();
            tickAt(nowNanos);
            if (!rpc.sentCalls.isEmpty()) {
                rpc.takeCall(FIRST).response().complete(progress.build());
            }
        }

        assertThat(Duration.ofNanos(nowNanos).toSeconds()).isBetween(minSeconds, maxSeconds);
        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isFalse();
    }

    @Test
    void doesNotRepeatACancelledCall() {
        CompletableFuture<MailboxResponse> result = startWrite(call -> call.resolutionDeadlineNanos = 1L << 40);
        rpc.takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_OVERLOADED));
        result.cancel(false);
        tickAt(1);

        assertThat(rpc.sentCalls).isEmpty();
    }

    @Test
    void doesNotRetryARefusal() {
        CompletableFuture<MailboxResponse> result = startWrite();
        rpc.takeCall(FIRST).response().complete(createFailure(FailureCode.FAILURE_CODE_OVER_QUOTA));
        tickAt(1);

        assertThat(((RefusedException) result.exceptionNow()).getCode()).isEqualTo(FailureCode.FAILURE_CODE_OVER_QUOTA);
        assertThat(rpc.sentCalls).isEmpty();
    }

    @Test
    void keepsCompletedBelowAtTheOldestPendingWrite() {
        startWrite();
        startWrite();
        SentCall oldest = rpc.takeCall(FIRST);
        rpc.takeCall(FIRST).response().complete(MailboxResponse.getDefaultInstance());
        assertThat(route.allocateRequestId(7).getCompletedBelow()).isEqualTo(1);

        oldest.response().complete(MailboxResponse.getDefaultInstance());

        assertThat(route.allocateRequestId(7).getCompletedBelow()).isEqualTo(3);
    }

    @Test
    void transferThatExpiresBeforeItsTurnIsNeverSent() {
        Transfer transfer = new Transfer(
                new MailboxId(1), Transfer.Direction.WRITE, Transfer.Step.FIRST, RequestWindow.WINDOW_BYTES);
        startWrite(call -> call.transfer = transfer);
        CompletableFuture<MailboxResponse> waiting = startWrite(call -> call.transfer = transfer);
        SentCall first = rpc.takeCall(FIRST);

        tickAt(DEADLINE_NANOS);
        first.response().complete(MailboxResponse.getDefaultInstance());

        assertThat(((UnavailableException) waiting.exceptionNow()).isOutcomeUnknown())
                .isFalse();
        assertThat(rpc.sentCalls).isEmpty();
    }

    @Test
    void largeResponseThatIsNeverConsumedFreesItsSlot() {
        Transfer transfer = new Transfer(
                new MailboxId(1), Transfer.Direction.READ, Transfer.Step.FIRST, RequestWindow.WINDOW_BYTES);
        CompletableFuture<MailboxResponse> stalled = startWrite(call -> {
            call.transfer = transfer;
            call.responseConsumed = new CompletableFuture<>();
        });
        CompletableFuture<Long> nextSendNanos = new CompletableFuture<>();
        admission.trySubmit(FIRST, transfer, () -> {
            nextSendNanos.complete(System.nanoTime());
            return null;
        });

        long answerNanos = System.nanoTime();
        rpc.takeCall(FIRST)
                .response()
                .complete(MailboxResponse.newBuilder()
                        .setEmailBytes(ByteString.copyFrom(new byte[1 << 20]))
                        .build());

        assertThat(stalled).isCompleted();
        assertThat(nextSendNanos).succeedsWithin(Duration.ofMinutes(1));
        assertThat(Duration.ofNanos(nextSendNanos.join() - answerNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    }

    @Test
    void longerAnswerDeadlineHoldsOnlyWhileTheLeaderHasTheRequest() {
        CompletableFuture<MailboxResponse> result = startWrite(call -> call.answerDeadlineNanos = 10 * DEADLINE_NANOS);
        tickAt(2 * DEADLINE_NANOS);
        assertThat(result).isNotDone();

        rpc.takeCall(SECOND).response().complete(ControlResponse.getDefaultInstance());
        tickAt(2 * DEADLINE_NANOS + 1);

        assertThat(((UnavailableException) result.exceptionNow()).isOutcomeUnknown())
                .isTrue();
        assertThat(rpc.sentCalls).extracting(SentCall::node).containsExactly(FIRST);
    }

    private CompletableFuture<MailboxResponse> startWrite() {
        return startWrite(_ -> {});
    }

    private CompletableFuture<MailboxResponse> startWrite(Consumer<ShardCall<?, ?>> configurer) {
        RequestId id = route.allocateRequestId(7);
        var call = new ShardCall<>(
                ShardMethods.MAILBOX,
                MailboxRequest.newBuilder().setRequestId(id).build(),
                response -> response.hasFailure() ? response.getFailure() : null,
                id.getSequence(),
                SUSPECT_NANOS,
                DEADLINE_NANOS);
        configurer.accept(call);
        route.start(call);
        return call.result;
    }

    private void tickAt(long timeNanos) {
        nowNanos = timeNanos;
        route.tick();
    }

    private static MailboxResponse createFailure(FailureCode code) {
        return MailboxResponse.newBuilder()
                .setFailure(Failure.newBuilder().setCode(code))
                .build();
    }
}
