package org.mailrewind.bench.report;

import java.util.Locale;

/**
 * The playing of an incident's window.
 *
 * @param generatorCpuSeconds the CPU time of the load processes
 * @param retries the attempts that were refused or disconnected
 */
public record LoadResult(long verbs, long deliveries, double seconds, double generatorCpuSeconds, long retries) {
    LoadResult add(LoadResult other) {
        return new LoadResult(
                verbs + other.verbs,
                deliveries + other.deliveries,
                Math.max(seconds, other.seconds),
                generatorCpuSeconds + other.generatorCpuSeconds,
                retries + other.retries);
    }

    public String describe() {
        return String.format(
                Locale.ROOT,
                "%,d verbs (%,d deliveries) in %.1f s: %,.0f verbs/s; %.1f us of generator CPU per verb; %,d retries",
                verbs,
                deliveries,
                seconds,
                verbs / seconds,
                generatorCpuSeconds * 1e6 / verbs,
                retries);
    }
}
