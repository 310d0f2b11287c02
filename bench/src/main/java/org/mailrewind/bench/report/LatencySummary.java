package org.mailrewind.bench.report;

import java.util.Locale;

/** What clients saw during a period. The top-level percentiles cover IMAP commands and deliveries together. */
public record LatencySummary(
        long imapCommandsPerSecond,
        long deliveriesPerSecond,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        double maxWriteMs,
        long refused,
        long disconnects,
        Percentiles delivery,
        Percentiles read,
        Percentiles write) {
    public String describe() {
        return String.format(
                Locale.ROOT,
                "%,d IMAP commands/s, %,d deliveries/s; p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms;"
                        + " slowest write %.0f ms; %,d refused, %,d disconnected",
                imapCommandsPerSecond,
                deliveriesPerSecond,
                p50Ms,
                p99Ms,
                p999Ms,
                maxWriteMs,
                refused,
                disconnects);
    }
}
