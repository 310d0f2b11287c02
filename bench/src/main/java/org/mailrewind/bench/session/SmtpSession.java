package org.mailrewind.bench.session;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;

/** Delivers over one persistent, pipelined SMTP or LMTP connection. After a failure it connects to the next server. */
final class SmtpSession implements DeliverySession {
    private final ProtocolService service;
    private final CommandRunner runner;
    private @Nullable SmtpConnection connection;

    SmtpSession(ProtocolService service, CommandRunner runner) {
        this.service = service;
        this.runner = runner;
    }

    @Override
    public long[] deliver(Email email) throws IOException {
        return runner.run(CommandType.DELIVERY, () -> {
            try {
                connect().deliver(email);
                return new long[email.recipients().size()];
            } catch (IOException e) {
                close();
                throw e;
            }
        });
    }

    private SmtpConnection connect() throws IOException {
        if (connection == null) {
            connection = service.openSmtpConnection();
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
