package org.mailrewind.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.SortedMap;

/**
 * One {@code undo run}, from the start of the command's process to its exit.
 *
 * @param baselineMillis the length of the period before {@code startMillis} with which latencies are compared
 * @param status the command's output
 * @param progress samples of {@code undo status} by epoch milliseconds, if they were requested
 */
public record UndoExecution(
        long baselineMillis,
        long startMillis,
        long endMillis,
        int storageCores,
        JsonNode status,
        SortedMap<Long, JsonNode> progress) {
    public double computeSeconds() {
        return (endMillis - startMillis) / 1000.0;
    }
}
