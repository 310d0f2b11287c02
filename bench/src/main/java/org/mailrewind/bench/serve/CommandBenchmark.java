package org.mailrewind.bench.serve;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mailrewind.bench.cluster.CommandLineClient;
import org.mailrewind.bench.cluster.TemporaryCluster;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Filter;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.load.HistoryPlayer;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.undo.Operator;

/** Times commands one at a time on an otherwise idle cluster, to show which of them grow with the mailbox. */
public record CommandBenchmark(CommandLineClient commandLine, Incident incident, Progress progress) {
    public static final int MIN_MESSAGE_COUNT = 100;

    private static final int DELIVERY_CONCURRENCY = 256;
    /** An export syncs a file per message, so a larger one would take longer than the rest of the benchmark. */
    private static final int MAX_EXPORTED_MESSAGE_COUNT = 100_000;

    private static final String MBOX =
            "From sender@bench.example Thu Jan  1 00:00:00 2026\nSubject: Imported\n\nText\n";

    /** Fills one mailbox per element of {@code messageCounts}, which ascend, and one more for the warm-up. */
    public CommandTimings measure(List<Integer> messageCounts) throws IOException {
        Operator operator = new Operator(commandLine, incident);
        operator.createMailboxes(incident.listAddresses());
        operator.setFilter(Filter.REPAIRED);
        ProtocolService service = ProtocolService.ofCluster(commandLine.getStatus(), true);
        int warmupIndex = messageCounts.size();
        for (int index = 0; index <= warmupIndex; index++) {
            fillMailbox(service, index, index == warmupIndex ? MIN_MESSAGE_COUNT : messageCounts.get(index));
        }
        ImapCommandTimer.measure(
                service.getNextImapServer(), incident.getAddress(warmupIndex), MIN_MESSAGE_COUNT, new Sampler());

        Map<String, List<Double>> medianMs = new LinkedHashMap<>();
        for (int index = 0; index < warmupIndex; index++) {
            progress.print("Timing commands on " + messageCounts.get(index) + " messages");
            Sampler sampler = new Sampler();
            String address = incident.getAddress(index);
            ImapCommandTimer.measure(service.getNextImapServer(), address, messageCounts.get(index), sampler);
            measureCommandLine(address, messageCounts.get(index), sampler);
            sampler.addMediansTo(medianMs);
        }
        return new CommandTimings(messageCounts, medianMs);
    }

    private void fillMailbox(ProtocolService service, int index, int messageCount) throws IOException {
        HistoryPlayer player = new HistoryPlayer(service, new EmailGenerator(incident), DELIVERY_CONCURRENCY);
        List<MailboxRecord> mailbox = List.of(MailboxRecord.ofEmptyMailbox(index, Filter.REPAIRED));
        player.measure(messageCount, progress, () -> player.deliverBulk(mailbox, messageCount, MailKind.PERSONAL));
    }

    /** Each time includes the start of the command's JVM. The last command deletes the mailbox. */
    private void measureCommandLine(String address, int messageCount, Sampler sampler) throws IOException {
        for (List<String> arguments : List.of(
                List.of("mailbox", "list"),
                List.of("mailbox", "show", address),
                List.of("mailbox", "history", address),
                List.of("mailbox", "set-quota", address, "0"),
                List.of("mailbox", "purge", "--mailbox", address, "--folder", "INBOX", "--older-than", "30d"),
                List.of("message", "trace", "--recipient", address))) {
            sampler.repeat(() -> time(sampler, arguments.toArray(String[]::new)));
        }
        sampler.time("mailbox import", () -> commandLine.runWithFile(MBOX, "mailbox", "import", address, "--mbox"));
        measureUndo(address, sampler);
        if (messageCount <= MAX_EXPORTED_MESSAGE_COUNT) {
            measureExport(address, sampler);
        }
        time(sampler, "mailbox", "delete", address);
    }

    /** The window holds one verb, so the time must not depend on the mailbox. */
    private void measureUndo(String address, Sampler sampler) throws IOException {
        String rewindPoint = new Operator(commandLine, incident).setFilter(Filter.REPAIRED);
        commandLine.runWithFile(MBOX.replace("Text", "Other text"), "mailbox", "import", address, "--mbox");
        String[] undo = {"undo", "run", "--to", rewindPoint, "--mailbox", address, "--yes", "--filter"};
        sampler.time("undo run", () -> commandLine.runWithFile("keep;", undo));
        time(sampler, "undo", "inspect", "--mailbox", address);
        time(sampler, "undo", "report", "--mailbox", address);
    }

    private void measureExport(String address, Sampler sampler) throws IOException {
        Path directory = Files.createTempDirectory("mailrewind-export-");
        try {
            time(
                    sampler,
                    "mailbox",
                    "export",
                    address,
                    "--maildir",
                    directory.resolve("maildir").toString());
        } finally {
            TemporaryCluster.deleteRecursively(directory);
        }
    }

    private void time(Sampler sampler, String... arguments) throws IOException {
        sampler.time(arguments[0] + " " + arguments[1], () -> commandLine.run(arguments));
    }
}
