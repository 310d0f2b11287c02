package org.mailrewind.bench;

import java.io.IOException;
import java.util.Map;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.load.HistoryPlayer;
import org.mailrewind.bench.load.Verifier;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.undo.IncidentOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench re-execute}: the cost of repairing an incident on a server that has no undo. */
@Command(
        name = "re-execute",
        sortOptions = false,
        description =
                "Play the window of `bench undo` over LMTP and IMAP with the repaired filter, as fast as possible.")
final class ReexecuteCommand extends ServerCommand {
    @Mixin
    private IncidentOptions options = new IncidentOptions();

    @Option(names = "--concurrency", paramLabel = "N", description = "Mailboxes in flight (default: ${DEFAULT-VALUE}).")
    private int concurrency = 64;

    @Override
    Incident buildIncident() {
        checkUsage(concurrency > 0, "--concurrency must be positive");
        return options.toIncident();
    }

    @Override
    int measure(Incident incident, Server server) throws IOException {
        HistoryPlayer player = new HistoryPlayer(server.service(), new EmailGenerator(incident), concurrency);
        LoadResult load =
                player.measure(incident.verbCount(), getProgress(), () -> player.playWindow(server.mailboxes(), 1));
        Verification verification =
                new Verifier(server.service(), incident, concurrency).verify(server.mailboxes(), getProgress());
        printResult(
                Map.of(
                        "verbs_per_second",
                        Math.round(load.verbs() / load.seconds()),
                        "load",
                        load,
                        "verification",
                        verification),
                "Executed  " + load.describe() + "\nVerified  " + verification.describe());
        return verification.wrongMailboxes() == 0 ? 0 : 1;
    }
}
