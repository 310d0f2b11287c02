package org.mailrewind.server;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import java.util.Set;
import java.util.stream.DoubleStream;

/** Publishes the latency timers as histograms, from which Prometheus computes percentiles across nodes. */
final class LatencyBuckets implements MeterFilter {
    private static final Set<String> TIMERS =
            Set.of("mailrewind.imap.commands", "mailrewind.smtp.deliveries", "mailrewind.raft.log.sync");
    private static final double[] BOUNDS_NANOS = DoubleStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 2000)
            .map(ms -> ms * 1e6)
            .toArray();

    @Override
    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
        return TIMERS.contains(id.getName())
                ? DistributionStatisticConfig.builder()
                        .serviceLevelObjectives(BOUNDS_NANOS)
                        .build()
                        .merge(config)
                : config;
    }
}
