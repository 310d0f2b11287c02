package org.mailrewind.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.mailrewind.model.MailboxId;

/**
 * Keeps the backlog of an overloaded cluster in the process that sends the requests, where it can be ordered fairly and
 * refused cheaply, and out of sockets and storage nodes (journal/design/overload.md). Thread-safe.
 */
final class AdmissionControl {
    /** A mailbox is light while it transfers less than this, measured over about a second. */
    private static final long LIGHT_BYTES_PER_SECOND = 512 * 1024;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_HEAVY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int REQUEST_CHARGE_BYTES = 8 * 1024;
    private static final int USAGE_BUCKET_COUNT = 1 << 16;

    private record WindowKey(Object resource, Transfer.Direction direction) {}

    private final LongSupplier nanoClock;
    private final long startNanos;
    private final Map<WindowKey, RequestWindow> windows = new ConcurrentHashMap<>();
    /** By hash of the mailbox: the time after {@code startNanos} at which its transfers would end at the light rate. */
    private final AtomicLongArray usageEndNanos = new AtomicLongArray(USAGE_BUCKET_COUNT);

    AdmissionControl(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.startNanos = nanoClock.getAsLong();
    }

    /** Runs {@code sender} when it is the transfer's turn at {@code resource}, or returns false if that would take too long. */
    boolean trySubmit(Object resource, Transfer transfer, RequestWindow.Sender sender) {
        boolean light = chargeUsage(transfer.mailbox(), REQUEST_CHARGE_BYTES + transfer.requestBytes());
        return windows.computeIfAbsent(
                        new WindowKey(resource, transfer.direction()),
                        _ -> new RequestWindow(nanoClock, this::chargeUsage))
                .trySubmit(transfer, light, sender);
    }

    /** Returns whether the mailbox was light before the charge. */
    private boolean chargeUsage(MailboxId mailbox, int sizeBytes) {
        long nowNanos = nanoClock.getAsLong() - startNanos;
        long chargeNanos = sizeBytes * SECOND_NANOS / LIGHT_BYTES_PER_SECOND;
        long previousEndNanos = usageEndNanos.getAndUpdate(
                Long.hashCode(mailbox.value()) & (USAGE_BUCKET_COUNT - 1),
                endNanos -> Math.min(Math.max(endNanos, nowNanos) + chargeNanos, nowNanos + MAX_HEAVY_NANOS));
        return previousEndNanos - nowNanos < SECOND_NANOS;
    }
}
