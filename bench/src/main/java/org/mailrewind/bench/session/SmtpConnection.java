package org.mailrewind.bench.session;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.mailrewind.bench.incident.Email;

/** A pipelined SMTP or LMTP connection that delivers one email at a time, without retries. */
public final class SmtpConnection implements Closeable {
    private final LineSocket socket;
    private final boolean lmtp;

    /** Connects, and runs STARTTLS unless {@code tls} is null. */
    SmtpConnection(InetSocketAddress server, boolean lmtp, @Nullable SSLSocketFactory tls) throws IOException {
        this.lmtp = lmtp;
        socket = new LineSocket(server, null);
        try {
            expectReplies(List.of("220"));
            sendHello();
            if (tls != null) {
                socket.write("STARTTLS\r\n");
                expectReplies(List.of("220"));
                socket.startTls(tls);
                sendHello();
            }
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    private void sendHello() throws IOException {
        socket.write((lmtp ? "LHLO" : "EHLO") + " load.bench.example\r\n");
        expectReplies(List.of("250"));
    }

    /** If the email has one recipient, the connection stays usable after a {@link TemporaryRefusalException}. */
    public void deliver(Email email) throws IOException {
        int recipientCount = email.recipients().size();
        StringBuilder commands = new StringBuilder("MAIL FROM:<" + email.sender() + ">\r\n");
        email.recipients().forEach(recipient -> commands.append("RCPT TO:<" + recipient + ">\r\n"));
        socket.write(commands + "DATA\r\n");
        List<String> codes = new ArrayList<>(Collections.nCopies(1 + recipientCount, "250"));
        codes.add("354");
        try {
            expectReplies(codes);
        } catch (TemporaryRefusalException e) {
            // The server may have accepted another recipient, and would then read RSET as content.
            if (recipientCount == 1) {
                socket.write("RSET\r\n");
                expectReplies(List.of("250"));
            }
            throw e;
        }
        socket.write(email.content(), ".\r\n");
        expectReplies(Collections.nCopies(lmtp ? recipientCount : 1, "250"));
    }

    /** Reads one reply per code, and judges the first that differs. */
    private void expectReplies(List<String> codes) throws IOException {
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
