package org.mailrewind.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.load.Verifier;
import org.mailrewind.bench.report.LatencySummary;
import org.mailrewind.bench.report.Verification;
import org.mailrewind.bench.serve.IdleBenchmark;
import org.mailrewind.bench.serve.MixBenchmark;
import org.mailrewind.bench.serve.ThroughputBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench serve}. */
@Command(
        name = "serve",
        sortOptions = false,
        description = "Measure ordinary service: LMTP deliveries, mixed IMAP commands, or memory per idle connection.")
final class ServeCommand extends ServerCommand {
    enum Workload {
        LMTP,
        IMAP,
        READS,
        MIX,
        IDLE
    }

    @Parameters(paramLabel = "WORKLOAD", description = "lmtp, imap, reads, mix or idle.")
    private Workload workload = Workload.LMTP;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the mail and addresses (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Option(names = "--mailboxes", paramLabel = "N", description = "Mailboxes (default: ${DEFAULT-VALUE}).")
    private int mailboxCount = 256;

    @Option(names = "--connections", paramLabel = "N", description = "Client connections (default: ${DEFAULT-VALUE}).")
    private int connectionCount = 128;

    @Option(
            names = "--message-bytes",
            paramLabel = "N",
            description = "Mean size of an email (default: ${DEFAULT-VALUE}).")
    private int messageBytes = 4096;

    @Option(
            names = "--messages",
            paramLabel = "N",
            description = "imap, reads and mix: messages per mailbox at the start (default: ${DEFAULT-VALUE}).")
    private int messageCount = 500;

    @Option(
            names = "--warmup-seconds",
            paramLabel = "N",
            description = "Load before the measurement (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 15;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Length of the measurement (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(
            names = "--server-pid",
            paramLabel = "PID",
            description =
                    "idle and mix: measure this process and its descendants (default for idle: the local cluster's front-ends).")
    private List<Long> serverPids = new ArrayList<>();

    @Option(
            names = "--outstanding",
            paramLabel = "N",
            description = "mix: IMAP commands in flight (default: ${DEFAULT-VALUE}).")
    private int outstandingCount = 32;

    @Option(
            names = "--command-rate",
            paramLabel = "N",
            description = "mix: IMAP commands per second (default: as many as possible).")
    private int commandRate;

    @Option(
            names = "--delivery-rate",
            paramLabel = "N",
            description = "mix: deliveries per second to the mailboxes without a connection (default: none).")
    private int deliveryRate;

    @Override
    Incident buildIncident() {
        if (workload == Workload.MIX) {
            checkUsage(commandRate >= 0 && deliveryRate >= 0, "--command-rate and --delivery-rate cannot be negative");
            checkUsage(
                    messageCount > 0 && outstandingCount > 0 && outstandingCount <= connectionCount,
                    "The mix workload needs a positive --messages, and --outstanding between 1 and --connections");
            checkUsage(mailboxCount > connectionCount, "The mix workload needs more --mailboxes than --connections");
        }
        checkUsage(
                mailboxCount > 0 && connectionCount > 0 && seconds > 0,
                "--mailboxes, --connections and --seconds must be positive");
        checkUsage(
                seed >= 0 && messageCount >= 0 && warmupSeconds >= 0,
                "--seed, --messages and --warmup-seconds cannot be negative");
        checkUsage(
                messageBytes > EmailGenerator.MEAN_HEADER_BYTES,
                "--message-bytes must exceed the header's " + EmailGenerator.MEAN_HEADER_BYTES + " bytes");
        checkUsage(
                workload != Workload.READS || (messageCount > 0 && mailboxCount >= connectionCount),
                "The reads workload needs a positive --messages, and at least as many --mailboxes as --connections");
        return new Incident(seed, 0, mailboxCount, messageBytes - EmailGenerator.MEAN_HEADER_BYTES, false);
    }

    @Override
    int measure(Incident incident, Server server) throws IOException {
        if (workload == Workload.IDLE) {
            List<Long> pids = serverPids.isEmpty() ? server.frontendPids() : serverPids;
            checkUsage(!pids.isEmpty(), "The idle workload needs --server-pid");
            IdleBenchmark.Result result = new IdleBenchmark(server.service(), incident, pids)
                    .measure(connectionCount, Duration.ofSeconds(seconds), getProgress());
            printResult(result, result.describe());
            return 0;
        }
        if (workload == Workload.MIX) {
            return measureMix(incident, server);
        }
        ThroughputBenchmark benchmark = new ThroughputBenchmark(
                server.service(),
                new EmailGenerator(incident),
                server.mailboxes(),
                connectionCount,
                Duration.ofSeconds(warmupSeconds),
                Duration.ofSeconds(seconds));
        LatencySummary summary = switch (workload) {
            case IMAP -> benchmark.measureImap(messageCount, getProgress());
            case READS -> benchmark.measureImapReads(messageCount, getProgress());
            default -> benchmark.measureDeliveries(getProgress());
        };
        Verification verification =
                new Verifier(server.service(), incident, connectionCount).verify(server.mailboxes(), getProgress());
        printResult(
                Map.of("service", summary, "verification", verification),
                "Served    " + summary.describe() + "\nVerified  " + verification.describe());
        return verification.wrongMailboxes() == 0 ? 0 : 1;
    }

    private int measureMix(Incident incident, Server server) throws IOException {
        List<MailboxRecord> recipients = server.mailboxes().subList(connectionCount, mailboxCount);
        MixBenchmark.Result result = new MixBenchmark(
                        server.service(),
                        new EmailGenerator(incident),
                        recipients,
                        outstandingCount,
                        commandRate,
                        deliveryRate,
                        serverPids)
                .measure(
                        connectionCount,
                        messageCount,
                        messageBytes,
                        Duration.ofSeconds(warmupSeconds),
                        Duration.ofSeconds(seconds));
        Verification verification =
                new Verifier(server.service(), incident, outstandingCount).verify(recipients, getProgress());
        printResult(
                Map.of("service", result.service(), "server_cores", result.serverCores(), "verification", verification),
                "Served    " + result.describe() + "\nVerified  " + verification.describe());
        return verification.wrongMailboxes() == 0 ? 0 : 1;
    }
}
