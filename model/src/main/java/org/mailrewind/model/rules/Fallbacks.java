package org.mailrewind.model.rules;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Deliveries;
import org.mailrewind.model.Deliveries.Placement;
import org.mailrewind.model.EmailId;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.Deliver;
import org.mailrewind.model.proto.UnsentMail;
import org.mailrewind.model.rules.FamilyVerb.Operand;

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
     * Returns the message to create, unless a delivery has one that is kept outside the site filter's other folders. Later verbs
     * name the live INBOX message, so this timeline's gets its id.
     *
     * @param placements those of the fallback, or none if the verb has no effect on this timeline
     * @param live the live family before the verb
     */
    static Optional<Message> prepareMessage(
            FamilyTimeline timeline, Deliver deliver, List<Placement> placements, Family live) {
        EmailId emailId = new EmailId(deliver.getRepeatOf());
        List<Message> delivered = listDeliveredMessages(emailId, timeline.family::findMessage);
        UnsentMail unsent = deliver.getUnsentMail();
        Optional<MessageId> liveId = unsent.hasMessageOrdinal()
                ? Optional.of(MessageId.of(emailId.value(), unsent.getMessageOrdinal()))
                : Optional.empty();
        if (placements.isEmpty() || delivered.stream().anyMatch(message -> isUsersCopy(message, placements))) {
            liveId.ifPresent(id -> matchInboxMessage(timeline, emailId, id, live));
            return Optional.empty();
        }
        liveId.ifPresent(id -> releaseId(timeline, emailId, id, live));
        // The lower ordinals belong to the site filter's other folders.
        MessageId id = liveId.orElseGet(() -> findId(
                emailId,
                placements.size() - 1,
                other -> !timeline.family.hasMessage(other) && !live.hasMessage(other)));
        Placement inbox = placements.get(Deliveries.findIndex(placements, FolderNames.INBOX));
        return Optional.of(new Message(id, emailId, FolderNames.INBOX, inbox.flags(), false, 0));
    }

    /** Makes the INBOX message that a delivery has created on this timeline, if any, the one that the verb has created live. */
    private static void matchInboxMessage(FamilyTimeline timeline, EmailId emailId, MessageId liveId, Family live) {
        Message inbox = findInboxMessage(timeline, emailId);
        if (inbox == null) {
            return;
        }
        if (!inbox.id().equals(liveId)) {
            releaseId(timeline, emailId, liveId, live);
            replaceId(
                    timeline,
                    emailId,
                    Objects.requireNonNull(findInboxMessage(timeline, emailId)).id(),
                    liveId);
        }
        // The user now has the message at its home. Rule 7 starts another guard if a further message differs.
        Guard guard = timeline.family.getGuard();
        if (inbox.isKept()
                && live.getGuard() == null
                && guard != null
                && guard.resolveHome().equals(FolderNames.INBOX)) {
            timeline.family.setGuard(null);
            SavedImages.dropImage(timeline, liveId);
        }
    }

    private static @Nullable Message findInboxMessage(FamilyTimeline timeline, EmailId emailId) {
        return listDeliveredMessages(emailId, timeline.family::findMessage).stream()
                .filter(message -> message.folder().equals(FolderNames.INBOX))
                .findFirst()
                .orElse(null);
    }

    private static boolean isUsersCopy(Message message, List<Placement> placements) {
        return message.isKept()
                && (message.folder().equals(FolderNames.INBOX)
                        || Deliveries.findIndex(placements, message.folder()) < 0);
    }

    /**
     * The live mailbox lacked {@code id} before the verb, so this timeline's message can take another. The later ones that it lacked
     * follow, so that no ordinal depends on the number of targets.
     */
    private static void releaseId(FamilyTimeline timeline, EmailId emailId, MessageId id, Family live) {
        if (timeline.family.hasMessage(id)) {
            MessageId nextId = findId(emailId, id.getOrdinal() + 1, other -> !live.hasMessage(other));
            releaseId(timeline, emailId, nextId, live);
            replaceId(timeline, emailId, id, nextId);
        }
    }

    private static void replaceId(FamilyTimeline timeline, EmailId emailId, MessageId oldId, MessageId newId) {
        Operand operand = new Operand(newId, emailId, 0, FolderNames.INBOX, false, false);
        MissingMessages.replaceIds(timeline.family, oldId, operand);
        SavedImages.replaceIds(timeline, oldId, operand);
    }

    private static MessageId findId(EmailId emailId, int firstOrdinal, Predicate<MessageId> isAvailable) {
        return IntStream.iterate(firstOrdinal, ordinal -> ordinal + 1)
                .mapToObj(ordinal -> MessageId.of(emailId.value(), ordinal))
                .filter(isAvailable)
                .findFirst()
                .orElseThrow();
    }
}
