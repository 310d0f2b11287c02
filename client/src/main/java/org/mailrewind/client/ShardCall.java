package org.mailrewind.client;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.Failure;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.rpc.RpcClient;
import org.mailrewind.rpc.RpcMethod;

/** One request and the state of its attempts. The mutable fields are guarded by the {@link ShardRoute}'s lock. */
final class ShardCall<Q extends MessageLite, R extends MessageLite> {
    private static final int MAX_UNPACED_RESPONSE_BYTES = 128 * 1024;

    /** Bounds what a slow client costs the others. */
    private static final long MAX_CONSUMPTION_MS = 100;

    private static final long MAX_RETRY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long PROGRESS_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_PROGRESS_EXTENSION_NANOS = TimeUnit.MINUTES.toNanos(1);

    final CompletableFuture<R> result = new CompletableFuture<>();
    /** No attempt starts after this time. */
    long deadlineNanos;

    /** An attempt that has started may be answered until this time. */
    long answerDeadlineNanos;

    /** While the outcome is unknown, attempts continue until this time, unless the result is cancelled. */
    long resolutionDeadlineNanos;

    /** Whether earlier requests of the same command have applied, so that even a known failure leaves it unresolved. */
    boolean continuesCommand;

    /** Null if attempts are sent at once. */
    @Nullable
    Transfer transfer;

    /** After this time without an answer, the route checks whether another replica leads. */
    long suspectNanos;

    /** The write's request sequence, or zero. */
    final long sequence;

    /** The node of the latest attempt; null while the call waits for a leader or a retry. */
    @Nullable
    NodeAddress target;

    /** Attempts that are unanswered or ended without a known outcome. */
    int unresolvedAttemptCount;

    /** A refused call is not repeated this close to its deadline, at which an unanswered attempt would make its outcome unknown. */
    private long retryMarginNanos;

    /** Reports of progress extend the call until this time. */
    private final long progressDeadlineNanos;

    /** While it holds, progress extends nothing, because a write must be answered or refused within 2 s. */
    BooleanSupplier isUndoActive = () -> false;

    /** When the leader last reported progress, or null. */
    private @Nullable Long progressNanos;

    String lastError = "it has no leader";

    /** See {@link MailboxClient#callPaced}. */
    @Nullable
    CompletableFuture<?> responseConsumed;

    /** If set, {@link #result} completes only after the future that this returns for the response. */
    @Nullable
    Function<R, CompletableFuture<?>> responseRecorder;

    private final RpcMethod<Q, R> method;
    private final Q request;
    private final Function<R, @Nullable Failure> failureOf;

    ShardCall(
            RpcMethod<Q, R> method,
            Q request,
            Function<R, @Nullable Failure> failureOf,
            long sequence,
            long suspectNanos,
            long deadlineNanos) {
        this.method = method;
        this.request = request;
        this.failureOf = failureOf;
        this.sequence = sequence;
        this.suspectNanos = suspectNanos;
        this.deadlineNanos = deadlineNanos;
        this.answerDeadlineNanos = deadlineNanos;
        this.resolutionDeadlineNanos = deadlineNanos;
        progressDeadlineNanos = deadlineNanos + MAX_PROGRESS_EXTENSION_NANOS;
    }

    /** Gives the call another {@link ShardClient#MAILBOX_TIMEOUT} if it has expired with an unknown outcome. */
    void extendIfUnresolved(long nowNanos) {
        if (nowNanos - deadlineNanos >= 0
                && nowNanos - resolutionDeadlineNanos < 0
                && (unresolvedAttemptCount > 0 || continuesCommand)
                && !result.isDone()) {
            deadlineNanos = nowNanos + ShardClient.MAILBOX_TIMEOUT.toNanos();
            answerDeadlineNanos = deadlineNanos;
        }
    }

    /** Notes that the leader has refused an attempt for lack of resources. */
    void recordRefusal(long nowNanos) {
        retryMarginNanos = Math.max(retryMarginNanos, Math.min(MAX_RETRY_MARGIN_NANOS, (deadlineNanos - nowNanos) / 6));
    }

    /** Notes that the leader is still working on the request. A leader that then falls silent has the usual timeout. */
    void recordProgress(long nowNanos) {
        progressNanos = nowNanos;
        suspectNanos = nowNanos + PROGRESS_POLL_INTERVAL_NANOS + ShardClient.MAILBOX_SUSPECT_DELAY.toNanos();
        if (nowNanos - progressDeadlineNanos < 0 && !isUndoActive.getAsBoolean()) {
            deadlineNanos = nowNanos + ShardClient.MAILBOX_TIMEOUT.toNanos();
            answerDeadlineNanos = answerDeadlineNanos - deadlineNanos > 0 ? answerDeadlineNanos : deadlineNanos;
        }
    }

    boolean canRetry(long nowNanos) {
        return (progressNanos == null || nowNanos - progressNanos >= PROGRESS_POLL_INTERVAL_NANOS)
                && deadlineNanos - nowNanos > (unresolvedAttemptCount == 0 ? retryMarginNanos : 0);
    }

    CompletableFuture<R> send(RpcClient rpc, NodeAddress node, long nowNanos) {
        return rpc.call(node, method, request, Duration.ofNanos(Math.max(1, answerDeadlineNanos - nowNanos)));
    }

    void completeResult(R response) {
        CompletableFuture<?> recorded = responseRecorder == null ? null : responseRecorder.apply(response);
        if (recorded == null || recorded.isDone()) {
            result.complete(response);
        } else {
            recorded.thenRun(() -> result.complete(response));
        }
    }

    /** Completes with {@code response} once it no longer counts as in flight. */
    CompletableFuture<R> awaitConsumption(R response) {
        return responseConsumed == null || response.getSerializedSize() <= MAX_UNPACED_RESPONSE_BYTES
                ? CompletableFuture.completedFuture(response)
                : responseConsumed
                        .thenApply(_ -> response)
                        .completeOnTimeout(response, MAX_CONSUMPTION_MS, TimeUnit.MILLISECONDS);
    }

    @Nullable
    Failure findFailure(R response) {
        return failureOf.apply(response);
    }
}
