package org.mailrewind.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.CHECK_RECIPIENT;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.COMPLETE_DELIVERY;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.DELIVER;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.UPLOAD_CHUNK;
import static org.mailrewind.smtp.SmtpDialect.LMTP;
import static org.mailrewind.smtp.SmtpDialect.SMTP;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;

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
    void lmtpWithholdsEveryReplyOfAMailboxThatIsAlsoNamedAfterAnUnknownOutcome() throws Exception {
        startData(openSession(LMTP), "a", "c", "b", "c+tag", "unknown", "b+tag")
                .send(ANONYMOUS_EMAIL, ".")
                .expect("250")
                .expectClose();
        assertThat(shards.listRequests(COMPLETE_DELIVERY))
                .map(MailboxRequest::getAddress)
                .containsExactly("a@example.com");
    }

    @Test
    void anonymousTransactionsShareOneRecordOnlyIfTheyNameTheMailboxAlike() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        for (String localParts : List.of("bob", "bob bob+pager", "bob+pager bob", "bob bob+pager")) {
            startData(client, localParts.split(" ")).send(ANONYMOUS_EMAIL, ".").expect("250");
        }

        List<ByteString> fingerprints =
                listDeliveries().stream().map(DeliverEmail::getFingerprint).toList();
        assertThat(fingerprints.subList(0, 3)).doesNotHaveDuplicates();
        assertThat(fingerprints.get(3)).isEqualTo(fingerprints.get(1));
        assertThat(listDeliveries()).allMatch(delivery -> delivery.getIdentity().getTagsCount() == 0);
        assertThat(shards.listRequests(COMPLETE_DELIVERY))
                .map(request -> request.getCompleteDelivery().getFingerprint())
                .isEqualTo(fingerprints);
    }

    @Test
    void onlyEmailWithoutReceivedFieldIsCompleted() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        for (String email : List.of(EMAIL, "received: by relay\r\n", ANONYMOUS_EMAIL)) {
            startData(client, "bob").send(email, ".").expect("250");
        }
        List<DeliverEmail> deliveries = listDeliveries();
        assertThat(deliveries).map(DeliverEmail::getAnonymous).containsExactly(false, false, true);
        assertThat(shards.listRequests(COMPLETE_DELIVERY))
                .map(MailboxRequest::getCompleteDelivery)
                .map(CompleteDelivery::getIdentifiedFingerprint, CompleteDelivery::getFingerprint)
                .containsExactly(
                        tuple(deliveries.getFirst().getFingerprint(), ByteString.EMPTY),
                        tuple(ByteString.EMPTY, deliveries.getLast().getFingerprint()));
    }

    @Test
    void emailThatAnotherTransactionClaimedIsStoredAgain() throws Exception {
        shards.intercept(COMPLETE_DELIVERY, "claimed")
                .complete(MailboxResponse.newBuilder()
                        .setDelivered(Delivered.newBuilder().setDuplicate(true))
                        .build());
        startData(openSession(SMTP), "claimed").send(ANONYMOUS_EMAIL, ".").expect("250 2.0.0 Accepted");
        assertThat(listDeliveries())
                .map(delivery -> delivery.getFingerprint().isEmpty())
                .containsExactly(false, true);
    }

    @Test
    void stableFingerprintIgnoresOnlyPerAttemptHeaderFields() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        for (String email : List.of(
                "Received: a\r\nDate: b\r\n\r\ntext",
                "Return-path: <x>\r\nENVELOPE-TO: y,\r\n z\r\nReceived: a\r\nDelivery-date: 1\r\nDate: b\r\n\r\ntext",
                "Delivery-date: 2\r\nReceived: c\r\nDate: b\r\n\r\ntext",
                "Delivery-date: 2\r\nReceived: a\r\nDate: c\r\n\r\ntext",
                "Delivery-date: 2\r\nReceived: a\r\nDate: b\r\n\r\nDelivery-date: 3\r\ntext")) {
            startData(client, "bob").send(email, ".").expect("250");
        }
        ByteString first = listDeliveries().getFirst().getFingerprint();
        assertThat(listDeliveries().subList(1, 5))
                .map(delivery -> delivery.getIdentity().getStableFingerprint().equals(first))
                .containsExactly(true, false, false, false);
    }

    @Test
    void deliveryNamesEveryTagOfItsMailbox() throws Exception {
        startData(openSession(SMTP), "bob+a", "bob", "bob+b", "bob+a")
                .send(EMAIL, ".")
                .expect("250");
        assertThat(listDeliveries())
                .map(delivery -> List.copyOf(delivery.getIdentity().getTagsList()))
                .containsExactly(List.of("+a", "", "+b"));
    }

    @ParameterizedTest
    @EnumSource(SmtpDialect.class)
    void clientThatPipelinesQuitAndClosesItsOutputGetsEveryReply(SmtpDialect dialect) throws Exception {
        CompletableFuture<MailboxResponse> response = shards.intercept(DELIVER, "slow");
        SmtpTestClient client = startData(openSession(dialect), "slow")
                .send(ANONYMOUS_EMAIL, ".", "QUIT")
                .closeOutput();
        response.completeOnTimeout(
                MailboxResponse.newBuilder()
                        .setDelivered(Delivered.newBuilder().setEmailId(1))
                        .build(),
                200,
                TimeUnit.MILLISECONDS);
        client.expect("250", "221").expectClose();
        assertThat(shards.listRequests(COMPLETE_DELIVERY)).hasSize(1);
    }

    @Test
    void endOfInputClosesTheConnectionAfterTheLastCompleteCommand() throws Exception {
        startData(openSession(SMTP), "bob")
                .send(EMAIL, ".")
                .closeOutput()
                .expect("250")
                .expectClose();
        startData(openSession(SMTP), "bob").send(EMAIL).closeOutput().expectClose();
        assertThat(listDeliveries()).hasSize(1);
    }

    private List<DeliverEmail> listDeliveries() {
        return shards.listRequests(DELIVER).stream()
                .map(MailboxRequest::getDeliver)
                .toList();
    }

    @Test
    void unconfirmedCompletionClosesWithoutReply() throws Exception {
        startData(openSession(SMTP), "incomplete").send(ANONYMOUS_EMAIL, ".").expectClose();
    }

    @Test
    void slowCompletionDuringAnUndoContinuesAfterTheReply() throws Exception {
        shards.isUndoActive = true;
        CompletableFuture<MailboxResponse> completion = shards.intercept(COMPLETE_DELIVERY, "slow");

        SmtpTestClient client = startData(openSession(SMTP), "slow").send(EMAIL, ".");

        client.expect("250").send("QUIT").expect("221").expectClose();
        assertThat(shards.listRequests(COMPLETE_DELIVERY)).hasSize(1);
        assertThat(completion).isNotDone();
    }

    @ParameterizedTest
    @EnumSource(names = {"DELIVER", "COMPLETE_DELIVERY"})
    void callIsCancelledWhenItsSenderLeaves(MailboxRequest.OperationCase operation) throws Exception {
        shards.intercept(operation, "slow");
        SmtpTestClient client = startData(openSession(SMTP), "slow").send(ANONYMOUS_EMAIL, ".");
        shards.awaitRequestCount(operation, 1);
        client.closeOutput().expectClose();
    }

    @Test
    void anonymousEmailsThatDifferInAPerAttemptFieldAreDistinct() throws Exception {
        SmtpTestClient client = openSession(SMTP);
        for (String field : List.of("Envelope-to: a", "Envelope-to: b")) {
            startData(client, "bob").send(field, ANONYMOUS_EMAIL, ".").expect("250");
        }
        assertThat(listDeliveries())
                .allMatch(delivery ->
                        delivery.getIdentity().getStableFingerprint().isEmpty())
                .map(DeliverEmail::getFingerprint)
                .doesNotHaveDuplicates();
    }

    @Test
    void quotaRefusalAfterTheDataDefersOnlyItsMailbox() throws Exception {
        for (String localPart : List.of("small", "tiny")) {
            shards.intercept(DELIVER, localPart)
                    .completeExceptionally(new RefusedException(FailureCode.FAILURE_CODE_OVER_QUOTA, "full"));
        }
        startData(openSession(LMTP), "small", "bob").send(EMAIL, ".").expect("452 4.2.2", "250");
        SmtpTestClient client = openSession(SMTP);
        startData(client, "small").send(EMAIL, ".").expect("452 4.2.2");

        startData(client, "small", "bob", "tiny").send(ANONYMOUS_EMAIL, ".").expectClose();
        assertThat(shards.listRequests(COMPLETE_DELIVERY)).hasSize(1);
        SmtpTestClient retry = connect().send("EHLO a").expect("250");
        retry.send(MAIL + " SIZE=9", "RCPT TO:<small@example.com>", "RSET").expect("250", "250", "250");
        retry.send(MAIL, "RCPT TO:<small@example.com>", "RSET", MAIL).expect("250", "452", "250", "250");
        retry.send("RCPT TO:<small@example.com>", "RCPT TO:<bob@example.com>", "RCPT TO:<tiny@example.com>", "DATA")
                .expect("452 4.2.2", "250", "452 4.2.2", "354");
        retry.send(ANONYMOUS_EMAIL, ".").expect("250");
        startData(retry, "small");
    }

    @ParameterizedTest
    @CsvSource({"FAILURE_CODE_OVER_QUOTA,452 4.2.2,452 4.2.2", "FAILURE_CODE_LIMIT_EXCEEDED,452 4.5.3,552 5.3.4"})
    void retryOfAPartlyRefusedEmailFinishesOnAnotherFrontend(FailureCode code, String deferral, String refusal)
            throws Exception {
        shards.intercept(DELIVER, "limited").completeExceptionally(new RefusedException(code, "limit"));
        String content = "X: " + "x".repeat(600_000) + "\r\n" + EMAIL;
        SmtpTestClient firstFrontend = openSession(SMTP);
        startData(connect().send("EHLO a").expect("250"), "bob", "limited")
                .send(content, ".")
                .expectClose();

        openSession(SMTP)
                .send(MAIL, "RCPT TO:<bob@example.com>", "RCPT TO:<limited@example.com>", "DATA")
                .expect("250", "250", deferral, "354")
                .send(content, ".")
                .expect("250");
        startData(firstFrontend, "limited").send(content, ".").expect(refusal);
    }

    @Test
    void onlyALargeHeaderMakesAnExceededLimitPermanent() throws Exception {
        shards.intercept(DELIVER, "limited")
                .completeExceptionally(new RefusedException(FailureCode.FAILURE_CODE_LIMIT_EXCEEDED, "limit"));
        SmtpTestClient client = openSession(SMTP);
        startData(client, "limited")
                .send("X: " + "x".repeat(600_000), EMAIL, ".")
                .expect("552 5.3.4");
        startData(client, "limited").send(EMAIL + "x".repeat(600_000), ".").expect("451");
    }
}
