package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;

/** An SMTP server on the loopback address that records the mail that it accepts. */
public final class TestRelay implements AutoCloseable {
    /** {@code data} is as it was transmitted, with doubled dots. */
    public record Mail(String sender, String recipient, String data) {}

    public final List<Mail> acceptedMail = new CopyOnWriteArrayList<>();
    public final Semaphore connectionPermits = new Semaphore(1000);
    public volatile String greeting = "220 ready";
    public volatile List<String> extensions = List.of("8BITMIME");
    public volatile String recipientReply = "250 ok";
    public volatile String dataReply = "354 continue";

    /** If not empty, the relay sends it right after {@link #dataReply} and closes the connection. */
    public volatile String earlyReply = "";

    /** Offers STARTTLS unless it is null. */
    public volatile @Nullable SSLSocketFactory tls;

    /** Each has the prefix {@code TLS} if it was encrypted. */
    public final List<String> commands = new CopyOnWriteArrayList<>();

    /** Gives the answer to the final dot. An empty one accepts the mail and closes the connection. */
    public volatile Supplier<String> finalReply = () -> "250 queued";

    private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());

    public TestRelay() throws IOException {
        acceptConnection();
    }

    public NodeAddress getAddress() {
        return NodeAddress.parse("127.0.0.1:" + server.getLocalPort());
    }

    private void acceptConnection() {
        Thread.startVirtualThread(() -> {
            try (Socket socket = server.accept()) {
                acceptConnection();
                if (!connectionPermits.tryAcquire()) {
                    socket.getOutputStream().write("421 too many connections\r\n".getBytes(UTF_8));
                    return;
                }
                try {
                    serveSession(socket, greeting + "\r\n");
                } finally {
                    connectionPermits.release();
                }
            } catch (IOException _) {
                // The client or the test has closed its socket.
            }
        });
    }

    private void serveSession(Socket socket, String firstReply) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        OutputStream output = socket.getOutputStream();
        output.write(firstReply.getBytes(UTF_8));
        SSLSocketFactory factory = socket instanceof SSLSocket ? null : tls;
        String sender = "";
        String recipient = "";
        while (true) {
            String command = readLine(input);
            commands.add(socket instanceof SSLSocket ? "TLS " + command : command);
            String reply = "250 ok";
            if (command.startsWith("EHLO")) {
                reply = "250-relay\r\n" + (factory == null ? "" : "250-STARTTLS\r\n")
                        + extensions.stream()
                                .map(line -> "250-" + line + "\r\n")
                                .collect(Collectors.joining())
                        + "250 HELP";
            } else if (command.equals("STARTTLS") && factory != null) {
                output.write("220 go ahead\r\n".getBytes(UTF_8));
                serveSession(factory.createSocket(socket, null, true), "");
            } else if (command.equals("DATA") && !(dataReply.startsWith("354") && earlyReply.isEmpty())) {
                output.write((dataReply + "\r\n").getBytes(UTF_8));
                if (earlyReply.isEmpty()) {
                    continue;
                }
                output.write((earlyReply + "\r\n").getBytes(UTF_8));
                return;
            } else if (command.startsWith("MAIL")) {
                sender = command.replaceAll(".*<|>.*", "");
            } else if (command.startsWith("RCPT")) {
                recipient = command.replaceAll(".*<|>.*", "");
                reply = recipientReply;
            } else if (command.equals("DATA")) {
                output.write("354 continue\r\n".getBytes(UTF_8));
                StringBuilder data = new StringBuilder();
                for (String line = readLine(input); !line.equals("."); line = readLine(input)) {
                    data.append(line).append("\r\n");
                }
                reply = finalReply.get();
                if (reply.isEmpty() || reply.startsWith("2")) {
                    acceptedMail.add(new Mail(sender, recipient, data.toString()));
                }
            }
            if (reply.isEmpty()) {
                return;
            }
            output.write((reply + "\r\n").getBytes(UTF_8));
        }
    }

    private static String readLine(BufferedReader input) throws IOException {
        return Optional.ofNullable(input.readLine()).orElseThrow(EOFException::new);
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
