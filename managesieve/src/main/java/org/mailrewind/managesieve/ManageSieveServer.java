package org.mailrewind.managesieve;

import java.time.Duration;
import org.mailrewind.login.Authenticator;
import org.mailrewind.security.BlockingConnection;
import org.mailrewind.security.Connection;
import org.mailrewind.security.Protocol;

/**
 * Serves ManageSieve. It holds no durable state.
 *
 * @param hasRelay whether scripts may send mail
 * @param loginTimeout the time from the connection's start until it must have logged in
 */
public record ManageSieveServer(Authenticator authenticator, boolean hasRelay, Duration loginTimeout)
        implements Protocol {
    @Override
    public void initializeConnection(Connection connection) {
        BlockingConnection.start(connection, blocking -> new Session(this, blocking).serveCommands());
    }

    @Override
    public String getConnectionLimitReply() {
        return Responses.formatStatus("BYE", "TRYLATER", "Too many connections");
    }
}
