package org.mailrewind.smtp;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.ReceivePacer;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;

/** Accepts mail for existing mailboxes over SMTP or LMTP. It never relays, and holds no durable state. */
public final class SmtpServer implements Protocol {
    private final ServerContext server;

    public SmtpServer(SmtpDialect dialect, MailboxClient client, SmtpOptions options, MeterRegistry registry) {
        server = new ServerContext(dialect, client, options, new ReceivePacer(), new SmtpMetrics(dialect, registry));
    }

    @Override
    public void initializeConnection(Connection connection) {
        long idleTimeoutMs = server.options().idleTimeout().toMillis();
        connection
                .getChannel()
                .pipeline()
                .addLast(new IdleStateHandler(0, 0, idleTimeoutMs, TimeUnit.MILLISECONDS))
                .addLast(new SmtpHandler(server, connection));
    }

    @Override
    public String getConnectionLimitReply() {
        return Reply.TOO_MANY_CONNECTIONS.format();
    }
}
