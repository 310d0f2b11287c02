package org.mailrewind.bench.serve;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of {@link CommandBenchmark}.
 *
 * @param medianMs for each command, one time per element of {@code messageCounts}
 */
public record CommandTimings(List<Integer> messageCounts, Map<String, List<Double>> medianMs) {
    public String describe() {
        StringBuilder text = new StringBuilder(String.format(Locale.ROOT, "%-44s", "Median ms, by messages"));
        messageCounts.forEach(count -> text.append(String.format(Locale.ROOT, " %,11d", count)));
        medianMs.forEach((name, times) -> {
            text.append(String.format(Locale.ROOT, "\n%-44s", name));
            times.forEach(millis -> text.append(String.format(Locale.ROOT, " %,11.2f", millis)));
        });
        return text.toString();
    }
}
