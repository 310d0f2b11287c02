package org.mailrewind.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that {@code bench undo} measured in the listed partitions. Results of disjoint partitions can be added.
 *
 * @param verification the latest verification
 */
public record BenchmarkResult(
        List<Integer> partitions,
        int partitionCount,
        @Nullable LoadResult load,
        List<Round> rounds,
        @Nullable Verification verification) {
    private static final long SERIES_MARGIN_MILLIS = 5000;

    /** Adds the results of every partition of one run. */
    public static BenchmarkResult merge(List<BenchmarkResult> results) {
        List<Integer> partitions = results.stream()
                .flatMap(result -> result.partitions.stream())
                .sorted()
                .toList();
        int partitionCount = results.getFirst().partitionCount;
        if (!partitions.equals(IntStream.range(0, partitionCount).boxed().toList())) {
            throw new IllegalArgumentException("Expected one result for each of " + partitionCount
                    + " partitions, received partitions " + partitions);
        }
        return results.stream().reduce(BenchmarkResult::add).orElseThrow();
    }

    private BenchmarkResult add(BenchmarkResult other) {
        if (rounds.size() != other.rounds.size()) {
            throw new IllegalArgumentException("The results have " + rounds.size() + " and " + other.rounds.size()
                    + " undos; merge those of one run");
        }
        return new BenchmarkResult(
                Stream.concat(partitions.stream(), other.partitions.stream()).toList(),
                partitionCount,
                load == null || other.load == null ? null : load.add(other.load),
                IntStream.range(0, rounds.size())
                        .mapToObj(index -> rounds.get(index).add(other.rounds.get(index)))
                        .toList(),
                verification == null || other.verification == null ? null : verification.add(other.verification));
    }

    public boolean hasWrongMailboxes() {
        return verification != null && verification.wrongMailboxes() > 0;
    }

    /** Returns the figures for scripts. The top level has those of the slowest undo; {@code undos} lists all. */
    public ObjectNode summarize() {
        List<UndoSummary> undos = summarizeUndos();
        ObjectNode json = Json.MAPPER.createObjectNode();
        undos.stream()
                .max(Comparator.comparingDouble(UndoSummary::undoSeconds))
                .ifPresent(slowest -> json.setAll(Json.MAPPER.<ObjectNode>valueToTree(slowest)));
        if (verification != null) {
            json.setAll(Json.MAPPER.<ObjectNode>valueToTree(verification));
        }
        json.set("load", Json.MAPPER.valueToTree(load));
        json.set("undos", Json.MAPPER.valueToTree(undos));
        return json;
    }

    public String describe() {
        List<String> parts = new ArrayList<>();
        if (load != null) {
            parts.add("History   " + load.describe());
        }
        List<UndoSummary> undos = summarizeUndos();
        undos.forEach(undo -> parts.add(undo.describe()));
        if (undos.isEmpty() && verification != null) {
            parts.add("Verified  " + verification.describe());
        }
        if (partitions.size() < partitionCount) {
            parts.add(
                    "This is partition " + partitions + " of " + partitionCount + "; `bench merge` gives the totals.");
        }
        return String.join("\n\n", parts);
    }

    /** Writes one CSV row per undo and 100 ms. Progress columns repeat the latest sample. */
    public void writeTimeSeries(Path file) throws IOException {
        List<String> rows = new ArrayList<>(List.of("undo,seconds,imap_per_s,deliveries_per_s,p50_ms,p99_ms,max_ms,"
                + "refused,disconnects,state,verbs_replayed,mailboxes_done,mailboxes_total"));
        for (int index = 0; index < rounds.size(); index++) {
            Round round = rounds.get(index);
            UndoExecution execution = round.requireExecution();
            long originMillis = Interval.roundDown(execution.startMillis());
            for (long millis = originMillis - SERIES_MARGIN_MILLIS;
                    millis < execution.endMillis() + SERIES_MARGIN_MILLIS;
                    millis += Interval.LENGTH_MILLIS) {
                LatencySummary latency =
                        round.summarize(round.intervals().keySet(), millis, millis + Interval.LENGTH_MILLIS);
                SortedMap<Long, JsonNode> samples = execution.progress().headMap(millis + Interval.LENGTH_MILLIS);
                JsonNode status = samples.isEmpty()
                        ? MissingNode.getInstance()
                        : samples.lastEntry().getValue();
                rows.add(String.format(
                        Locale.ROOT,
                        "%d,%.1f,%d,%d,%.2f,%.2f,%.2f,%d,%d,%s,%d,%d,%d",
                        index + 1,
                        (millis - originMillis) / 1000.0,
                        latency.imapCommandsPerSecond(),
                        latency.deliveriesPerSecond(),
                        latency.p50Ms(),
                        latency.p99Ms(),
                        latency.maxMs(),
                        latency.refused(),
                        latency.disconnects(),
                        status.path("state").asText(),
                        status.path("verbs_replayed").asLong(),
                        status.path("mailboxes_done").asLong(),
                        status.path("mailboxes_total").asLong()));
            }
        }
        Files.write(file, rows);
    }

    private List<UndoSummary> summarizeUndos() {
        return partitions.contains(0) ? rounds.stream().map(UndoSummary::of).toList() : List.of();
    }
}
