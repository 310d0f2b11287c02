package org.mailrewind.bench.session;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;

/** Delivers over one persistent, pipelined SMTP or LMTP connection. After a failure it connects to the next server. */
final class SmtpSession implements DeliverySession {
    private final Supplier<InetSocketAddress> servers;
    private final boolean lmtp;
    private final CommandRunner runner;
    private @Nullable SmtpConnection connection;

    SmtpSession(Supplier<InetSocketAddress> servers, boolean lmtp, CommandRunner runner) {
        this.servers = servers;
        this.lmtp = lmtp;
        this.runner = runner;
    }

    @Override
    public long deliver(Email email) throws IOException {
        return runner.run(CommandType.DELIVERY, () -> {
            try {
                connect().deliver(email);
                return 0L;
            } catch (IOException e) {
                close();
                throw e;
            }
        });
    }

    private SmtpConnection connect() throws IOException {
        if (connection == null) {
            connection = new SmtpConnection(servers.get(), lmtp);
        }
        return connection;
    }

    @Override
    public void close() throws IOException {
        SmtpConnection closing = connection;
        connection = null;
        if (closing != null) {
            closing.close();
        }
    }
}
