package org.mailrewind.client;

import org.jspecify.annotations.Nullable;
import org.mailrewind.client.proto.EmailContent;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.model.MailboxId;

/**
 * A request that moves email bytes, or announces that it will, and is therefore subject to {@link AdmissionControl}.
 *
 * @param requestBytes the email bytes in the request
 */
record Transfer(MailboxId mailbox, Direction direction, Step step, int requestBytes) {
    /** Each direction has its own window, so a flood of deliveries does not delay reads. */
    enum Direction {
        READ,
        WRITE
    }

    /** Where the request stands within a command or a delivery. */
    enum Step {
        /** A recipient check. It is refused if the email would be, which saves receiving it, and never waits. */
        ANNOUNCEMENT,
        FIRST,
        /** It is never refused, because that would waste the earlier steps. */
        CONTINUATION
    }

    /** Returns null for a request that is sent at once. */
    static @Nullable Transfer of(MailboxId mailbox, MailboxRequest request) {
        return switch (request.getOperationCase()) {
            case FETCH_MESSAGES -> new Transfer(mailbox, Direction.READ, Step.FIRST, 0);
            case READ_EMAIL -> new Transfer(mailbox, Direction.READ, Step.CONTINUATION, 0);
            case CHECK_RECIPIENT -> new Transfer(mailbox, Direction.WRITE, Step.ANNOUNCEMENT, 0);
            case UPLOAD_CHUNK ->
                new Transfer(
                        mailbox,
                        Direction.WRITE,
                        request.getUploadChunk().getIndex() == 0 ? Step.FIRST : Step.CONTINUATION,
                        request.getUploadChunk().getData().size());
            case DELIVER -> ofContent(mailbox, request.getDeliver().getContent());
            case APPEND -> ofContent(mailbox, request.getAppend().getContent());
            default -> null;
        };
    }

    private static @Nullable Transfer ofContent(MailboxId mailbox, EmailContent content) {
        return content.hasUploadId()
                ? null
                : new Transfer(
                        mailbox, Direction.WRITE, Step.FIRST, content.getData().size());
    }
}
