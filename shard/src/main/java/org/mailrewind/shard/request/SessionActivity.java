package org.mailrewind.shard.request;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.mailrewind.model.MailboxId;

/** The mailboxes that IMAP sessions have used on this leader within the last one or two periods. Thread-safe. */
final class SessionActivity {
    /** An idling session renews its watch every two minutes. */
    static final Duration PERIOD = Duration.ofMinutes(5);

    private record Periods(long startNanos, Set<MailboxId> currentIds, Set<MailboxId> previousIds) {}

    private final LongSupplier nanoClock;
    private volatile Periods periods;

    SessionActivity(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        periods = new Periods(nanoClock.getAsLong(), ConcurrentHashMap.newKeySet(), Set.of());
    }

    void recordRequest(MailboxId id) {
        advancePeriods().currentIds().add(id);
    }

    boolean isActive(MailboxId id) {
        Periods present = advancePeriods();
        return present.currentIds().contains(id) || present.previousIds().contains(id);
    }

    /** Threads that advance at once can lose a request, which only changes the order of a commit. */
    private Periods advancePeriods() {
        Periods present = periods;
        long nowNanos = nanoClock.getAsLong();
        long elapsedPeriodCount = (nowNanos - present.startNanos()) / PERIOD.toNanos();
        if (elapsedPeriodCount > 0) {
            present = new Periods(
                    nowNanos, ConcurrentHashMap.newKeySet(), elapsedPeriodCount == 1 ? present.currentIds() : Set.of());
            periods = present;
        }
        return present;
    }
}
