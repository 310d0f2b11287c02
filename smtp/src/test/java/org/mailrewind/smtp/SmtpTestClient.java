package org.mailrewind.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;

/** Plays a transcript over a socket. */
final class SmtpTestClient implements AutoCloseable {
    private static final int READ_TIMEOUT_MS = 60_000;

    private Socket socket;
    private BufferedReader reader;

    SmtpTestClient(InetSocketAddress address) throws IOException {
        useSocket(new Socket(address.getAddress(), address.getPort()));
        expect("220 mx.example.com");
    }

    private void useSocket(Socket next) throws IOException {
        socket = next;
        socket.setSoTimeout(READ_TIMEOUT_MS);
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    void startTls(SSLContext context) throws IOException {
        useSocket(context.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true));
    }

    /** Sends the lines in one write, each followed by CRLF. */
    SmtpTestClient send(String... lines) throws IOException {
        socket.getOutputStream().write((String.join("\r\n", lines) + "\r\n").getBytes(UTF_8));
        return this;
    }

    SmtpTestClient closeOutput() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    /** Reads one reply for each prefix. */
    SmtpTestClient expect(String... prefixes) throws IOException {
        for (String prefix : prefixes) {
            assertThat(readReply()).startsWith(prefix);
        }
        return this;
    }

    void expectClose() throws IOException {
        assertThat(reader.readLine()).isNull();
    }

    String readReply() throws IOException {
        String line = reader.readLine();
        assertThat(line).as("reply line").isNotNull();
        return line.charAt(3) == '-' ? line + "\n" + readReply() : line;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
