package org.mailrewind.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;

class BenchmarkResultTest {
    private static final long START_MILLIS = 1_000_000;

    @Test
    void percentilesCoverAllPartitionsAndOnlyTheUndo(@TempDir Path directory) throws IOException {
        BenchmarkResult result = BenchmarkResult.merge(List.of(buildResult(1, 15, 400), buildResult(0, 985, 2)));
        JsonNode json = result.summarize();
        assertThat(json.get("undo_seconds").asDouble()).isEqualTo(2);
        assertThat(json.get("verbs_per_second_per_core").asLong()).isEqualTo(1000);
        assertThat(json.get("p50_ms").asDouble()).isCloseTo(2, withinPercentage(1));
        assertThat(json.get("p99_ms").asDouble()).isCloseTo(400, withinPercentage(1));
        assertThat(json.get("max_write_ms").asDouble()).isEqualTo(400);
        assertThat(json.get("refused").asLong()).isEqualTo(2);
        assertThat(json.get("wrong_mailboxes").asLong()).isEqualTo(1);

        result.writeTimeSeries(directory.resolve("series.csv"));
        assertThat(Files.readAllLines(directory.resolve("series.csv"))).anyMatch(row -> row.startsWith("1,0.5,10000,"));
    }

    @Test
    void eachClassHasItsOwnPercentilesOverTheWholeBaseline() throws IOException {
        JsonNode json = BenchmarkResult.merge(List.of(buildResult(1, 15, 400), buildResult(0, 985, 2)))
                .summarize();
        assertThat(json.at("/write/count").asLong()).isEqualTo(1000);
        assertThat(json.at("/read/count").asLong()).isZero();
        assertThat(json.at("/before_undo/read/p99_ms").asDouble()).isCloseTo(3, withinPercentage(1));
        assertThat(json.at("/before_undo/delivery/p99_ms").asDouble()).isCloseTo(70, withinPercentage(1));
        assertThat(json.at("/before_undo/write/p99_ms").asDouble()).isCloseTo(9000, withinPercentage(1));
    }

    @Test
    void aMissingPartitionIsRefused() throws IOException {
        List<BenchmarkResult> results = List.of(buildResult(0, 1, 1));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> BenchmarkResult.merge(results))
                .withMessageContaining("2 partitions");
    }

    /** Returns one of two partitions' results, after a round trip through JSON. */
    private static BenchmarkResult buildResult(int partition, int writeCount, long latencyMillis) throws IOException {
        Interval during = new Interval();
        for (int index = 0; index < writeCount; index++) {
            during.recordCommand(CommandType.WRITE, latencyMillis * 1000);
        }
        during.recordFailure(true);
        Interval before = new Interval();
        before.recordCommand(CommandType.WRITE, 9_000_000);
        before.recordCommand(CommandType.READ, 3000);
        before.recordCommand(CommandType.DELIVERY, 70_000);
        JsonNode status = Json.MAPPER.createObjectNode().put("verbs_replayed", 8000);
        UndoExecution execution = new UndoExecution(
                30_000, START_MILLIS, START_MILLIS + 2000, 4, status, new TreeMap<>(Map.of(START_MILLIS, status)));
        Verification verification = new Verification(5, 50, partition, List.of());
        Round round = new Round(
                partition == 0 ? execution : null,
                Map.of("ordinary", new TreeMap<>(Map.of(START_MILLIS - 20_000, before, START_MILLIS + 500, during))),
                Map.of(),
                null,
                verification,
                1);
        String json = Json.MAPPER.writeValueAsString(
                new BenchmarkResult(List.of(partition), 2, null, List.of(round), verification));
        return Json.MAPPER.readValue(json, BenchmarkResult.class);
    }
}
