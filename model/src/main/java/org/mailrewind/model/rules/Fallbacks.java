package org.mailrewind.model.rules;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;

/** The effect of a Deliver with {@code unsent_mail}: the INBOX message that a forward or rejection had replaced. */
final class Fallbacks {
    /** The site filter and the user's script have at most 32 targets each. */
    private static final int MAX_ORDINAL_COUNT = 64;

    private Fallbacks() {}

    /** Returns the existing messages that deliveries of the email have created. */
    static List<Message> listDeliveredMessages(EmailId emailId, Function<MessageId, @Nullable Message> findMessage) {
        return IntStream.range(0, MAX_ORDINAL_COUNT)
                .mapToObj(ordinal -> findMessage.apply(MessageId.of(emailId.value(), ordinal)))
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Returns the message to create, unless a delivery has one that is kept outside the site filter's other folders.
     *
     * @param placements those of the fallback, or none if the verb has no effect on this timeline
     */
    static Optional<Message> createMessage(EmailId emailId, List<Placement> placements, Family family) {
        if (placements.isEmpty()
                || listDeliveredMessages(emailId, family::findMessage).stream()
                        .anyMatch(message -> message.isKept()
                                && (message.folder().equals(FolderNames.INBOX)
                                        || Deliveries.findIndex(placements, message.folder()) < 0))) {
            return Optional.empty();
        }
        Placement inbox = placements.get(Deliveries.findIndex(placements, FolderNames.INBOX));
        // The lower ordinals belong to the site filter's other folders.
        return IntStream.range(placements.size() - 1, MAX_ORDINAL_COUNT)
                .mapToObj(ordinal -> MessageId.of(emailId.value(), ordinal))
                .filter(id -> family.findMessage(id) == null)
                .findFirst()
                .map(id -> new Message(id, emailId, FolderNames.INBOX, inbox.flags(), false, 0));
    }
}
