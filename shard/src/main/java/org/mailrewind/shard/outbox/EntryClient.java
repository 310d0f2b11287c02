package org.mailrewind.shard.outbox;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.OutboxEvent;
import org.mailrewind.client.proto.UpdateOutbox;
import org.mailrewind.model.proto.OutboxEntry;

/** Logs the events of one attempt on one outbox entry, with whichever node leads its shard. It blocks no thread. */
final class EntryClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    final MailboxClient client;
    final String address;
    final OutboxEntry entry;

    private final BooleanSupplier isClosed;
    private final long attemptId = ThreadLocalRandom.current().nextLong() | 1;

    /** @param isClosed ends the retries of a report */
    EntryClient(MailboxClient client, String address, OutboxEntry entry, BooleanSupplier isClosed) {
        this.client = client;
        this.address = address;
        this.entry = entry;
        this.isClosed = isClosed;
    }

    CompletableFuture<MailboxResponse> sendEvent(OutboxEvent event, boolean isAltered) {
        return client.call(MailboxRequest.newBuilder()
                .setAddress(address)
                .setUpdateOutbox(UpdateOutbox.newBuilder()
                        .setEmailId(entry.getEmailId())
                        .setAction(entry.getMail().getAction())
                        .setAttemptId(attemptId)
                        .setClaimCount(entry.getClaimCount())
                        .setEvent(event)
                        .setIsAltered(isAltered))
                .build());
    }

    /** Retries without a limit, because the mail is sent again if the shard does not learn the result. */
    CompletableFuture<Void> reportResult(OutboxEvent result, boolean isAltered) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        sendReport(result, isAltered, completion);
        return completion;
    }

    private void sendReport(OutboxEvent result, boolean isAltered, CompletableFuture<Void> completion) {
        var _ = sendEvent(result, isAltered).whenComplete((_, failure) -> {
            if (failure == null || isMissingMailbox(failure) || isClosed.getAsBoolean()) {
                completion.complete(null);
            } else {
                CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                        .execute(() -> sendReport(result, isAltered, completion));
            }
        });
    }

    static boolean isMissingMailbox(Throwable failure) {
        return (failure instanceof RefusedException ? failure : failure.getCause()) instanceof RefusedException refusal
                && refusal.getCode() == FailureCode.FAILURE_CODE_NO_SUCH_MAILBOX;
    }
}
