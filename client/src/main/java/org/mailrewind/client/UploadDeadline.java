package org.mailrewind.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;

/**
 * The client for the uploads of one write. During an undo, a write must be answered or refused within 2 seconds, and
 * each chunk has only its own timeout. So this refuses further chunks once the write's time is nearly used up.
 */
public final class UploadDeadline implements MailboxClient {
    /** Leaves time for the chunks in flight, or for the command that stores the email. */
    static final Duration TIMEOUT = Duration.ofMillis(1400);

    private final MailboxClient client;
    private final BooleanSupplier isUndoActive;
    private final LongSupplier nanoClock;
    private final long deadlineNanos;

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
    public CompletableFuture<MailboxResponse> call(MailboxRequest request) {
        if (nanoClock.getAsLong() - deadlineNanos > 0 && isUndoActive.getAsBoolean()) {
            return CompletableFuture.failedFuture(new UnavailableException(
                    "the upload has exceeded " + TIMEOUT.toMillis() + " ms during an undo", false));
        }
        return client.call(request);
    }
}
