package org.mailrewind.shard.outbox;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.GetAccount;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.model.Address;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.MailboxId;
import org.mailrewind.model.NamedAddress;
import org.mailrewind.model.proto.OutgoingKind;
import org.mailrewind.model.proto.OutgoingMail;
import org.mailrewind.shard.outbox.RelayConnection.RefusalException;
import org.mailrewind.shard.proto.ScanAnswer;
import org.mailrewind.shard.replica.ShardAccess;
import org.mailrewind.shard.undo.state.RescanRows;
import org.mailrewind.store.EmailTable;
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
    private static final Logger LOG = LoggerFactory.getLogger(SendAttempt.class);

    private final ShardAccess replica;
    private final MailboxId mailboxId;
    private final EntryClient events;
    private final OutgoingMail mail;
    private volatile boolean isWaitingForAnswer;
    private CompletableFuture<Void> report = CompletableFuture.completedFuture(null);

    SendAttempt(ShardAccess replica, MailboxId mailboxId, EntryClient events) {
        this.replica = replica;
        this.mailboxId = mailboxId;
        this.events = events;
        mail = events.entry.getMail();
    }

    /** Returns what completes once the shard has logged the result of {@link #sendMail}. */
    CompletableFuture<Void> getReport() {
        return report;
    }

    /** After an exception, the caller must close {@code connection}, which aborts an open transaction. */
    void sendMail(RelayConnection connection) throws IOException {
        if (mail.getAliasCandidatesCount() > 0
                && mail.getAliasCandidatesList().stream().noneMatch(this::isOwnAlias)) {
            report = events.reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED, false);
            return;
        }
        DataEncoder encoder = new DataEncoder();
        try {
            transmitData(connection, encoder);
        } catch (RefusalException refusal) {
            if (classifyRefusal(refusal) == OutboxEvent.OUTBOX_EVENT_REFUSED) {
                report = events.reportResult(OutboxEvent.OUTBOX_EVENT_REFUSED, false);
            }
            return;
        }
        claimEntry();
        OutboxEvent result = OutboxEvent.OUTBOX_EVENT_ANSWER_LOST;
        try {
            isWaitingForAnswer = true;
            scheduleRenewal();
            connection.endTransaction();
            result = OutboxEvent.OUTBOX_EVENT_SENT;
        } catch (RefusalException refusal) {
            result = classifyRefusal(refusal);
        } finally {
            isWaitingForAnswer = false;
            report = events.reportResult(
                    result, result == OutboxEvent.OUTBOX_EVENT_SENT && isForward() && encoder.hasReplacedByte());
        }
    }

    /** Sends everything but the final dot. */
    private void transmitData(RelayConnection connection, DataEncoder encoder) throws IOException {
        boolean allowsEightBit = connection.hasExtension("8BITMIME") || connection.hasExtension("SMTPUTF8");
        EmailId emailId = new EmailId(events.entry.getEmailId());
        OutgoingContent content = isForward()
                ? OutgoingContent.createForward(events.address, emailId, findRescanAnswer(), this::readEmails)
                : OutgoingContent.createReply(OutgoingEmails.composeReply(
                        events.address,
                        events.entry,
                        readEmails(emails -> emails.readHeader(emailId)),
                        allowsEightBit));
        // RFC 6152 3 allows a conversion instead, but that would break the email's signatures.
        if (!allowsEightBit && content.hasEightBitData()) {
            throw new RefusalException("it needs 8BITMIME, which the relay does not offer", true);
        }
        String sender = NamedAddress.encodeDomain(mail.getSender());
        String recipient = NamedAddress.encodeDomain(mail.getAction().getRecipient());
        boolean needsUtf8 = content.hasUtf8Header() || !US_ASCII.newEncoder().canEncode(sender + recipient);
        connection.beginTransaction(
                new RelayConnection.Transaction(sender, recipient, content.sizeBytes(), needsUtf8, !isForward()));
        for (int index = 0; index < content.partCount(); index++) {
            connection.writeData(encoder.encodePart(content.readPart().apply(index)));
        }
        connection.writeData(encoder.encodeEnd());
    }

    private void claimEntry() throws IOException {
        long startNanos = System.nanoTime();
        CompletableFuture<MailboxResponse> claim = events.sendEvent(OutboxEvent.OUTBOX_EVENT_CLAIM, false);
        boolean isClaimed = claim.handle((response, _) -> response != null && response.getIsClaimed())
                .completeOnTimeout(false, RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        // After a pause of this process, another attempt may have taken the claim over.
        if (!isClaimed || System.nanoTime() - startNanos > RENEWAL_INTERVAL.toNanos()) {
            // A claim that this does not release expires.
            report = claim.handle((_, _) -> OutboxEvent.OUTBOX_EVENT_DEFERRED)
                    .thenCompose(event -> events.sendEvent(event, false))
                    .handle((_, _) -> null);
            throw new IOException("the entry has changed, or its shard has not confirmed the claim in time");
        }
    }

    private OutboxEvent classifyRefusal(RefusalException refusal) {
        LOG.info(
                "The mail of {} to {} is {}: {}",
                events.address,
                mail.getAction().getRecipient(),
                refusal.isPermanent ? "refused" : "deferred",
                refusal.getMessage());
        return refusal.isPermanent ? OutboxEvent.OUTBOX_EVENT_REFUSED : OutboxEvent.OUTBOX_EVENT_DEFERRED;
    }

    private boolean isForward() {
        return mail.getAction().getKind() == OutgoingKind.OUTGOING_KIND_FORWARD;
    }

    /** Once the answer has expired with the history, an empty one only removes the faulty fields. */
    private @Nullable ScanAnswer findRescanAnswer() {
        return mail.getRescanId() == 0
                ? null
                : replica.read(view -> Objects.requireNonNullElse(
                        RescanRows.findAnswer(view, mail.getRescanId(), events.entry.getEmailId()),
                        ScanAnswer.getDefaultInstance()));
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
            return events.client.call(request).join().getAccount().getAddress().equals(events.address);
        } catch (CompletionException e) {
            if (EntryClient.isMissingMailbox(e)) {
                return false;
            }
            throw e;
        }
    }

    private void scheduleRenewal() {
        CompletableFuture.delayedExecutor(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (isWaitingForAnswer) {
                        var _ = events.sendEvent(OutboxEvent.OUTBOX_EVENT_CLAIM, false);
                        scheduleRenewal();
                    }
                });
    }
}
