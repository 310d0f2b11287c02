package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.proto.ContentScope;
import org.mailrewind.client.proto.MailboxRequest;

/** A repeated fetch gives the same answer as the first, without transferring the whole email. */
class StructureCacheTest {
    private static final byte[] LARGE_EMAIL = ("""
            Subject: outer
            Content-Type: multipart/mixed; boundary=b

            --b

            first part
            --b
            Content-Type: message/global

            Subject: inner
            To: a@example.com

            inner text
            --b
            Content-Type: application/pdf; name="a.pdf"

            """ + "0123456789\n".repeat(200_000) + "--b--\n")
            .replace("\n", "\r\n")
            .getBytes(UTF_8);

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @BeforeEach
    void selectInbox() throws IOException {
        client = SERVER.logIn(address);
        client.append("INBOX", LARGE_EMAIL);
        client.run("SELECT INBOX");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BODYSTRUCTURE",
                "FULL",
                "BODY.PEEK[1]",
                "BODY.PEEK[2]",
                "BODY.PEEK[2.HEADER]",
                "BODY.PEEK[2.TEXT]",
                "BODY.PEEK[2.1]",
                "BODY.PEEK[3.MIME]",
                "BODY.PEEK[3]<0.1000>",
                "BODY.PEEK[3.HEADER]",
                "BODY.PEEK[4]",
                "(BODYSTRUCTURE BODY.PEEK[1] BODY.PEEK[HEADER.FIELDS (SUBJECT)])"
            })
    void repeatedFetchTransfersOnlyWhatItReturns(String items) throws IOException {
        List<String> expected = client.run("FETCH 1 " + items);
        SERVER.takeRequests();

        assertThat(client.run("FETCH 1 " + items)).isEqualTo(expected);
        assertNoWholeEmailWasRequested(1000);
    }

    @Test
    void partFetchAfterTheStructureSetsSeen() throws IOException {
        client.run("FETCH 1 BODYSTRUCTURE");
        SERVER.takeRequests();

        assertThat(client.fetchLiteral("FETCH 1 BODY[1]")).asString(UTF_8).isEqualTo("first part");
        assertNoWholeEmailWasRequested(10);
        assertThat(client.run("FETCH 1 FLAGS").getFirst()).contains("\\Seen");
        assertThat(SERVER.describeShownLevels(address)).isEqualTo("BODY");
    }

    @Test
    void eachSyntaxGetsItsOwnStructure() throws IOException {
        assertThat(client.run("FETCH 1 BODYSTRUCTURE").getFirst())
                .contains("\"boundary\"")
                .doesNotContain("inner");
        try (TestClient other = SERVER.logIn(address)) {
            other.run("ENABLE IMAP4rev2");
            other.run("SELECT INBOX");
            assertThat(other.run("FETCH 1 BODYSTRUCTURE").getFirst()).contains("\"boundary\"", "inner");
            assertThat(other.run("FETCH 1 BODY").getFirst()).contains("inner").doesNotContain("\"boundary\"");
        }
    }

    @Test
    void fewUncachedEmailsAreReadSeparately() throws IOException {
        client.appendMessages("INBOX", 40);
        client.run("FETCH 1:40 BODYSTRUCTURE");
        SERVER.takeRequests();

        List<String> responses = client.run("FETCH 40:41,1:39 BODYSTRUCTURE");

        assertNoWholeEmailWasRequested(100);
        assertThat(responses.get(40)).isEqualTo(responses.get(39).replace("* 40", "* 41"));
    }

    private static void assertNoWholeEmailWasRequested(int maxReadBytes) {
        List<MailboxRequest> requests = SERVER.takeRequests();
        assertThat(requests)
                .noneMatch(request -> request.getFetchMessages().getContent() == ContentScope.CONTENT_SCOPE_WHOLE);
        assertThat(requests.stream()
                        .mapToInt(request -> request.getReadEmail().getLength())
                        .sum())
                .isLessThanOrEqualTo(maxReadBytes);
    }
}
