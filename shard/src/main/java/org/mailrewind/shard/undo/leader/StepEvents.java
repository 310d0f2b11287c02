package org.mailrewind.shard.undo.leader;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.raft.RaftException;

/** Delivers one step's events on the leader thread, and drops them once the step has stopped. */
final class StepEvents {
    private static final long RETRY_DELAY_MS = 50;

    private final Executor leaderThread;
    private final BooleanSupplier isStopped;
    private final Runnable afterEvent;
    private final Consumer<Throwable> onUnhandledFailure;

    StepEvents(
            Executor leaderThread,
            BooleanSupplier isStopped,
            Runnable afterEvent,
            Consumer<Throwable> onUnhandledFailure) {
        this.leaderThread = leaderThread;
        this.isStopped = isStopped;
        this.afterEvent = afterEvent;
        this.onUnhandledFailure = onUnhandledFailure;
    }

    <T> void await(CompletableFuture<T> future, Consumer<T> onResult) {
        await(future, onResult, onUnhandledFailure);
    }

    <T> void await(CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
        future.whenComplete((result, failure) -> leaderThread.execute(() -> runEvent(() -> {
            if (failure == null) {
                onResult.accept(result);
            } else {
                onFailure.accept(
                        failure instanceof CompletionException && failure.getCause() != null
                                ? failure.getCause()
                                : failure);
            }
        })));
    }

    /** Like {@link #await}, but repeats an idempotent {@code attempt} during overload, a hand-over or a full disk. */
    <T> void awaitWithRetries(
            Supplier<CompletableFuture<T>> attempt, Consumer<T> onResult, Consumer<Throwable> onFailure) {
        await(attempt.get(), onResult, failure -> {
            if (isTransient(failure)) {
                schedule(RETRY_DELAY_MS, () -> awaitWithRetries(attempt, onResult, onFailure));
            } else {
                onFailure.accept(failure);
            }
        });
    }

    /** Thread-safe. */
    boolean isStopped() {
        return isStopped.getAsBoolean();
    }

    void schedule(long delayMs, Runnable event) {
        CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, leaderThread)
                .execute(() -> runEvent(event));
    }

    private void runEvent(Runnable event) {
        try {
            if (!isStopped.getAsBoolean()) {
                event.run();
            }
            if (!isStopped.getAsBoolean()) {
                afterEvent.run();
            }
        } catch (RuntimeException e) {
            onUnhandledFailure.accept(e);
        }
    }

    private static boolean isTransient(Throwable failure) {
        return failure instanceof RaftException
                || (failure instanceof RefusedException refusal
                        && (refusal.getCode() == FailureCode.FAILURE_CODE_OVERLOADED
                                || refusal.getCode() == FailureCode.FAILURE_CODE_DISK_FULL));
    }
}
