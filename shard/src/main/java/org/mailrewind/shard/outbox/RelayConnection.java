package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.mailrewind.rpc.NodeAddress;

/** A client's SMTP connection (RFC 5321). One thread uses it, and must close it after an exception. */
final class RelayConnection implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration PENDING_REPLY_TIMEOUT = Duration.ofSeconds(5);

    // RFC 5321 4.5.3.2. A shorter wait for the answer to the final dot would send the mail twice.
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration DATA_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration BLOCK_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(10);

    /** Postfix delays its replies from a connection's 10th error, and Exim only queues the mail after its 10th. */
    private static final int MAX_TRANSACTION_COUNT = 9;

    private static final int MAX_REPLY_BYTES = 64 * 1024;
    private static final Pattern REPLY_LINE = Pattern.compile("[2-5]\\d\\d([ -].*)?", Pattern.DOTALL);
    private static final int COMPLETION_CLASS = 2;
    private static final int INTERMEDIATE_CLASS = 3;
    private static final SSLSocketFactory TLS = createTlsFactory();

    /** The relay has answered 4xx or 5xx, or lacks what the mail needs. It certainly has not accepted the mail. */
    static final class RefusalException extends IOException {
        private static final long serialVersionUID = 1;

        final boolean isPermanent;

        RefusalException(String message, boolean isPermanent) {
            super(message);
            this.isPermanent = isPermanent;
        }
    }

    /**
     * The parameters of a transaction.
     *
     * @param needsUtf8 whether the addresses or the header need RFC 6531
     * @param isReply whether the mail is an automatic reply, which must cause no notification (RFC 5230 5.1)
     */
    record Transaction(String sender, String recipient, long sizeBytes, boolean needsUtf8, boolean isReply) {}

    private final Socket socket = new Socket();
    private final Map<String, String> parametersByExtension = new HashMap<>();
    private InputStream input = InputStream.nullInputStream();
    private OutputStream output = OutputStream.nullOutputStream();
    private int transactionCount;
    private boolean needsReset;

    /** False from the relay's 354 or 421 until the next answer to a final dot. */
    private boolean acceptsCommands = true;

    /**
     * Connects and greets the relay.
     *
     * @param usesTls whether to use STARTTLS if the relay offers it
     * @throws SSLHandshakeException if the negotiation of TLS fails
     */
    RelayConnection(NodeAddress address, boolean usesTls) throws IOException {
        try {
            socket.connect(new InetSocketAddress(address.host(), address.port()), (int) CONNECT_TIMEOUT.toMillis());
            socket.setTcpNoDelay(true);
            openStreams(socket);
            readReply(COMPLETION_CLASS, COMMAND_TIMEOUT);
            sendGreeting();
            if (usesTls && hasExtension("STARTTLS")) {
                startTls(address);
                sendGreeting();
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Opportunistic TLS (RFC 7435) checks no certificate, because the alternative to a self-signed one is clear text. */
    private static SSLSocketFactory createTlsFactory() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no TLS", e);
        }
    }

    private void openStreams(Socket source) throws IOException {
        input = new BufferedInputStream(source.getInputStream());
        output = source.getOutputStream();
    }

    private void sendGreeting() throws IOException {
        InetAddress local = socket.getLocalAddress();
        // An address literal has no IPv6 zone.
        String name = (local instanceof Inet6Address ? "[IPv6:" : "[")
                + local.getHostAddress().replaceFirst("%.*", "") + "]";
        parametersByExtension.clear();
        try {
            sendCommand("EHLO " + name).stream()
                    .skip(1)
                    .map(line -> (line.substring(Math.min(4, line.length())) + " ").split(" ", 2))
                    .forEach(words -> parametersByExtension.put(words[0].toUpperCase(Locale.ROOT), words[1].strip()));
        } catch (RefusalException e) {
            if (!e.isPermanent) {
                throw e;
            }
            sendCommand("HELO " + name);
        }
    }

    /** New streams drop any clear text that followed the relay's 220. */
    private void startTls(NodeAddress address) throws SSLHandshakeException {
        CompletableFuture<Boolean> timer = startTimer(HANDSHAKE_TIMEOUT);
        try {
            sendCommand("STARTTLS");
            SSLSocket encrypted = (SSLSocket) TLS.createSocket(socket, address.host(), address.port(), true);
            encrypted.startHandshake();
            openStreams(encrypted);
        } catch (IOException e) {
            throw new SSLHandshakeException(e.toString(), e);
        } finally {
            timer.complete(true);
        }
    }

    /** @param keyword in upper case */
    boolean hasExtension(String keyword) {
        return parametersByExtension.containsKey(keyword);
    }

    /** Returns whether another transaction may follow. */
    boolean isReusable() {
        return acceptsCommands && transactionCount < MAX_TRANSACTION_COUNT;
    }

    /** Sends the envelope and DATA. */
    void beginTransaction(Transaction transaction) throws IOException {
        String parameters = formatMailParameters(transaction);
        if (needsReset) {
            resetTransaction();
        }
        transactionCount++;
        needsReset = true;
        sendCommand("MAIL FROM:<" + transaction.sender() + ">" + parameters);
        sendCommand("RCPT TO:<" + transaction.recipient() + ">"
                + (transaction.isReply() && hasExtension("DSN") ? " NOTIFY=NEVER" : ""));
        writeBytes("DATA\r\n".getBytes(US_ASCII));
        readReply(INTERMEDIATE_CLASS, DATA_TIMEOUT);
        acceptsCommands = false;
    }

    private String formatMailParameters(Transaction transaction) throws RefusalException {
        String sizeLimit = parametersByExtension.getOrDefault("SIZE", "");
        if (sizeLimit.matches("[1-9]\\d{0,17}") && transaction.sizeBytes() > Long.parseLong(sizeLimit)) {
            throw new RefusalException(
                    "its " + transaction.sizeBytes() + " bytes exceed the relay's SIZE of " + sizeLimit, true);
        }
        if (transaction.needsUtf8() && !hasExtension("SMTPUTF8")) {
            throw new RefusalException("it needs SMTPUTF8, which the relay does not offer", true);
        }
        if ((transaction.sender() + transaction.recipient()).chars().anyMatch(Character::isISOControl)) {
            throw new RefusalException("an address contains a control character", true);
        }
        return (hasExtension("SIZE") ? " SIZE=" + transaction.sizeBytes() : "")
                + (hasExtension("8BITMIME") ? " BODY=8BITMIME" : "")
                + (transaction.needsUtf8() ? " SMTPUTF8" : "");
    }

    /** A refusal of RSET says nothing about the next mail. */
    private void resetTransaction() throws IOException {
        try {
            sendCommand("RSET");
        } catch (RefusalException e) {
            throw new ProtocolException("RSET has failed: " + e.getMessage());
        }
    }

    /** Sends a part of the {@linkplain DataEncoder encoded} email. A relay may refuse it before the final dot. */
    void writeData(byte[] encoded) throws IOException {
        try {
            writeBytes(encoded);
        } catch (IOException e) {
            readEarlyReply();
        }
        if (input.available() > 0) {
            readEarlyReply();
        }
    }

    private void readEarlyReply() throws IOException {
        throw new ProtocolException(
                "the relay answered before the end of the data: " + readReply(COMPLETION_CLASS, PENDING_REPLY_TIMEOUT));
    }

    /** Sends the final dot, and returns if the relay accepts the mail. After any exception but a refusal, it may have the mail. */
    void endTransaction() throws IOException {
        writeBytes(".\r\n".getBytes(US_ASCII));
        // The answer can be a refusal that crossed the last data, after which the relay closes the connection.
        readReply(COMPLETION_CLASS, ANSWER_TIMEOUT);
        acceptsCommands = true;
        needsReset = false;
    }

    /** Closes the connection, with QUIT if the relay is reading commands. */
    void quit() {
        try {
            if (acceptsCommands) {
                writeBytes("QUIT\r\n".getBytes(US_ASCII));
                readReply(COMPLETION_CLASS, PENDING_REPLY_TIMEOUT);
            }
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

    private List<String> sendCommand(String command) throws IOException {
        writeBytes((command + "\r\n").getBytes(UTF_8));
        return readReply(COMPLETION_CLASS, COMMAND_TIMEOUT);
    }

    private void writeBytes(byte[] bytes) throws IOException {
        CompletableFuture<Boolean> timer = startTimer(BLOCK_TIMEOUT);
        try {
            output.write(bytes);
        } finally {
            timer.complete(true);
        }
    }

    /** Returns the lines of a reply whose first digit is {@code expectedClass}, and throws for any other. */
    private List<String> readReply(int expectedClass, Duration timeout) throws IOException {
        CompletableFuture<Boolean> timer = startTimer(timeout);
        List<String> lines;
        try {
            lines = readLines();
        } finally {
            timer.complete(true);
        }
        int code = Integer.parseInt(lines.getLast(), 0, 3, 10);
        if (code / 100 == expectedClass) {
            return lines;
        }
        String message = "the relay answered " + String.join(" ", lines);
        acceptsCommands &= code != 421;
        // 530 asks for TLS or a login, which says nothing about the mail.
        throw code >= 400 ? new RefusalException(message, code >= 500 && code != 530) : new ProtocolException(message);
    }

    private List<String> readLines() throws IOException {
        List<String> lines = new ArrayList<>();
        StringBuilder line = new StringBuilder();
        for (int sizeBytes = 0; sizeBytes < MAX_REPLY_BYTES; sizeBytes++) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException("the relay has closed the connection");
            }
            line.append(next < ' ' ? ' ' : (char) next);
            if (next == '\n') {
                String text = line.toString().stripTrailing();
                if (!REPLY_LINE.matcher(text).matches()) {
                    throw new ProtocolException("the relay sent no SMTP reply: " + text);
                }
                lines.add(text);
                if (!text.startsWith("-", 3)) {
                    return lines;
                }
                line.setLength(0);
            }
        }
        throw new ProtocolException("the relay's reply exceeds " + MAX_REPLY_BYTES + " bytes");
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
}
