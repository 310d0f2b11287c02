package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.MemoryBudget;
import org.mailrewind.security.Listener;
import org.mailrewind.security.ListenerOptions;

/** What one session or mailbox can take from the others. */
class ResourceLimitTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final String address = SERVER.createMailbox();
    private final String login = "LOGIN " + address + " " + TestServer.PASSWORD;

    @Test
    void mailboxHasALimitedNumberOfSessions() throws Exception {
        try (Listener listener = bindWithOneSessionPerMailbox();
                TestClient first = new TestClient(listener.getLocalAddress());
                TestClient second = new TestClient(listener.getLocalAddress());
                TestClient otherUser = new TestClient(listener.getLocalAddress())) {
            first.run(login);

            assertThat(second.exchange(login)).singleElement().asString().startsWith("t NO [LIMIT]");
            otherUser.run("LOGIN " + SERVER.createMailbox() + " " + TestServer.PASSWORD);

            first.run("LOGOUT");
            waitUntilLoginSucceeds(second);
        }
    }

    /** The search would scan 400 GB, and its session counts until it ends. */
    @Test
    void searchEndsOnceItsClientHasLeft() throws Exception {
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", ("\r\n" + "some text\r\n".repeat(30_000)).getBytes(UTF_8));
            client.run("SELECT INBOX");
            for (int doubling = 0; doubling < 9; doubling++) {
                client.run("COPY 1:* INBOX");
            }
        }
        checkAbandonedCommandEnds("SEARCH" + " NOT BODY absent".repeat(2400));
    }

    /** Each pattern takes about 500,000 steps per name, so the command would take 10^11. */
    @Test
    void listEndsOnceItsClientHasLeft() throws Exception {
        try (TestClient client = SERVER.logIn(address)) {
            for (int index = 0; index < 200; index++) {
                client.run("SUBSCRIBE " + "a".repeat(1000) + index);
            }
        }
        String pattern = "*a".repeat(400) + "b";
        checkAbandonedCommandEnds(
                "LIST (SUBSCRIBED) \"\" (" + String.join(" ", Collections.nCopies(1000, pattern)) + ")");
    }

    /** One email without text, and 2.4 GB of header to scan in it. */
    @Test
    void searchOfOneLargeHeaderEndsOnceItsClientHasLeft() throws Exception {
        try (TestClient client = SERVER.logIn(address)) {
            client.append(
                    "INBOX",
                    ("Content-Type: image/png\r\n" + "X-Field: some text\r\n".repeat(50_000) + "\r\n").getBytes(UTF_8));
        }
        checkAbandonedCommandEnds("SEARCH" + " NOT TEXT absent".repeat(2400));
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH 1 (", "FETCH 1 BODY[HEADER.FIELDS (", "LIST \"\" ("})
    void longListIsRefusedBeforeItsLiteralIsRequested(String prefix) throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.run("SELECT INBOX");
            String literal = prefix.equals("FETCH 1 (") ? "BODY[HEADER.FIELDS ({4}" : "{4}";

            client.sendLine("t " + prefix + "UID ".repeat(10_001) + literal);

            assertThat(client.readLine()).startsWith("t BAD [LIMIT]");
        }
    }

    @Test
    void unfinishedCommandReservesMemoryForItsParsedElements() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.run("SELECT INBOX");
            client.sendLine("t FETCH 1 BODY[HEADER.FIELDS (" + "a ".repeat(9000) + "{1}");
            assertThat(client.readLine()).startsWith("+");

            assertThat(MemoryBudget.PROCESS.getReservedBytes()).isGreaterThan(9000 * 300);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FETCH 1 BODYSTRUCTURE",
                "FETCH 1 BINARY.PEEK[1]",
                "FETCH 1 BODY.PEEK[1]<1500000.100>",
                "SEARCH BODY \"line 199999\""
            })
    void largeEmailIsReadWithoutSpoolSpace(String command) throws IOException {
        ImapOptions options =
                ImapOptions.defaults(SERVER.getOptions().spoolDirectory().resolve("missing"));
        try (Listener listener = SERVER.bind(ListenerOptions.onLoopback("imap", 0), options);
                TestClient client = new TestClient(listener.getLocalAddress());
                TestClient control = SERVER.logIn(address)) {
            String text = IntStream.range(0, 200_000)
                    .mapToObj(index -> "line " + index + "\r\n")
                    .collect(Collectors.joining());
            control.append("INBOX", ("\r\n" + text).getBytes(UTF_8));
            control.run("EXAMINE INBOX");
            client.run(login);
            client.run("EXAMINE INBOX");

            assertThat(client.run(command)).isEqualTo(control.run(command));
        }
    }

    @Test
    void appendWithoutSpoolSpaceIsRefusedAndKeepsTheSession() throws IOException {
        ImapOptions options =
                ImapOptions.defaults(SERVER.getOptions().spoolDirectory().resolve("missing"));
        try (Listener listener = SERVER.bind(ListenerOptions.onLoopback("imap", 0), options);
                TestClient client = new TestClient(listener.getLocalAddress())) {
            client.run(login);
            String email = "x CREATE Smuggled\r\n".repeat(50_000);

            assertThat(client.exchange("APPEND INBOX {" + email.length() + "+}\r\n" + email)
                            .toString())
                    .contains("NO [UNAVAILABLE]");
            assertThat(client.run("LIST \"\" *").toString()).contains("INBOX").doesNotContain("Smuggled");
        }
    }

    @Test
    void unusedSectionExpires() throws Exception {
        try (Listener listener =
                        SERVER.bind(ListenerOptions.onLoopback("imap", 0), SERVER.getOptions(), Duration.ofMillis(20));
                TestClient client = new TestClient(listener.getLocalAddress())) {
            client.run(login);
            client.append("INBOX", ("\r\n" + "some text\r\n".repeat(200_000)).getBytes(UTF_8));
            client.run("SELECT INBOX");
            client.fetchLiteral("FETCH 1 BINARY.PEEK[1]<1000.1000>");
            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
            do {
                assertThat(deadlineNanos - System.nanoTime())
                        .as("time left for the section to expire")
                        .isPositive();
                Thread.sleep(200);
                SERVER.takeRequests();
                client.fetchLiteral("FETCH 1 BINARY.PEEK[1]<1000.1000>");
            } while (SERVER.takeRequests().stream().noneMatch(MailboxRequest::hasReadEmail));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH 1 FLAGS", "GETQUOTA x", "UNKNOWN"})
    void revokedSessionLeavesRoomForTheOwnerAndEndsAtARefusedCommand(String command) throws IOException {
        try (Listener listener = bindWithOneSessionPerMailbox();
                TestClient intruder = new TestClient(listener.getLocalAddress());
                TestClient owner = new TestClient(listener.getLocalAddress())) {
            intruder.run(login);
            SERVER.setPassword(address, "changed");

            owner.run("LOGIN " + address + " changed");
            intruder.sendLine("t " + command);
            assertThat(intruder.readLine()).startsWith("* BYE The password has changed");
        }
    }

    @Test
    void sessionAnnouncesABoundedNumberOfKeywords() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.appendMessages("INBOX", 9);
            client.run("SELECT INBOX");
            for (int number = 1; number <= 9; number++) {
                String keywords = IntStream.range(256 * number, 256 * (number + 1))
                        .mapToObj(index -> "k" + index)
                        .collect(Collectors.joining(" "));
                assertThat(client.run("STORE " + number + " FLAGS (" + keywords + ")"))
                        .anyMatch(line -> line.contains(" FETCH ") && line.contains(" k"))
                        .filteredOn(line -> line.startsWith("* FLAGS"))
                        .hasSize(number <= 8 ? 1 : 0);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"BODY", "BINARY"})
    void laterChunksOfAnAttachmentReadNoEmailBytes(String item) throws IOException {
        byte[] attachment = new byte[1 << 20];
        new Random(1).nextBytes(attachment);
        String encoded = Base64.getMimeEncoder().encodeToString(attachment);
        byte[] expected = item.equals("BODY") ? encoded.getBytes(UTF_8) : attachment;
        try (TestClient client = SERVER.logIn(address)) {
            client.append(
                    "INBOX",
                    ("Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\ntext\r\n--b\r\n"
                                    + "Content-Transfer-Encoding: base64\r\n\r\n" + encoded + "\r\n--b--\r\n")
                            .getBytes(UTF_8));
            client.run("SELECT INBOX");
            client.fetchLiteral("FETCH 1 " + item + ".PEEK[2]<1000.1000>");
            SERVER.takeRequests();

            assertThat(client.fetchLiteral("FETCH 1 " + item + ".PEEK[2]<2000.65536>"))
                    .isEqualTo(Arrays.copyOfRange(expected, 2000, 67_536));
            assertThat(SERVER.takeRequests())
                    .singleElement()
                    .matches(request -> request.hasFetchMessages()
                            && request.getFetchMessages().getContent() == ContentScope.CONTENT_SCOPE_NONE);
            assertThat(client.fetchLiteral("FETCH 1 " + item + ".PEEK[1]<1.2>"))
                    .asString(UTF_8)
                    .isEqualTo("ex");
        }
    }

    private void checkAbandonedCommandEnds(String command) throws Exception {
        try (Listener listener = bindWithOneSessionPerMailbox();
                TestClient next = new TestClient(listener.getLocalAddress())) {
            try (TestClient leaving = new TestClient(listener.getLocalAddress())) {
                leaving.run(login);
                leaving.run("SELECT INBOX");
                leaving.sendLine("t " + command);
                leaving.shutDownOutput();
                assertThat(leaving.readLine()).isEqualTo("* OK Still working");
            }

            waitUntilLoginSucceeds(next);
        }
    }

    private static Listener bindWithOneSessionPerMailbox() throws IOException {
        return SERVER.bind(
                ListenerOptions.onLoopback("imap", 0),
                new ImapOptions(
                        SERVER.getOptions().spoolDirectory(), 1 << 20, Duration.ofHours(1), Duration.ofHours(1), 1));
    }

    private void waitUntilLoginSucceeds(TestClient client) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!client.exchange(login).getLast().startsWith("t OK")) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left for the other session to end")
                    .isPositive();
            Thread.sleep(100);
        }
    }
}
