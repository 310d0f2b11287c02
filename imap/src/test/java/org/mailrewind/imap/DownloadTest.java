package org.mailrewind.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mailrewind.client.UidSet;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.proto.ShownLevel;

/** A download of several pages reads bodies ahead. INBOX holds 20 emails, of which a page holds 3. */
class DownloadTest {
    private static final int EMAIL_COUNT = 20;
    private static final String DOWNLOAD = "UID FETCH 1:* BODY.PEEK[]";

    @AutoClose
    private static final TestServer SERVER = new TestServer();

    private final String address = SERVER.createMailbox();

    @AutoClose
    private TestClient client;

    @BeforeEach
    void fillInbox() throws IOException {
        client = SERVER.logIn(address);
        for (int uid = 1; uid <= EMAIL_COUNT; uid++) {
            client.append(
                    "INBOX", ("Subject: " + uid + "\r\n\r\n" + ("x".repeat(998) + "\r\n").repeat(300)).getBytes(UTF_8));
        }
        client.run("SELECT INBOX");
        SERVER.takeRequests();
    }

    @AfterEach
    void removeFault() {
        SERVER.runBefore(_ -> false, () -> {});
    }

    @Test
    void everyBodyIsTransferredOnceAndShown() throws IOException {
        assertThat(listSubjects(client.run(DOWNLOAD))).isEqualTo(listNumbers(1, EMAIL_COUNT));

        assertThat(SERVER.takeRequests())
                .noneMatch(MailboxRequest::hasReadEmail)
                .anyMatch(request -> request.hasFetchMessages()
                        && request.getFetchMessages().getShow() == ShownLevel.SHOWN_LEVEL_NONE);
        assertThat(SERVER.describeShownLevels(address))
                .isEqualTo("BODY ".repeat(EMAIL_COUNT).strip());
    }

    @Test
    void bodyThatWasOnlyReadAheadIsNotShown() throws IOException {
        SERVER.failRequests(matchShowingRequest(3), new UnavailableException("the shard is unreachable", false));

        assertThat(listSubjects(client.exchange(DOWNLOAD))).isEqualTo(listNumbers(1, 6));
        assertThat(SERVER.describeShownLevels(address))
                .isEqualTo(("BODY ".repeat(6) + "NONE ".repeat(EMAIL_COUNT - 6)).strip());
    }

    @Test
    void messageThatACutoverRemovesAfterItWasReadAheadIsNotSent() throws IOException {
        SERVER.runBefore(matchShowingRequest(2), () -> SERVER.cutOver(address, "INBOX", UidSet.ofRange(4, 9), "Junk"));

        List<Integer> expected = new ArrayList<>(listNumbers(1, 3));
        expected.addAll(listNumbers(10, EMAIL_COUNT));
        assertThat(listSubjects(client.exchange(DOWNLOAD))).isEqualTo(expected);
    }

    private static Predicate<MailboxRequest> matchShowingRequest(int requestNumber) {
        AtomicInteger requestCount = new AtomicInteger();
        return request -> request.getFetchMessages().getShow() == ShownLevel.SHOWN_LEVEL_BODY
                && requestCount.incrementAndGet() == requestNumber;
    }

    private static List<Integer> listNumbers(int first, int last) {
        return IntStream.rangeClosed(first, last).boxed().toList();
    }

    private static List<Integer> listSubjects(List<String> lines) {
        return lines.stream()
                .filter(line -> line.startsWith("Subject: "))
                .map(line -> Integer.valueOf(line.substring("Subject: ".length())))
                .toList();
    }
}
