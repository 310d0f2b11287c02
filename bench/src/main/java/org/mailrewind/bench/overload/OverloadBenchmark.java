package org.mailrewind.bench.overload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.incident.Incident;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.bench.session.ImapConnection;
import org.mailrewind.bench.session.ProtocolService;
import org.mailrewind.bench.session.SmtpConnection;

/**
 * Measures a server's capacity, offers it a multiple of that, and times a light user meanwhile. The incident's last
 * mailbox is the light user's. Every fetched email is compared with the delivered one.
 */
public final class OverloadBenchmark {
    /** Capacity is measured with enough in flight to saturate a small cluster, and too little to be refused. */
    private static final int CAPACITY_BYTES_IN_FLIGHT = 64_000_000;

    private static final int MAX_CAPACITY_CONNECTION_COUNT = 512;
    private static final int LIGHT_CONNECTION_COUNT = 20;
    private static final int LIGHT_REQUESTS_PER_SECOND = 40;
    private static final int LIGHT_EMAIL_BYTES = 4096;
    private static final String BODY_LINE =
            "Each email repeats this line, so that the benchmark needs little disk space.\r\n";

    /** The requests that overload the server. */
    public enum Workload {
        READS,
        DELIVERIES
    }

    /** One workload. {@code capacityPercent} compares the successes under overload with those at capacity. */
    public record Result(double capacityPercent, LoadOutcome capacity, LoadOutcome overload, LoadOutcome lightUser) {
        public String describe() {
            return String.format(
                    Locale.ROOT,
                    "  Capacity    %s%n  Overload    %s; %.0f%% of capacity%n  Light user  %s",
                    capacity.describe(),
                    overload.describe(),
                    capacityPercent,
                    lightUser.describe());
        }
    }

    private final ProtocolService service;
    private final Incident incident;
    private final int lightMailbox;
    private final byte[] heavyBody;
    private final byte[] lightBody = createBody(LIGHT_EMAIL_BYTES);
    private final AtomicInteger emailCounter = new AtomicInteger();
    private final AtomicLongArray acknowledgedCounts;

    /** Delivers to each mailbox the email that the reads fetch. */
    public OverloadBenchmark(ProtocolService service, Incident incident) throws IOException {
        this.service = service;
        this.incident = incident;
        lightMailbox = incident.mailboxCount() - 1;
        heavyBody = createBody(incident.meanBodyBytes());
        acknowledgedCounts = new AtomicLongArray(incident.mailboxCount());
        try (SmtpConnection connection = service.openSmtpConnection()) {
            for (int mailbox = 0; mailbox <= lightMailbox; mailbox++) {
                deliverEmail(connection, mailbox, 0);
            }
        }
    }

    /** Each of the two measurements lasts {@code duration}, after a warm-up of half of that. */
    public Result measure(Workload workload, double loadFactor, int connectionCount, Duration duration)
            throws IOException {
        int busyCount = Math.clamp(
                CAPACITY_BYTES_IN_FLIGHT / incident.meanBodyBytes(),
                1,
                Math.min(connectionCount, MAX_CAPACITY_CONNECTION_COUNT));
        Duration warmup = duration.dividedBy(2);
        try (RequestPool heavy = new RequestPool(
                        connectionCount,
                        index -> workload == Workload.READS
                                ? connectReader(index % lightMailbox)
                                : connectSender(index % lightMailbox));
                RequestPool light = new RequestPool(LIGHT_CONNECTION_COUNT, this::connectLightUser)) {
            LoadOutcome capacity = heavy.runClosedLoop(busyCount, warmup, duration);
            double heavyRate = loadFactor * Math.max(1, capacity.successesPerSecond());
            LoadOutcome[] outcomes = new LoadOutcome[2];
            Workers.runAll(
                    outcomes.length,
                    index -> outcomes[index] = index == 0
                            ? heavy.runOpenLoop(heavyRate, warmup, duration)
                            : light.runOpenLoop(LIGHT_REQUESTS_PER_SECOND, warmup, duration));
            verifyMessageCounts();
            return new Result(
                    100 * loadFactor * outcomes[0].successesPerSecond() / heavyRate,
                    capacity,
                    outcomes[0],
                    outcomes[1]);
        }
    }

    private RequestPool.Client connectLightUser(int index) throws IOException {
        if (index % 2 == 0) {
            return index % 4 == 0 ? connectReader(lightMailbox) : connectSender(lightMailbox);
        }
        ImapConnection connection = selectInbox(lightMailbox);
        String command = index % 4 == 1 ? "NOOP" : "STORE 1 FLAGS (keyword" + index + ")";
        return new RequestPool.Client(connection, () -> connection.execute(command));
    }

    private RequestPool.Client connectReader(int mailbox) throws IOException {
        ImapConnection connection = selectInbox(mailbox);
        byte[] body = getBody(mailbox);
        return new RequestPool.Client(connection, () -> {
            if (connection.execute("FETCH 1 BODY.PEEK[TEXT]").stream()
                    .noneMatch(response -> Arrays.equals(response.literal(), body))) {
                throw new ProtocolException("FETCH returned a wrong body to " + incident.getAddress(mailbox));
            }
        });
    }

    private RequestPool.Client connectSender(int mailbox) throws IOException {
        SmtpConnection connection = service.openSmtpConnection();
        return new RequestPool.Client(
                connection, () -> deliverEmail(connection, mailbox, emailCounter.incrementAndGet()));
    }

    private void deliverEmail(SmtpConnection connection, int mailbox, int index) throws IOException {
        byte[] header = ("Message-ID: <" + index + "@" + incident.getDomain()
                        + ">\r\nFrom: sender@bench.example\r\nDate: 1 Jan 2026 00:00 +0000\r\n\r\n")
                .getBytes(US_ASCII);
        byte[] body = getBody(mailbox);
        ByteBuffer content = ByteBuffer.allocate(header.length + body.length)
                .put(header)
                .put(body)
                .flip();
        connection.deliver(new Email("sender@bench.example", incident.getAddress(mailbox), index, content));
        acknowledgedCounts.incrementAndGet(mailbox);
    }

    private void verifyMessageCounts() throws IOException {
        for (int mailbox = 0; mailbox <= lightMailbox; mailbox++) {
            try (ImapConnection connection = selectInbox(mailbox)) {
                // A server answers BAD to a sequence number above the message count.
                connection.execute("FETCH " + acknowledgedCounts.get(mailbox) + " UID");
            }
        }
    }

    private ImapConnection selectInbox(int mailbox) throws IOException {
        ImapConnection connection = new ImapConnection(service.getNextImapServer(), null, incident.getAddress(mailbox));
        connection.execute("SELECT INBOX");
        return connection;
    }

    private byte[] getBody(int mailbox) {
        return mailbox == lightMailbox ? lightBody : heavyBody;
    }

    private static byte[] createBody(int sizeBytes) {
        return BODY_LINE.repeat(Math.ceilDiv(sizeBytes, BODY_LINE.length())).getBytes(US_ASCII);
    }
}
