package org.mailrewind.shard.outbox;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.UpdateOutbox;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.proto.OutboxEntry;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.store.EmailTable;
import org.mailrewind.store.StoredAccount;
import org.mailrewind.store.StoredEmail;
import org.mailrewind.store.body.Verification;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to hand an outbox entry to the relay. It logs a claim just before the final dot, so neither a deposed leader nor
 * a withdrawn entry completes a transaction. The result goes to whichever node leads by then.
 */
final class SendAttempt {
    /** Another attempt takes over a claim that has not been renewed for this long. */
    static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(4);
    private static final Duration REPORT_RETRY_DELAY = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(SendAttempt.class);

    private final ShardAccess replica;
    private final MailboxClient client;
    private final MailboxId mailboxId;
    private final String address;
    private final OutboxEntry entry;
    private final long attemptId = ThreadLocalRandom.current().nextLong() | 1;
    private volatile boolean isWaitingForAnswer;

    SendAttempt(ShardAccess replica, MailboxClient client, StoredAccount account, OutboxEntry entry) {
        this.replica = replica;
        this.client = client;
        this.mailboxId = account.id();
        this.address = account.address();
        this.entry = entry;
    }

    /** After an exception, the caller must close {@code connection}, which aborts an open transaction. */
    void sendMail(RelayConnection connection) throws IOException, InterruptedException {
        OutgoingMail mail = entry.getMail();
        if (mail.getAliasCandidatesCount() > 0
                && mail.getAliasCandidatesList().stream().noneMatch(this::isOwnAlias)) {
            reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED);
            return;
        }
        RelayConnection.Reply reply =
                connection.beginTransaction(mail.getSender(), mail.getAction().getRecipient());
        if (!reply.isPositive()) {
            if (classifyReply(reply) == OutboxEvent.OUTBOX_EVENT_REFUSED) {
                reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED);
            }
            connection.resetTransaction();
            return;
        }
        writeEmail(connection);
        OutboxEvent result = OutboxEvent.OUTBOX_EVENT_DEFERRED;
        try {
            long startNanos = System.nanoTime();
            // After a pause of this process, another attempt may have taken the claim over.
            if (!sendEvent(OutboxEvent.OUTBOX_EVENT_CLAIM).join().getIsClaimed()
                    || System.nanoTime() - startNanos > RENEWAL_INTERVAL.toNanos()) {
                throw new IOException("the entry has changed or its claim has expired");
            }
            result = OutboxEvent.OUTBOX_EVENT_ANSWER_LOST;
            isWaitingForAnswer = true;
            scheduleRenewal();
            result = classifyReply(connection.endTransaction());
        } finally {
            isWaitingForAnswer = false;
            reportResult(result);
        }
    }

    private OutboxEvent classifyReply(RelayConnection.Reply reply) {
        if (reply.isPositive()) {
            return OutboxEvent.OUTBOX_EVENT_SENT;
        }
        LOG.info(
                "The relay did not accept the mail of {} to {}: {}",
                address,
                entry.getMail().getAction().getRecipient(),
                reply.text());
        return reply.isPermanentFailure() ? OutboxEvent.OUTBOX_EVENT_REFUSED : OutboxEvent.OUTBOX_EVENT_DEFERRED;
    }

    private void writeEmail(RelayConnection connection) throws IOException {
        EmailId emailId = new EmailId(entry.getEmailId());
        if (entry.getMail().getAction().getKind() != OutgoingKind.OUTGOING_KIND_FORWARD) {
            connection.writeData(
                    OutgoingEmails.composeReply(address, entry, readEmails(emails -> emails.readHeader(emailId))));
            return;
        }
        StoredEmail email = readEmails(emails -> emails.get(emailId));
        for (int offset = 0; offset < email.sizeBytes(); offset += EmailUploader.CHUNK_SIZE_BYTES) {
            int start = offset;
            int end = Math.min(email.sizeBytes(), start + EmailUploader.CHUNK_SIZE_BYTES);
            byte[] chunk = readEmails(emails -> emails.read(emailId, email, start, end, Verification.REQUIRED)
                    .toByteArray());
            connection.writeData(start == 0 ? OutgoingEmails.composeForwardStart(address, chunk) : chunk);
        }
    }

    /** No view stays open while the relay is slow. */
    private <T> T readEmails(Function<EmailTable, T> reader) {
        return replica.read(view ->
                reader.apply(Objects.requireNonNull(view.findMailbox(mailboxId)).getEmails()));
    }

    private boolean isOwnAlias(String candidate) {
        try {
            return new Address(candidate).listSpellings().stream().anyMatch(this::resolvesToMailbox);
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private boolean resolvesToMailbox(Address candidate) {
        MailboxRequest request = MailboxRequest.newBuilder()
                .setAddress(candidate.value())
                .setGetAccount(GetAccount.getDefaultInstance())
                .build();
        try {
            return client.call(request).join().getAccount().getAddress().equals(address);
        } catch (CompletionException e) {
            if (isMissingMailbox(e)) {
                return false;
            }
            throw e;
        }
    }

    private void scheduleRenewal() {
        CompletableFuture.delayedExecutor(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (isWaitingForAnswer) {
                        sendEvent(OutboxEvent.OUTBOX_EVENT_CLAIM);
                        scheduleRenewal();
                    }
                });
    }

    /** Retries without a limit, because the mail is sent again if the shard does not learn the result. */
    private void reportResult(OutboxEvent result) throws InterruptedException {
        while (true) {
            try {
                sendEvent(result).get();
                return;
            } catch (ExecutionException e) {
                if (isMissingMailbox(e)) {
                    return;
                }
                Thread.sleep(REPORT_RETRY_DELAY);
            }
        }
    }

    private CompletableFuture<MailboxResponse> sendEvent(OutboxEvent event) {
        return client.call(MailboxRequest.newBuilder()
                .setAddress(address)
                .setUpdateOutbox(UpdateOutbox.newBuilder()
                        .setEmailId(entry.getEmailId())
                        .setAction(entry.getMail().getAction())
                        .setAttemptId(attemptId)
                        .setClaimCount(entry.getClaimCount())
                        .setEvent(event))
                .build());
    }

    private static boolean isMissingMailbox(Exception failure) {
        return failure.getCause() instanceof RefusedException refusal
                && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX;
    }
}
