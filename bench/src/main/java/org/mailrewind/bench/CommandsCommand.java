package org.mailrewind.bench;

import java.io.IOException;
import java.util.List;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.serve.CommandBenchmark;
import org.mailrewind.bench.serve.CommandTimings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench commands}. */
@Command(
        name = "commands",
        sortOptions = false,
        description =
                "Time every IMAP and CLI command on mailboxes of several sizes. With --cluster, it omits STARTTLS and node changes.")
final class CommandsCommand extends MeasurementCommand {
    private static final int MEAN_BODY_BYTES = 200;

    @Option(
            names = "--messages",
            paramLabel = "N",
            split = ",",
            description = "The size of each mailbox (default: 100,10000,1000000).")
    private List<Integer> messageCounts = List.of(100, 10_000, 1_000_000);

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the mail and addresses (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Override
    public Integer call() throws IOException {
        checkUsage(seed >= 0, "--seed cannot be negative");
        checkUsage(
                messageCounts.stream().allMatch(count -> count >= CommandBenchmark.MIN_MESSAGE_COUNT),
                "--messages must be at least " + CommandBenchmark.MIN_MESSAGE_COUNT);
        // The additional mailbox is for the warm-up.
        Incident incident = new Incident(seed, 0, messageCounts.size() + 1, MEAN_BODY_BYTES, false);
        return runOnCluster(List.of("--frontends=1"), commandLine -> {
            CommandTimings timings = new CommandBenchmark(commandLine, incident, getProgress())
                    .measure(messageCounts.stream().sorted().toList(), findCluster() == null);
            printResult(timings, timings.describe());
            return 0;
        });
    }
}
