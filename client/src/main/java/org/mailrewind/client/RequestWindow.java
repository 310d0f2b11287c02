package org.mailrewind.client;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.MailboxId;

/**
 * Bounds the bytes in flight through one storage node or event loop, in one direction. Transfers that do not fit wait: light and heavy
 * mailboxes get alternate turns, and so do the mailboxes within each class. Among heavy transfers, continuations get
 * most turns, which keeps few commands half done. Thread-safe; senders run outside the lock.
 */
final class RequestWindow {
    static final int WINDOW_BYTES = 4 << 20;

    /** The least that a request counts, so that the window bounds the number of small requests too. */
    static final int MIN_COST_BYTES = 32 * 1024;

    /** A first step is refused if its expected wait is longer. A burst is not, until the backlog has lasted this long. */
    static final Duration MAX_WAIT = Duration.ofMillis(500);

    private static final int MAX_CONTINUATIONS_PER_FIRST_STEP = 8;
    private static final int AVERAGED_RESPONSE_COUNT = 16;

    @FunctionalInterface
    interface Sender {
        /** Sends the request, or returns null if it has expired or gone to another node. */
        @Nullable
        CompletableFuture<? extends MessageLite> send();
    }

    private record Submission(Transfer transfer, Sender sender) {}

    private record Slot(Submission submission, long costBytes, long startNanos) {}

    private final LongSupplier nanoClock;
    private final ObjIntConsumer<MailboxId> responseSizeListener;
    private final FairQueue<Submission> lightQueue = new FairQueue<>();
    private final FairQueue<Submission> heavyQueue = new FairQueue<>();
    private final FairQueue<Submission> continuationQueue = new FairQueue<>();
    private int continuationsSinceFirstStep;
    private double meanContinuationsPerFirstStep;
    private boolean lightIsNext;
    private boolean draining;
    private long backlogStartNanos;
    private long bytesInFlight;
    private int requestsInFlight;
    private long meanResponseBytes;
    private long meanLatencyNanos;

    RequestWindow(LongSupplier nanoClock, ObjIntConsumer<MailboxId> responseSizeListener) {
        this.nanoClock = nanoClock;
        this.responseSizeListener = responseSizeListener;
    }

    /** Returns false for a refusal. */
    boolean trySubmit(Transfer transfer, boolean light, Sender sender) {
        Submission submission = new Submission(transfer, sender);
        Slot slot = null;
        synchronized (this) {
            if (transfer.step() != Transfer.Step.CONTINUATION && isWaitTooLong(transfer, light)) {
                return false;
            }
            if (transfer.step() != Transfer.Step.ANNOUNCEMENT) {
                if (hasBacklog() || bytesInFlight >= WINDOW_BYTES) {
                    backlogStartNanos = hasBacklog() ? backlogStartNanos : nanoClock.getAsLong();
                    selectQueue(transfer, light).add(transfer.mailbox(), submission);
                    return true;
                }
                slot = occupySlot(submission);
            }
        }
        if (slot == null) {
            sender.send();
        } else {
            send(slot);
        }
        return true;
    }

    private FairQueue<Submission> selectQueue(Transfer transfer, boolean light) {
        if (light) {
            return lightQueue;
        }
        return transfer.step() == Transfer.Step.CONTINUATION ? continuationQueue : heavyQueue;
    }

    private boolean hasBacklog() {
        return !lightQueue.isEmpty() || hasHeavyBacklog();
    }

    private boolean hasHeavyBacklog() {
        return !heavyQueue.isEmpty() || !continuationQueue.isEmpty();
    }

    /** By Little's law, {@code requestsInFlight} requests complete in each {@code meanLatencyNanos}. */
    private boolean isWaitTooLong(Transfer transfer, boolean light) {
        if (!hasBacklog() || nanoClock.getAsLong() - backlogStartNanos < MAX_WAIT.toNanos()) {
            return false;
        }
        MailboxId mailbox = transfer.mailbox();
        // A received email may wait longer, so that most refusals come at RCPT, before the data.
        long maxWaitNanos = MAX_WAIT.toNanos() * (transfer.requestBytes() > 0 ? 3 : 1);
        double aheadCount = light
                ? lightQueue.countItemsAhead(mailbox)
                : heavyQueue.countItemsAhead(mailbox) * (1 + meanContinuationsPerFirstStep)
                        + continuationQueue.countItemsAhead(mailbox);
        aheadCount += Math.min(aheadCount, light ? heavyQueue.size() + continuationQueue.size() : lightQueue.size());
        return aheadCount * meanLatencyNanos > maxWaitNanos * Math.max(1, requestsInFlight);
    }

    private Slot occupySlot(Submission submission) {
        long costBytes = Math.max(MIN_COST_BYTES, submission.transfer().requestBytes() + meanResponseBytes);
        bytesInFlight += costBytes;
        requestsInFlight++;
        return new Slot(submission, costBytes, nanoClock.getAsLong());
    }

    private void send(Slot slot) {
        CompletableFuture<? extends MessageLite> response =
                slot.submission().sender().send();
        if (response == null) {
            releaseSlot(slot, null);
        } else {
            response.whenComplete((message, _) -> releaseSlot(slot, message));
        }
    }

    /** One thread at a time sends the waiting transfers, so requests that fail at once do not deepen the stack. */
    private void releaseSlot(Slot slot, @Nullable MessageLite response) {
        if (response != null) {
            responseSizeListener.accept(slot.submission().transfer().mailbox(), response.getSerializedSize());
        }
        synchronized (this) {
            bytesInFlight -= slot.costBytes();
            requestsInFlight--;
            if (response != null) {
                long latencyNanos = nanoClock.getAsLong() - slot.startNanos();
                meanLatencyNanos += (latencyNanos - meanLatencyNanos) / AVERAGED_RESPONSE_COUNT;
                meanResponseBytes += (response.getSerializedSize() - meanResponseBytes) / AVERAGED_RESPONSE_COUNT;
            }
            if (draining || !hasBacklog()) {
                return;
            }
            draining = true;
        }
        for (Slot next = takeNext(); next != null; next = takeNext()) {
            send(next);
        }
    }

    private synchronized @Nullable Slot takeNext() {
        draining = hasBacklog() && bytesInFlight < WINDOW_BYTES;
        if (!draining) {
            return null;
        }
        boolean takesLight = !hasHeavyBacklog() || (lightIsNext && !lightQueue.isEmpty());
        lightIsNext = !takesLight;
        return occupySlot(takesLight ? lightQueue.remove() : takeHeavy());
    }

    private Submission takeHeavy() {
        boolean firstStepIsDue = continuationsSinceFirstStep == MAX_CONTINUATIONS_PER_FIRST_STEP;
        if (heavyQueue.isEmpty() || (!firstStepIsDue && !continuationQueue.isEmpty())) {
            continuationsSinceFirstStep += firstStepIsDue ? 0 : 1;
            return continuationQueue.remove();
        }
        meanContinuationsPerFirstStep +=
                (continuationsSinceFirstStep - meanContinuationsPerFirstStep) / AVERAGED_RESPONSE_COUNT;
        continuationsSinceFirstStep = 0;
        return heavyQueue.remove();
    }
}
