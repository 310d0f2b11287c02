package org.mailrewind.bench.serve;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
import org.mailrewind.bench.session.ImapHandshakes;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.undo.Operator;

/** Times commands one at a time on an otherwise idle cluster, to show which of them grow with the mailbox. */
public record CommandBenchmark(CommandLineClient commandLine, Incident incident, Progress progress) {
    public static final int MIN_MESSAGE_COUNT = 100;

    private static final int DELIVERY_CONCURRENCY = 256;
    private static final Duration TLS_CLUSTER_TIMEOUT = Duration.ofMinutes(5);

    @FunctionalInterface
    private interface TimerTask {
        void run(CommandLineTimer timer) throws IOException;
    }

    /**
     * Fills one mailbox per element of {@code messageCounts}, which ascend, and one more for the warm-up.
     *
     * @param ownsCluster whether the cluster is temporary, so that its nodes may be restarted and replaced
     */
    public CommandTimings measure(List<Integer> messageCounts, boolean ownsCluster) throws IOException {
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
            runTimer(sampler, timer -> timer.measureMailboxCommands(address));
            sampler.addMediansTo(medianMs);
        }

        progress.print("Timing commands on the whole cluster");
        Sampler sampler = new Sampler();
        runTimer(sampler, timer -> timer.measureClusterCommands(incident.getAddress(warmupIndex)));
        if (ownsCluster) {
            runTimer(sampler, CommandLineTimer::measureNodeCommands);
            measureStartTls(sampler);
        }
        Map<String, List<Double>> clusterMedianMs = new LinkedHashMap<>();
        sampler.addMediansTo(clusterMedianMs);
        return new CommandTimings(messageCounts, medianMs, clusterMedianMs);
    }

    private void fillMailbox(ProtocolService service, int index, int messageCount) throws IOException {
        HistoryPlayer player = new HistoryPlayer(service, new EmailGenerator(incident), DELIVERY_CONCURRENCY);
        List<MailboxRecord> mailbox = List.of(MailboxRecord.ofEmptyMailbox(index, Filter.REPAIRED));
        player.measure(messageCount, progress, () -> player.deliverBulk(mailbox, messageCount, MailKind.PERSONAL));
    }

    private void runTimer(Sampler sampler, TimerTask task) throws IOException {
        Path directory = Files.createTempDirectory("mailrewind-commands-");
        try {
            task.run(new CommandLineTimer(commandLine, sampler, directory));
        } finally {
            TemporaryCluster.deleteRecursively(directory);
        }
    }

    /** STARTTLS precedes the login, so a second, empty cluster serves. TLS on the first would slow its other commands. */
    private static void measureStartTls(Sampler sampler) throws IOException {
        try (TemporaryCluster cluster = new TemporaryCluster(TLS_CLUSTER_TIMEOUT)) {
            InetSocketAddress server = cluster.start(
                            List.of("--tls", "--storage-nodes=1", "--frontends=1", "--shards=1"))
                    .getFrontends()
                    .getFirst()
                    .getAddress("imap");
            Path authorityFile = cluster.getCommandLine().getCluster().resolve("tls/ca.crt");
            for (Sampler round : List.of(new Sampler(), sampler)) {
                round.repeat(() ->
                        round.time("Connect, STARTTLS, LOGOUT", () -> ImapHandshakes.startTls(server, authorityFile)));
            }
        }
    }
}
