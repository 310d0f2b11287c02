package org.mailrewind.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.mailrewind.bench.cluster.ClusterStatus;
import org.mailrewind.bench.load.Workers;
import org.mailrewind.cli.api.Json;
import org.mailrewind.cli.api.Resource;
import org.mailrewind.systemtests.fixture.TestCluster;
import org.mailrewind.systemtests.fixture.Transcript;

/**
 * Requests whose data would exceed the heap if they held it. The heap is a quarter of 1 GiB, so the emails are a quarter
 * of the maximum size. A node exits on OutOfMemoryError, so each test ends by checking that the same processes run.
 */
class ResourceLimitsIT {
    private static final int MIB = 1 << 20;
    private static final int LARGE_BYTES = 12 * MIB;
    private static final String TEXT_LINE =
            "Some ordinary words that fill one line of a plain text email, again and again.\r\n";

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start("--frontends=1", "--heap=256MiB");

    private static List<Long> pids;

    @BeforeAll
    static void listProcesses() throws IOException {
        pids = CLUSTER.getStatus().nodes().stream()
                .map(ClusterStatus.Node::getPid)
                .toList();
        String patterns = IntStream.range(0, 200)
                .mapToObj(index -> "\"*words*offer" + index + "?*\"")
                .collect(Collectors.joining(", "));
        CLUSTER.setFilter("require [\"body\", \"fileinto\"]; if allof (header :is \"Subject\" \"filtered\","
                + " anyof (body :text :contains \"приз\", body :text :matches [" + patterns
                + "])) { fileinto \"Junk\"; }");
    }

    @AfterEach
    void checkThatEveryNodeRuns() {
        assertThat(pids)
                .allMatch(pid -> ProcessHandle.of(pid)
                        .flatMap(process -> process.info().command())
                        .isPresent());
    }

    @Test
    void concurrentLargeDeliveriesAndAppendsAreStored() throws IOException {
        List<String> addresses = CLUSTER.createMailboxes(50);
        String email = "Subject: large\r\n\r\n" + repeat(TEXT_LINE, LARGE_BYTES);

        Workers.runAll(addresses.size(), index -> {
            if (index % 2 == 0) {
                deliver(addresses.get(index), email);
            } else {
                append(addresses.get(index), email);
            }
        });

        for (String address : addresses) {
            try (Transcript imap = selectInbox(address)) {
                assertThat(imap.runImap("SEARCH 1 LARGER " + (email.length() - 1)))
                        .contains("* SEARCH 1");
            }
        }
    }

    @Test
    void stalledFetchesDoNotStopAnotherUsersFetch() throws IOException {
        List<String> addresses = List.of(fillMailbox(128, 75_000), fillMailbox(128, 75_000), fillMailbox(128, 75_000));
        try (Sessions stalled = new Sessions();
                Transcript other = selectInbox(fillMailbox(8, 75_000))) {
            for (int index = 0; index < 1013; index++) {
                stalled.open(addresses.get(index % addresses.size()));
            }
            stalled.startCommand("FETCH 1:* BODY.PEEK[]");

            assertThat(other.runImap("FETCH 1:8 BODY.PEEK[]"))
                    .filteredOn(line -> line.contains(" FETCH ("))
                    .hasSize(8);
        }
    }

    @Test
    void attachmentIsDecodedForSlowClientsAndInChunks() throws IOException {
        String attachment = IntStream.range(0, MIB)
                .mapToObj(index -> Integer.toString(100_000_000 + index))
                .collect(Collectors.joining());
        String encoded = Base64.getMimeEncoder().encodeToString(attachment.getBytes(ISO_8859_1));
        String address = CLUSTER.takeUnusedMailbox();
        deliver(
                address,
                "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\ntext\r\n--b\r\n"
                        + "Content-Transfer-Encoding: base64\r\n\r\n" + encoded + "\r\n--b--\r\n");
        try (Sessions slow = new Sessions();
                Transcript phone = selectInbox(address)) {
            for (int index = 0; index < 26; index++) {
                slow.open(address);
            }

            assertThat(slow.startCommand("FETCH 1 BINARY.PEEK[2]"))
                    .containsOnly("* 1 FETCH (BINARY[2] {" + attachment.length() + "}");
            assertThat(fetchInChunks(phone, "BINARY.PEEK[2]", attachment.length())
                            .equals(attachment))
                    .isTrue();
            assertThat(fetchInChunks(phone, "BODY.PEEK[2]", encoded.length()).equals(encoded.replace("\r\n", "")))
                    .isTrue();
        }
    }

    @Test
    void concurrentLargeHtmlEmailsAreFilteredInFull() throws IOException {
        String html = repeat("<p>" + "слово ".repeat(12) + "</p>\r\n", LARGE_BYTES) + "приз\r\n";
        String email = "Subject: filtered\r\nContent-Type: text/html; charset=windows-1251\r\n\r\n"
                + new String(html.getBytes(Charset.forName("windows-1251")), ISO_8859_1);
        String address = CLUSTER.takeUnusedMailbox();

        Workers.runAll(8, _ -> deliver(address, email));

        assertJunkCount(address, 8);
    }

    @Test
    void largeEmailIsAcknowledgedUnderManyBodyPatterns() throws IOException {
        String address = CLUSTER.takeUnusedMailbox();

        deliver(address, "Subject: filtered\r\n\r\n" + repeat(TEXT_LINE, 20 * MIB) + "offer199!\r\n");

        assertJunkCount(address, 1);
    }

    @Test
    void flagsWithManyLongKeywordsAreFetchedInPages() throws IOException {
        String keywords = IntStream.range(1000, 1256)
                .mapToObj(index -> index + "k".repeat(250))
                .collect(Collectors.joining(" "));
        String address = fillMailbox(1024, 100);
        try (Transcript imap = selectInbox(address)) {
            imap.runImap("STORE 1:* FLAGS.SILENT (" + keywords + ")");
        }

        Workers.runAll(4, _ -> {
            try (Transcript imap = selectInbox(address)) {
                assertThat(imap.runImap("FETCH 1:* (FLAGS)").stream()
                                .filter(line -> line.contains(" FETCH (") && line.length() > keywords.length())
                                .count())
                        .isEqualTo(1024);
            }
        });
    }

    @Test
    void emailsThatAreAllHeaderAreStored() throws IOException {
        String header = repeat("X-Filler: " + TEXT_LINE, LARGE_BYTES);
        String address = CLUSTER.takeUnusedMailbox();

        Workers.runAll(16, _ -> deliver(address, header + "\r\nbody\r\n"));

        try (Transcript imap = selectInbox(address)) {
            assertThat(imap.runImap("FETCH 16 BODY.PEEK[TEXT]")).startsWith("* 16 FETCH (BODY[TEXT] {6}", "body");
        }
    }

    @Test
    void unfinishedLongCommandsAreRefusedOnceTheBudgetIsSpent() throws IOException {
        String address = CLUSTER.takeUnusedMailbox();
        try (Sessions sessions = new Sessions()) {
            for (int index = 0; index < 400; index++) {
                sessions.open(address);
            }

            assertThat(sessions.startCommand("SEARCH BODY {1000000}"))
                    .anyMatch(line -> line.startsWith("+ "))
                    .anyMatch(line -> line.startsWith("* BYE [UNAVAILABLE]"));
        }
    }

    @Test
    void jsonBodyOfManyItemsIsRefused() {
        ObjectNode item = Json.createObject();
        ObjectNode body = Json.createObject();
        body.putArray("mailboxes").addAll(Collections.nCopies(5 * MIB, item));

        assertThatThrownBy(() -> CLUSTER.createAdminClient().post(Resource.of("mailboxes"), body))
                .hasMessageContaining("200000 tokens");
    }

    /** Returns a new mailbox whose INBOX has {@code messageCount} messages, a power of two. */
    private static String fillMailbox(int messageCount, int bodyBytes) throws IOException {
        String address = CLUSTER.takeUnusedMailbox();
        deliver(address, "Subject: mail\r\n\r\n" + repeat(TEXT_LINE, bodyBytes));
        CLUSTER.multiplyInbox(address, messageCount);
        return address;
    }

    /** Returns the section without its line breaks. */
    private static String fetchInChunks(Transcript imap, String item, int sizeBytes) throws IOException {
        StringBuilder section = new StringBuilder();
        for (int offset = 0; offset < sizeBytes; offset += 65_536) {
            List<String> lines = imap.runImap("FETCH 1 " + item + "<" + offset + ".65536>");
            lines.subList(1, lines.size() - 1).forEach(section::append);
            section.setLength(section.length() - ")".length());
        }
        return section.toString();
    }

    private static void assertJunkCount(String address, int expectedCount) throws IOException {
        try (Transcript imap = CLUSTER.openImap(address)) {
            assertThat(imap.runImap("SELECT Junk")).contains("* " + expectedCount + " EXISTS");
        }
    }

    private static void deliver(String address, String email) {
        String messageId = "Message-ID: <" + UUID.randomUUID() + "@example.org>";
        retryUntilAccepted("250 ", () -> {
            try (Transcript lmtp = new Transcript(CLUSTER.getAddress("lmtp", 0))) {
                lmtp.readLine();
                for (String command : List.of("LHLO test", "MAIL FROM:<>", "RCPT TO:<" + address + ">")) {
                    lmtp.exchangeSmtp(command);
                }
                String reply = lmtp.exchangeSmtp("DATA");
                if (!reply.startsWith("354 ")) {
                    return reply;
                }
                lmtp.sendLine(messageId);
                lmtp.sendText(email);
                return lmtp.exchangeSmtp(".");
            }
        });
    }

    private static void append(String address, String email) {
        retryUntilAccepted("a OK", () -> {
            try (Transcript imap = CLUSTER.openImap(address)) {
                imap.sendLine("a APPEND INBOX {" + email.length() + "+}");
                imap.sendText(email);
                imap.sendLine("");
                return imap.readLine();
            }
        });
    }

    /** Repeats {@code attempt}, which returns the server's reply, as a client does after a retryable failure. */
    private static void retryUntilAccepted(String acceptancePrefix, Callable<String> attempt) {
        TestCluster.waitUntil("the email is accepted", () -> {
            try {
                String reply = attempt.call();
                assertThat(reply).matches("(" + acceptancePrefix + "|451 |\\* BYE \\[UNAVAILABLE).*");
                return reply.startsWith(acceptancePrefix);
            } catch (EOFException _) {
                return false;
            }
        });
    }

    private static Transcript selectInbox(String address) throws IOException {
        Transcript imap = CLUSTER.openImap(address);
        imap.runImap("SELECT INBOX");
        return imap;
    }

    private static String repeat(String line, int sizeBytes) {
        return line.repeat(sizeBytes / line.length());
    }

    /** Sessions that stop reading after the first line of a response. */
    private static final class Sessions implements Closeable {
        private final List<Transcript> transcripts = new ArrayList<>();

        void open(String address) throws IOException {
            transcripts.add(selectInbox(address));
        }

        /** Sends {@code command} on every session at once, and returns the first line of each response. */
        List<String> startCommand(String command) throws IOException {
            for (Transcript transcript : transcripts) {
                transcript.sendLine("a " + command);
            }
            List<String> lines = new ArrayList<>();
            for (Transcript transcript : transcripts) {
                lines.add(transcript.readLine());
            }
            return lines;
        }

        @Override
        public void close() throws IOException {
            for (Transcript transcript : transcripts) {
                transcript.close();
            }
        }
    }
}
