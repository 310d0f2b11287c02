package org.mailrewind.replay;

import java.util.List;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MessageImages;

/** Rebuilds a mailbox's earlier states for an operator. Unlike a replay, it holds the whole mailbox in memory. */
public final class MailboxTimelines {
    private MailboxTimelines() {}

    /** Returns the state before {@code records}, which must be all records from some position up to {@code live}. */
    public static InMemoryMailbox rewind(LiveMailboxView live, List<HistoryRecord> records) {
        InMemoryMailbox mailbox = copyMailbox(live);
        records.reversed().forEach(record -> reverseRecord(mailbox, record));
        return mailbox;
    }

    private static InMemoryMailbox copyMailbox(LiveMailboxView live) {
        InMemoryMailbox copy = new InMemoryMailbox();
        for (String folder : live.getFolderNames()) {
            if (!copy.hasFolder(folder)) {
                copy.createFolder(folder);
            }
            live.forEachMessage(folder, copy::putMessage);
        }
        live.getSubscriptions().forEach(name -> copy.setSubscribed(name, true));
        copy.setDeleted(live.isDeleted());
        return copy;
    }

    private static void reverseRecord(InMemoryMailbox mailbox, HistoryRecord record) {
        List<LayoutEvent> inverses = record.getLayoutEventsList().reversed().stream()
                .map(LayoutEvents::invert)
                .toList();
        // A folder must exist before its messages return, and be empty before it goes.
        inverses.stream().filter(event -> !isRemoval(event)).forEach(event -> applyEvent(mailbox, event));
        for (MessageImages images : LiveImages.list(record)) {
            if (images.hasBefore()) {
                mailbox.putMessage(Message.fromImage(images.getMessageId(), images.getEmailId(), images.getBefore()));
            } else {
                mailbox.removeMessage(new MessageId(images.getMessageId()));
            }
        }
        inverses.stream().filter(MailboxTimelines::isRemoval).forEach(event -> applyEvent(mailbox, event));
    }

    private static boolean isRemoval(LayoutEvent event) {
        return event.getKind() == LayoutEventKind.LAYOUT_EVENT_KIND_FOLDER_REMOVED;
    }

    private static void applyEvent(InMemoryMailbox mailbox, LayoutEvent event) {
        switch (event.getKind()) {
            case LAYOUT_EVENT_KIND_FOLDER_CREATED -> mailbox.createFolder(event.getName());
            case LAYOUT_EVENT_KIND_FOLDER_REMOVED -> mailbox.removeFolder(event.getName());
            case LAYOUT_EVENT_KIND_FOLDER_RENAMED -> mailbox.renameFolder(event.getName(), event.getNewName());
            case LAYOUT_EVENT_KIND_SUBSCRIBED -> mailbox.setSubscribed(event.getName(), true);
            case LAYOUT_EVENT_KIND_UNSUBSCRIBED -> mailbox.setSubscribed(event.getName(), false);
            case LAYOUT_EVENT_KIND_MAILBOX_DELETED -> mailbox.setDeleted(true);
            case LAYOUT_EVENT_KIND_MAILBOX_RESTORED -> mailbox.setDeleted(false);
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown layout event " + event.getKindValue());
        }
    }
}
