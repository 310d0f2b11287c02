package org.mailrewind.smtp;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mailrewind.client.EmailUploader;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.ShardClient;
import org.mailrewind.client.UnavailableException;
import org.mailrewind.client.UploadDeadline;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.client.proto.CompleteDelivery;
import org.mailrewind.client.proto.DeliverEmail;
import org.mailrewind.client.proto.Delivered;
import org.mailrewind.client.proto.DeliveryIdentity;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.mime.HeaderBlock;
import org.mailrewind.model.EmailId;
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
    private static final int MAX_REQUESTS_IN_FLIGHT = 128;

    /** Bounds the heap that one transaction's inline copies take. */
    private static final int MAX_INLINE_BYTES_IN_FLIGHT = 6 << 20;

    /** A copy's trace fields, and the objects of its request and its call. */
    private static final int REQUEST_OVERHEAD_BYTES = 2048;

    private static final int MAX_UPLOADS_IN_FLIGHT = 32;
    private static final int SENDER_CHECK_INTERVAL_MS = 100;

    /** A shard may refuse a header block above 512 KiB, of which the trace fields take less than 12 KiB. */
    private static final int LARGE_HEADER_BYTES = 500 * 1024;

    /** Below this size, a copy per mailbox costs less than the additional round trip of a shared upload. */
    private static final int MIN_SHARED_BYTES = 16 * 1024;

    /**
     * How the session ends the transaction.
     *
     * @param closeConnection whether the connection closes after {@code replies}, in place of the missing ones
     */
    record Result(List<Reply> replies, boolean closeConnection) {}

    /** The email's progress towards one mailbox. */
    private static final class Copy {
        final Recipient recipient;
        final Set<String> tags = new LinkedHashSet<>();
        final Set<String> envelopeAddresses = new LinkedHashSet<>();
        DeliveryOutcome outcome = DeliveryOutcome.NOT_STORED;
        /** The reply if the copy is not stored. */
        Reply refusal = Reply.UNAVAILABLE;

        long emailId;
        int emailIdSalt;

        /** Null if this copy has its own body. */
        @Nullable
        CompletableFuture<EmailContent> sharedUpload;

        Copy(Recipient recipient) {
            this.recipient = recipient;
        }
    }

    private final ServerContext server;
    private final MailboxClient uploadClient;
    private final MailTransaction transaction;
    private final Channel channel;
    private final String clientAddress;
    private final String sender;
    private final TraceHeaders traceHeaders;
    private final ByteBuffer content;
    private final EmailIdentity identity;
    private final BooleanSupplier inputExhausted;
    private final List<Copy> copies;

    /** One element per RCPT; the recipients that name one mailbox share their copy. */
    private final List<Copy> copiesByRecipient = new ArrayList<>();

    /** Whether each copy's fingerprint covers its recipients. */
    private final boolean hashesRecipients;

    private boolean hasFailed;

    /** LMTP replies to no recipient from this index on. */
    private int replyEndIndex;

    /**
     * The transaction must stay open until the future of {@link #run} completes.
     *
     * @param inputExhausted whether the client has ended its stream without a further command, such as QUIT
     */
    Delivery(
            ServerContext server,
            Connection connection,
            String clientName,
            MailTransaction transaction,
            BooleanSupplier inputExhausted) {
        this.server = server;
        uploadClient = new UploadDeadline(server.client(), server.client()::isUndoActive);
        this.transaction = transaction;
        channel = connection.getChannel();
        clientAddress = NetUtil.toAddressString(connection.getClientAddress());
        sender = transaction.getSender();
        traceHeaders = new TraceHeaders(server, connection, clientName, transaction);
        content = transaction.getEmail().content();
        identity = transaction.getEmail().identity();
        hashesRecipients = identity.anonymous();
        this.inputExhausted = inputExhausted;
        Map<String, Copy> copiesByMailbox = new LinkedHashMap<>();
        for (Recipient recipient : transaction.getRecipients()) {
            copiesByRecipient.add(copiesByMailbox.computeIfAbsent(recipient.mailbox(), _ -> new Copy(recipient)));
            copiesByRecipient.getLast().tags.add(recipient.getTag());
            copiesByRecipient.getLast().envelopeAddresses.add(recipient.envelopeAddress());
        }
        copies = List.copyOf(copiesByMailbox.values());
    }

    CompletableFuture<Result> run() {
        long startNanos = System.nanoTime();
        Collection<List<Copy>> groups = groupCopiesByUpload();
        int maxGroupsInFlight = content.remaining() > EmailUploader.CHUNK_SIZE_BYTES
                ? MAX_UPLOADS_IN_FLIGHT
                : reserveInlineCopies(groups.size());
        return runConcurrently(groups, maxGroupsInFlight, this::storeGroup)
                .thenCompose(_ -> runConcurrently(listCopiesToComplete(), MAX_REQUESTS_IN_FLIGHT, this::completeCopy))
                .thenCompose(
                        _ -> runConcurrently(listDeferralRequests(), MAX_REQUESTS_IN_FLIGHT, this::sendDeferralRequest))
                .thenApply(_ -> {
                    // A full mailbox or a refused header is no failure of the service.
                    copies.stream()
                            .filter(copy -> copy.refusal.equals(Reply.UNAVAILABLE))
                            .forEach(copy ->
                                    server.metrics().recordDelivery(copy.outcome, System.nanoTime() - startNanos));
                    return server.dialect() == SmtpDialect.SMTP ? decideSmtpReply() : decideLmtpReplies();
                });
    }

    /** Returns how many inline copies may be in flight. With none, nothing is stored, and the sender gets 451. */
    private int reserveInlineCopies(int groupCount) {
        int copyBytes =
                content.remaining() + transaction.getEmail().scanRecord().size() + REQUEST_OVERHEAD_BYTES;
        int copyCount = Math.min(groupCount, Math.min(MAX_REQUESTS_IN_FLIGHT, MAX_INLINE_BYTES_IN_FLIGHT / copyBytes));
        while (copyCount > 0 && !transaction.tryReserveCopies((long) copyCount * copyBytes)) {
            copyCount /= 2;
        }
        return copyCount;
    }

    /** Returns one group per shard if its mailboxes can share the email's body, and otherwise one per copy. */
    private Collection<List<Copy>> groupCopiesByUpload() {
        MailboxClient client = server.client();
        if (content.remaining() < MIN_SHARED_BYTES) {
            return copies.stream().map(List::of).toList();
        }
        return copies.stream()
                .collect(Collectors.groupingBy(
                        copy -> copy.recipient.getMailboxId().getShardIndex(client.getShardCount()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    private CompletableFuture<?> storeGroup(List<Copy> group) {
        // A shared upload has no trace headers, so a retry can continue it.
        boolean mayBeInterrupted = content.remaining() > EmailUploader.CHUNK_SIZE_BYTES
                && server.client().isUndoActive();
        if ((group.size() > 1 || mayBeInterrupted) && !isAbandoned()) {
            CompletableFuture<EmailContent> upload = EmailUploader.uploadShared(
                    uploadClient, group.getFirst().recipient.mailbox(), content);
            group.forEach(copy -> copy.sharedUpload = upload);
        }
        return runConcurrently(group, MAX_REQUESTS_IN_FLIGHT, this::storeCopy);
    }

    /** Returns whether the sender will repeat the whole transaction, whatever happens to the remaining copies. */
    private boolean isAbandoned() {
        return !channel.isActive() || (hasFailed && server.dialect() == SmtpDialect.SMTP);
    }

    private CompletableFuture<?> storeCopy(Copy copy) {
        if (isAbandoned()) {
            return CompletableFuture.completedFuture(null);
        }
        return sendCopy(
                copy,
                DeliverEmail.newBuilder()
                        .setFingerprint(getIdentity(copy).exactFingerprint())
                        .setAnonymous(identity.anonymous())
                        .setIdentity(describeIdentity(copy)));
    }

    private CompletableFuture<?> sendCopy(Copy copy, DeliverEmail.Builder deliver) {
        deliver.getEnvelopeBuilder().setSender(sender).setRecipient(copy.recipient.envelopeAddress());
        deliver.setScanRecord(transaction.getEmail().scanRecord());
        return uploadContent(copy)
                .thenCompose(uploaded -> {
                    copy.outcome = DeliveryOutcome.UNKNOWN;
                    CompletableFuture<MailboxResponse> call = (uploaded.hasUploadId() ? uploadClient : server.client())
                            .call(createRequest(copy)
                                    .setDeliver(deliver.setContent(uploaded))
                                    .build());
                    cancelIfSenderLeaves(call, SENDER_CHECK_INTERVAL_MS);
                    return call;
                })
                .handleAsync(
                        (response, failure) -> failure == null
                                ? recordSuccess(copy, response.getDelivered())
                                : recordFailure(copy, failure),
                        channel.eventLoop());
    }

    private CompletableFuture<EmailContent> uploadContent(Copy copy) {
        ByteBuffer headers = traceHeaders.format(copy.recipient);
        return copy.sharedUpload == null
                ? EmailUploader.upload(uploadClient, copy.recipient.mailbox(), headers, content)
                : copy.sharedUpload.thenApply(
                        shared -> EmailUploader.addTraceHeaders(shared, ByteString.copyFrom(headers)));
    }

    private Copy recordSuccess(Copy copy, Delivered delivered) {
        copy.emailId = delivered.getEmailId();
        copy.emailIdSalt = delivered.getEmailIdSalt();
        copy.outcome = delivered.getDuplicate() ? DeliveryOutcome.DUPLICATE : DeliveryOutcome.STORED;
        return copy;
    }

    /** An upload is invisible, so a failure before the delivery request leaves the outcome NOT_STORED. */
    private Copy recordFailure(Copy copy, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        FailureCode code = cause instanceof RefusedException refusal ? refusal.getCode() : FailureCode.UNRECOGNIZED;
        boolean isOverQuota = code == FailureCode.FAILURE_CODE_OVER_QUOTA;
        if (isOverQuota || (code == FailureCode.FAILURE_CODE_LIMIT_EXCEEDED && hasLargeHeader())) {
            // The other copies continue, so that one attempt finds every mailbox that its retry must leave out.
            copy.refusal = isOverQuota ? Reply.OVER_QUOTA : Reply.HEADER_TOO_LARGE;
            copy.outcome = DeliveryOutcome.NOT_STORED;
            return copy;
        }
        hasFailed = true;
        switch (cause) {
            case RefusedException refusal -> {
                LOG.warn("The shard of {} refused a delivery: {}", copy.recipient.mailbox(), refusal.getMessage());
                copy.outcome = DeliveryOutcome.NOT_STORED;
            }
            case UnavailableException unavailable ->
                copy.outcome = unavailable.isOutcomeUnknown() ? copy.outcome : DeliveryOutcome.NOT_STORED;
            case CancellationException _ ->
                LOG.debug("The sender of a delivery to {} has left", copy.recipient.mailbox());
            case null, default -> LOG.error("A delivery to {} failed", copy.recipient.mailbox(), failure);
        }
        return copy;
    }

    private boolean hasLargeHeader() {
        int prefixBytes = Math.min(content.remaining(), LARGE_HEADER_BYTES + 1);
        return HeaderBlock.findEnd(content.slice(content.position(), prefixBytes)) > LARGE_HEADER_BYTES;
    }

    /** Lists the copies of mail without a Received field that are about to get a 250. */
    private List<Copy> listCopiesToComplete() {
        replyEndIndex = findReplyEndIndex();
        if (identity.anonymous() && inputExhausted.getAsBoolean()) {
            // The sender has probably given up, and after a completion its retry would be stored again.
            channel.close();
            return List.of();
        }
        boolean isPartial =
                server.dialect() == SmtpDialect.SMTP && copies.stream().anyMatch(copy -> !copy.outcome.isDurable());
        if (identity.relayed() || isAbandoned() || isPartial) {
            return List.of();
        }
        return copiesByRecipient.subList(0, replyEndIndex).stream()
                .distinct()
                .filter(copy -> copy.outcome.isDurable())
                .toList();
    }

    /**
     * Returns the index of the first recipient whose outcome is unknown. For anonymous mail it is lower if a stored copy
     * has recipients on both sides: the retry for the later ones would not be recognized as a repeat.
     */
    private int findReplyEndIndex() {
        int endIndex = (int) copiesByRecipient.stream()
                .takeWhile(copy -> copy.outcome != DeliveryOutcome.UNKNOWN)
                .count();
        if (!identity.anonymous()) {
            return endIndex;
        }
        Set<Copy> retriedCopies = new HashSet<>(copiesByRecipient.subList(endIndex, copiesByRecipient.size()));
        for (int index = endIndex - 1; index >= 0; index--) {
            Copy copy = copiesByRecipient.get(index);
            if (copy.outcome.isDurable() && retriedCopies.contains(copy)) {
                retriedCopies.addAll(copiesByRecipient.subList(index, endIndex));
                endIndex = index;
            }
        }
        return endIndex;
    }

    /** Without a confirmed completion, a 250 could make the shard drop a later, intended repeat. */
    private CompletableFuture<?> completeCopy(Copy copy) {
        CompleteDelivery.Builder completion =
                CompleteDelivery.newBuilder().setEmailId(copy.emailId).setIdentity(describeIdentity(copy));
        if (identity.anonymous()) {
            completion.setFingerprint(getIdentity(copy).exactFingerprint());
        } else {
            completion.setIdentifiedFingerprint(identity.exactFingerprint());
        }
        CompletableFuture<MailboxResponse> call = limitCompletionWait(server.client()
                .call(createRequest(copy).setCompleteDelivery(completion).build()));
        cancelIfSenderLeaves(call, ShardClient.MAILBOX_TIMEOUT.toMillis());
        return call.thenComposeAsync(
                        response -> response.getDelivered().getDuplicate()
                                ? storeSeparateCopy(copy)
                                : CompletableFuture.completedFuture(copy.outcome),
                        channel.eventLoop())
                .exceptionallyAsync(_ -> copy.outcome = DeliveryOutcome.UNKNOWN, channel.eventLoop());
    }

    /**
     * During an undo, an email with a Message-ID gets its 250 by the delivery's deadline, and its completion continues. That only
     * shortens the time in which the same bytes are a repeat. An anonymous email's completion decides whether it has a copy of its own.
     */
    private CompletableFuture<MailboxResponse> limitCompletionWait(CompletableFuture<MailboxResponse> completion) {
        if (identity.anonymous() || !server.client().isUndoActive()) {
            return completion;
        }
        CompletableFuture<MailboxResponse> awaited = completion
                .copy()
                .completeOnTimeout(
                        MailboxResponse.getDefaultInstance(),
                        uploadClient.limitTimeout(ShardClient.MAILBOX_TIMEOUT).toNanos(),
                        TimeUnit.NANOSECONDS);
        awaited.whenComplete((_, failure) -> {
            if (failure != null) {
                completion.cancel(false);
            }
        });
        return awaited;
    }

    /**
     * The client repeats a delivery while its filters run, and a completion whose outcome is unknown. Without a sender to get the 250,
     * either would make the sender's retry a second copy.
     */
    private void cancelIfSenderLeaves(CompletableFuture<?> call, long initialDelayMs) {
        Runnable check = () -> {
            if (!channel.isActive() || (identity.anonymous() && inputExhausted.getAsBoolean())) {
                call.cancel(false);
            }
        };
        Future<?> timer = channel.eventLoop()
                .scheduleWithFixedDelay(check, initialDelayMs, SENDER_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        call.whenComplete((_, _) -> timer.cancel(false));
    }

    /**
     * A concurrent transaction with the same bytes has claimed the stored email. A delivery without a fingerprint gives
     * this one its own, and needs no completion.
     */
    private CompletableFuture<DeliveryOutcome> storeSeparateCopy(Copy copy) {
        copy.outcome = DeliveryOutcome.NOT_STORED;
        return sendCopy(copy, DeliverEmail.newBuilder()).thenApply(_ -> copy.outcome);
    }

    /** Lists the requests that keep the refusing mailboxes out of the retry of an SMTP transaction without a reply. */
    private List<MailboxRequest> listDeferralRequests() {
        if (server.dialect() != SmtpDialect.SMTP
                || copies.stream().allMatch(copy -> copy.outcome == DeliveryOutcome.NOT_STORED)) {
            return List.of();
        }
        return copies.stream()
                .filter(copy -> !copy.refusal.equals(Reply.UNAVAILABLE))
                .flatMap(copy -> copy.envelopeAddresses.stream()
                        .map(address -> createDeferralRequest(
                                new Recipient(address, copy.recipient.mailbox()),
                                copy.refusal.equals(Reply.OVER_QUOTA)
                                        ? CheckRecipient.Builder::setDeferForQuota
                                        : CheckRecipient.Builder::setDeferForHeader)))
                .toList();
    }

    private MailboxRequest createDeferralRequest(
            Recipient recipient, BiConsumer<CheckRecipient.Builder, ByteString> setChange) {
        CheckRecipient.Builder check = transaction.createCheck(recipient.envelopeAddress());
        setChange.accept(check, identity.stableFingerprint());
        return MailboxRequest.newBuilder()
                .setAddress(recipient.mailbox())
                .setCheckRecipient(check)
                .build();
    }

    /** A failure is ignored: the sender's retry starts a missing deferral, and a timeout ends a remaining one. */
    private CompletableFuture<?> sendDeferralRequest(MailboxRequest request) {
        return server.client().call(request).handleAsync((_, _) -> request, channel.eventLoop());
    }

    private Result decideSmtpReply() {
        if (copies.stream().allMatch(copy -> copy.outcome.isDurable())) {
            // The 250 does not wait for the shards of other recipients.
            transaction
                    .getDeferredRecipients()
                    .forEach(recipient -> sendDeferralRequest(
                            createDeferralRequest(recipient, CheckRecipient.Builder::setEndDeferral)));
            return new Result(List.of(createAcceptance(copies.getFirst())), false);
        }
        boolean nothingStored = copies.stream().allMatch(copy -> copy.outcome == DeliveryOutcome.NOT_STORED);
        if (nothingStored) {
            Reply refusal = copies.getFirst().refusal;
            boolean isUnanimous = copies.stream().allMatch(copy -> copy.refusal.equals(refusal));
            return new Result(List.of(isUnanimous ? refusal : Reply.UNAVAILABLE), false);
        }
        return new Result(List.of(), true);
    }

    private Result decideLmtpReplies() {
        List<Reply> replies = copiesByRecipient.subList(0, replyEndIndex).stream()
                .takeWhile(copy -> copy.outcome != DeliveryOutcome.UNKNOWN)
                .map(copy -> copy.outcome.isDurable() ? createAcceptance(copy) : copy.refusal)
                .toList();
        return new Result(replies, replies.size() < copiesByRecipient.size());
    }

    private static Reply createAcceptance(Copy copy) {
        String status = copy.outcome == DeliveryOutcome.DUPLICATE ? "Already accepted" : "Accepted";
        return new Reply(250, "2.0.0 " + status + " as " + new EmailId(copy.emailId).formatWithSalt(copy.emailIdSalt));
    }

    private DeliveryIdentity describeIdentity(Copy copy) {
        DeliveryIdentity.Builder description =
                DeliveryIdentity.newBuilder().addAllTags(hashesRecipients ? Set.of() : copy.tags);
        if (!hashesRecipients && !identity.stableFingerprint().equals(identity.exactFingerprint())) {
            description.setStableFingerprint(identity.stableFingerprint());
        }
        return description.build();
    }

    /**
     * Whichever of two concurrent transactions with the same anonymous email completes first claims the stored one. That
     * is right only if they are interchangeable, so they must also name the mailbox alike.
     */
    private EmailIdentity getIdentity(Copy copy) {
        return hashesRecipients ? identity.withRecipients(copy.envelopeAddresses) : identity;
    }

    private MailboxRequest.Builder createRequest(Copy copy) {
        return MailboxRequest.newBuilder().setAddress(copy.recipient.mailbox()).setClientAddress(clientAddress);
    }

    /** Runs {@code step} on each item, at most {@code maxInFlight} at a time. Steps complete on the event loop. */
    private static <T> CompletableFuture<Void> runConcurrently(
            Collection<T> items, int maxInFlight, Function<T, CompletableFuture<?>> step) {
        Iterator<T> pending = items.iterator();
        CompletableFuture<?>[] workers = new CompletableFuture<?>[Math.min(maxInFlight, items.size())];
        for (int index = 0; index < workers.length; index++) {
            workers[index] = runRemaining(pending, step);
        }
        return CompletableFuture.allOf(workers);
    }

    private static <T> CompletableFuture<Void> runRemaining(
            Iterator<T> pending, Function<T, CompletableFuture<?>> step) {
        while (pending.hasNext()) {
            CompletableFuture<?> running = step.apply(pending.next());
            if (!running.isDone()) {
                return running.thenCompose(_ -> runRemaining(pending, step));
            }
        }
        return CompletableFuture.completedFuture(null);
    }
}
