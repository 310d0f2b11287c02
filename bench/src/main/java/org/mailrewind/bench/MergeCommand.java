package org.mailrewind.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.report.BenchmarkResult;
import org.mailrewind.bench.report.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench merge}. */
@Command(name = "merge", description = "Add up the partitions of one `bench undo` run.")
final class MergeCommand extends MeasurementCommand {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The --output file of each partition.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--time-series", paramLabel = "FILE", description = "Write latency and progress per 100 ms as CSV.")
    private @Nullable Path timeSeriesFile;

    @Override
    public Integer call() throws IOException {
        List<BenchmarkResult> results = new ArrayList<>();
        for (Path file : files) {
            results.add(Json.MAPPER.readValue(file.toFile(), BenchmarkResult.class));
        }
        BenchmarkResult result = convertOptions(() -> BenchmarkResult.merge(results));
        if (timeSeriesFile != null) {
            result.writeTimeSeries(timeSeriesFile);
        }
        printResult(result.summarize(), result.describe());
        return result.hasWrongMailboxes() ? 1 : 0;
    }
}
