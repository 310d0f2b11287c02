package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
            fillInboxWith1024Messages(client);
            SERVER.setQuota(address, 2L * 1024 * SMALL_EMAIL.length - 1);
            assertThat(client.exchange("COPY 1:* Archive").getLast()).startsWith("t NO [OVERQUOTA]");
            assertThat(client.run("STATUS Archive (MESSAGES)")).contains("* STATUS Archive (MESSAGES 0)");

            SERVER.setQuota(address, 2L * 1024 * SMALL_EMAIL.length);
            client.run("COPY 1:* Archive");
            assertThat(client.run("STATUS Archive (MESSAGES)")).contains("* STATUS Archive (MESSAGES 1024)");
        }
    }

    @Test
    void pagedCopyReservesItsWholeSizeWithItsFirstPage() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            fillInboxWith1024Messages(client);
            SERVER.setQuota(address, 2L * 1024 * SMALL_EMAIL.length);
            MailboxRequest.Builder append = MailboxRequest.newBuilder().setAddress(address);
            append.getAppendBuilder().setFolder("Sent").getContentBuilder().setData(ByteString.copyFrom(SMALL_EMAIL));
            SERVER.runBefore(request -> request.getAddress().equals(address) && request.hasCopy(), append.build());

            assertThat(client.exchange("COPY 1:* Archive").getLast()).startsWith("t NO [OVERQUOTA]");
            assertThat(client.run("STATUS Archive (MESSAGES)")).contains("* STATUS Archive (MESSAGES 0)");
        }
    }

    @Test
    void pagedCopyCompletesIfMailboxFillsBetweenPages() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            fillInboxWith1024Messages(client);
            SERVER.failRequests(
                    request -> {
                        if (request.getAddress().equals(address)
                                && request.getCopy().getSelection().getResumed()) {
                            SERVER.setQuota(address, 1);
                        }
                        return false;
                    },
                    new IllegalStateException());
            client.run("COPY 1:* Archive");
            assertThat(client.run("STATUS Archive (MESSAGES)")).contains("* STATUS Archive (MESSAGES 1024)");
        }
    }

    @Test
    void envelopeIgnoresAddressFieldsAfterFirstMebibyte() throws IOException {
        String longField = "To: first@example.com" + " ".repeat(HeaderField.MAX_STRUCTURED_VALUE_BYTES) + "()\r\n";
        try (TestClient client = SERVER.logIn(address)) {
            client.append("INBOX", (longField + "To: last@example.com\r\n\r\n").getBytes(UTF_8));
            client.run("EXAMINE INBOX");
            assertThat(client.run("FETCH 1 ENVELOPE").getFirst())
                    .contains("\"first\"")
                    .doesNotContain("\"last\"");
            assertThat(client.run("SEARCH TO last")).contains("* SEARCH 1");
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
    void pipelinedCommandsAreAnsweredAfterClientShutsDownOutput() throws IOException {
        try (TestClient client = SERVER.logIn(address)) {
            client.send("t NOOP\r\n".repeat(10_000).getBytes(UTF_8));
            client.shutDownOutput();
            assertThat(client.readRemaining()).startsWith("t OK Done\r\n".repeat(10_000) + "* BYE");
        }
    }

    private static void fillInboxWith1024Messages(TestClient client) throws IOException {
        client.append("INBOX", SMALL_EMAIL);
        client.run("SELECT INBOX");
        for (int count = 1; count < 1024; count *= 2) {
            client.run("COPY 1:* INBOX");
        }
    }
}
