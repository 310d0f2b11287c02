package org.mailrewind.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.CHECK_RECIPIENT;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.COMPLETE_DELIVERY;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.DELIVER;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.UPLOAD_CHUNK;
import static org.mailrewind.smtp.SmtpDialect.LMTP;
import static org.mailrewind.smtp.SmtpDialect.SMTP;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;

/** What the sender is told when shards fail. Each local part names the fault of its mailbox. */
class DeliveryFailureTest extends SmtpFixture {
    private static final String ANONYMOUS_EMAIL = "Subject: disk full\r\n\r\ntext";

    @BeforeEach
    void injectFaults() {
        RuntimeException unknown = new UnavailableException("timeout", true);
        RuntimeException leaderless = new UnavailableException("no leader", false);
        shards.intercept(CHECK_RECIPIENT, "unreachable").completeExceptionally(leaderless);
        shards.intercept(CHECK_RECIPIENT, "full")
                .completeExceptionally(new RefusedException(FailureCode.FAILURE_CODE_OVER_QUOTA, "full"));
        shards.intercept(UPLOAD_CHUNK, "upload").completeExceptionally(unknown);
        shards.intercept(DELIVER, "leaderless").completeExceptionally(leaderless);
        shards.intercept(DELIVER, "deleted")
                .completeExceptionally(new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX, "deleted"));
        shards.intercept(DELIVER, "unknown").completeExceptionally(unknown);
        shards.intercept(DELIVER, "bug").completeExceptionally(new IllegalStateException("bug"));
        shards.intercept(COMPLETE_DELIVERY, "incomplete").completeExceptionally(leaderless);
    }

    @Test
    void recipientFailuresAreTemporary() throws Exception {
        openSession(SMTP)
                .send(MAIL + " SIZE=123", "RCPT TO:<unreachable+tag@example.com>", "RCPT TO:<full@example.com>", "DATA")
                .expect("250", "451 4.3.0", "452 4.2.2", "451");
        assertThat(shards.listRequests(CHECK_RECIPIENT))
                .allMatch(request -> request.getCheckRecipient().getSizeBytes() == 123);
    }

    @Test
    void smtpDefersWhenNothingWasStored() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        startData(client, "leaderless", "deleted").send(EMAIL, ".").expect("451");
        startData(client, "upload").send("x".repeat(500_000), ".").expect("451");
        startData(client, "bob").send(EMAIL, ".").expect("250");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unknown", "bug", "bob leaderless", "bob deleted", "unknown leaderless"})
    void smtpClosesWithoutReplyWhenOutcomeIsUnknownOrPartial(String localParts) throws Exception {
        startData(openSession(SMTP), localParts.split(" "))
                .send(ANONYMOUS_EMAIL, ".", "NOOP")
                .expectClose();
        assertThat(shards.listRequests(COMPLETE_DELIVERY)).isEmpty();
    }

    @Test
    void lmtpRepliesUpToTheFirstUnknownOutcome() throws Exception {
        startData(openSession(LMTP), "a", "leaderless", "b", "unknown", "c")
                .send(ANONYMOUS_EMAIL, ".")
                .expect("250", "451", "250")
                .expectClose();
        assertThat(shards.listRequests(COMPLETE_DELIVERY))
                .map(MailboxRequest::getAddress)
                .containsExactly("a@example.com", "b@example.com");
    }

    @Test
    void onlyAnonymousEmailIsCompleted() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        for (String email : List.of(EMAIL, "received: by relay\r\n", ANONYMOUS_EMAIL)) {
            startData(client, "bob").send(email, ".").expect("250");
        }
        List<MailboxRequest> deliveries = shards.listRequests(DELIVER);
        assertThat(deliveries)
                .map(request -> request.getDeliver().getAnonymous())
                .containsExactly(false, false, true);
        assertThat(shards.listRequests(COMPLETE_DELIVERY))
                .map(request -> request.getCompleteDelivery().getFingerprint())
                .containsExactly(deliveries.getLast().getDeliver().getFingerprint());
    }

    @Test
    void unconfirmedCompletionClosesWithoutReply() throws Exception {
        startData(openSession(SMTP), "incomplete").send(ANONYMOUS_EMAIL, ".").expectClose();
    }
}
