package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Email;
import org.mailrewind.bench.report.LatencyRecorder.CommandType;

/** Delivers over one persistent, pipelined SMTP or LMTP connection. After a failure it connects to the next server. */
final class SmtpSession implements DeliverySession {
    private static final byte[] END_OF_DATA = ".\r\n".getBytes(US_ASCII);

    private final Supplier<InetSocketAddress> servers;
    private final boolean lmtp;
    private final CommandRunner runner;
    private @Nullable LineSocket socket;

    SmtpSession(Supplier<InetSocketAddress> servers, boolean lmtp, CommandRunner runner) {
        this.servers = servers;
        this.lmtp = lmtp;
        this.runner = runner;
    }

    @Override
    public long deliver(Email email) throws IOException {
        return runner.run(CommandType.DELIVERY, () -> {
            try {
                send(connect(), email);
                return 0L;
            } catch (IOException e) {
                close();
                throw e;
            }
        });
    }

    private LineSocket connect() throws IOException {
        if (socket != null) {
            return socket;
        }
        LineSocket connected = new LineSocket(servers.get(), null);
        socket = connected;
        expectReply(connected, "220");
        connected.write((lmtp ? "LHLO" : "EHLO") + " load.bench.example\r\n");
        expectReply(connected, "250");
        return connected;
    }

    private static void send(LineSocket socket, Email email) throws IOException {
        socket.write("MAIL FROM:<" + email.sender() + ">\r\nRCPT TO:<" + email.recipient() + ">\r\nDATA\r\n");
        expectReply(socket, "250");
        expectReply(socket, "250");
        expectReply(socket, "354");
        socket.write(ByteBuffer.allocate(email.content().remaining() + END_OF_DATA.length)
                .put(email.content().duplicate())
                .put(END_OF_DATA)
                .array());
        expectReply(socket, "250");
    }

    private static void expectReply(LineSocket socket, String code) throws IOException {
        String line = socket.readLine();
        while (line.startsWith("-", 3)) {
            line = socket.readLine();
        }
        if (line.startsWith("4")) {
            throw new TemporaryRefusalException(line);
        } else if (!line.startsWith(code)) {
            throw new ProtocolException(
                    "Expected the reply " + code + " from the mail server, received `" + line + "`");
        }
    }

    @Override
    public void close() throws IOException {
        LineSocket closing = socket;
        socket = null;
        if (closing != null) {
            closing.close();
        }
    }
}
