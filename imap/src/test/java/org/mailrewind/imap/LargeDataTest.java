package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.mime.HeaderField;

/** Emails, folders and commands that need several shard requests. */
class LargeDataTest {
    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private static final byte[] SMALL_EMAIL = "Subject: x\r\n\r\n".getBytes(UTF_8);

    private final String address = SERVER.createMailbox();

    @Test
    void pagedCopyOverQuotaCopiesNothing() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            fillInbox(client, 1024);
            SERVER.setQuota(address, 2L * 1024 * SMALL_EMAIL.length - 1);
            assertThat(client.exchange("COPY 1:* Archive").getLast()).startsWith("t NO [OVERQUOTA]");
            assertThat(client.run("STATUS Archive (MESSAGES)")).contains("* STATUS Archive (MESSAGES 0)");

            SERVER.setQuota(address, 2L * 1024 * SMALL_EMAIL.length);
            client.run("COPY 1:* Archive");
            assertThat(client.run("STATUS Archive (MESSAGES)")).contains("* STATUS Archive (MESSAGES 1024)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"+FLAGS", "+FLAGS.SILENT"})
    void markingLargeFolderReadNamesOnlyItsUnreadMessages(String operation) throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            fillInbox(client, 4096);
            client.run("STORE 1:6,8:* +FLAGS.SILENT \\Seen");
            SERVER.deliver(address, "not yet announced");
            SERVER.takeRequests();

            List<String> responses = client.run("STORE 3:* " + operation + " \\Seen");

            assertThat(responses)
                    .filteredOn(response -> response.matches(".* FETCH .*Seen.*"))
                    .hasSize(operation.endsWith("SILENT") ? 0 : 4094);
            List<MailboxRequest> requests = SERVER.takeRequests();
            assertThat(UidSet.fromProto(requests.getFirst().getConfirmSeen().getExcludedUids()))
                    .isEqualTo(UidSet.ALL.subtract(UidSet.ofRange(3, 4096)));
            assertThat(requests)
                    .filteredOn(MailboxRequest::hasStoreFlags)
                    .singleElement()
                    .satisfies(request -> {
                        assertThat(request.getStoreFlags().getSelection().getUids())
                                .isEqualTo(UidSet.of(7).toProto());
                        assertThat(request.getStoreFlags().getSelection().getResumed())
                                .isTrue();
                    });
            assertThat(client.run("SEARCH UNSEEN")).contains("* SEARCH 4097");
        }
    }

    @Test
    void markingLargeFolderReadStillReachesMessagesThatACutoverMoved() throws IOException {
        try (TestClient client = SERVER.logIn(address);
                TestClient other = SERVER.logIn(address)) {
            fillInbox(client, 4096);
            client.run("STORE 1:* +FLAGS.SILENT \\Seen");
            SERVER.cutOver(address, "INBOX", UidSet.of(9), "Archive");
            other.run("SELECT Archive");
            other.run("STORE 1 -FLAGS \\Seen");

            client.run("STORE 1:* +FLAGS.SILENT \\Seen");

            assertThat(other.run("SEARCH SEEN")).contains("* SEARCH 1");
        }
    }

    @Test
    void envelopeHasTheAddressesAfterFirstMebibyte() throws IOException {
        String longField = "To: first@example.com" + " ".repeat(HeaderField.MAX_STRUCTURED_VALUE_BYTES)
                + ", second@example.com\r\n";
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", (longField + "To: last@example.com\r\n\r\n").getBytes(UTF_8));
            client.run("EXAMINE INBOX");
            assertThat(client.run("FETCH 1 ENVELOPE").getFirst()).contains("\"first\"", "\"second\"", "\"last\"");
            assertThat(client.run("SEARCH TO last")).contains("* SEARCH 1");
        }
    }

    @Test
    void internalDateKeepsItsZoneInFetchAndSearch() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX \"01-Jan-2020 23:30:00 -0830\"", "a\r\n".getBytes(UTF_8));
            client.run("SELECT INBOX");
            client.run("COPY 1 INBOX");
            client.run("STORE 1:2 +FLAGS.SILENT (label)");
            assertThat(client.run("FETCH 1:2 INTERNALDATE"))
                    .contains(
                            "* 1 FETCH (INTERNALDATE \"01-Jan-2020 23:30:00 -0830\")",
                            "* 2 FETCH (INTERNALDATE \"01-Jan-2020 23:30:00 -0830\")");
            assertThat(client.run("SEARCH ON 1-Jan-2020 BEFORE 2-Jan-2020")).contains("* SEARCH 1 2");
        }
    }

    @Test
    void binaryReturnsTheNulThatALiteralCannotHold() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", new byte[] {'\n', 0, 'a'});
            client.run("EXAMINE INBOX");
            assertThat(client.fetchLiteral("FETCH 1 BODY[]")).containsExactly('\n', 0x80, 'a');
            assertThat(client.fetchLiteral("FETCH 1 BINARY[]")).containsExactly('\n', 0, 'a');
        }
    }

    /** The shard selects the fields of the short header block, and the front-end those of the long one. */
    @ParameterizedTest
    @ValueSource(ints = {10, 600_000})
    void headerFieldsAreSelectedFromAnyHeaderBlock(int paddingBytes) throws IOException {
        String header = "subject: one\r\n two\r\nX-Padding: " + "x".repeat(paddingBytes) + "\r\nFrom: a@b\n\r\n";
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", (header + "From: body\r\n").getBytes(UTF_8));
            client.run("EXAMINE INBOX");
            assertThat(client.fetchLiteral("FETCH 1 BODY[HEADER.FIELDS (From Subject)]"))
                    .asString(UTF_8)
                    .isEqualTo("subject: one\r\n two\r\nFrom: a@b\n\r\n");
            assertThat(client.fetchLiteral("FETCH 1 BODY[HEADER.FIELDS (Absent)]"))
                    .asString(UTF_8)
                    .isEqualTo("\r\n");
            assertThat(client.fetchLiteral("FETCH 1 BODY[HEADER.FIELDS.NOT (X-Padding Subject)]"))
                    .asString(UTF_8)
                    .isEqualTo("From: a@b\n\r\n");
        }
    }

    @Test
    void largeEmailIsServedIntact() throws IOException {
        byte[] attachment = new byte[5_000_000];
        new Random(1).nextBytes(attachment);
        String header = "X-Long: " + "é".repeat(400_000) + "\nContent-Transfer-Encoding: base64\n\n";
        byte[] email = (header + Base64.getMimeEncoder().encodeToString(attachment)).getBytes(UTF_8);
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", email);
            client.run("EXAMINE INBOX");
            assertThat(client.fetchLiteral("FETCH 1 BODY[]")).isEqualTo(email);
            assertThat(client.fetchLiteral("FETCH 1 RFC822.HEADER")).isEqualTo(header.getBytes(UTF_8));
            assertThat(client.fetchLiteral("FETCH 1 BODY[]<3000000.2000000>"))
                    .isEqualTo(Arrays.copyOfRange(email, 3_000_000, 5_000_000));
            assertThat(client.fetchLiteral("FETCH 1 BINARY[1]")).isEqualTo(attachment);
            assertThat(client.run("FETCH 1 RFC822.SIZE")).contains("* 1 FETCH (RFC822.SIZE " + email.length + ")");
        }
    }

    @Test
    void pagedCommandsCoverEveryMessage() throws IOException {
        int messageCount = 16_384;
        String oddUids = IntStream.range(0, messageCount / 2)
                .mapToObj(i -> Integer.toString(messageCount - 2 * i - 1))
                .collect(Collectors.joining(","));
        try (TestClient client = SERVER.logIn(address);
                TestClient observer = SERVER.logIn(address)) {
            client.appendMessages("INBOX", 1);
            client.run("SELECT INBOX");
            observer.run("EXAMINE INBOX");
            for (int count = 1; count < messageCount; count *= 2) {
                client.run("COPY 1:* INBOX");
            }
            assertThat(observer.run("NOOP")).contains("* " + messageCount + " EXISTS");

            assertThat(client.run("UID STORE " + oddUids + " +FLAGS.SILENT \\Deleted"))
                    .containsExactly("t OK Done");
            assertThat(observer.run("NOOP"))
                    .filteredOn(line -> line.contains("\\Deleted"))
                    .hasSize(messageCount / 2);
            assertThat(client.run("EXPUNGE"))
                    .filteredOn(line -> line.endsWith(" EXPUNGE"))
                    .hasSize(messageCount / 2);
            assertThat(observer.run("NOOP"))
                    .filteredOn(line -> line.endsWith(" EXPUNGE"))
                    .hasSize(messageCount / 2);

            assertThat(client.run("FETCH 1:* BODY[TEXT]"))
                    .filteredOn("Body"::equals)
                    .hasSize(messageCount / 2);
            assertThat(observer.run("SEARCH RETURN (COUNT) SEEN BODY body"))
                    .contains("* ESEARCH (TAG \"t\") COUNT " + messageCount / 2);
            client.run("RENAME INBOX Old");
            assertThat(client.run("STATUS Old (MESSAGES)"))
                    .contains("* STATUS Old (MESSAGES " + messageCount / 2 + ")");
        }
    }

    @Test
    void flagSearchesAgreeWithAScanOfEveryMessage() throws IOException {
        Random random = new Random(1);
        try (TestClient client = SERVER.logIn(address)) {
            fillInbox(client, 32_768);
            // Alternating UIDs give the bitmaps more ranges than one page holds.
            for (int firstUid = 1; firstUid < 32_768; firstUid += 8192) {
                client.run("UID STORE "
                        + joinUids(IntStream.range(firstUid, firstUid + 8192).filter(uid -> uid % 2 == 1))
                        + " +FLAGS.SILENT \\Seen");
            }
            client.run("UID STORE " + joinUids(random.ints(1000, 1, 32_768)) + " +FLAGS.SILENT \\Deleted");
            client.run("EXPUNGE");
            client.run("UID STORE " + joinUids(random.ints(1000, 1, 32_768)) + " +FLAGS.SILENT \\Deleted");
            client.run("UID STORE " + joinUids(random.ints(5000, 1, 32_768)) + " +FLAGS.SILENT \\Flagged");
            for (String keys : List.of(
                    "ALL",
                    "SEEN",
                    "UNSEEN",
                    "DELETED",
                    "UNDELETED SEEN",
                    "DELETED UNSEEN",
                    "FLAGGED DELETED",
                    "UNFLAGGED UNSEEN",
                    "SEEN UNSEEN",
                    "UID 5,900:20000,32768 SEEN",
                    "UNSEEN LARGER 1")) {
                for (String command : List.of(
                        "SEARCH RETURN (ALL) ", "UID SEARCH RETURN (COUNT) ", "UID SEARCH RETURN (MIN MAX ALL) ")) {
                    // The front-end evaluates an OR on each message.
                    assertThat(client.run(command + keys))
                            .as(command + keys)
                            .isEqualTo(client.run(command + "OR (" + keys + ") NOT ALL"));
                }
            }
        }
    }

    @Test
    void longFetchShowsEveryMessageOnceAndInOrder() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.append("Archive", SMALL_EMAIL);
            client.run("SELECT Archive");
            for (int count = 1; count < 4096; count *= 2) {
                client.run("COPY 1:* Archive");
            }
            client.run("COPY 1:* INBOX");
            client.run("EXAMINE INBOX");
            assertThat(client.run("FETCH 1:* UID"))
                    .filteredOn(line -> line.startsWith("*"))
                    .isEqualTo(IntStream.rangeClosed(1, 4096)
                            .mapToObj(uid -> "* " + uid + " FETCH (UID " + uid + ")")
                            .toList());
            assertThat(SERVER.describeShownLevels(address)).doesNotContain("NONE");
        }
    }

    @Test
    void failedLongFetchStatesTheModseqToResumeFrom() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            fillInbox(client, 16_384);
            client.run("ENABLE CONDSTORE");
            SERVER.failRequests(
                    request -> request.getAddress().equals(address)
                            && request.hasFetchMessages()
                            && request.getFetchMessages().getUids().getBounds(0) > 8192,
                    new UnavailableException("no leader", false));
            List<String> lines = client.exchange("FETCH 1:* MODSEQ");
            assertThat(lines.getLast()).startsWith("t NO");
            assertThat(lines).anyMatch(line -> line.contains("[HIGHESTMODSEQ "));
        }
    }

    @Test
    void pipelinedCommandsAreAnsweredAfterClientShutsDownOutput() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.send("t NOOP\r\n".repeat(10_000).getBytes(UTF_8));
            client.shutDownOutput();
            assertThat(client.readRemaining()).startsWith("t OK Done\r\n".repeat(10_000) + "* BYE");
        }
    }

    private static String joinUids(IntStream uids) {
        return uids.mapToObj(Integer::toString).collect(Collectors.joining(","));
    }

    /** {@code messageCount} must be a power of two. */
    private static void fillInbox(TestClient client, int messageCount) throws IOException {
        client.append("INBOX", SMALL_EMAIL);
        client.run("SELECT INBOX");
        for (int count = 1; count < messageCount; count *= 2) {
            client.run("COPY 1:* INBOX");
        }
    }
}
