package org.mailrewind.bench.serve;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Folder;
import org.mailrewind.bench.incident.MailKind;
import org.mailrewind.bench.load.Client;
import org.mailrewind.bench.load.HistoryPlayer;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.report.Interval;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.report.LatencySummary;
import org.mailrewind.bench.report.Progress;
import org.mailrewind.bench.session.ProtocolService;

/** Closed-loop load: each connection sends its next command as soon as the previous one is answered. */
public record ThroughputBenchmark(
        ProtocolService service,
        EmailGenerator emails,
        List<MailboxRecord> mailboxes,
        int connectionCount,
        Duration warmup,
        Duration length) {
    /** Delivers to uniformly chosen mailboxes. */
    public LatencySummary measureDeliveries(Progress progress) throws IOException {
        return measure(_ -> random -> mailboxes.get(random.nextInt(mailboxes.size())), Client.Delivery::new, progress);
    }

    /** Gives each connection its own mailbox, filled with {@code messageCount} emails, which it mostly reads. */
    public LatencySummary measureImapReads(int messageCount, Progress progress) throws IOException {
        List<MailboxRecord> used = fillMailboxes(messageCount, progress);
        return measure(
                connectionIndex -> _ -> used.get(connectionIndex),
                (context, random) -> new Client.Reading(service, context, random),
                progress);
    }

    /** Gives each connection its own mailbox, as far as there are enough, filled with {@code messageCount} emails. */
    public LatencySummary measureImap(int messageCount, Progress progress) throws IOException {
        List<MailboxRecord> used = fillMailboxes(messageCount, progress);
        LatencySummary summary = measure(
                connectionIndex -> _ -> used.get(connectionIndex % used.size()),
                (context, random) -> new Client.Imap(context, random, 0),
                progress);
        // With nothing left to act on, users only poll, which would inflate the result.
        long remainingCount = used.stream()
                .mapToLong(mailbox -> mailbox.expected().countMessages(Folder.INBOX)
                        + mailbox.expected().countMessages(Folder.ARCHIVE))
                .sum();
        if (remainingCount < used.size()) {
            throw new IOException(
                    "The users deleted all their mail before the end. Raise --messages above " + messageCount + ".");
        }
        return summary;
    }

    private List<MailboxRecord> fillMailboxes(int messageCount, Progress progress) throws IOException {
        List<MailboxRecord> used = mailboxes.subList(0, Math.min(connectionCount, mailboxes.size()));
        HistoryPlayer player = new HistoryPlayer(service, emails, connectionCount);
        player.measure(
                (long) messageCount * used.size(),
                progress,
                () -> player.deliverBulk(used, messageCount, MailKind.PERSONAL));
        return used;
    }

    private LatencySummary measure(
            IntFunction<Function<SplittableRandom, MailboxRecord>> mailboxChoices,
            BiFunction<Client.Context, SplittableRandom, Client> clientFactory,
            Progress progress)
            throws IOException {
        LatencyRecorder recorder = LatencyRecorder.create();
        long startMillis = System.currentTimeMillis() + warmup.toMillis();
        long endMillis = startMillis + length.toMillis();
        LongAdder commandCount = new LongAdder();
        try (var _ = progress.startStep("commands", commandCount::sum, 0)) {
            Workers.runAll(connectionCount, index -> {
                Client.Context context = new Client.Context(service, emails, mailboxChoices.apply(index), recorder);
                try (Client client =
                        clientFactory.apply(context, emails.getIncident().newRandom(-1, index))) {
                    while (System.currentTimeMillis() < endMillis) {
                        commandCount.add(client.runAction(System.nanoTime()));
                    }
                }
            });
        }
        return Interval.sum(
                        recorder.getIntervals().subMap(startMillis, endMillis).values())
                .summarize(length.toMillis() / 1000.0);
    }
}
