package org.mailrewind.bench.overload;

import java.util.Locale;

/**
 * What became of the requests of one measurement.
 *
 * @param unsent the requests that were due while every connection was busy
 */
public record LoadOutcome(
        double successesPerSecond,
        double successP99Ms,
        long refused,
        double refusalP99Ms,
        long disconnects,
        long unsent) {
    String describe() {
        return String.format(
                Locale.ROOT,
                "%,.0f successes/s, p99 %.0f ms; %,d refused, p99 %.0f ms; %,d disconnected, %,d unsent",
                successesPerSecond,
                successP99Ms,
                refused,
                refusalP99Ms,
                disconnects,
                unsent);
    }
}
