package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.mailrewind.bench.incident.Email;

/** A pipelined SMTP or LMTP connection that delivers one email at a time, without retries. */
public final class SmtpConnection implements Closeable {
    private static final byte[] END_OF_DATA = ".\r\n".getBytes(US_ASCII);

    private final LineSocket socket;

    SmtpConnection(InetSocketAddress server, boolean lmtp) throws IOException {
        socket = new LineSocket(server, null);
        try {
            expectReplies("220");
            socket.write((lmtp ? "LHLO" : "EHLO") + " load.bench.example\r\n");
            expectReplies("250");
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** The connection stays usable after a {@link TemporaryRefusalException}. */
    public void deliver(Email email) throws IOException {
        socket.write("MAIL FROM:<" + email.sender() + ">\r\nRCPT TO:<" + email.recipient() + ">\r\nDATA\r\n");
        try {
            expectReplies("250", "250", "354");
        } catch (TemporaryRefusalException e) {
            socket.write("RSET\r\n");
            expectReplies("250");
            throw e;
        }
        socket.write(ByteBuffer.allocate(email.content().remaining() + END_OF_DATA.length)
                .put(email.content().duplicate())
                .put(END_OF_DATA)
                .array());
        expectReplies("250");
    }

    /** Reads one reply per code, and judges the first that differs. */
    private void expectReplies(String... codes) throws IOException {
        String refusal = null;
        for (String code : codes) {
            String line = socket.readLine();
            while (line.startsWith("-", 3)) {
                line = socket.readLine();
            }
            if (refusal == null && line.startsWith("4")) {
                refusal = line;
            } else if (refusal == null && !line.startsWith(code)) {
                throw new ProtocolException(
                        "Expected the reply " + code + " from the mail server, received `" + line + "`");
            }
        }
        if (refusal != null) {
            throw new TemporaryRefusalException(refusal);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
