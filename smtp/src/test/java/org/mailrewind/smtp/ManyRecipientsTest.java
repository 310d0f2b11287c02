package org.mailrewind.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.CHECK_RECIPIENT;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.DELIVER;
import static org.mailrewind.client.proto.MailboxRequest.OperationCase.UPLOAD_CHUNK;
import static org.mailrewind.smtp.SmtpDialect.LMTP;
import static org.mailrewind.smtp.SmtpDialect.SMTP;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.MemoryBudget;

/** The requests of a transaction with many recipients run concurrently, and upload its body once per shard. */
class ManyRecipientsTest extends SmtpFixture {
    private static final String[] LOCAL_PARTS =
            IntStream.range(0, 100).mapToObj(index -> "user" + index).toArray(String[]::new);

    @Test
    void pipelinedRecipientsAreCheckedConcurrentlyAndAnsweredInOrder() throws Exception {
        CompletableFuture<MailboxResponse> slowCheck = shards.intercept(CHECK_RECIPIENT, "slow");
        SmtpTestClient client = openSession(LMTP)
                .send(
                        MAIL,
                        "RCPT TO:<slow@example.com>",
                        "rcpt to:<alice@example.com>",
                        "RCPT nobody",
                        "RCPT TO:<nobody@example.net>",
                        "RCPT TO:<bob@example.com>",
                        "DATA");
        shards.awaitRequestCount(CHECK_RECIPIENT, 4);
        slowCheck.completeExceptionally(new UnavailableException("no leader", false));

        client.expect("250", "451", "250", "501", "550", "250", "354")
                .send(EMAIL, ".")
                .expect("250", "250");
        assertThat(shards.listRequests(DELIVER))
                .extracting(MailboxRequest::getAddress)
                .containsExactly("alice@example.com", "bob@example.com");
    }

    @Test
    void spentBudgetDefersFurtherRecipientsAndKeepsTheFirst() throws Exception {
        String recipient = "RCPT TO:<alice+" + "t".repeat(800) + "@example.com>";
        SmtpTestClient client = openSession(LMTP).send(MAIL).expect("250");
        List<MemoryBudget.Reservation> reservations = spendMemoryBudget();
        try {
            client.send(recipient, recipient, recipient).expect("250", "250", "452");
        } finally {
            reservations.forEach(MemoryBudget.Reservation::close);
        }
        client.send(recipient).expect("250");
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isPositive();
        client.send("RSET").expect("250");
        assertThat(MemoryBudget.PROCESS.getReservedBytes()).isZero();
    }

    @Test
    void inlineCopiesStayWithinTheMemoryBudget() throws Exception {
        CompletableFuture<MailboxResponse> response = shards.intercept(DELIVER, "slow");
        SmtpTestClient client = startData(openSession(SMTP), "slow", "a", "b", "c", "d");
        SmtpTestClient other = connect().send("EHLO a").expect("250");
        List<MemoryBudget.Reservation> reservations = spendMemoryBudget();
        try {
            client.send(EMAIL + "x".repeat(16_000), ".");
            shards.awaitRequestCount(DELIVER, 1);
            startData(other, "bob").send(EMAIL + "x".repeat(100_000), ".").expect("451");
            assertThat(shards.listRequests(DELIVER)).hasSize(1);

            response.complete(MailboxResponse.newBuilder()
                    .setDelivered(Delivered.newBuilder().setEmailId(1))
                    .build());
            client.expect("250");
        } finally {
            reservations.forEach(MemoryBudget.Reservation::close);
        }
        assertThat(shards.listRequests(DELIVER)).hasSize(5);
    }

    @Test
    void noDeliveryWaitsForAnother() throws Exception {
        List<CompletableFuture<MailboxResponse>> responses = Arrays.stream(LOCAL_PARTS)
                .map(localPart -> shards.intercept(DELIVER, localPart))
                .toList();
        SmtpTestClient client = startData(openSession(SMTP), LOCAL_PARTS).send(EMAIL, ".");

        shards.awaitRequestCount(DELIVER, LOCAL_PARTS.length);
        responses.forEach(response -> response.complete(MailboxResponse.newBuilder()
                .setDelivered(Delivered.newBuilder().setEmailId(1))
                .build()));
        client.expect("250");
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 400_000})
    void bodyIsUploadedOncePerShardAndTraceHeadersStayPerRecipient(int textBytes) throws Exception {
        shards.shardCount = 3;
        String email = EMAIL + "x".repeat(textBytes);
        startData(openSession(SMTP), LOCAL_PARTS).send(email, ".").expect("250");

        List<MailboxRequest> chunks = shards.listRequests(UPLOAD_CHUNK);
        assertThat(chunks.stream()
                        .mapToInt(chunk -> chunk.getUploadChunk().getData().size())
                        .sum())
                .isEqualTo(3 * (email.length() + 2));
        Map<Integer, Long> uploadIdsByShard = chunks.stream()
                .filter(chunk -> chunk.getUploadChunk().getIndex() == 0)
                .collect(Collectors.toMap(
                        this::getShard, chunk -> chunk.getUploadChunk().getUploadId()));
        List<MailboxRequest> deliveries = shards.listRequests(DELIVER);
        List<String> emails = shards.listDeliveredEmails();
        assertThat(deliveries)
                .extracting(MailboxRequest::getAddress)
                .doesNotHaveDuplicates()
                .hasSize(100);
        for (int index = 0; index < deliveries.size(); index++) {
            MailboxRequest delivery = deliveries.get(index);
            assertThat(uploadIdsByShard)
                    .containsEntry(
                            getShard(delivery),
                            delivery.getDeliver().getContent().getUploadId());
            assertThat(emails.get(index))
                    .startsWith("Return-Path: <sender@example.net>\r\nDelivered-To: " + delivery.getAddress() + "\r\n")
                    .endsWith(email + "\r\n");
        }
    }

    @Test
    void smallBodyIsSentInline() throws Exception {
        startData(openSession(SMTP), "alice", "bob")
                .send(EMAIL + "x".repeat(4000), ".")
                .expect("250");

        assertThat(shards.listRequests(UPLOAD_CHUNK)).isEmpty();
        assertThat(shards.listDeliveredEmails()).hasSize(2);
    }

    @Test
    void failedSharedUploadDefersEachOfItsRecipients() throws Exception {
        shards.intercept(UPLOAD_CHUNK, "alice").completeExceptionally(new UnavailableException("timeout", true));
        startData(openSession(LMTP), "alice", "bob")
                .send(EMAIL + "x".repeat(20_000), ".")
                .expect("451", "451");

        assertThat(shards.listRequests(DELIVER)).isEmpty();
    }

    private int getShard(MailboxRequest request) {
        return MailboxId.of(new Address(request.getAddress())).getShardIndex(shards.shardCount);
    }
}
