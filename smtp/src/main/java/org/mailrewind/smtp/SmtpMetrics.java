package org.mailrewind.smtp;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The meters of one listener. */
final class SmtpMetrics {
    private final Map<DeliveryOutcome, Timer> deliveries = new EnumMap<>(DeliveryOutcome.class);
    private final Counter temporaryRefusals;
    private final Counter permanentRefusals;

    SmtpMetrics(SmtpDialect dialect, MeterRegistry registry) {
        Tags tags = Tags.of("protocol", dialect.name().toLowerCase(Locale.ROOT));
        for (DeliveryOutcome outcome : DeliveryOutcome.values()) {
            Tags outcomeTags = tags.and("outcome", outcome.name().toLowerCase(Locale.ROOT));
            deliveries.put(outcome, registry.timer("mailrewind.smtp.deliveries", outcomeTags));
        }
        temporaryRefusals = registry.counter("mailrewind.smtp.refusals", tags.and("class", "4xx"));
        permanentRefusals = registry.counter("mailrewind.smtp.refusals", tags.and("class", "5xx"));
    }

    void recordDelivery(DeliveryOutcome outcome, long durationNanos) {
        Objects.requireNonNull(deliveries.get(outcome)).record(durationNanos, TimeUnit.NANOSECONDS);
    }

    void recordReply(Reply reply) {
        if (reply.code() >= 400) {
            (reply.code() >= 500 ? permanentRefusals : temporaryRefusals).increment();
        }
    }
}
