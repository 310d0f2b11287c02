package org.mailrewind.model.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.mailrewind.model.DisposalFolders;
import org.mailrewind.model.FolderNames;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.Verbs;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.FamilyVerb.Operand;
import org.mailrewind.model.rules.RuleContext.Event;

/** Rule 12: a guard returns only one message, so replay remembers each of several that the fault kept from the user. */
final class SavedImages {
    private SavedImages() {}

    /**
     * Saves those of {@code differing} that the guard's return would not reproduce. The family is guarded.
     *
     * @param differing the kept messages that {@code liveAfter} does not keep in their folders, ascending by id
     */
    static void saveDiffering(
            FamilyTimeline timeline,
            List<Message> differing,
            boolean isCancelled,
            boolean isCutover,
            Family liveBefore,
            Family liveAfter) {
        Family family = timeline.family;
        boolean needsImages = family.getMessageCount() > 1
                && family.listMessages().stream()
                                .filter(Message::isKept)
                                .limit(2)
                                .count()
                        > 1;
        String home = Objects.requireNonNull(family.getGuard()).resolveHome();
        needsImages |= isCancelled && !differing.getFirst().folder().equals(home);
        // A Cutover that leaves only other ids has taken back a move by COPY, or applied one.
        boolean keptMessageLive =
                isCutover && liveAfter.hasMatchingMessage(message -> liveBefore.hasMessage(message.id()));
        for (Message message : differing) {
            if (keptMessageLive && liveBefore.hasMessage(message.id()) && !liveAfter.hasMessage(message.id())) {
                if (timeline.removedImageIds == null) {
                    timeline.removedImageIds = new HashSet<>(2);
                }
                timeline.removedImageIds.add(message.id());
                needsImages = true;
            }
        }
        if (needsImages) {
            saveImages(timeline, differing);
        }
    }

    /** Saves {@code messages}, which ascend by id. */
    static void saveImages(FamilyTimeline timeline, List<Message> messages) {
        if (messages.isEmpty()) {
            return;
        }
        if (timeline.savedImages == null) {
            timeline.savedImages = new Family();
        }
        timeline.savedImages.putMessages(messages);
    }

    /** Gives the image of {@code oldId}, if there is one, the ids of {@code operand}. */
    static void replaceIds(FamilyTimeline timeline, MessageId oldId, Operand operand) {
        if (timeline.savedImages != null) {
            MissingMessages.replaceIds(timeline.savedImages, oldId, operand);
        }
        if (timeline.removedImageIds != null && timeline.removedImageIds.remove(oldId)) {
            timeline.removedImageIds.add(operand.id());
        }
    }

    /** Completes moves by COPY or APPEND: the image of each message that {@code removal} has removed passes to a copy in a disposal folder. */
    static void transferImages(FamilyTimeline timeline, FamilyVerb removal, RuleContext context) {
        Family images = timeline.savedImages;
        if (images == null || !timeline.family.hasMessageInDisposalFolder()) {
            return;
        }
        Map<Long, List<Message>> copiesByContentId = null;
        for (Operand operand : removal.operands()) {
            if (!images.hasMessage(operand.id()) || timeline.family.hasMessage(operand.id())) {
                continue;
            }
            if (copiesByContentId == null) {
                Set<MessageId> namedIds = removal.collectNamedIds();
                copiesByContentId = timeline.family.listMessages().stream()
                        .filter(message -> DisposalFolders.contains(message.folder())
                                && !namedIds.contains(message.id())
                                && !images.hasMessage(message.id()))
                        .collect(Collectors.groupingBy(
                                message -> context.getContentId(message.emailId()),
                                Collectors.toCollection(ArrayList::new)));
            }
            List<Message> copies = copiesByContentId.getOrDefault(context.getContentId(operand.emailId()), List.of());
            if (!copies.isEmpty() && copies.getLast().id().compareTo(operand.id()) > 0) {
                Message copy = copies.removeLast();
                replaceIds(
                        timeline, operand.id(), new Operand(copy.id(), copy.emailId(), 0, copy.folder(), false, false));
            }
        }
    }

    /** Restores each image whose message is no longer kept. */
    static void restoreImages(FamilyTimeline timeline, RuleContext context) {
        for (Message image : listImages(timeline)) {
            if (timeline.family.findKeptFolder(image.id()) == null) {
                timeline.family.putMessage(image);
                context.reportEvent(image.id(), Event.RETURNED);
            }
        }
    }

    /** Drops the images of the messages about which the user decides with {@code verb}. */
    static void dropHandledImages(FamilyTimeline timeline, FamilyVerb verb) {
        for (Operand operand : verb.operands()) {
            Message image = timeline.savedImages == null ? null : timeline.savedImages.findMessage(operand.id());
            if (image != null && !operand.isSkipped() && isHandledBy(timeline, verb.verb(), operand, image)) {
                dropImage(timeline, image.id());
            }
        }
    }

    /** Drops the images of the messages that a Cutover has made equal in {@code live}. */
    static void dropEqualImages(FamilyTimeline timeline, Family live) {
        for (Message image : listImages(timeline)) {
            Message message = timeline.family.findMessage(image.id());
            Message liveMessage = live.findMessage(image.id());
            if (message == null ? liveMessage == null : message.hasSameFolderAndFlags(liveMessage)) {
                dropImage(timeline, image.id());
            }
        }
    }

    static void dropImage(FamilyTimeline timeline, MessageId id) {
        if (timeline.savedImages != null) {
            timeline.savedImages.removeMessage(id);
        }
        if (timeline.removedImageIds != null) {
            timeline.removedImageIds.remove(id);
        }
    }

    private static boolean isHandledBy(FamilyTimeline timeline, Verb verb, Operand operand, Message image) {
        String destination = Verbs.findDestination(verb);
        if (Verbs.isOpening(verb) || (destination != null && !DisposalFolders.contains(destination))) {
            return true;
        }
        boolean isObservedAtHome = operand.observedFolder().equals(image.folder())
                || (operand.observedFolder().equals(FolderNames.INBOX)
                        && (timeline.removedImageIds == null || !timeline.removedImageIds.contains(image.id())));
        return Verbs.isDeletion(verb)
                && !verb.hasExpunge()
                && (isObservedAtHome || (operand.isForwarded() && verb.hasSetFlags()));
    }

    private static List<Message> listImages(FamilyTimeline timeline) {
        return timeline.savedImages == null ? List.of() : timeline.savedImages.listMessages();
    }
}
