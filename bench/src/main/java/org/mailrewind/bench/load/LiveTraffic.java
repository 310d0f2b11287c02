package org.mailrewind.bench.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.mailrewind.bench.expected.MailboxRecord;
import org.mailrewind.bench.incident.EmailGenerator;
import org.mailrewind.bench.report.LatencyRecorder;
import org.mailrewind.bench.session.MailService;

/** Open-loop IMAP and SMTP traffic, in named groups whose latencies are kept apart. */
public final class LiveTraffic implements Closeable {
    private static final double RELOGIN_PROBABILITY = 0.02;
    private static final int MIN_CONNECTIONS = 16;

    /** SMTP gets enough connections for deliveries that take this long. */
    private static final double SMTP_CONNECTION_SECONDS = 0.25;

    /**
     * The offered load of one group.
     *
     * @param deliveriesPerSecond counts each recipient
     * @param listPercent the share of SMTP transactions that have several recipients
     */
    public record Rates(
            double imapCommandsPerSecond, double deliveriesPerSecond, double imapConnections, int listPercent) {
        public Rates scale(double factor) {
            return new Rates(
                    imapCommandsPerSecond * factor,
                    deliveriesPerSecond * factor,
                    imapConnections * factor,
                    listPercent);
        }
    }

    private final MailService service;
    private final EmailGenerator emails;
    private final SplittableRandom random;
    private final List<OpenLoop> loops = new ArrayList<>();
    private final Map<String, LatencyRecorder> recorders = new LinkedHashMap<>();

    public LiveTraffic(MailService service, EmailGenerator emails, SplittableRandom random) {
        this.service = service;
        this.emails = emails;
        this.random = random;
    }

    /** Adds traffic to the mailboxes that {@code mailboxes} chooses. Calls with the same name share a recorder. */
    public void addGroup(String name, Rates rates, Function<SplittableRandom, MailboxRecord> mailboxes) {
        LatencyRecorder recorder = recorders.computeIfAbsent(name, _ -> LatencyRecorder.create());
        Client.Context context = new Client.Context(service, emails, mailboxes, recorder);
        addLoop(
                rates.imapCommandsPerSecond,
                rates.imapConnections,
                Stream.generate(() -> new Client.Imap(context, random.split(), RELOGIN_PROBABILITY)));
        addLoop(
                rates.deliveriesPerSecond,
                rates.deliveriesPerSecond * SMTP_CONNECTION_SECONDS,
                Stream.generate(() -> new Client.Delivery(context, random.split(), rates.listPercent)));
    }

    private void addLoop(double commandsPerSecond, double connectionCount, Stream<Client> clients) {
        if (commandsPerSecond > 0) {
            long clientCount = Math.max(MIN_CONNECTIONS, Math.round(connectionCount));
            loops.add(new OpenLoop(clients.limit(clientCount).toList(), commandsPerSecond, random.split()));
        }
    }

    /** Returns once every connection is open and the traffic runs. */
    public void start() throws IOException {
        Workers.runAll(loops.size(), index -> loops.get(index).connect());
        loops.forEach(OpenLoop::start);
    }

    public Map<String, LatencyRecorder> getRecorders() {
        return recorders;
    }

    /** Returns once no command is in flight. */
    @Override
    public void close() throws IOException {
        loops.forEach(OpenLoop::requestStop);
        Workers.runAll(loops.size(), index -> loops.get(index).close());
    }
}
