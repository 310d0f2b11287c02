package org.mailrewind.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.TemporaryCluster;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.report.BenchmarkResult;
import org.mailrewind.bench.report.LoadResult;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.report.Round;
import org.mailrewind.bench.report.UndoSummary;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.undo.IncidentOptions;
import org.mailrewind.bench.undo.Operator;
import org.mailrewind.bench.undo.Partition;
import org.mailrewind.bench.undo.PreloadOptions;
import org.mailrewind.bench.undo.RoundOptions;
import org.mailrewind.bench.undo.TrafficOptions;
import org.mailrewind.bench.undo.UndoBenchmark;
import picocli.CommandLine.Command;

/** Plays the spam-filter incident on a temporary cluster and undoes it, with one mailbox as the example. */
@Command(name = "demo", description = "Play a spam-filter incident on a temporary cluster, undo it and verify it.")
public final class DemoCommand extends MeasurementCommand {
    /** Small enough for a machine with two cores. */
    private static final int VERB_COUNT = 10_000;

    private static final int MAILBOX_COUNT = 200;
    private static final int CONCURRENCY = 64;
    private static final TrafficOptions TRAFFIC = TrafficOptions.of(100, 25, 2);

    @Override
    public Integer call() throws IOException {
        print("1. Starting a temporary cluster: 3 storage nodes and 2 front-ends, each its own process.");
        try (TemporaryCluster cluster = new TemporaryCluster(COMMAND_TIMEOUT)) {
            ClusterStatus status = cluster.start(List.of());
            return playIncident(cluster.getCommandLine(), status);
        }
    }

    private int playIncident(CommandLineClient commandLine, ClusterStatus status) throws IOException {
        Incident incident = IncidentOptions.of(VERB_COUNT, MAILBOX_COUNT).toIncident();
        ProtocolService service = ProtocolService.ofCluster(status, false);
        UndoBenchmark benchmark = new UndoBenchmark(
                new UndoBenchmark.Access(commandLine, service, service, CONCURRENCY),
                UndoBenchmark.createRecord(incident, Partition.WHOLE),
                new Progress(new PrintWriter(Writer.nullWriter())));
        DemoMailbox alice = new DemoMailbox(service, "alice@" + incident.getDomain());
        new Operator(commandLine, incident).createMailboxes(List.of(alice.address()));

        print("\n2. An operator activates a faulty spam filter: its threshold is 2 instead of 6, and a wildcard");
        print("   blocks a partner's domain. Mail keeps arriving over SMTP, and " + incident.mailboxCount()
                + " users keep working over IMAP.");
        LoadResult load = benchmark.loadIncident(new PreloadOptions());
        alice.playIncident();
        List<MailboxRecord> mailboxes = benchmark.getRecord().mailboxes();
        print(String.format(
                Locale.ROOT,
                "   %,d deliveries and %,d user actions later, %,d good emails have gone to Junk and %,d were dropped.",
                load.deliveries(),
                load.verbs() - load.deliveries(),
                countEmails(mailboxes, MailKind.MISFILED),
                countEmails(mailboxes, MailKind.DROPPED)));

        print("\n3. One of the users is Alice.\n" + DemoMailbox.STORY.indent(3) + "\n"
                + alice.listMessages().indent(3).stripTrailing());

        print("\n4. The operator repairs the filter and undoes the incident, while mail and users keep coming:");
        print("   $ mailrewind undo run --to " + benchmark.getRecord().rewindPoint()
                + " --filter repaired.sieve --yes");
        Round round = benchmark.runRound(TRAFFIC, new RoundOptions(), status.countStorageCores(), false);
        UndoSummary summary = UndoSummary.of(round);
        print(String.format(
                Locale.ROOT,
                "   Replayed %,d verbs and changed %,d mailboxes in %.1f s.%n   Meanwhile: %s.",
                summary.verbsReplayed(),
                summary.status().path("mailboxes_changed").asLong(),
                summary.undoSeconds(),
                summary.clients().describe()));

        print("\n5. Alice's mailbox now: her mail is back, with her own flags and moves. The spam stays deleted.\n");
        print(alice.listMessages().indent(3) + "\n   The notice tells her:\n");
        print(alice.readNotice()
                .lines()
                .map(line -> ("   | " + line).stripTrailing())
                .collect(Collectors.joining("\n")));

        BenchmarkResult result = new BenchmarkResult(List.of(0), 1, load, List.of(round), round.verification());
        printResult(
                result.summarize(),
                "\n6. Compared every generated mailbox with the generator's own record: "
                        + round.verification().describe() + ".");
        return result.hasWrongMailboxes() ? 1 : 0;
    }

    private static long countEmails(List<MailboxRecord> mailboxes, MailKind kind) {
        return mailboxes.stream()
                .map(MailboxRecord::expected)
                .flatMap(expected ->
                        IntStream.range(0, expected.getMessageCount()).mapToObj(expected::getKind))
                .filter(kind::equals)
                .count();
    }

    private void print(String text) {
        PrintWriter writer = getTextWriter();
        writer.println(text);
        writer.flush();
    }
}
