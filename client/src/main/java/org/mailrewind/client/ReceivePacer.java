package org.mailrewind.client;

import com.google.protobuf.Empty;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.mailrewind.model.MailboxId;

/**
 * Lets each event loop receive a few large emails at a time. Otherwise one pass over its sockets takes seconds, and every
 * other connection on it waits that long for each reply. Thread-safe.
 */
public final class ReceivePacer {
    /** What a connection may receive in one turn. */
    public static final int TURN_BYTES = 1 << 20;

    /** {@link #admitsEmail} ignores this window, because refusing a small email costs nearly as much as delivering it. */
    private record DeliveryWindow(Object eventLoop) {}

    private final AdmissionControl admission = new AdmissionControl(System::nanoTime);

    /** Returns false if an email to {@code mailbox} would wait too long for its turns. */
    public boolean admitsEmail(Object eventLoop, MailboxId mailbox) {
        return admission.trySubmit(
                eventLoop, new Transfer(mailbox, Transfer.Direction.WRITE, Transfer.Step.ANNOUNCEMENT, 0), () -> null);
    }

    /** Like {@link #requestTurn}, for starting the delivery of a received email. Returns false if it would wait too long. */
    public boolean tryRequestDeliveryTurn(
            Object eventLoop, MailboxId mailbox, int sizeBytes, Supplier<CompletableFuture<?>> turn) {
        return admission.trySubmit(
                new DeliveryWindow(eventLoop),
                new Transfer(mailbox, Transfer.Direction.WRITE, Transfer.Step.FIRST, sizeBytes),
                () -> turn.get().thenApply(_ -> Empty.getDefaultInstance()));
    }

    /** Calls {@code turn}, at once or when another turn of the event loop ends. The turn lasts until its future completes. */
    public void requestTurn(Object eventLoop, MailboxId mailbox, Supplier<CompletableFuture<?>> turn) {
        admission.trySubmit(
                eventLoop,
                new Transfer(mailbox, Transfer.Direction.WRITE, Transfer.Step.CONTINUATION, TURN_BYTES),
                () -> turn.get().thenApply(_ -> Empty.getDefaultInstance()));
    }
}
