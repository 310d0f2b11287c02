package org.mailrewind.bench.serve;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.incident.Popularity;
import org.mailrewind.bench.load.Client;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.report.Interval;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.report.LatencySummary;
import org.mailrewind.bench.session.ProtocolService;

/**
 * Many IMAP connections that take turns, with 20% writes, and deliveries to other mailboxes.
 *
 * @param recipients the mailboxes that get the deliveries
 * @param outstandingCount the most IMAP commands, and the most deliveries, in flight
 * @param commandRate IMAP commands per second, or zero for as many as possible
 * @param deliveryRate deliveries per second, or zero for none
 * @param serverPids the processes whose CPU time is reported, with that of their running descendants
 */
public record MixBenchmark(
        ProtocolService service,
        EmailGenerator emails,
        List<MailboxRecord> recipients,
        int outstandingCount,
        int commandRate,
        int deliveryRate,
        List<Long> serverPids) {
    /** What clients saw, and the mean number of cores that {@code serverPids} used together. */
    public record Result(LatencySummary service, double serverCores) {
        public String describe() {
            return service.describe()
                    + (serverCores == 0 ? "" : String.format(Locale.ROOT, "; %.2f server cores", serverCores));
        }
    }

    private interface Request {
        void send(long dueNanos) throws IOException;
    }

    /** Connects to the first {@code connectionCount} mailboxes, which must be at least {@code outstandingCount}. */
    public Result measure(int connectionCount, int messageCount, int messageBytes, Duration warmup, Duration length)
            throws IOException {
        Queue<MixSession> sessions = new ConcurrentLinkedQueue<>();
        Incident incident = emails.getIncident();
        try {
            Workers.runEach(connectionCount, outstandingCount, index -> {
                MixSession session = new MixSession(
                        service.openImapConnection(incident.getAddress(index)), incident.newRandom(-1, index));
                sessions.add(session);
                session.fillFolder(messageCount, messageBytes);
            });
            runLoad(new ConcurrentLinkedQueue<>(sessions), warmup);
            return runLoad(new ConcurrentLinkedQueue<>(sessions), length);
        } finally {
            for (MixSession session : sessions) {
                session.close();
            }
        }
    }

    private Result runLoad(Queue<MixSession> idleSessions, Duration length) throws IOException {
        LatencyRecorder recorder = LatencyRecorder.create();
        long startCpuNanos = readServerCpuNanos();
        long startNanos = System.nanoTime();
        Schedule commands = new Schedule(startNanos, length, commandRate, new AtomicLong());
        Schedule deliveries = new Schedule(startNanos, length, deliveryRate, new AtomicLong());
        Client.Context context = new Client.Context(
                service, emails, random -> recipients.get(Popularity.sample(random, recipients.size())), recorder);
        Workers.runAll(deliveryRate == 0 ? outstandingCount : 2 * outstandingCount, index -> {
            if (index < outstandingCount) {
                commands.sendRequests(dueNanos -> {
                    MixSession session = idleSessions.remove();
                    recorder.recordCommand(session.runCommand(), dueNanos, System.nanoTime());
                    idleSessions.add(session);
                });
            } else {
                try (Client client =
                        new Client.Delivery(context, emails.getIncident().newRandom(-2, index))) {
                    deliveries.sendRequests(client::runAction);
                }
            }
        });
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        return new Result(
                Interval.sum(recorder.getIntervals().values()).summarize(elapsedNanos / 1e9),
                (readServerCpuNanos() - startCpuNanos) / elapsedNanos);
    }

    private long readServerCpuNanos() throws IOException {
        return ServerProcesses.listProcesses(serverPids).stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
    }

    /** Shares {@code rate} requests per second among threads. A latency counts from the time at which its request was due. */
    private record Schedule(long startNanos, Duration length, int rate, AtomicLong requestCount) {
        void sendRequests(Request request) throws IOException {
            while (!Thread.currentThread().isInterrupted()) {
                long dueNanos = rate == 0
                        ? System.nanoTime()
                        : startNanos + requestCount.getAndIncrement() * 1_000_000_000 / rate;
                if (dueNanos - startNanos >= length.toNanos()) {
                    return;
                }
                while (dueNanos - System.nanoTime() > 0
                        && !Thread.currentThread().isInterrupted()) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                request.send(dueNanos);
            }
        }
    }
}
