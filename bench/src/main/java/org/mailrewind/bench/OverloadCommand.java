package org.mailrewind.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.overload.OverloadBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench overload}. */
@Command(
        name = "overload",
        sortOptions = false,
        description =
                "Offer more reads or deliveries than the server can handle, and measure successes, refusals and a light user.")
final class OverloadCommand extends ServerCommand {
    @Parameters(paramLabel = "WORKLOAD", description = "reads or deliveries (default: both).")
    private List<OverloadBenchmark.Workload> workloads = List.of(OverloadBenchmark.Workload.values());

    @Option(
            names = "--load",
            paramLabel = "FACTOR",
            description = "The offered load, as a multiple of the measured capacity (default: ${DEFAULT-VALUE}).")
    private double loadFactor = 3;

    @Option(
            names = "--mailboxes",
            paramLabel = "N",
            description = "Mailboxes that share the load (default: ${DEFAULT-VALUE}).")
    private int mailboxCount = 64;

    @Option(
            names = "--body-bytes",
            paramLabel = "N",
            description = "Size of each email's body (default: ${DEFAULT-VALUE}).")
    private int bodyBytes = 1_000_000;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Connections for the load; raise it if requests stay unsent (default: ${DEFAULT-VALUE}).")
    private int connectionCount = 4000;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description =
                    "Length of each measurement; a workload takes three times as long (default: ${DEFAULT-VALUE}).")
    private int seconds = 14;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the addresses (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Override
    Incident buildIncident() {
        checkUsage(
                loadFactor > 0 && mailboxCount > 0 && bodyBytes > 0 && seconds > 0,
                "--load, --mailboxes, --body-bytes and --seconds must be positive");
        checkUsage(connectionCount > 0, "--connections must be positive");
        checkUsage(seed >= 0, "--seed cannot be negative");
        return new Incident(seed, 0, mailboxCount + 1, bodyBytes, false);
    }

    @Override
    int measure(Incident incident, Server server) throws IOException {
        OverloadBenchmark benchmark = new OverloadBenchmark(server.service(), incident);
        Map<String, OverloadBenchmark.Result> results = new LinkedHashMap<>();
        List<String> lines = new ArrayList<>();
        for (OverloadBenchmark.Workload workload : workloads) {
            String name = workload.name().toLowerCase(Locale.ROOT);
            getProgress().print("Measuring " + name);
            OverloadBenchmark.Result result =
                    benchmark.measure(workload, loadFactor, connectionCount, Duration.ofSeconds(seconds));
            results.put(name, result);
            lines.add(name + "\n" + result.describe());
        }
        printResult(results, String.join("\n", lines));
        return 0;
    }
}
