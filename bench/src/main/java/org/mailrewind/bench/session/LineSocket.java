package org.mailrewind.bench.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A TCP connection that reads CRLF lines and counted byte strings. */
final class LineSocket implements Closeable {
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final int INITIAL_BUFFER_BYTES = 4096;
    private static final int MAX_LINE_BYTES = 1 << 20;

    private final String host;
    private Socket socket = new Socket();
    private InputStream input;
    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    private int start;
    private int end;

    /** Connects, from {@code source} unless it is null. */
    LineSocket(InetSocketAddress server, @Nullable InetAddress source) throws IOException {
        host = server.getHostString();
        try {
            if (source != null) {
                socket.bind(new InetSocketAddress(source, 0));
            }
            socket.connect(server, TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            input = socket.getInputStream();
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    void setReadTimeout(Duration timeout) throws IOException {
        socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
    }

    /** Continues over TLS, with a certificate that is valid for the server's host. The first write runs the handshake. */
    void startTls(SSLSocketFactory factory) throws IOException {
        SSLSocket tlsSocket = (SSLSocket) factory.createSocket(socket, host, socket.getPort(), true);
        SSLParameters parameters = tlsSocket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        tlsSocket.setSSLParameters(parameters);
        socket = tlsSocket;
        input = socket.getInputStream();
    }

    void write(String text) throws IOException {
        write(text.getBytes(ISO_8859_1));
    }

    /** Writes {@code content} and {@code suffix} together, without changing the buffer's position. */
    void write(ByteBuffer content, String suffix) throws IOException {
        write(ByteBuffer.allocate(content.remaining() + suffix.length())
                .put(content.duplicate())
                .put(suffix.getBytes(ISO_8859_1))
                .array());
    }

    private void write(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Returns the next line without its CRLF. */
    String readLine() throws IOException {
        for (int length = 0; ; length++) {
            if (start + length == end) {
                fillBuffer();
            }
            if (buffer[start + length] == '\n') {
                String line = new String(buffer, start, Math.max(0, length - 1), ISO_8859_1);
                start += length + 1;
                return line;
            }
        }
    }

    byte[] readBytes(int count) throws IOException {
        byte[] bytes = new byte[count];
        int bufferedCount = Math.min(count, end - start);
        System.arraycopy(buffer, start, bytes, 0, bufferedCount);
        start += bufferedCount;
        if (input.readNBytes(bytes, bufferedCount, count - bufferedCount) < count - bufferedCount) {
            throw new EOFException("The server closed the connection inside a literal");
        }
        return bytes;
    }

    private void fillBuffer() throws IOException {
        System.arraycopy(buffer, start, buffer, 0, end - start);
        end -= start;
        start = 0;
        if (end == MAX_LINE_BYTES) {
            throw new ProtocolException("The server sent a line of more than " + MAX_LINE_BYTES + " bytes");
        }
        if (end == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * end);
        }
        int count = input.read(buffer, end, buffer.length - end);
        if (count < 0) {
            throw new EOFException("The server closed the connection");
        }
        end += count;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
