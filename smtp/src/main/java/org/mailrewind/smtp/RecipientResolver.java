package org.mailrewind.smtp;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.mailrewind.client.MailboxClient;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.CheckRecipient;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.Address;
import org.mailrewind.model.MailboxId;

/**
 * Maps a recipient to its mailbox and checks the quota. The shard checks the quota again at the delivery, when the
 * size is known.
 */
final class RecipientResolver {
    /** The answer to one RCPT. */
    sealed interface Resolution {}

    /**
     * An accepted recipient.
     *
     * @param envelopeAddress as the sender wrote it
     * @param mailbox the case-folded address of the mailbox
     */
    record Recipient(String envelopeAddress, String mailbox) implements Resolution {
        MailboxId getMailboxId() {
            return MailboxId.of(new Address(mailbox));
        }

        /** Returns the local part from its first plus sign on, without quoting, or an empty string. */
        String getTag() {
            int tagStart = envelopeAddress.indexOf('+');
            int domainStart = envelopeAddress.lastIndexOf('@');
            return tagStart > 0 && tagStart < domainStart
                    ? envelopeAddress.substring(tagStart, domainStart).replaceAll("\\\\(.)|\"", "$1")
                    : "";
        }
    }

    record Refusal(Reply reply) implements Resolution {}

    /** A temporary refusal by an existing mailbox. */
    record Deferral(Recipient recipient, Reply reply) implements Resolution {}

    private static final Reply SEPARATE_TRANSACTION =
            new Reply(452, "4.5.3 Send this recipient in a separate transaction");
    private static final Refusal UNKNOWN_RECIPIENT = new Refusal(Reply.NO_SUCH_MAILBOX);

    private final MailboxClient client;
    private final String envelopeAddress;
    private final CheckRecipient check;

    private RecipientResolver(MailboxClient client, String envelopeAddress, CheckRecipient check) {
        this.client = client;
        this.envelopeAddress = envelopeAddress;
        this.check = check;
    }

    /** Tries the whole address and then the address without its {@code +tag}. The future never fails. */
    static CompletableFuture<Resolution> resolve(
            MailboxClient client, String hostName, String envelopeAddress, CheckRecipient check) {
        RecipientResolver resolver = new RecipientResolver(client, envelopeAddress, check);
        // RFC 5321 4.5.1 reserves "postmaster" without a domain.
        String address = envelopeAddress.equalsIgnoreCase("postmaster")
                ? "postmaster@" + hostName
                : envelopeAddress.replace("\"", "").replace("\\", "");
        int tagStart = address.indexOf('+');
        int domainStart = address.lastIndexOf('@');
        return resolver.checkSpellings(address)
                .thenCompose(
                        resolution -> resolution.equals(UNKNOWN_RECIPIENT) && tagStart > 0 && tagStart < domainStart
                                ? resolver.checkSpellings(
                                        address.substring(0, tagStart) + address.substring(domainStart))
                                : CompletableFuture.completedFuture(resolution));
    }

    private CompletableFuture<Resolution> checkSpellings(String text) {
        CompletableFuture<Resolution> result = CompletableFuture.completedFuture(UNKNOWN_RECIPIENT);
        Address address;
        try {
            address = new Address(text);
        } catch (IllegalArgumentException e) {
            return result;
        }
        for (Address spelling : address.listSpellings()) {
            result = result.thenCompose(resolution -> resolution.equals(UNKNOWN_RECIPIENT)
                    ? checkAddress(spelling.value(), true)
                    : CompletableFuture.completedFuture(resolution));
        }
        return result;
    }

    private CompletableFuture<Resolution> checkAddress(String address, boolean mayBeAlias) {
        MailboxRequest request = MailboxRequest.newBuilder()
                .setAddress(address)
                .setCheckRecipient(check)
                .build();
        return client.call(request)
                .thenCompose(response -> {
                    String mailbox = response.getAccount().getAddress();
                    if (mailbox.equals(address)) {
                        return CompletableFuture.<Resolution>completedFuture(new Recipient(envelopeAddress, mailbox));
                    }
                    return mayBeAlias
                            ? checkAddress(mailbox, false)
                            : CompletableFuture.<Resolution>completedFuture(UNKNOWN_RECIPIENT);
                })
                .exceptionally(failure -> classifyFailure(new Recipient(envelopeAddress, address), failure));
    }

    /** Only the shard's word that the mailbox does not exist is a permanent refusal. */
    private static Resolution classifyFailure(Recipient recipient, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        FailureCode code = cause instanceof RefusedException refusal ? refusal.getCode() : FailureCode.UNRECOGNIZED;
        return switch (code) {
            case FAILURE_CODE_NO_SUCH_MAILBOX -> UNKNOWN_RECIPIENT;
            case FAILURE_CODE_OVER_QUOTA -> new Deferral(recipient, Reply.OVER_QUOTA);
            case FAILURE_CODE_LIMIT_EXCEEDED -> new Deferral(recipient, SEPARATE_TRANSACTION);
            default -> new Refusal(Reply.UNAVAILABLE);
        };
    }
}
