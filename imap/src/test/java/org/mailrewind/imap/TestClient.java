package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;

/** A raw IMAP connection. Every command has the tag {@code t}, and the lines of a literal are ordinary lines. */
final class TestClient implements AutoCloseable {
    private static final int READ_TIMEOUT_MS = 60_000;

    private Socket socket;
    private InputStream input;
    private final String greeting;

    TestClient(InetSocketAddress server) throws IOException {
        socket = new Socket(server.getAddress(), server.getPort());
        socket.setSoTimeout(READ_TIMEOUT_MS);
        socket.setTcpNoDelay(true);
        input = new BufferedInputStream(socket.getInputStream());
        greeting = readLine();
    }

    String getGreeting() {
        return greeting;
    }

    void sendLine(String line) throws IOException {
        send((line + "\r\n").getBytes(UTF_8));
    }

    void send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    String readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int b = input.read(); b != '\n'; b = input.read()) {
            if (b < 0) {
                throw new EOFException("the server closed the connection after '" + line.toString(UTF_8) + "'");
            }
            line.write(b);
        }
        return line.toString(UTF_8).replaceFirst("\r$", "");
    }

    /** Returns everything up to the end of the stream. */
    String readRemaining() throws IOException {
        return new String(input.readAllBytes(), UTF_8);
    }

    /** Returns the responses up to and including the tagged one. */
    List<String> readResponses() throws IOException {
        List<String> lines = new ArrayList<>();
        do {
            lines.add(readLine());
        } while (!lines.getLast().startsWith("t "));
        return lines;
    }

    List<String> exchange(String command) throws IOException {
        sendLine("t " + command);
        return readResponses();
    }

    /** Like {@link #exchange}, and requires a tagged OK. */
    List<String> run(String command) throws IOException {
        List<String> lines = exchange(command);
        assertThat(lines.getLast()).as(command).startsWith("t OK");
        return lines;
    }

    void append(String folder, byte[] email) throws IOException {
        sendLine("t APPEND " + folder + " {" + email.length + "+}");
        send(email);
        sendLine("");
        assertThat(readResponses().getLast()).startsWith("t OK");
    }

    void appendMessages(String folder, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            append(folder, ("Subject: message " + i + "\r\n\r\nBody\r\n").getBytes(UTF_8));
        }
    }

    /** Runs a FETCH whose first response has a literal, and returns the literal. */
    byte[] fetchLiteral(String command) throws IOException {
        sendLine("t " + command);
        String line = readLine();
        byte[] literal =
                input.readNBytes(Integer.parseInt(line.substring(line.lastIndexOf('{') + 1, line.length() - 1)));
        assertThat(readResponses().getLast()).startsWith("t OK");
        return literal;
    }

    void startTls(SSLContext context) throws IOException {
        socket = context.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true);
        input = new BufferedInputStream(socket.getInputStream());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
