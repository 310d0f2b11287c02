package org.mailrewind.smtp;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.proto.Envelope;
import org.mailrewind.security.Connection;
import org.mailrewind.smtp.RecipientResolver.Recipient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one received email in each recipient's mailbox and decides the replies. It runs on the connection's event
 * loop.
 *
 * <p>There is no transaction across shards. When the outcome is unknown or partial, neither 250 nor 4xx is true
 * (RFC 5321 4.2.5), so the connection closes without a reply. The sender then repeats the email, and the mailboxes
 * that have it recognize its fingerprint.
 */
final class Delivery {
    private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);
    private static final int MAX_INLINE_COPIES_IN_FLIGHT = 32;
    private static final int MAX_UPLOADS_IN_FLIGHT = 2;

    /**
     * How the session ends the transaction.
     *
     * @param closeConnection whether the connection closes after {@code replies}, in place of the missing ones
     */
    record Result(List<Reply> replies, boolean closeConnection) {}

    /** The email's progress towards one mailbox. */
    private static final class Copy {
        final Recipient recipient;
        DeliveryOutcome outcome = DeliveryOutcome.NOT_STORED;
        long emailId;

        Copy(Recipient recipient) {
            this.recipient = recipient;
        }
    }

    private final ServerContext server;
    private final Channel channel;
    private final String clientAddress;
    private final String sender;
    private final TraceHeaders traceHeaders;
    private final ByteBuffer content;
    private final ByteString fingerprint;

    /** Mail with neither a Message-ID nor a Received header may repeat on purpose. */
    private final boolean anonymous;

    private final List<Copy> copies;

    /** One element per RCPT; the recipients that name one mailbox share their copy. */
    private final List<Copy> copiesByRecipient = new ArrayList<>();

    private boolean hasFailed;

    /** The transaction must stay open until the future of {@link #run} completes. */
    Delivery(ServerContext server, Connection connection, String clientName, MailTransaction transaction) {
        this.server = server;
        channel = connection.getChannel();
        clientAddress = NetUtil.toAddressString(connection.getClientAddress());
        sender = transaction.getSender();
        traceHeaders = new TraceHeaders(server, connection, clientName, transaction);
        content = transaction.getContent();
        fingerprint = transaction.computeFingerprint();
        HeaderBlock headers = HeaderBlock.of(content);
        anonymous = headers.findFirst("Received") == null && headers.findMessageId() == null;
        Map<String, Copy> copiesByMailbox = new LinkedHashMap<>();
        for (Recipient recipient : transaction.getRecipients()) {
            copiesByRecipient.add(copiesByMailbox.computeIfAbsent(recipient.mailbox(), _ -> new Copy(recipient)));
        }
        copies = List.copyOf(copiesByMailbox.values());
    }

    CompletableFuture<Result> run() {
        long startNanos = System.nanoTime();
        boolean isInline = content.remaining() <= EmailUploader.CHUNK_SIZE_BYTES;
        return runConcurrently(copies, isInline ? MAX_INLINE_COPIES_IN_FLIGHT : MAX_UPLOADS_IN_FLIGHT, this::storeCopy)
                .thenCompose(
                        _ -> runConcurrently(listCopiesToComplete(), MAX_INLINE_COPIES_IN_FLIGHT, this::completeCopy))
                .thenApply(_ -> {
                    copies.forEach(
                            copy -> server.metrics().recordDelivery(copy.outcome, System.nanoTime() - startNanos));
                    return server.dialect() == SmtpDialect.SMTP ? decideSmtpReply() : decideLmtpReplies();
                });
    }

    private CompletableFuture<?> storeCopy(Copy copy) {
        // The sender will repeat the whole transaction anyway.
        if (!channel.isActive() || (hasFailed && server.dialect() == SmtpDialect.SMTP)) {
            return CompletableFuture.completedFuture(null);
        }
        return EmailUploader.upload(
                        server.client(), copy.recipient.mailbox(), traceHeaders.format(copy.recipient), content)
                .thenCompose(uploaded -> {
                    copy.outcome = DeliveryOutcome.UNKNOWN;
                    return server.client().call(createDeliverRequest(copy, uploaded));
                })
                .handleAsync(
                        (response, failure) -> failure == null
                                ? recordSuccess(copy, response.getDelivered())
                                : recordFailure(copy, failure),
                        channel.eventLoop());
    }

    private Copy recordSuccess(Copy copy, Delivered delivered) {
        copy.emailId = delivered.getEmailId();
        copy.outcome = delivered.getDuplicate() ? DeliveryOutcome.DUPLICATE : DeliveryOutcome.STORED;
        return copy;
    }

    /** An upload is invisible, so a failure before the delivery request leaves the outcome NOT_STORED. */
    private Copy recordFailure(Copy copy, Throwable failure) {
        hasFailed = true;
        switch (failure instanceof CompletionException ? failure.getCause() : failure) {
            case RefusedException refusal -> {
                LOG.warn("The shard of {} refused a delivery: {}", copy.recipient.mailbox(), refusal.getMessage());
                copy.outcome = DeliveryOutcome.NOT_STORED;
            }
            case UnavailableException unavailable ->
                copy.outcome = unavailable.isOutcomeUnknown() ? copy.outcome : DeliveryOutcome.NOT_STORED;
            case null, default -> LOG.error("A delivery to {} failed", copy.recipient.mailbox(), failure);
        }
        return copy;
    }

    /** Lists the copies of anonymous mail that are about to get a 250, after which the same bytes are a new email. */
    private List<Copy> listCopiesToComplete() {
        if (!anonymous || !channel.isActive() || (hasFailed && server.dialect() == SmtpDialect.SMTP)) {
            return List.of();
        }
        return copies.stream()
                .takeWhile(copy -> copy.outcome != DeliveryOutcome.UNKNOWN)
                .filter(copy -> copy.outcome.isDurable())
                .toList();
    }

    /** Without a confirmed completion, a 250 could make the shard drop a later, intended repeat. */
    private CompletableFuture<?> completeCopy(Copy copy) {
        CompleteDelivery.Builder completion =
                CompleteDelivery.newBuilder().setFingerprint(fingerprint).setEmailId(copy.emailId);
        return server.client()
                .call(createRequest(copy).setCompleteDelivery(completion).build())
                .handleAsync(
                        (_, failure) -> copy.outcome = failure == null ? copy.outcome : DeliveryOutcome.UNKNOWN,
                        channel.eventLoop());
    }

    private Result decideSmtpReply() {
        if (copies.stream().allMatch(copy -> copy.outcome.isDurable())) {
            return new Result(List.of(createAcceptance(copies.getFirst())), false);
        }
        boolean nothingStored = copies.stream().allMatch(copy -> copy.outcome == DeliveryOutcome.NOT_STORED);
        return nothingStored ? new Result(List.of(Reply.UNAVAILABLE), false) : new Result(List.of(), true);
    }

    private Result decideLmtpReplies() {
        List<Reply> replies = copiesByRecipient.stream()
                .takeWhile(copy -> copy.outcome != DeliveryOutcome.UNKNOWN)
                .map(copy -> copy.outcome.isDurable() ? createAcceptance(copy) : Reply.UNAVAILABLE)
                .toList();
        return new Result(replies, replies.size() < copiesByRecipient.size());
    }

    private static Reply createAcceptance(Copy copy) {
        String status = copy.outcome == DeliveryOutcome.DUPLICATE ? "Already accepted" : "Accepted";
        return new Reply(250, "2.0.0 " + status + " as " + new EmailId(copy.emailId));
    }

    private MailboxRequest createDeliverRequest(Copy copy, EmailContent uploaded) {
        return createRequest(copy)
                .setDeliver(DeliverEmail.newBuilder()
                        .setEnvelope(
                                Envelope.newBuilder().setSender(sender).setRecipient(copy.recipient.envelopeAddress()))
                        .setContent(uploaded)
                        .setFingerprint(fingerprint)
                        .setAnonymous(anonymous))
                .build();
    }

    private MailboxRequest.Builder createRequest(Copy copy) {
        return MailboxRequest.newBuilder().setAddress(copy.recipient.mailbox()).setClientAddress(clientAddress);
    }

    /** Runs {@code step} on each copy, at most {@code maxInFlight} at a time. Steps complete on the event loop. */
    private static CompletableFuture<Void> runConcurrently(
            List<Copy> copies, int maxInFlight, Function<Copy, CompletableFuture<?>> step) {
        Iterator<Copy> pending = copies.iterator();
        CompletableFuture<?>[] workers = new CompletableFuture<?>[Math.min(maxInFlight, copies.size())];
        for (int index = 0; index < workers.length; index++) {
            workers[index] = runRemaining(pending, step);
        }
        return CompletableFuture.allOf(workers);
    }

    private static CompletableFuture<Void> runRemaining(
            Iterator<Copy> pending, Function<Copy, CompletableFuture<?>> step) {
        while (pending.hasNext()) {
            CompletableFuture<?> running = step.apply(pending.next());
            if (!running.isDone()) {
                return running.thenCompose(_ -> runRemaining(pending, step));
            }
        }
        return CompletableFuture.completedFuture(null);
    }
}
