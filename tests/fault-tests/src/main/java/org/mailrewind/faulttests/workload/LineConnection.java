package org.mailrewind.faulttests.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** A blocking text connection in which one character is one byte. */
final class LineConnection implements Closeable {
    /** Longer than most faults last, so that a frozen front-end's late replies are recorded too. */
    private static final int TIMEOUT_MILLIS = 10_000;

    private static final int KEEP_ALIVE_SECONDS = 5;

    private final Socket socket = new Socket();
    private final InputStream input;

    LineConnection(String host, int port, @Nullable String sourceHost) throws IOException {
        try {
            if (sourceHost != null) {
                socket.bind(new InetSocketAddress(sourceHost, 0));
            }
            socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            // A client in IDLE sends nothing else that would reveal a front-end's power loss.
            socket.setKeepAlive(true);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
            socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEP_ALIVE_SECONDS);
            input = new BufferedInputStream(socket.getInputStream());
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    void writeLine(String text) throws IOException {
        socket.getOutputStream().write((text + "\r\n").getBytes(ISO_8859_1));
    }

    /** Returns whether a byte or the end of the stream arrives within {@code timeout}. It consumes nothing. */
    boolean awaitInput(Duration timeout) throws IOException {
        socket.setSoTimeout((int) timeout.toMillis());
        try {
            input.mark(1);
            if (input.read() >= 0) {
                input.reset();
            }
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        } finally {
            socket.setSoTimeout(TIMEOUT_MILLIS);
        }
    }

    String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the server closed the connection");
            }
            line.append((char) next);
        }
        return line.toString().stripTrailing();
    }

    String readBytes(int count) throws IOException {
        byte[] bytes = input.readNBytes(count);
        if (bytes.length < count) {
            throw new EOFException("the server closed the connection inside a literal");
        }
        return new String(bytes, ISO_8859_1);
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
