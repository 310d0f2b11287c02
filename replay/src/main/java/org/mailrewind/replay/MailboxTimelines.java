package org.mailrewind.replay;

import java.util.ArrayList;
import java.util.List;
import org.mailrewind.model.DiffApplier;
import org.mailrewind.model.InMemoryMailbox;
import org.mailrewind.model.Message;
import org.mailrewind.model.MessageId;
import org.mailrewind.model.proto.HistoryRecord;
import org.mailrewind.model.proto.LayoutEvent;
import org.mailrewind.model.proto.LayoutEventKind;
import org.mailrewind.model.proto.MailboxDiff;
import org.mailrewind.model.proto.MessageImages;

/**
 * One mailbox's messages, folders and subscriptions at the rewind point, live, and on the repaired timeline, for an
 * operator to inspect. Unlike a replay, it holds the whole mailbox and its history in memory.
 */
public record MailboxTimelines(
        InMemoryMailbox snapshot, InMemoryMailbox live, InMemoryMailbox repaired, MailboxDiff diff) {
    /** Takes the arguments of {@link MailboxReplay}, and the history after the plan's start position. */
    public static MailboxTimelines compute(
            ReplayPlan plan,
            RepairFilter filter,
            LiveMailbox live,
            List<HistoryRecord> layoutIndex,
            Iterable<HistoryRecord> history) {
        MailboxReplay replay = new MailboxReplay(plan, filter, live, layoutIndex);
        List<HistoryRecord> recordsAfterRewind = new ArrayList<>();
        for (HistoryRecord record : history) {
            replay.accept(record);
            if (record.getPosition() > plan.getOpenRepair().rewindPosition()) {
                recordsAfterRewind.add(record);
            }
        }
        MailboxDiff diff = replay.computeDiff(live);
        InMemoryMailbox repaired = copyMailbox(live);
        DiffApplier.apply(repaired, diff);
        return new MailboxTimelines(rewind(live, recordsAfterRewind), copyMailbox(live), repaired, diff);
    }

    /** Returns the state before {@code records}, which must be all records from some position up to {@code live}. */
    public static InMemoryMailbox rewind(LiveMailbox live, List<HistoryRecord> records) {
        InMemoryMailbox mailbox = copyMailbox(live);
        records.reversed().forEach(record -> reverseRecord(mailbox, record));
        return mailbox;
    }

    private static InMemoryMailbox copyMailbox(LiveMailbox live) {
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
