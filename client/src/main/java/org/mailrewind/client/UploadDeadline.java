package org.mailrewind.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;

/**
 * The client for the chunks of one write and for the commands that store them. During an undo, they all share one
 * deadline. A request starts only if it can be expected to end in time, because a refusal is better than an unknown outcome.
 */
public final class UploadDeadline implements MailboxClient {
    static final Duration TIMEOUT = ShardClient.MAILBOX_TIMEOUT;

    /** A storing command also filters the email, and so needs more time than a chunk. */
    private static final Duration MIN_REMAINING_TIME = Duration.ofMillis(300);

    private final MailboxClient client;
    private final BooleanSupplier isUndoActive;
    private final LongSupplier nanoClock;
    private final long deadlineNanos;
    private final AtomicLong slowestChunkNanos = new AtomicLong();

    /** Starts the time. */
    public UploadDeadline(MailboxClient client, BooleanSupplier isUndoActive) {
        this(client, isUndoActive, System::nanoTime);
    }

    UploadDeadline(MailboxClient client, BooleanSupplier isUndoActive, LongSupplier nanoClock) {
        this.client = client;
        this.isUndoActive = isUndoActive;
        this.nanoClock = nanoClock;
        deadlineNanos = nanoClock.getAsLong() + TIMEOUT.toNanos();
    }

    @Override
    public Duration limitTimeout(Duration timeout) {
        return isUndoActive.getAsBoolean() ? Collections.min(List.of(timeout, getRemainingTime())) : timeout;
    }

    private Duration getRemainingTime() {
        return Duration.ofNanos(Math.max(0, deadlineNanos - nanoClock.getAsLong()));
    }

    @Override
    public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
        if (!isUndoActive.getAsBoolean()) {
            return client.call(request);
        }
        long startNanos = nanoClock.getAsLong();
        Duration remaining = getRemainingTime();
        if (remaining.toNanos() <= Math.max(MIN_REMAINING_TIME.toNanos(), slowestChunkNanos.get())) {
            return CompletableFuture.failedFuture(new UnavailableException(
                    "the email cannot be stored within " + TIMEOUT.toMillis() + " ms during an undo", false));
        }
        return client.callWithin(request, remaining).whenComplete((_, _) -> {
            if (request.hasUploadChunk()) {
                slowestChunkNanos.accumulateAndGet(nanoClock.getAsLong() - startNanos, Math::max);
            }
        });
    }
}
