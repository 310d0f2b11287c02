package org.mailrewind.smtp;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;

/** Runs a listener on a free loopback port in front of a {@link FakeMailboxClient}. */
abstract class SmtpFixture {
    static final String EMAIL = "Message-ID: <1@example.net>\r\n\r\ntext";
    static final String MAIL = "MAIL FROM:<sender@example.net>";

    final FakeMailboxClient shards = new FakeMailboxClient();
    final SimpleMeterRegistry registry = new SimpleMeterRegistry();

    @TempDir
    Path spoolDirectory;

    Listener listener;

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<SmtpTestClient> clients = new ArrayList<>();

    @AfterEach
    void stopServer() throws IOException {
        for (SmtpTestClient client : clients) {
            client.close();
        }
        eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
    }

    void startServer(SmtpDialect dialect, SmtpOptions options, ListenerOptions listenerOptions) throws IOException {
        listener = Listener.bind(
                eventLoops, listenerOptions, new SmtpServer(dialect, shards, options, registry), registry);
    }

    SmtpTestClient connect() throws IOException {
        clients.add(new SmtpTestClient(listener.getLocalAddress()));
        return clients.getLast();
    }

    SmtpOptions getDefaultOptions() {
        return SmtpOptions.defaults("mx.example.com", spoolDirectory);
    }

    /** Starts a server and returns a client that has greeted it. */
    SmtpTestClient openSession(SmtpDialect dialect, SmtpOptions options) throws IOException {
        startServer(dialect, options, ListenerOptions.onLoopback("smtp", 0));
        return connect()
                .send(dialect == SmtpDialect.SMTP ? "EHLO client.example" : "LHLO client.example")
                .expect("250-");
    }

    SmtpTestClient openSession(SmtpDialect dialect) throws IOException {
        return openSession(dialect, getDefaultOptions());
    }

    /** Runs a transaction up to the 354 reply, for recipients at example.com. */
    static SmtpTestClient startData(SmtpTestClient client, String... localParts) throws IOException {
        client.send(MAIL).expect("250");
        for (String localPart : localParts) {
            client.send("RCPT TO:<" + localPart + "@example.com>").expect("250");
        }
        return client.send("DATA").expect("354");
    }

    /** The caller must close the reservations. */
    static List<MemoryBudget.Reservation> spendMemoryBudget() {
        List<MemoryBudget.Reservation> reservations = new ArrayList<>();
        for (long sizeBytes = MemoryBudget.PROCESS.getCapacityBytes(); sizeBytes > 0; ) {
            reservations.add(MemoryBudget.PROCESS.openReservation(new Object()));
            sizeBytes /= reservations.getLast().tryGrow(sizeBytes) ? 1 : 2;
        }
        return reservations;
    }
}
