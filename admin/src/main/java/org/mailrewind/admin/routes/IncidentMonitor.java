package org.mailrewind.admin.routes;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the gauge behind the incident alert. Only the coordinator's leader surveys the shards, so the gauge can be summed. */
public final class IncidentMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IncidentMonitor.class);
    private static final Duration INTERVAL = Duration.ofMinutes(1);
    private static final Duration RANGE = Duration.ofHours(3);

    private final Backend backend;
    private final BooleanSupplier isLeader;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("incident-monitor").daemon().factory());
    private volatile long incidentCount;

    @SuppressWarnings("FutureReturnValueIgnored")
    public IncidentMonitor(Backend backend, BooleanSupplier isLeader, MeterRegistry registry) {
        this.backend = backend;
        this.isLeader = isLeader;
        Gauge.builder("mailrewind.incidents", () -> incidentCount)
                .description("Incidents with a change in the last 3 hours that have not ended")
                .register(registry);
        executor.scheduleWithFixedDelay(
                this::updateCount, INTERVAL.toSeconds(), INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    private void updateCount() {
        try {
            incidentCount = isLeader.getAsBoolean() && backend.hasServingLevel()
                    ? new IncidentSurvey(backend)
                            .findIncidents(backend.getTimeMs() - RANGE.toMillis(), null).stream()
                                    .filter(incident -> incident.findEndMs() == null)
                                    .count()
                    : 0;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            LOG.warn("Incident detection failed, and repeats in {} s: {}", INTERVAL.toSeconds(), e.toString());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
