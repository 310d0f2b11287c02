package org.mailrewind.imap;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.imap.command.CommandDispatcher;
import org.mailrewind.imap.session.MailboxShares;
import org.mailrewind.imap.session.Session;
import org.mailrewind.imap.session.StructureCache;
import org.mailrewind.security.Connection;
import org.mailrewind.security.LoginVerifier;
import org.mailrewind.security.Protocol;

/** Serves IMAP4rev1 and IMAP4rev2 on the connections of any number of listeners. It holds no resources. */
public final class ImapServer implements Protocol {
    private static final Duration SECTION_EXPIRY_INTERVAL = Duration.ofSeconds(30);

    private final ImapOptions options;
    private final Session.Services services;
    private final CommandDispatcher dispatcher;

    public ImapServer(MailboxClient client, LoginVerifier loginVerifier, ImapOptions options, MeterRegistry registry) {
        this(client, loginVerifier, options, registry, SECTION_EXPIRY_INTERVAL);
    }

    ImapServer(
            MailboxClient client,
            LoginVerifier loginVerifier,
            ImapOptions options,
            MeterRegistry registry,
            Duration sectionExpiryInterval) {
        this.options = options;
        this.services = new Session.Services(
                client,
                loginVerifier,
                new MailboxShares(options.maxSessionsPerMailbox()),
                new StructureCache(),
                options.spoolDirectory(),
                options.maxAppendBytes(),
                sectionExpiryInterval);
        this.dispatcher = new CommandDispatcher(registry);
    }

    @Override
    public void initializeConnection(Connection connection) {
        connection.getChannel().pipeline().addLast(new ImapConnection(connection, options, services, dispatcher));
    }

    @Override
    public String getConnectionLimitReply() {
        return "* BYE [UNAVAILABLE] Too many connections; try again later\r\n";
    }
}
