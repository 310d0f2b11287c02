package org.mailrewind.bench.serve;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of {@link CommandBenchmark}.
 *
 * @param medianMs for each command, one time per element of {@code messageCounts}
 * @param clusterMedianMs a single time for each command that reads no existing mailbox, or all of them
 */
public record CommandTimings(
        List<Integer> messageCounts, Map<String, List<Double>> medianMs, Map<String, List<Double>> clusterMedianMs) {
    public String describe() {
        StringBuilder text = new StringBuilder(String.format(Locale.ROOT, "%-44s", "Median ms, by messages"));
        messageCounts.forEach(count -> text.append(String.format(Locale.ROOT, " %,11d", count)));
        appendRows(text, medianMs);
        text.append("\n\nMedian ms, with every mailbox in the cluster");
        appendRows(text, clusterMedianMs);
        return text.toString();
    }

    private static void appendRows(StringBuilder text, Map<String, List<Double>> rows) {
        rows.forEach((name, times) -> {
            text.append(String.format(Locale.ROOT, "\n%-44s", name));
            times.forEach(millis -> text.append(String.format(Locale.ROOT, " %,11.2f", millis)));
        });
    }
}
