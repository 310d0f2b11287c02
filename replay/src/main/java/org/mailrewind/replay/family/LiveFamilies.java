package org.mailrewind.replay.family;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mailrewind.model.Guard;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MessageImages;
import org.mailrewind.model.proto.NamedMessage;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.model.rules.Family;
import org.mailrewind.model.rules.RuleContext;

/** Derives a live family from records. Each of its messages carries exactly the guard that the store has for it. */
final class LiveFamilies {
    private LiveFamilies() {}

    /** Returns the family after {@code record}, in which its messages have {@code images}. */
    static Family applyRecord(Family before, HistoryRecord record, List<MessageImages> images, ReplayContext context) {
        Family after = before.createCopy();
        for (LayoutEvent event : record.getLayoutEventsList()) {
            after.listMessages().forEach(message -> after.putMessage(followEvent(message, event, record.getVerb())));
        }
        applyImages(after, images, context);
        after.loadStoredGuard();
        return after;
    }

    /** Changes the messages of {@code family}, but not its guard. */
    static void applyImages(Family family, List<MessageImages> images, ReplayContext context) {
        for (MessageImages image : images) {
            if (image.hasAfter()) {
                Message message = Message.fromImage(image.getMessageId(), image.getEmailId(), image.getAfter());
                family.putMessage(context.internMessage(message, family.findMessage(message.id())));
            } else if (!image.getUnchanged()) {
                family.removeMessage(new MessageId(image.getMessageId()));
            }
        }
    }

    /** Returns the guard for which a record of release 0.3.0 has a pending return, or null. */
    static @Nullable Guard convertPendingReturn(NamedMessage named, RuleContext context) {
        String home = named.getPendingReturn().getFolder();
        if (home.isEmpty()) {
            return null;
        }
        Guard guard = new Guard(home, false, false, false, 0, 0);
        return context.hasFolder(home) ? guard : guard.withDeletedHome(0);
    }

    private static Message followEvent(Message message, LayoutEvent event, Verb verb) {
        boolean isRename = event.getKind() == LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_RENAMED;
        Message result =
                isRename && message.folder().equals(event.getName()) ? message.withFolder(event.getNewName()) : message;
        Guard guard = message.guard();
        if (guard == null || !guard.home().equals(event.getName())) {
            return result;
        }
        return switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> result.withGuard(guard.withHome(event.getNewName()));
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED ->
                result.withGuard(guard.withDeletedHome(verb.getDeleteFolder().getFolderId()));
            default -> result;
        };
    }
}
