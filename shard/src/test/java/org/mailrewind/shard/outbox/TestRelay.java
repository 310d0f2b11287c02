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
import java.util.function.Supplier;
import org.mailrewind.rpc.NodeAddress;

/** An SMTP server on the loopback address that records the mail that it accepts. */
public final class TestRelay implements AutoCloseable {
    /** {@code data} is as it was transmitted, with doubled dots. */
    public record Mail(String sender, String recipient, String data) {}

    public final List<Mail> acceptedMail = new CopyOnWriteArrayList<>();
    public volatile String greeting = "220 ready";
    public volatile String recipientReply = "250 ok";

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
                serveSession(
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)),
                        socket.getOutputStream());
            } catch (IOException _) {
                // The client or the test has closed its socket.
            }
        });
    }

    private void serveSession(BufferedReader input, OutputStream output) throws IOException {
        String sender = "";
        String recipient = "";
        for (String reply = greeting; !reply.isEmpty(); ) {
            output.write((reply + "\r\n").getBytes(UTF_8));
            String command = readLine(input);
            reply = "250 ok";
            if (command.startsWith("MAIL")) {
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
