package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.mailrewind.rpc.NodeAddress;

/** A client's SMTP connection (RFC 5321). One thread uses it, and must close it after an exception. */
final class RelayConnection implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(40);

    /** RFC 5321 4.5.3.2.6. A shorter wait would send the mail twice. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(10);

    private static final int MAX_REPLY_BYTES = 64 * 1024;
    private static final Pattern LAST_REPLY_LINE = Pattern.compile("(?s)\\d{3}([^-].*)?");
    private static final byte[] CRLF = {'\r', '\n'};

    /** @param text all lines, with their codes */
    record Reply(int code, String text) {
        boolean isPositive() {
            return code < 400;
        }

        /** 530 asks for TLS or a login, which says nothing about the mail. */
        boolean isPermanentFailure() {
            return code >= 500 && code != 530;
        }
    }

    private final Socket socket = new Socket();
    private final InputStream input;
    private final OutputStream output;
    private final String extensions;
    private byte previousByte;

    /** Connects and greets the relay. */
    RelayConnection(NodeAddress address) throws IOException {
        try {
            socket.connect(new InetSocketAddress(address.host(), address.port()), (int) CONNECT_TIMEOUT.toMillis());
            socket.setTcpNoDelay(true);
            input = new BufferedInputStream(socket.getInputStream());
            output = socket.getOutputStream();
            requirePositive(readReply(COMMAND_TIMEOUT));
            InetAddress local = socket.getLocalAddress();
            String name = (local instanceof Inet6Address ? "[IPv6:" : "[") + local.getHostAddress() + "]";
            Reply greeting = sendCommand("EHLO " + name);
            extensions = requirePositive(greeting.isPermanentFailure() ? sendCommand("HELO " + name) : greeting)
                    .text()
                    .toUpperCase(Locale.ROOT);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Sends the envelope and DATA. After a negative reply, the caller must {@link #resetTransaction}. */
    Reply beginTransaction(String sender, String recipient) throws IOException {
        String parameters = extensions.contains("8BITMIME") ? " BODY=8BITMIME" : "";
        if (extensions.contains("SMTPUTF8") && !US_ASCII.newEncoder().canEncode(sender + recipient)) {
            parameters += " SMTPUTF8";
        }
        Reply reply = sendCommand("MAIL FROM:<" + sender + ">" + parameters);
        if (reply.isPositive()) {
            reply = sendCommand("RCPT TO:<" + recipient + ">");
        }
        previousByte = '\n';
        return reply.isPositive() ? sendCommand("DATA") : reply;
    }

    void resetTransaction() throws IOException {
        requirePositive(sendCommand("RSET"));
    }

    /** Sends a part of the email. Each bare CR or LF becomes CRLF, so that no relay can find an early end of the data. */
    void writeData(byte[] data) throws IOException {
        ByteBuffer encoded = ByteBuffer.allocate(2 * data.length);
        for (byte next : data) {
            if (next == '\r' || (next == '\n' && previousByte != '\r')) {
                encoded.put(CRLF);
            } else if (next != '\n') {
                (next == '.' && isAtLineStart() ? encoded.put(next) : encoded).put(next);
            }
            previousByte = next;
        }
        writeBytes(Arrays.copyOf(encoded.array(), encoded.position()));
    }

    /** Sends the final dot. From then on, the relay may have the mail. */
    Reply endTransaction() throws IOException {
        writeBytes((isAtLineStart() ? ".\r\n" : "\r\n.\r\n").getBytes(US_ASCII));
        return readReply(ANSWER_TIMEOUT);
    }

    /** Ends a connection that has no open transaction. */
    void quit() {
        try {
            writeBytes("QUIT\r\n".getBytes(US_ASCII));
        } catch (IOException _) {
            // The relay has closed the connection already.
        }
        close();
    }

    /** Any thread may call this. */
    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isAtLineStart() {
        return previousByte == '\r' || previousByte == '\n';
    }

    private Reply sendCommand(String command) throws IOException {
        if (command.chars().anyMatch(character -> character == '\r' || character == '\n')) {
            return new Reply(501, "501 The address contains a line break");
        }
        writeBytes((command + "\r\n").getBytes(UTF_8));
        return readReply(COMMAND_TIMEOUT);
    }

    private void writeBytes(byte[] bytes) throws IOException {
        CompletableFuture<Boolean> timer = startTimer(COMMAND_TIMEOUT);
        output.write(bytes);
        timer.complete(true);
    }

    private Reply readReply(Duration timeout) throws IOException {
        CompletableFuture<Boolean> timer = startTimer(timeout);
        StringBuilder text = new StringBuilder();
        for (int lineStart = 0; text.length() < MAX_REPLY_BYTES; ) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException("the relay has closed the connection");
            }
            if (next == '\n'
                    && LAST_REPLY_LINE.matcher(text.substring(lineStart)).matches()) {
                timer.complete(true);
                return new Reply(
                        Integer.parseInt(text, lineStart, lineStart + 3, 10),
                        text.toString().strip());
            }
            text.append(next < ' ' ? ' ' : (char) next);
            lineStart = next == '\n' ? text.length() : lineStart;
        }
        throw new IOException("the relay's reply exceeds " + MAX_REPLY_BYTES + " bytes");
    }

    /** Closes the socket after {@code timeout}, unless the result is completed first. */
    private CompletableFuture<Boolean> startTimer(Duration timeout) {
        CompletableFuture<Boolean> timer =
                new CompletableFuture<Boolean>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        timer.exceptionally(_ -> {
            close();
            return false;
        });
        return timer;
    }

    private static Reply requirePositive(Reply reply) throws IOException {
        if (!reply.isPositive()) {
            throw new IOException("the relay answered " + reply.text());
        }
        return reply;
    }
}
