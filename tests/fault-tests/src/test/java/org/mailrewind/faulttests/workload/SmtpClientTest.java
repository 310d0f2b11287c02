package org.mailrewind.faulttests.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mailrewind.faulttests.check.Checker;
import org.mailrewind.faulttests.check.Promise;
import org.mailrewind.faulttests.cluster.Frontend;
import org.mailrewind.faulttests.history.Attempt;
import org.mailrewind.faulttests.history.EmailKind;
import org.mailrewind.faulttests.history.Interval;
import org.mailrewind.faulttests.history.Listing;
import org.mailrewind.faulttests.history.MailboxHistory;
import org.mailrewind.faulttests.history.Outcome;
import org.mailrewind.faulttests.history.Timelines;
import org.mailrewind.faulttests.history.Write;

/** A scripted server answers a transaction with three recipients, and refuses the first at {@code RCPT}. */
class SmtpClientTest {
    private static final String REPLIES_BEFORE_EMAIL =
            "220 a\r\n250 b\r\n250 c\r\n451 d\r\n250 e\r\n250 f\r\n354 g\r\n";
    private static final TestEmail EMAIL = new TestEmail("delivered1", EmailKind.STABLE, "body\r\n");

    @Test
    void smtpAcknowledgementCoversEveryAcceptedRecipient() throws IOException {
        List<Attempt> attempts = sendEmail(false, "250 Accepted as M1\r\n");
        assertThat(listBrokenPromises(attempts.get(0))).isEmpty();
        assertThat(listBrokenPromises(attempts.get(0), "M1")).containsExactly(Promise.REFUSED_WRITE_HAS_NO_EFFECT);
        assertThat(listBrokenPromises(attempts.get(1), "M2")).containsExactly(Promise.IDENTITY_IS_STABLE);
        assertThat(listBrokenPromises(attempts.get(2), "M2")).isEmpty();
        assertThat(listBrokenPromises(attempts.get(2))).containsExactly(Promise.DELIVERED_EXACTLY_ONCE);
    }

    @Test
    void smtpRefusalMeansThatNoRecipientHasTheEmail() throws IOException {
        assertThat(sendEmail(false, "451 Unavailable\r\n"))
                .hasSize(3)
                .allSatisfy(attempt -> assertThat(listBrokenPromises(attempt, "M1"))
                        .containsExactly(Promise.REFUSED_WRITE_HAS_NO_EFFECT));
    }

    @Test
    void closedLmtpConnectionLeavesOnlyTheLaterRecipientsUnknown() throws IOException {
        assertThat(sendEmail(true, "250 Accepted as M1\r\n"))
                .extracting(Attempt::outcome)
                .containsExactly(Outcome.REFUSED, Outcome.ACKNOWLEDGED, Outcome.UNKNOWN);
    }

    private static List<Attempt> sendEmail(boolean lmtp, String finalReplies) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                try (Socket socket = server.accept()) {
                    socket.getOutputStream().write((REPLIES_BEFORE_EMAIL + finalReplies).getBytes(US_ASCII));
                    socket.shutdownOutput();
                    socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            Frontend frontend = new Frontend(
                    "frontend1",
                    server.getInetAddress().getHostAddress(),
                    0,
                    server.getLocalPort(),
                    server.getLocalPort());
            return SmtpClient.send(frontend, lmtp, List.of("a@example.com", "b@example.com", "c@example.com"), EMAIL);
        }
    }

    /** Checks a mailbox whose delivery ended with {@code attempt}, and whose INBOX finally has {@code emailIds}. */
    private static List<Promise> listBrokenPromises(Attempt attempt, String... emailIds) {
        MailboxHistory mailbox = new MailboxHistory("a@example.com");
        mailbox.addEmail(
                EMAIL.subject(),
                EMAIL.kind(),
                7,
                new Write(Write.Verb.CREATE, "SMTP", new Interval(0, 1), attempt.outcome(), attempt.reply()));
        List<Listing.Message> messages = Stream.of(emailIds)
                .map(id -> new Listing.Message(1, id, EMAIL.subject(), Set.of("gen2"), null, null))
                .toList();
        mailbox.listings().add(new Listing("INBOX", "frontend1", new Interval(2, 3), 1, 0, true, messages));
        List<Promise> promises = new ArrayList<>();
        Checker.SAFETY.forEach(checker -> checker.check(
                mailbox, new Timelines(2, List.of(), List.of()), violation -> promises.add(violation.promise())));
        return promises;
    }
}
