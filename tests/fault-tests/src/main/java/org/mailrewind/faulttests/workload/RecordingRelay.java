package org.mailrewind.faulttests.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.mailrewind.faulttests.check.Waits;

/**
 * The cluster's relay. A node sends its next command only after the shard has logged the last answer, so mail that arrives
 * again after such a command was repeated without a cause.
 */
public final class RecordingRelay implements AutoCloseable {
    /** Its {@code RCPT} is answered late, and one in four gets 451. */
    static final String UNRELIABLE_RECIPIENT = "hijacker@example.org";

    /** Its {@code RCPT} gets 550. */
    static final String UNKNOWN_RECIPIENT = "unknown@example.org";

    private static final int MAX_DELAY_MILLIS = 300;

    final Map<String, Long> checksumsBySubject = new ConcurrentHashMap<>();
    final Set<String> repeatedSubjects = ConcurrentHashMap.newKeySet();

    private final Set<String> confirmedSubjects = ConcurrentHashMap.newKeySet();
    private final ServerSocket server;

    public RecordingRelay(InetSocketAddress address) throws IOException {
        server = new ServerSocket(address.getPort(), 0, address.getAddress());
        acceptConnection();
    }

    private void acceptConnection() {
        Thread.startVirtualThread(() -> {
            try (Socket socket = server.accept()) {
                acceptConnection();
                serveSession(
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)),
                        socket.getOutputStream());
            } catch (IOException _) {
                // A node has ended its session or has failed, or the round is over.
            }
        });
    }

    private void serveSession(BufferedReader input, OutputStream output) throws IOException {
        output.write("220 ready\r\n".getBytes(ISO_8859_1));
        String lastSubject = "";
        while (true) {
            String command = readLine(input);
            confirmedSubjects.add(lastSubject);
            if (command.contains(UNKNOWN_RECIPIENT)) {
                output.write("550 no such user\r\n".getBytes(ISO_8859_1));
                continue;
            }
            if (command.contains(UNRELIABLE_RECIPIENT)) {
                Waits.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_DELAY_MILLIS)));
                if (ThreadLocalRandom.current().nextInt(4) == 0) {
                    output.write("451 try again later\r\n".getBytes(ISO_8859_1));
                    continue;
                }
            }
            if (command.equals("DATA")) {
                output.write("354 continue\r\n".getBytes(ISO_8859_1));
                lastSubject = receiveEmail(input);
            }
            output.write("250 ok\r\n".getBytes(ISO_8859_1));
        }
    }

    /** Returns the email's subject. */
    private String receiveEmail(BufferedReader input) throws IOException {
        String subject = "";
        for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
            subject = line.startsWith("Subject: ") ? line.substring("Subject: ".length()) : subject;
        }
        StringBuilder body = new StringBuilder();
        for (String line = readLine(input); !line.equals("."); line = readLine(input)) {
            body.append(line).append("\r\n");
        }
        if (confirmedSubjects.contains(subject)) {
            repeatedSubjects.add(subject);
        }
        checksumsBySubject.put(subject, TestEmail.computeChecksum(body.toString()));
        return subject;
    }

    private static String readLine(BufferedReader input) throws IOException {
        return Optional.ofNullable(input.readLine()).orElseThrow(EOFException::new);
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
