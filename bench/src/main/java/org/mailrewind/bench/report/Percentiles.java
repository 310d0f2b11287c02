package org.mailrewind.bench.report;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The latencies of {@code count} operations. */
public record Percentiles(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    public static Percentiles of(Histogram latencyMicros) {
        return new Percentiles(
                latencyMicros.getTotalCount(),
                latencyMicros.getValueAtPercentile(50) / 1000.0,
                latencyMicros.getValueAtPercentile(99) / 1000.0,
                latencyMicros.getValueAtPercentile(99.9) / 1000.0,
                latencyMicros.getMaxValue() / 1000.0);
    }

    String describe() {
        return String.format(
                Locale.ROOT, "p50 %.1f ms, p99 %.1f ms, max %.0f ms (%,d samples)", p50Ms, p99Ms, maxMs, count);
    }
}
